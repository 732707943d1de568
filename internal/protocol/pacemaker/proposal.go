package pacemaker

import (
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/consensus"
	"github.com/pico-markets/oracle/internal/protocol/pool"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// proposal is a member's newest one. The zero value is none.
type proposal struct {
	view      uint32
	blockHash chain.Hash
}

// ReceiveProposal keeps member's first proposal of its highest view.
func (p *Pacemaker) ReceiveProposal(member int, message *wire.Proposal) {
	switch view := message.GetView(); {
	case view == frozenView || !message.GetBlock().IsWellFormed(len(p.proposals)) || len(message.GetConflicts()) > 2*len(p.proposals):
		p.Members.ReportDrop(wire.DropMalformed)
	case view > p.Agreement.View()+consensus.ViewWindow:
		p.Members.ReportDrop(wire.DropFuture)
	case view <= p.proposals[member].view:
		p.Members.ReportDrop(wire.DropDuplicate)
	default:
		p.proposals[member] = proposal{view, p.Exchange.ReceiveProposal(member, message)}
	}
}

// supplyLeaders gives the leaders of this view and the next every frozen set by the time that they may propose.
func (p *Pacemaker) supplyLeaders() {
	firstView := max(p.view, FirstLedView)
	for view := firstView; view <= firstView+1; view++ {
		leader := p.findLeader(view)
		if leader == p.Members.Self {
			p.Exchange.CollectSets(view, p.Members.Clock.HasReached(p.getAnnouncementDeadline()))
		} else {
			p.Exchange.OfferBlock(leader, p.Agreement.Frozen())
		}
	}

	p.forwardToFirstLeader()
	if p.view >= FirstLedView {
		p.Exchange.RelayFor(p.findLeader(p.view), p.view)
	}
	if p.view >= unionView {
		p.Exchange.RelayFor(p.findLeader(p.view+1), p.view+1)
		p.prepareNextView()
	}
}

// forwardToFirstLeader leaves out later leaders, whose views start after the retransmission of a lost offer.
func (p *Pacemaker) forwardToFirstLeader() {
	if p.view > FirstLedView {
		return
	}
	if p.forwarding == nil {
		p.forwarding = p.Exchange.NewForwarding(p.Agreement.Frozen())
	}
	p.forwarding.Advance(p.findLeader(FirstLedView))
}

// getCollectionEnd returns when the leader of view can have the set of the last member to freeze. A member whose own grace
// interval started late, as after a lost tick, has followed an honest one to the slow path, and counts from there.
func (p *Pacemaker) getCollectionEnd(view uint32) time.Duration {
	timing := p.Members.Timing
	return min(p.latestFreezeAt, p.slowAt+timing.MaxGrace-timing.Grace) + p.getViewTiming(view).Collection
}

// estimateLeaderStart returns when the leader of view ends its collection, less one delay. A member that has left the fast path
// long before its leader, as after a tick that only the others have lost, would otherwise nullify before the proposal.
func (p *Pacemaker) estimateLeaderStart(view uint32) time.Duration {
	timing := p.Members.Timing
	announcedAt := p.Exchange.GetAnnouncementTime(p.findLeader(view))
	// Later views start with their certificates, and a late announcement must not extend each faulty leader's.
	if announcedAt == 0 || view > FirstLedView {
		return 0
	}
	return announcedAt + timing.MaxGrace - timing.Grace + p.getViewTiming(view).Collection - timing.Overdue
}

// holdsEveryReveal reports whether this member's price block contains every frozen set, announced or not.
// It also requires a quorum's announcements, which show what each voter lacks.
func (p *Pacemaker) holdsEveryReveal() bool {
	if p.Pool.IsSeal() || !p.Pool.Members.Contains(p.Pool.Possible) {
		return false
	}
	committee := p.Members.Committee
	return committee.IsQuorum(committee.SumWeights(p.Exchange.Announcers) + p.Members.GetWeight(p.Members.Self))
}

// holdsEveryTimelySet reports whether this member's block contains the frozen set of every timely member, and of a quorum.
// A member is not timely if it is excluded, or if its entry has missed this member's freeze.
func (p *Pacemaker) holdsEveryTimelySet() bool {
	// A member that has closed without a listed member refuses its commit, and the other notices may be in transit.
	if p.Pool.Absences.Listed.Subtract(p.Pool.GetOmitted()).Intersect(p.Pool.Members).Count() > 0 {
		return false
	}
	committee := p.Members.Committee
	awaited := p.Agreement.Frozen().Members.Intersect(p.Members.Others).Subtract(p.ExcludedMembers)
	isQuorum := committee.IsQuorum(committee.SumWeights(awaited) + p.Members.GetWeight(p.Members.Self))
	return isQuorum && p.Exchange.HoldsSetsOf(awaited)
}

// isCollectionComplete reports whether a leader need not wait for getCollectionEnd.
func (p *Pacemaker) isCollectionComplete() bool {
	return p.holdsEveryReveal() || p.holdsEveryTimelySet()
}

// prepareNextView lets the next leader spread its block's reveals while the nullification is on its way.
func (p *Pacemaker) prepareNextView() {
	isLeaving := p.Agreement.HasVoted(p.view, chain.Nullify) && p.Agreement.Notarization() == nil
	if !isLeaving || p.Pool.IsSeal() || p.findLeader(p.view+1) != p.Members.Self {
		return
	}
	collectedAt := p.getCollectionEnd(p.view + 1)
	p.Members.Clock.ScheduleAt(collectedAt)
	if p.isCollectionComplete() || p.Members.Clock.HasReached(collectedAt) && !p.isCollectingReveals(p.view+1) {
		p.prepareBlock(p.view + 1)
	}
}

// isCollectingReveals reports whether announced reveals are missing and still arriving at the leader of view. Their only holder
// would refuse a block without them. The wait takes up to half of the transfer time that the view's timeouts include.
func (p *Pacemaker) isCollectingReveals(view uint32) bool {
	if p.Pool.IsSeal() || p.getView(view).prepared != nil || p.Pool.Members.Contains(p.Exchange.Announced) || p.holdsEveryTimelySet() {
		return false
	}
	endAt := min(p.Exchange.FindIdleTime(), p.getCollectionEnd(view)+p.Members.GetRevealTransferTime()/2)
	p.Members.Clock.ScheduleAt(endAt)
	return !p.Members.Clock.HasReached(endAt)
}

// prepareBlock fixes the block for view, of all entries that no closed set refuses.
// A reveal that arrives later is in no timely member's frozen set,
// and adding it would let faulty members put their reveals on the leader's uplink at the last moment.
func (p *Pacemaker) prepareBlock(view uint32) *viewState {
	state := p.getView(view)
	if state.prepared == nil {
		state.prepared = p.Pool.BuildProposal()
		state.isRelayed = p.Exchange.Spread(state.prepared)
	}
	return state
}

// notarizeProposal votes for the leader's block.
func (p *Pacemaker) notarizeProposal() (hasVoted bool) {
	leader := p.findLeader(p.view)
	if leader == p.Members.Self {
		p.proposeIfDue()
	}
	if proposed := p.proposals[leader]; proposed.view == p.view {
		hasVoted = p.notarizeBlock(proposed.blockHash, p.Members.NewBitmap(leader))
	}
	if hasVoted {
		return true
	}
	return p.notarizeAgainIfDue()
}

// isProposalAccepted reports whether only the parent is missing for a vote on the proposal of the current view.
func (p *Pacemaker) isProposalAccepted() bool {
	proposed := p.proposals[p.findLeader(p.view)]
	if !p.Pool.IsAwaitingParent() || proposed.view != p.view {
		return false
	}
	draft := p.Pool.GetBlockOrDraft(proposed.blockHash)
	return draft != nil && draft.Members.Contains(p.Agreement.Frozen().Members)
}

// getProposalDeadline returns when a member that has not voted nullifies. Once an honest member has voted, this one may only
// have lost the proposal, and gets the rest of the view to fetch the block. The quorum may need its vote.
func (p *Pacemaker) getProposalDeadline() time.Duration {
	startAt := p.getView(p.view).startAt
	timing := p.getViewTiming(p.view)
	if p.Members.Committee.ReachesThird(p.Agreement.GetTally().LeadingWeight) {
		return startAt + timing.Length
	}
	// The leader starts the view one delay later, and may be farther away than the quorum that the unit covers.
	deadline := startAt + timing.Proposal + max(p.Members.GetGrace(p.findLeader(p.view))-timing.Collection, 0)
	// Until one delay after the parent, the lack of votes does not show that the others lack the proposal too.
	if p.Pool.IsAwaitingParent() {
		return max(deadline, startAt+timing.Length)
	}
	return max(deadline, min(p.ParentAt+p.Members.Timing.Overdue, startAt+timing.Length))
}

// notarizeAgainIfDue votes without a proposal for the block that the previous view has notarized. By then an honest leader
// has had this member's notarization, and a different proposal that it made earlier has arrived with its nullification.
func (p *Pacemaker) notarizeAgainIfDue() (hasVoted bool) {
	notarization := p.Agreement.Notarization()
	if notarization == nil || notarization.View != p.view-1 || p.Agreement.IsNullified(p.view-1) {
		return false
	}
	dueAt := p.getView(p.view).startAt + p.getViewTiming(p.view).Proposal/2
	p.Members.Clock.ScheduleAt(dueAt)
	if !p.Members.Clock.HasReached(dueAt) {
		return false
	}
	return p.notarizeBlock(notarization.BlockHash, notarization.Signers)
}

// proposeIfDue sends this member's proposal, once per view.
func (p *Pacemaker) proposeIfDue() {
	if p.proposals[p.Members.Self].view >= p.view {
		return
	}
	startAt := p.getView(p.view).startAt
	p.Members.Clock.ScheduleAt(startAt)
	isCollected := p.Agreement.IsNullified(p.view-1) && p.isCollectionComplete()
	if !p.Members.Clock.HasReached(startAt) && !p.isNotarizationLate() && !isCollected {
		return
	}

	// Members may be locked on the highest notarized block, so the leader repeats it. While that block is being fetched,
	// only a nullification justifies another.
	notarization := p.Agreement.Notarization()
	switch {
	case notarization != nil && p.Pool.GetBlock(notarization.BlockHash) != nil:
		block := p.Pool.GetBlock(notarization.BlockHash)
		p.Router.ForwardNotarization(notarization.Message)
		p.propose(block, p.Exchange.Spread(block))
	case (notarization == nil || p.Agreement.IsNullified(p.view-1)) && !p.isCollectingReveals(p.view):
		state := p.prepareBlock(p.view)
		p.propose(state.prepared, state.isRelayed)
	}
}

// isNotarizationLate reports whether the previous view was notarized after this member had nullified it. The others have
// probably done so too, so no finalization is on its way, and repeating a notarized block needs no frozen sets.
func (p *Pacemaker) isNotarizationLate() bool {
	notarization := p.Agreement.Notarization()
	isHeld := notarization != nil && notarization.View == p.view-1 && p.Pool.GetBlock(notarization.BlockHash) != nil
	return isHeld && p.Agreement.HasVoted(p.view-1, chain.Nullify)
}

func (p *Pacemaker) propose(block *pool.Block, isRelayed bool) {
	p.proposals[p.Members.Self] = proposal{p.view, block.Hash}
	p.Router.ForwardCertificates()
	p.Exchange.SendProposal(p.view, block, isRelayed)
}
