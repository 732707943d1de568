package pacemaker

import (
	"slices"
	"time"
)

// maxIncumbentCount incumbents are rarely all absent.
const maxIncumbentCount = 4

// Incumbents lists leaders whose views were decided in time, the most recent first. They precede the drawn candidates of
// FirstLedView. A draw at every height would give the faulty members a third of those views.
type Incumbents []int

func (i Incumbents) remove(leader int) Incumbents {
	return slices.DeleteFunc(slices.Clone(i), func(member int) bool { return member == leader })
}

func (i Incumbents) moveToFront(leader int) Incumbents {
	incumbents := slices.Insert(i.remove(leader), 0, leader)
	return incumbents[:min(len(incumbents), maxIncumbentCount)]
}

// ChooseIncumbents returns the incumbents of the next height, once this one is decided in decidedView. A leader keeps the
// role only if its view took no longer than an honest leader needs, so a faulty incumbent cannot be much slower than an
// honest one. All members see the decision within one delay. An incumbent that was absent keeps its rank.
func (p *Pacemaker) ChooseIncumbents(decidedView uint32) Incumbents {
	incumbents := p.Incumbents
	hasFirstLeaderFailed := decidedView > FirstLedView || p.isDecisionLate(FirstLedView, p.firstLedAt)
	if p.firstLedAt != 0 && hasFirstLeaderFailed {
		incumbents = incumbents.remove(p.firstLeader)
	}

	state := p.views[decidedView]
	if state != nil && state.startAt != 0 && !p.isDecisionLate(decidedView, state.startAt) {
		incumbents = incumbents.moveToFront(p.findLeader(decidedView))
	}
	return incumbents
}

func (p *Pacemaker) isDecisionLate(view uint32, startAt time.Duration) bool {
	return p.Members.Clock.HasReached(startAt + p.getViewTiming(view).Length)
}
