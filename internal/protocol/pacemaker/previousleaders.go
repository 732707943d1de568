package pacemaker

import "slices"

const (
	// maxPreviousLeaderCount previous leaders are rarely all absent.
	maxPreviousLeaderCount = 4
	// latePenalty timely views cancel one late view. On loaded machines 3% of an honest leader's views are late, each at only
	// some members. If those replaced the leader at once, the nominations would split and the next view would fail.
	latePenalty = 4
)

// previousLeaders lists leaders whose views were decided, the most recent first. They precede the drawn candidates of
// FirstLedView. A draw at every height would give the faulty members a third of those views.
type previousLeaders struct {
	members []int
	// lateViews counts those of the first member.
	lateViews leakyBucket
}

func (i previousLeaders) isFirst(leader int) bool { return slices.Index(i.members, leader) == 0 }

func (i previousLeaders) remove(leader int) previousLeaders {
	if i.isFirst(leader) {
		i.lateViews = 0
	}
	i.members = slices.DeleteFunc(slices.Clone(i.members), func(member int) bool { return member == leader })
	return i
}

// moveToFront charges a new first previous leader one late view, so that slow leaders in turn keep the role for less time.
// It inherits any higher count, or two previous leaders could be late in every view by being absent in turn.
func (i previousLeaders) moveToFront(leader int) previousLeaders {
	if i.isFirst(leader) {
		return i
	}
	members := slices.Insert(i.remove(leader).members, 0, leader)
	return previousLeaders{members: members[:min(len(members), maxPreviousLeaderCount)], lateViews: max(i.lateViews, latePenalty)}
}

// recordDecision makes leader the first previous leader, unless its views keep being late.
func (i previousLeaders) recordDecision(leader int, isLate bool) previousLeaders {
	i = i.moveToFront(leader)
	i.lateViews = i.lateViews.record(isLate, latePenalty)
	if i.lateViews.isFull(latePenalty) {
		return i.remove(leader)
	}
	return i
}

// choosePreviousLeaders returns the previous leaders after a decision in decidedView. A view is late if it took longer than an honest
// leader needs. All members see the decision within one delay. A previous leader that was absent keeps its rank.
func (p *Pacemaker) choosePreviousLeaders(decidedView uint32) previousLeaders {
	next := p.History.previousLeaders
	if p.firstLedAt != 0 && decidedView > FirstLedView {
		next = next.remove(p.firstLeader)
	}

	state := p.views[decidedView]
	if state == nil || state.startAt == 0 {
		return next
	}
	leader := p.findLeader(decidedView)
	// A view can be decided without its leader's proposal.
	if p.proposals[leader].view < decidedView && !next.isFirst(leader) {
		return next
	}
	isLate := p.Members.Clock.HasReached(p.getVotingStart(decidedView) + p.getViewTiming(decidedView).Length)
	return next.recordDecision(leader, isLate)
}
