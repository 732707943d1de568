package p2p

import (
	"time"

	"github.com/pico-markets/oracle/chain"
)

// refusedVersionLifetime spans two redials, so a version is shown only while its peer runs.
const refusedVersionLifetime = 4 * maxRefusedRedialDelay

// PeerStatus describes one peer of the mesh.
type PeerStatus struct {
	// IsAnswering is true if the peer is connected, and has not left a ping unanswered.
	IsAnswering bool
	// ConnectedAt is when the open connection was admitted, or zero. The same process has run since then.
	ConnectedAt time.Time
	// LastAnswerAt is the time of the newest frame, or zero.
	LastAnswerAt time.Time
	// Release is the peer's unverified claim in its last accepted handshake, in printable ASCII.
	Release string
	// RefusedVersion, if not zero, is the other protocol version that the peer runs.
	RefusedVersion uint16
	// Duplicate is nil unless the peer has recently reported one.
	Duplicate *DuplicateReport
}

// peerRecord outlives a peer's connections. Network.mutex guards it.
type peerRecord struct {
	lastAnswerAt     time.Duration
	release          string
	refusedVersion   uint16
	versionRefusedAt time.Duration
}

// PeersChanged holds a signal, for one receiver, after a change of GetPeers other than LastAnswerAt or an expiry.
func (n *Network) PeersChanged() <-chan struct{} { return n.peersChanged }

// GetPeers returns the status of each peer of the mesh.
func (n *Network) GetPeers() map[chain.MemberKey]PeerStatus {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	peers, now, wallTime := make(map[chain.MemberKey]PeerStatus, len(n.mesh)), getMonotonicTime(), time.Now()
	for key, d := range n.mesh {
		status, lastAnswerAt := PeerStatus{Release: d.record.release}, d.record.lastAnswerAt
		if c := n.connections[key]; c != nil {
			status.IsAnswering, status.Release, lastAnswerAt = !c.isUnresponsive(now), c.release, time.Duration(c.receivedAt.Load())
			status.ConnectedAt = c.registeredAt
		} else if now-d.record.versionRefusedAt < refusedVersionLifetime {
			status.RefusedVersion = d.record.refusedVersion
		}
		if lastAnswerAt != 0 {
			status.LastAnswerAt = wallTime.Add(lastAnswerAt - now)
		}
		report := n.duplicateReports[key]
		if n.isExcludedLocked(report) || report != nil && now-report.receivedAt < duplicateReportLifetime {
			status.Duplicate = report
		}
		peers[key] = status
	}
	return peers
}

// updatePeerRecord keeps nothing about non-members.
func (n *Network) updatePeerRecord(peer chain.MemberKey, update func(*peerRecord)) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if d := n.mesh[peer]; d != nil {
		update(&d.record)
		n.peersChanged.Notify()
	}
}

// ListKnownPeers returns the keys that have an address record, including this node's, in no particular order.
func (n *Network) ListKnownPeers() (keys []chain.MemberKey) {
	for _, record := range n.addresses.getRecords() {
		keys = append(keys, record.PublicKey)
	}
	return keys
}
