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

// preparedLeaderCount leaders get the frozen blocks, so the successor of a failed one can propose at once.
const preparedLeaderCount = 2

// Config holds the parts of one height.
type Config struct {
	NetworkID chain.Hash
	Height    uint64
	Members   *peers.Members
	Pool      *pool.Pool
	Agreement *consensus.Instance
	Router    *broadcast.Router
	Exchange  *broadcast.Exchange
	// ParentRound is the newest published round.
	ParentRound uint64
	// Incumbent is the result of the previous height's ChooseIncumbent.
	Incumbent int
}

// Pacemaker drives the views of one height. View 0 has no leader: each member votes for its frozen block.
type Pacemaker struct {
	Config
	nominee, firstLeader int
	// nominations and proposals are indexed by member.
	nominations []uint64
	proposals   []proposal
	// slowAt is when this member entered the slow path.
	slowAt time.Duration
	// viewStarts holds the starts of the recent views.
	viewStarts map[uint32]time.Duration
	// quorumVotedAt belongs to view.
	view          uint32
	quorumVotedAt time.Duration
}

// proposal is a member's newest one. The zero value is none.
type proposal struct {
	view      uint32
	blockHash chain.Hash
}

// New returns the pacemaker of a height.
func New(config Config) *Pacemaker {
	count := len(config.Members.Peers)
	p := &Pacemaker{Config: config, nominee: config.Incumbent, nominations: make([]uint64, count), proposals: make([]proposal, count), viewStarts: map[uint32]time.Duration{}}
	if p.nominee == NoIncumbent {
		p.nominee = FindScheduledLeader(config.Members.Committee, config.NetworkID, config.Height, 1)
	}
	if p.firstLeader = p.nominee; config.Members.Self >= 0 {
		p.CountNomination(config.Members.Self, uint32(p.nominee))
	}
	return p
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
		if clock.ScheduleAt(graceEnd); !clock.HasReached(graceEnd) && !isHonestMemberSlow {
			return false
		}
		p.slowAt = clock.Now
		p.Router.EnterSlowPath(append([]*wire.Message{p.Exchange.NewAnnouncement(frozen, p.nominee)}, p.Agreement.DescribeState()...))
	}
	if view > p.view {
		p.enterView(view)
	}
	p.offerBlock(frozen)
	if p.Agreement.HasVoted(view, chain.Nullify) {
		return false
	}
	return view > 0 && p.voteForProposal() || p.hasViewFailed() && p.leaveView()
}

// enterView starts the view's timers, but not before its leader can have collected the frozen sets,
// or while the finalization of the previous view is on its way.
func (p *Pacemaker) enterView(view uint32) {
	timing, startAt := p.Members.Timing.ForView(view), p.Members.Clock.Now
	if !p.Agreement.IsNullified(view - 1) {
		startAt += timing.Collection / 2
	}
	maps.DeleteFunc(p.viewStarts, func(started uint32, _ time.Duration) bool { return started+consensus.ViewWindow < view })
	p.view, p.quorumVotedAt, p.viewStarts[view] = view, 0, max(startAt, p.slowAt+timing.Collection)
	p.Router.InformLeader(p.getLeader(view))
}

func (p *Pacemaker) offerBlock(frozen *pool.Block) {
	first, count := max(p.view, 1), 0
	for view := first; view <= first+consensus.ViewWindow && count < preparedLeaderCount; view++ {
		if leader := p.getLeader(view); !p.Exchange.IsAbsent(leader) {
			p.Exchange.OfferBlock(leader, frozen)
			count++
		}
	}
}

// voteForProposal votes for the leader's block, or for the one that an honest member has voted
// for: the proposal may be lost, or withheld from this member.
func (p *Pacemaker) voteForProposal() bool {
	if p.Agreement.HasVoted(p.view, chain.Notarize) {
		return false
	}
	leader := p.getLeader(p.view)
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
	clock, startAt := p.Members.Clock, p.viewStarts[p.view]
	clock.ScheduleAt(startAt)
	var block *pool.Block
	if notarization := p.Agreement.Notarization(); notarization != nil {
		// The finalization usually comes first.
		isAwaitingFinalization := !p.Agreement.IsNullified(notarization.View) && !clock.HasReached(startAt)
		block = p.Pool.GetBlock(notarization.BlockHash)
		if isAwaitingFinalization || block == nil && notarization.View+1 == p.view && !p.Agreement.IsNullified(notarization.View) {
			return
		}
	}
	if block == nil {
		if !clock.HasReached(startAt) && !p.Exchange.HoldsSetsOf(p.Members.FindResponsive(p.ParentRound)) {
			return
		}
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
	isSplit := !committee.IsQuorum(tally.LeadingWeight + committee.TotalWeight() - tally.NotarizeWeight)
	if isSplit || committee.ReachesThird(tally.NullifyWeight) {
		return true
	}
	var failAt time.Duration
	switch {
	case !p.Agreement.HasVoted(p.view, chain.Notarize):
		failAt = p.viewStarts[p.view] + timing.Proposal
		if p.Exchange.IsAbsent(p.getLeader(p.view)) {
			return true
		}
	case committee.IsQuorum(tally.VotedWeight):
		// Faulty members can keep a view undecidable by not voting.
		failAt = clock.Mark(&p.quorumVotedAt) + timing.PostQuorum
	default:
		return false
	}
	clock.ScheduleAt(failAt)
	return clock.HasReached(failAt)
}

// leaveView nullifies the view, and in the same packets the following ones whose leaders are absent.
func (p *Pacemaker) leaveView() bool {
	hasVoted := p.Agreement.Nullify(p.view)
	for view := p.view + 1; view <= p.view+consensus.ViewWindow && p.Exchange.IsAbsent(p.getLeader(view)); view++ {
		p.Agreement.Nullify(view)
	}
	return hasVoted
}
