package node

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/api"
	"github.com/pico-markets/oracle/internal/p2p"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
	"github.com/pico-markets/oracle/internal/support/version"
	"github.com/pico-markets/oracle/internal/support/wakeup"
)

// connectivityInterval collects the connections of a start-up into few scans of the committee.
const connectivityInterval = 100 * time.Millisecond

// connectivity sums the transport's view of a committee.
type connectivity struct {
	// connectedWeight includes this member, and neededWeight is what it lacks of a quorum.
	connectedWeight, neededWeight uint64
	missingMembers                []*chain.Member
	// duplicateAddress is set if another process runs with this node's key, and isDuplicate if the
	// peers have kept that one. Both need reports of over a third of the weight, so one of them is honest.
	duplicateAddress string
	isDuplicate      bool
}

func measureConnectivity(committee *chain.Committee, self chain.MemberKey, peers map[chain.MemberKey]p2p.PeerStatus) (c connectivity) {
	var reportingWeight, refusingWeight uint64
	var address string
	addressWeights := map[string]uint64{}
	for index := range committee.Members {
		member := &committee.Members[index]
		peer := peers[member.PublicKey]
		if peer.IsAnswering || member.PublicKey == self {
			c.connectedWeight += member.Weight
		} else {
			c.missingMembers = append(c.missingMembers, member)
		}
		if report := peer.Duplicate; report != nil {
			if reportingWeight += member.Weight; report.IsRefused {
				refusingWeight += member.Weight
			}
			if addressWeights[report.Address] += member.Weight; addressWeights[report.Address] > addressWeights[address] {
				address = report.Address
			}
		}
	}
	if c.isDuplicate = committee.ExceedsThird(refusingWeight); committee.ExceedsThird(reportingWeight) {
		c.duplicateAddress = address
	}
	c.neededWeight = committee.QuorumWeight() - min(c.connectedWeight, committee.QuorumWeight())
	return c
}

func (c *connectivity) listMissingNames() []string {
	names := make([]string, len(c.missingMembers))
	for index, member := range c.missingMembers {
		names[index] = member.Name
	}
	return names
}

// explainRefusals returns "" unless a peer has refused this process as a duplicate.
func explainRefusals(reports map[chain.MemberKey]*p2p.DuplicateReport) string {
	var addresses []string
	for _, report := range reports {
		if report.IsRefused {
			addresses = append(addresses, report.Address)
		}
	}
	if len(addresses) == 0 {
		return ""
	}
	return fmt.Sprintf("%d of the peers have refused this process, because another one runs with this key, at %s: "+
		"stop one of the two, and restart this one if it is to stay", len(addresses), slices.Min(addresses))
}

// peerMonitor reports the connections to operators, off the protocol loop.
type peerMonitor struct {
	self    chain.MemberKey
	network *p2p.Network
	status  *statusTracker
	// wasAccepted is true once a member has accepted this process. Until then its committee may be a retired one, in
	// which the refusers have no weight. accepted wakes run.
	wasAccepted atomic.Bool
	accepted    wakeup.Signal
}

// observeMessage records an acceptance. An open connection proves none: sender may still be pinging another process with this key.
func (m *peerMonitor) observeMessage(sender chain.MemberKey) {
	if !m.wasAccepted.Load() && m.status.get().Committee.FindMember(sender) >= 0 {
		m.wasAccepted.Store(true)
		m.accepted.Notify()
	}
}

func (m *peerMonitor) measureConnectivity() connectivity {
	return measureConnectivity(m.status.get().Committee, m.self, m.network.GetPeers())
}

func (m *peerMonitor) describeNode() api.Description {
	description := api.Description{Release: version.GetRelease(), ProtocolVersion: p2p.ProtocolVersion, PublicKey: m.self,
		Peers: map[chain.MemberKey]api.Peer{}}
	for key, status := range m.network.GetPeers() {
		description.Peers[key] = api.Peer{
			IsConnected: status.IsAnswering, LastAnswerMs: max(0, status.LastAnswerAt.UnixMilli()), Release: status.Release,
			RefusedVersion: status.RefusedVersion,
		}
	}
	return description
}

// run logs each change, and suspends a duplicate.
func (m *peerMonitor) run(ctx context.Context) {
	for previous := (connectivity{neededWeight: 1}); ctxtime.Sleep(ctx, connectivityInterval); {
		current := m.measureConnectivity()
		if current.isDuplicate != previous.isDuplicate {
			m.updateSuspension(&current)
		}
		wasAccepted := m.wasAccepted.Load()
		m.network.ExcludeRefusers(current.isDuplicate || !wasAccepted)
		m.status.setIsolationReason(m.explainIsolation(&current, wasAccepted))
		m.logChanges(&previous, &current)
		previous = current

		select {
		case <-m.network.PeersChanged():
		case <-m.status.committeeChanged:
		case <-m.accepted:
		case <-ctx.Done():
		}
	}
}

// explainIsolation returns why this node does not even dial members that it needs, or "".
func (m *peerMonitor) explainIsolation(current *connectivity, wasAccepted bool) string {
	if reason := explainRefusals(m.network.GetDuplicateReports()); reason != "" && !wasAccepted {
		return reason
	}
	if current.neededWeight == 0 {
		return ""
	}
	var names []string
	knownPeers := m.network.ListKnownPeers()
	for _, member := range current.missingMembers {
		if !slices.Contains(knownPeers, member.PublicKey) {
			names = append(names, member.Name)
		}
	}
	if len(names) == 0 {
		return ""
	}
	return fmt.Sprintf("no address is known for %s: if that lasts, list the member.json of a running member in peer.seeds",
		strings.Join(names, ", "))
}

// updateSuspension stops a duplicate from sending anything that it signs. It keeps syncing from the peers that have
// not refused it, because the refusals may come from a retired committee, and weigh nothing under a later one.
func (m *peerMonitor) updateSuspension(current *connectivity) {
	reason := ""
	if current.isDuplicate {
		reason = fmt.Sprintf("another process runs with this key, at %s: this copy does not vote until it is restarted. Stop one "+
			"of the two",
			current.duplicateAddress)
		m.status.logger.Error(reason)
	} else {
		m.status.logger.Info("the members that refused this process as a duplicate hold at most a third of the current committee's weight")
	}
	m.status.setDuplicateReason(reason)
	if !current.isDuplicate {
		m.network.ResetConnections()
	}
}

func (m *peerMonitor) logChanges(previous, current *connectivity) {
	logger := m.status.logger
	if !current.isDuplicate && current.duplicateAddress != "" && previous.duplicateAddress == "" {
		logger.Error("the peers have refused a second process with this key. If it is not yours, the key has leaked",
			"address", current.duplicateAddress)
	}
	if current.neededWeight == 0 && previous.neededWeight > 0 {
		logger.Info("connected to a quorum", "connected_weight", current.connectedWeight)
	} else if current.neededWeight > 0 && previous.neededWeight == 0 {
		logger.Warn("lost the connection to a quorum", "needed_weight", current.neededWeight, "missing_members", current.listMissingNames())
	}
}
