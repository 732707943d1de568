// Package pacemaker chooses leaders, and decides when to propose, vote and leave a view. It only asks
// package consensus to sign, so a defect here costs time and never agreement.
package pacemaker

import (
	"maps"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/broadcast"
	"github.com/pico-markets/oracle/internal/protocol/consensus"
	"github.com/pico-markets/oracle/internal/protocol/peers"
	"github.com/pico-markets/oracle/internal/protocol/pool"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// Config holds the parts of one height.
type Config struct {
	NetworkID chain.Hash
	Height    uint64
	Members   *peers.Members
	Pool      *pool.Pool
	Agreement *consensus.Instance
	Router    *broadcast.Router
	Exchange  *broadcast.Exchange
	// Incumbent is the result of the previous height's ChooseIncumbent.
	Incumbent int
}

// Pacemaker drives the views of one height. View 0 has no leader: each member votes for its frozen block.
type Pacemaker struct {
	Config
	// proposals is indexed by member.
	proposals []proposal
	// notarizedAt is when the fast path brought a notarization, and slowAt when this member left it.
	notarizedAt, slowAt time.Duration
	// promptMembers have announced by the deadline. A slower one would miss that of its proposal too.
	promptMembers chain.Bitmap
	// view is the last one that was entered on the slow path. views holds those within the window.
	view  uint32
	views map[uint32]*viewState
}

type viewState struct {
	election
	startAt, quorumVotedAt time.Duration
}

// proposal is a member's newest one. The zero value is none.
type proposal struct {
	view      uint32
	blockHash chain.Hash
}

// New returns the pacemaker of a height.
func New(config Config) *Pacemaker {
	return &Pacemaker{Config: config, proposals: make([]proposal, len(config.Members.Peers)), views: map[uint32]*viewState{}}
}

func (p *Pacemaker) getView(view uint32) *viewState {
	if p.views[view] == nil {
		maps.DeleteFunc(p.views, func(known uint32, _ *viewState) bool { return known+consensus.ViewWindow < p.Agreement.View() })
		p.views[view] = &viewState{election: newElection(p.Members)}
	}
	return p.views[view]
}

// ReceiveProposal keeps member's first proposal of its highest view.
func (p *Pacemaker) ReceiveProposal(member int, message *wire.Proposal) {
	switch view := message.GetView(); {
	case view == 0 || !message.GetBlock().IsWellFormed(len(p.proposals)):
		p.Members.ReportDrop(wire.DropMalformed)
	case view > p.Agreement.View()+consensus.ViewWindow:
		p.Members.ReportDrop(wire.DropFuture)
	case view <= p.proposals[member].view:
		p.Members.ReportDrop(wire.DropDuplicate)
	default:
		p.proposals[member] = proposal{view, chain.Hash(message.GetBlock().GetHash())}
		p.Exchange.ReceiveProposal(member, message.GetBlock())
	}
}

// Advance requests the votes that are due, for a member with a frozen set, and reports whether one
// was cast. A height that is undecided at graceEnd enters the slow path.
func (p *Pacemaker) Advance(graceEnd time.Duration) bool {
	clock, frozen, view := p.Members.Clock, p.Agreement.Frozen(), p.Agreement.View()
	if view == 0 && p.Agreement.Notarize(frozen.Hash) {
		return true
	}
	if !p.Router.IsSlow() {
		isHonestMemberSlow := p.Members.Committee.ReachesThird(p.Members.Committee.SumWeights(p.Exchange.Announcers))
		// Announcements would queue ahead of the reveals while the finalization is on its way.
		if p.Agreement.Notarization() != nil {
			graceEnd = max(graceEnd, clock.Mark(&p.notarizedAt)+p.Members.Timing.ForView(0).PostQuorum)
		}
		slowAt := graceEnd + p.Members.Timing.FastPathMargin
		if clock.ScheduleAt(slowAt); !clock.HasReached(slowAt) && !isHonestMemberSlow {
			return false
		}
		p.slowAt = clock.Now
		p.Router.EnterSlowPath(append([]*wire.Message{p.Exchange.NewAnnouncement(frozen)}, p.Agreement.DescribeState()...))
	}
	// After a stall only the faulty members may have been prompt, so later leaders come from all announcers.
	if view > 1 || !clock.HasReached(p.getAnnouncementDeadline(0)) {
		p.promptMembers = append(p.promptMembers[:0], p.Exchange.Announcers...)
	}
	if view > p.view {
		p.enterView(view)
	}
	// The leaders of this view and the next have every frozen set by the time that they may propose.
	for next := max(view, 1); next <= max(view, 1)+1; next++ {
		if leader := p.findLeader(next); leader == p.Members.Self {
			p.Exchange.CollectSets(next, clock.HasReached(p.getAnnouncementDeadline(0)))
		} else {
			p.Exchange.OfferBlock(leader, frozen)
		}
	}
	if p.Agreement.HasVoted(view, chain.Nullify) {
		return false
	}
	return view > 0 && p.voteForProposal() || p.hasViewFailed() && p.nominate(view+1) && p.Agreement.Nullify()
}

// enterView starts the view's timers, but not before its leader can have collected the frozen sets,
// or while the finalization of the previous view is on its way.
func (p *Pacemaker) enterView(view uint32) {
	timing, startAt := p.Members.Timing.ForView(view), p.Members.Clock.Now
	if !p.Agreement.IsNullified(view - 1) {
		startAt += timing.Collection / 2
	}
	p.view, p.getView(view).startAt = view, max(startAt, p.slowAt+timing.Collection)
	p.Router.InformLeader(p.findLeader(view))
}

// voteForProposal votes for the leader's block, or for the one that an honest member has voted
// for: the proposal may be lost, or withheld from this member.
func (p *Pacemaker) voteForProposal() bool {
	if p.Agreement.HasVoted(p.view, chain.Notarize) {
		return false
	}
	leader := p.findLeader(p.view)
	if leader == p.Members.Self && p.proposals[leader].view < p.view {
		p.propose()
	}
	if proposed := p.proposals[leader]; proposed.view == p.view && p.voteForBlock(proposed.blockHash, p.Members.NewBitmap(leader)) {
		return true
	}
	tally := p.Agreement.GetTally()
	return p.Members.Committee.ReachesThird(tally.LeadingWeight) && p.voteForBlock(tally.LeadingHash, p.Agreement.FindVoters(tally.LeadingHash))
}

func (p *Pacemaker) voteForBlock(hash chain.Hash, holders chain.Bitmap) bool {
	return p.Exchange.RequireBlock(hash, holders) && p.Agreement.Notarize(hash)
}

// propose repeats the highest notarized block, on which members may be locked. Otherwise it
// proposes every entry, once the timely members' frozen sets are among them.
func (p *Pacemaker) propose() {
	clock, startAt := p.Members.Clock, p.getView(p.view).startAt
	if clock.ScheduleAt(startAt); !clock.HasReached(startAt) {
		return
	}
	var block *pool.Block
	if notarization := p.Agreement.Notarization(); notarization != nil {
		block = p.Pool.GetBlock(notarization.BlockHash)
		// The block is being fetched, and the members that have it are locked on it.
		if block == nil && !p.Agreement.IsNullified(p.view-1) {
			return
		}
	}
	if block == nil {
		block = p.Pool.BuildAll()
	}
	p.proposals[p.Members.Self] = proposal{p.view, block.Hash}
	p.Router.ForwardCertificates()
	p.Exchange.SendProposal(p.view, block)
}

// hasViewFailed needs no timeout for the whole view: every honest member votes in it one way or the
// other, so a quorum does.
func (p *Pacemaker) hasViewFailed() bool {
	committee, clock, timing, tally := p.Members.Committee, p.Members.Clock, p.Members.Timing.ForView(p.view), p.Agreement.GetTally()
	if committee.ReachesThird(tally.NullifyWeight) {
		return true
	}
	var failAt time.Duration
	switch state := p.getView(p.view); {
	case !p.Agreement.HasVoted(p.view, chain.Notarize):
		failAt = state.startAt + timing.Proposal
	case p.view == 0 && tally.LeadingWeight < tally.NotarizeWeight:
		// The sets differ. Every timely vote has arrived by then, and the leader has had the time to collect the sets.
		failAt = p.slowAt + timing.Collection
	case committee.IsQuorum(tally.VotedWeight):
		// Faulty members can keep a view undecidable by not voting.
		failAt = clock.Mark(&state.quorumVotedAt) + timing.PostQuorum
	default:
		return false
	}
	clock.ScheduleAt(failAt)
	return clock.HasReached(failAt)
}
