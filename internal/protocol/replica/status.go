package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/broadcast"
	"github.com/pico-markets/oracle/internal/protocol/peers"
	"github.com/pico-markets/oracle/internal/protocol/signing"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

func (r *Replica) newStatus() *wire.Message {
	status := &wire.Status{
		Tick:          r.pacer.OwnTick(),
		IsPassive:     r.isPassive(),
		WallTimeMs:    r.wall.UnixMilli(),
		PacingDelayMs: uint32(r.pacer.Delay().Milliseconds()),
		TipRound:      r.tip.Header.Round,
		Signing:       r.newSigningStatus(),
		IsRevealLost:  r.isRevealLost(),
		Unawaited:     r.findUnawaitedMembers(),
		IsAggregator:  r.roles.IsAggregator,
		Subscriptions: r.roles.Subscriptions,

		UncertifiedHeights: r.listUncertifiedHeights(),
	}
	return &wire.Message{Height: r.current.number, Body: &wire.Message_Status{Status: status}}
}

// isRevealLost reports whether this member is sealed at the current price height, and its log lacks the reveal.
func (r *Replica) isRevealLost() bool {
	h := r.current
	return !h.pool.IsSeal() && h.pool.Possible.Has(r.members.Self) && h.signing.GetOwnEntry() == nil
}

// announceStatus broadcasts each tick, with the roles for its round. Pending members tick too, so
// that their first round has a tick quorum on time.
func (r *Replica) announceStatus() {
	isChanged := r.announced.GetTick() != r.pacer.OwnTick() || r.announced.GetIsPassive() != r.isPassive() ||
		r.announced.GetIsRevealLost() != r.isRevealLost() || r.hasSigningStatusChanged() ||
		!slices.Equal(r.announced.GetUncertifiedHeights(), r.listUncertifiedHeights())
	self := r.peers.Get(r.key)
	if !isChanged || self == nil || !self.IsInMesh {
		return
	}

	r.roles = broadcast.ElectRoles(r.members, r.members.FindResponsive(r.getParentRound(r.getNewestSlot().seal)))
	message := r.newStatus()
	r.announced = message.GetStatus()
	r.roundAnnouncementAt = 0
	r.peers.SendToConnected(message, func(*peers.Peer) bool { return true })
}

// hasSigningStatusChanged ignores the rise of the lowest restart with each round, which the next tick announces.
func (r *Replica) hasSigningStatusChanged() bool {
	announced, current := r.announced.GetSigning(), r.newSigningStatus()
	return announced.GetCommitteeTag() != current.GetCommitteeTag() ||
		announced.GetFence() != current.GetFence() || announced.GetPendingFence() != current.GetPendingFence() ||
		announced.GetIsFenced() != current.GetIsFenced() || announced.GetMayLackRounds() != current.GetMayLackRounds() ||
		announced.GetRequestedRestart() != current.GetRequestedRestart() || announced.GetHasLagProof() != current.GetHasLagProof() ||
		announced.GetEnteredRestart() != current.GetEnteredRestart() || announced.GetIsRestarting() != current.GetIsRestarting()
}

func (r *Replica) receiveStatus(p *peers.Peer, message *wire.Message) {
	p.Status = message.GetStatus()
	r.recordClockReading(p, p.Status.GetWallTimeMs())
	if p.AwaitsReveals && !p.Status.GetIsPassive() {
		r.repeatReveals(p, message.GetHeight())
	}
	p.AwaitsReveals = false
	// Across incarnations, only a dropped handover is a fork.
	if message.GetIncarnation() == r.tip.Incarnation || r.tip.Header.IsHandover() {
		r.syncClient.ProbeFork(r.members, p, message, r.tip.Header)
	}
}

