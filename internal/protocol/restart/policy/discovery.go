package policy

import (
	"time"

	"github.com/pico-markets/oracle/chain"
)

// DiscoveryTimeout covers the longest redial delay of package p2p, 1.5 s, and 4.5 round trips of 330 ms until a lag proof.
const DiscoveryTimeout = 3 * time.Second

// certificateTimeout replaces it beside a current third, whose ballots keep every round. An absent member can add only a certificate.
const certificateTimeout = 2 * time.Second

// Lag is what the nodes outside the mesh have shown of the rounds after the tip.
type Lag struct {
	// IsProven means that a verified header is beyond the tip's child, and IsHandoverProven that the tip's committee has retired.
	IsProven, IsHandoverProven bool
	// IsGatewayPending means that a configured gateway has not answered, and IsGatewayAhead that one claims a later round.
	IsGatewayPending, IsGatewayAhead bool
}

// sumWeights returns the weight of the members that have a status of the tip's committee, and that isSelected accepts.
func (s Situation) sumWeights(isSelected func(member int) bool) (weight uint64) {
	for member := range s.Members.Peers {
		if s.getStatus(member) != nil && isSelected(member) {
			weight += s.Members.GetWeight(member)
		}
	}
	return weight
}

// HasCurrentThird reports whether connected members of W/3 have passed their fences. None of them has an old disk,
// and one of them has signed each certified round of the committee.
func (s Situation) HasCurrentThird() bool {
	return s.Members.Committee.ReachesThird(s.sumWeights(func(member int) bool { return s.getStatus(member).GetFence() == 0 }))
}

// hasReachedCurrentThird is HasCurrentThird for the members that are not ahead. One of them may have fetched its rounds
// after it answered the handshake from an old disk.
func (s Situation) hasReachedCurrentThird() bool {
	return s.Members.Committee.ReachesThird(s.sumWeights(func(member int) bool {
		return s.getStatus(member).GetFence() == 0 && (member == s.Members.Self || !s.isAhead(s.Members.Peers[member]))
	}))
}

// getFirstHandoverRound returns the lowest round in which the committee of Tip can hand over.
func (s Situation) getFirstHandoverRound() uint64 {
	if !s.Tip.PendingCommitteeHash().IsZero() {
		return s.Tip.Header.ActivationRound - 1
	}
	return s.Tip.Genesis.ActivationRound(s.Tip.MinRound()) - 1
}

// mayLackAnswer reports whether a node that has not answered can hold a round below restart.
func (s Situation) mayLackAnswer(restart uint64) bool {
	isComplete := s.sumWeights(func(int) bool { return true }) == s.Members.Committee.TotalWeight()
	return !isComplete || s.Lag.IsGatewayPending || s.getFirstHandoverRound() < restart
}

// isAnyNodeAhead ignores the unproven claims of non-members, because anyone can connect.
func (s Situation) isAnyNodeAhead() bool {
	for _, p := range s.Members.List {
		if (p.IsInMesh || s.Lag.IsProven) && (s.isAhead(p) || p.IsConnected && p.Status.GetSigning().GetHasLagProof()) {
			return true
		}
	}
	return s.Lag.IsGatewayAhead
}

// HasConnectedQuorum reports whether a quorum had sent a status at the last Advance, if this process is fenced.
func (r *Requester) HasConnectedQuorum() bool { return r.connectedSince != 0 }

// observeConnections restarts the discovery with each new quorum, because a partition may have hidden the other nodes until then.
// Only a process whose fence is open can have an old disk.
func (r *Requester) observeConnections(s Situation) {
	if s.Own.GetFence() != 0 && s.Members.Committee.IsQuorum(s.sumWeights(func(int) bool { return true })) {
		s.Members.Clock.SetOnce(&r.connectedSince)
	} else {
		r.connectedSince = 0
	}
}

// findDiscoveryEnd returns until when this member looks for the rounds below restart that it has forgotten. It fetches
// claimed ones for one stall timeout from fetchStartAt or the last fetched round, since no node may be able to supply them.
func (r *Requester) findDiscoveryEnd(s Situation, restart uint64, fetchStartAt time.Duration) (endAt time.Duration) {
	if s.Own.GetFence() != 0 && s.mayLackAnswer(restart) {
		endAt = r.connectedSince + DiscoveryTimeout
		if s.HasCurrentThird() {
			endAt = r.connectedSince + certificateTimeout
		}
	}
	if s.isAnyNodeAhead() {
		endAt = max(endAt, max(fetchStartAt, r.tipChangedAt, r.aheadSince)+s.Members.GetStallTimeout())
	}
	return endAt
}

// observeLag gives the first proof a whole stall timeout, also if it arrives at the end of the discovery.
func (r *Requester) observeLag(s Situation) {
	if s.Lag.IsProven {
		s.Members.Clock.SetOnce(&r.aheadSince)
	}
}

// HasDiscoveryEnded reports whether no reachable node is expected to show a round that precedes this process. It follows Advance.
func (r *Requester) HasDiscoveryEnded(s Situation) bool {
	switch {
	case s.Own.GetFence() == 0:
		return true
	case s.Lag.IsHandoverProven:
		return false
	case s.HasCurrentThird():
		return s.hasReachedCurrentThird()
	case r.connectedSince == 0:
		return false
	}
	endAt := r.findDiscoveryEnd(s, min(s.Own.GetFence(), chain.MaxRound)+1, r.connectedSince)
	s.Members.Clock.ScheduleAt(endAt)
	return s.Members.Clock.HasReached(endAt)
}
