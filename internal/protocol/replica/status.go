package replica

import (
	"fmt"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/broadcast"
	"github.com/pico-markets/oracle/internal/protocol/peers"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

func (r *Replica) newStatus() *wire.Message {
	status := &wire.Status{
		Tick:          r.pacer.OwnTick(),
		IsPassive:     r.isPassive(),
		WallTimeMs:    r.wall.UnixMilli(),
		TipRound:      r.tip.Header.Round,
		SealHash:      r.current.sealHash,
		IsRevealLost:  r.isRevealLost(),
		IsAggregator:  r.roles.IsAggregator,
		Subscriptions: r.roles.Subscriptions,
	}
	return &wire.Message{Height: r.current.number, Body: &wire.Message_Status{Status: status}}
}

// isRevealLost reports whether this member is sealed at the current price height, and its log lacks the reveal.
func (r *Replica) isRevealLost() bool {
	h := r.current
	return !h.pool.IsSeal() && h.pool.Possible.Has(r.members.Self) && h.signing.GetOwnEntry() == nil
}

// announceStatus broadcasts each tick, with the roles for its round. Pending members tick too, so
// that their first round pulses on time.
func (r *Replica) announceStatus() {
	isChanged := r.announced.GetTick() != r.pacer.OwnTick() || r.announced.GetIsPassive() != r.isPassive() ||
		r.announced.GetIsRevealLost() != r.isRevealLost()
	self := r.peers.Get(r.key)
	if !isChanged || self == nil || !self.IsInMesh {
		return
	}

	r.roles = broadcast.ElectRoles(r.members, r.members.FindResponsive(r.tip.Header.Round))
	message := r.newStatus()
	r.announced = message.GetStatus()
	r.peers.SendToConnected(message, func(*peers.Peer) bool { return true })
}

func (r *Replica) receiveStatus(p *peers.Peer, message *wire.Message) {
	p.Status = message.GetStatus()
	oneWayDelay := min(p.MinRoundTrip, p.RoundTrip) / 2
	p.RecordWallOrigin(time.UnixMilli(p.Status.GetWallTimeMs()).Add(oneWayDelay - r.clock.Now - r.clockOrigin))
	r.syncClient.ProbeFork(r.members, p, message, r.tip.Header)
}

// Status implements Machine.
func (r *Replica) Status() Status {
	return Status{
		State:       r.findState(),
		IsRecovered: r.recovery.IsRecovered(r.current.number),
		IsFetching:  r.syncClient.IsFetching(),
		WaitReason:  r.explainWait(),
		Height:      r.current.number,
		View:        r.current.agreement.View(),
		Committee:   r.members.Committee,
		MemberIndex: r.members.Self,
		ClockOffset: r.measureClockOffset(),
		RoundTrip:   r.members.Timing.Unit,
		Approvals:   r.getApprovalStatus(),
		NonVoting:   r.findNonVoting(),
		IsBehind:    r.isBehind(),
	}
}

func (r *Replica) explainWait() string {
	h := r.current
	if r.config.LogLossReason != "" && r.recovery.HasLostVotes(h.number) {
		return r.recovery.ExplainWait(h.number) + "; " + r.config.LogLossReason
	}
	if reason := r.recovery.ExplainWait(h.number); reason != "" || h.pool.IsSeal() {
		return reason
	}

	block := h.signing.GetDecidedBlock()
	committee := r.members.Committee
	switch {
	case committee.ReachesThird(committee.SumWeights(r.members.Select(h.isOnOtherSeal))):
		return fmt.Sprintf("after an override, a third of the weight has decided another seal at height %d", h.number-1)
	case block == nil:
		return ""
	case r.documents.byHash[block.Round.Header.NextCommitteeHash] == nil:
		return fmt.Sprintf("round %d hands over to committee %s, whose document no member has supplied yet",
			h.round, block.Round.Header.NextCommitteeHash)
	default:
		return fmt.Sprintf("round %d is overdue, and this node waits for a quorum to confirm its decision", h.round)
	}
}

func (r *Replica) findState() State {
	isMemberOf := func(hash chain.Hash) bool {
		committee := r.documents.byHash[hash]
		return committee != nil && committee.FindMember(r.key) >= 0
	}

	switch header := r.tip.Header; {
	case !r.recovery.IsDone() || r.recovery.IsHistoryMissing(r.current.number) || r.isBehind():
		return StateSyncing
	// A departing member may be the only holder of the handover certificate until the new committee has certified a round.
	case isMemberOf(header.NextCommitteeHash) || isMemberOf(header.CommitteeHash):
		return StateActive
	case r.documents.wasMember && !isMemberOf(header.PendingCommitteeHash):
		return StateRetired
	default:
		return StateObserver
	}
}

func (r *Replica) measureClockOffset() time.Duration {
	var offsets []chain.Weighted[time.Duration]
	for member, p := range r.members.Peers {
		if member == r.members.Self {
			offsets = append(offsets, chain.Weighted[time.Duration]{Weight: r.members.GetWeight(member)})
		} else if p.IsConnected && p.Status != nil {
			offset := r.clock.WallOrigin.Sub(p.WallOrigin)
			offsets = append(offsets, chain.Weighted[time.Duration]{Value: offset, Weight: r.members.GetWeight(member)})
		}
	}
	return chain.FindWeightedMedian(offsets)
}
