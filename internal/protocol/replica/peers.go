package replica

import (
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// peer is what is known about another node. Everything but the connection state derives from its own claims.
type peer struct {
	key chain.MemberKey
	// address is key as an Envelope.To.
	address     []chain.MemberKey
	isConnected bool
	isInMesh    bool
	connectedAt time.Duration
	// baseRoundTrip is the lowest roundTrip of the connection.
	roundTrip, baseRoundTrip time.Duration

	height       uint64
	tick         uint64
	isPassive    bool
	isAggregator bool
	neighborhood uint32
	// wallOrigin is the peer's wall time at the driver's monotonic time 0.
	wallOrigin     time.Time
	clockReadAt    time.Duration
	clockStepCount uint32

	// buffered holds messages for the next heights.
	buffered     []*wire.Message
	bufferedSize int
	// Separate allowances keep large replies from blocking small ones.
	controlAllowance, entryAllowance, documentUsage allowance
	// syncRequest waits in the sync queue, which syncUsage orders.
	syncRequest *wire.Message
	syncUsage   allowance
	// syncedHeight is about where the rounds served to the peer end.
	syncedHeight    uint64
	repeatSyncUsage allowance
	// A reconnect sets canResetSync, which takes effect from nextSyncResetAt on.
	canResetSync    bool
	nextSyncResetAt time.Duration

	recoveryResponse *wire.Message
	isSyncRequested  bool
	syncRequestedAt  time.Duration
	syncAllowedAt    time.Duration
	syncHeight       uint64
	syncFailureCount int
}

// peerTable holds the connected peers and those of the mesh. list makes iteration deterministic.
type peerTable struct {
	byKey map[chain.MemberKey]*peer
	list  []*peer
}

func (t *peerTable) getOrAdd(key chain.MemberKey) *peer {
	p := t.byKey[key]
	if p == nil {
		p = &peer{key: key, address: []chain.MemberKey{key}}
		t.byKey[key], t.list = p, append(t.list, p)
	}
	return p
}

func (t *peerTable) removeUnused() {
	t.list = slices.DeleteFunc(t.list, func(p *peer) bool {
		isUnused := !p.isConnected && !p.isInMesh
		if isUnused {
			delete(t.byKey, p.key)
		}
		return isUnused
	})
}

// findConnected returns the keys of the connected peers that isSelected accepts.
func (t *peerTable) findConnected(isSelected func(*peer) bool) []chain.MemberKey {
	var keys []chain.MemberKey
	for _, p := range t.list {
		if p.isConnected && isSelected(p) {
			keys = append(keys, p.key)
		}
	}
	return keys
}

// Connect implements Machine.
func (r *Replica) Connect(now Instant, key chain.MemberKey) {
	if key == r.key {
		return
	}
	r.setTime(now)
	p := r.peers.getOrAdd(key)
	p.isConnected, p.connectedAt, p.height, p.isSyncRequested = true, r.clock.Now, 0, false
	p.clockReadAt, p.baseRoundTrip = 0, maxRoundTrip
	p.canResetSync = p.syncedHeight > 0
	member := r.roster.committee.FindMember(key)
	// The peer may have restarted with a corrected clock, and repeats its tick at once.
	if p.tick > r.pacer.OwnTick()+1 {
		if p.tick = 0; member >= 0 {
			r.pacer.ForgetTick(member)
		}
	}
	r.send(p, r.newStatus())
	r.requestRecovery(p)
	if r.roster.self >= 0 && member >= 0 {
		r.send(p, r.current.newStateRequest())
	}
}

// Disconnect implements Machine.
func (r *Replica) Disconnect(key chain.MemberKey) {
	if p := r.peers.byKey[key]; p != nil {
		p.isConnected = false
		r.current.relaying.bypassPeer(p)
		if !p.isInMesh {
			r.peers.removeUnused()
		}
	}
}

// SetRoundTrip implements Machine.
func (r *Replica) SetRoundTrip(key chain.MemberKey, roundTrip time.Duration) {
	if p := r.peers.byKey[key]; p != nil {
		p.roundTrip, p.baseRoundTrip = roundTrip, min(p.baseRoundTrip, roundTrip)
	}
}