// recordClockReading takes in the wall time of a message that has just arrived from p. It withdraws a proof that either clock has outdated.
func (r *Replica) recordClockReading(p *peers.Peer, wallTimeMs int64) {
	oneWayDelay := min(p.MinRoundTrip, p.RoundTrip) / 2
	p.WallOrigin = time.UnixMilli(wallTimeMs).Add(oneWayDelay - r.clock.Now - r.clockOrigin)
	p.ProvenLag = min(p.ProvenLag, p.GetClaimedLag(&r.clock))
	r.peers.Version++
	r.peers.Claims.ObserveStatus(p)
}

func (r *Replica) answerClockRequest(p *peers.Peer, requestTimeMs int64) {
	if r.peers.Admit(p, peers.ReplyClock) {
		answer := &wire.ClockAnswer{RequestTimeMs: requestTimeMs, WallTimeMs: r.wall.UnixMilli()}
		r.peers.Send(p, &wire.Message{Body: &wire.Message_ClockAnswer{ClockAnswer: answer}})
	}
}

// receiveClockAnswer does not match answer with a request, because a faulty peer could as well misstate its clock.
func (r *Replica) receiveClockAnswer(p *peers.Peer, answer *wire.ClockAnswer) {
	p.ProvenLag = time.UnixMilli(answer.GetRequestTimeMs()).Sub(time.UnixMilli(answer.GetWallTimeMs()))
	r.recordClockReading(p, answer.GetWallTimeMs())
}

// Status implements Machine.
func (r *Replica) Status() Status {
	_, fenced := r.getSituation().ClassifyMembers()
	return Status{
		State:       r.findState(),
		IsRecovered: r.isRecovered(),
		IsFetching:  r.syncClient.IsFetching(),
		WaitReason:  r.explainWait(),
		Height:      r.current.number,
		View:        r.current.agreement.View(),
		Committee:   r.members.Committee,
		MemberIndex: r.members.Self,
		ClockOffset: r.measureClockOffset(),
		RoundTrip:   r.members.Timing.Unit,
		Approvals:   r.getApprovalStatus(),
		NonVoting:   r.findNonVoting().Union(fenced),
		IsBehind:    r.isBehind(),

		Fence:                   r.signing.GetFence(r.tip.Committee),
		IsFenced:                r.signing.GetRefusal().IsFenced(),
		Fenced:                  fenced,
		Incarnation:             r.tip.Incarnation,
		EnteredRestart:          r.signing.GetEnteredRestart(),
		LostThrough:             r.signing.GetLostThrough(),
		NeedsDataLossAcceptance: r.signing.NeedsDataLossAcceptance(),
	}
}

// isRecovered reports whether this node holds every round that it may have served. Its own vote can have
// completed the price height at which the others answered.
func (r *Replica) isRecovered() bool {
	return r.holdsStoredRounds() && r.discovery.hasEnded &&
		(r.current.pool.IsSeal() || r.getPosition() != r.handshake.caughtUpAt) && !r.mayHaveServedBase()
}

// mayHaveServedBase reports whether the chain ends in uncertified bases, of which one precedes the start. This node
// may have held its certificate, and now has only an earlier round as its latest.
func (r *Replica) mayHaveServedBase() bool {
	for round := r.tipRound; round != nil && !round.IsCertified(); round = r.readRound(round.Header.Height - heightsPerRound) {
		if round.Header.Height <= r.handshake.caughtUpAt.height {
			return true
		}
	}
	return false
}

func (r *Replica) holdsStoredRounds() bool {
	return r.isCaughtUp && r.signing.GetRefusal() != signing.RefusalBehindLog
}

func (r *Replica) explainWait() string {
	if block := r.current.signing.GetDecidedBlock(); block != nil && block.Round != nil {
		return fmt.Sprintf("round %d hands over to committee %s, whose document no member has supplied yet",
			r.current.round, block.Round.Header.NextCommitteeHash)
	}
	if r.members.Self < 0 && r.isCaughtUp {
		return ""
	}

	reason := r.explainRefusal()
	if lag := r.explainLag(); reason != "" && lag != "" {
		return reason + "; " + lag
	}
	if reason != "" && slices.ContainsFunc(r.members.Peers, func(p *peers.Peer) bool {
		return p.IsConnected && p.Height > r.current.number+heightsPerRound
	}) {
		return reason + "; a member reports rounds that no peer has supplied yet: if that persists, fetch them with `oracle restore`"
	}
	if r.signing.NeedsDataLossAcceptance() {
		return reason + "; if the other members are no quorum, the committee restarts only after `oracle accept-data-loss`"
	}
	return reason
}

func (r *Replica) explainRefusal() string {
	switch r.signing.GetRefusal() {
	case signing.RefusalCheckpoint:
		return fmt.Sprintf("the checkpoint has height %d, and no peer has supplied the rounds up to it yet", r.config.Checkpoint.Height)
	case signing.RefusalNoHistory:
		return fmt.Sprintf("this member lacks rounds before round %d, which has format 1, and cannot build a header "+
			"until it has fetched them or a round of format 2", r.tip.Header.Round)
	case signing.RefusalHorizon:
		if r.pacer.TickQuorum() < r.tip.MinRound() && r.tip.Header.Round <= r.fence.Horizon() {
			return ""
		}
		return fmt.Sprintf("this member's clock is behind by over twice max_clock_skew, so it signs no round after %d", r.fence.Horizon())
	case signing.RefusalBehindLog:
		return fmt.Sprintf("a stored round after round %d is lost, and no peer has supplied it yet", r.tip.Header.Round)
	case signing.RefusalRestart:
		return fmt.Sprintf("this member has entered restart %d, and waits for its decision or for a later round",
			r.signing.GetEnteredRestart())
	case signing.RefusalLostLog:
		return fmt.Sprintf("this member has lost its log, and signs nothing until the chain has passed round %d",
			r.signing.GetLostThrough())
	case signing.RefusalFence:
		return fmt.Sprintf("this process is fenced, and signs nothing until the chain has passed round %d or the committee has restarted",
			max(r.signing.GetFence(r.tip.Committee), r.tip.MinRound()))
	case signing.RefusalUncertifiedHandover:
		return fmt.Sprintf("the handover in round %d was the base of a restart, so the new committee restarts too",
			r.tip.Header.Round)
	case signing.RefusalLateHandover:
		return fmt.Sprintf("the round after the handover in round %d has passed, so the new committee restarts", r.tip.Header.Round)
	case signing.RefusalStaleSeal:
		return fmt.Sprintf("the seal after round %d has no later round or too few usable commits, so the committee restarts",
			r.tip.Header.Round)
	default:
		return ""
	}
}

func (r *Replica) findState() State {
	isMemberOf := func(hash chain.Hash) bool {
		committee := r.documents.byHash[hash]
		return committee != nil && committee.FindMember(r.key) >= 0
	}

	switch header := r.tip.Header; {
	case !r.isRecovered() || r.isBehind():
		return StateSyncing
	// A departing member may be the only holder of the handover certificate until the new committee has certified a round.
	case isMemberOf(header.NextCommitteeHash) || isMemberOf(header.CommitteeHash):
		return StateActive
	case !r.documents.wasMember || isMemberOf(header.PendingCommitteeHash):
		return StateObserver
	case r.bases.hasDelivered:
		return StateRetired
	default:
		return StateActive
	}
}

func (r *Replica) measureClockOffset() time.Duration {
	var offsets []chain.Weighted[time.Duration]
	for member, p := range r.members.Peers {
		if member == r.members.Self {
			offsets = append(offsets, chain.Weighted[time.Duration]{Weight: r.members.GetWeight(member)})
		} else if p.IsConnected && p.Status != nil {
			offsets = append(offsets, chain.Weighted[time.Duration]{Value: p.GetClaimedLag(&r.clock), Weight: r.members.GetWeight(member)})
		}
	}
	return chain.FindWeightedMedian(offsets)
}
