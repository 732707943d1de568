package sim

import (
	"slices"
	"time"
)

// IsWithinBudget reports whether the nodes that isFaulty accepts hold less than a third of every committee.
func IsWithinBudget(committees []Committee, isFaulty func(id int) bool) bool {
	for _, committee := range committees {
		var faultyWeight, totalWeight uint64
		for id, weight := range committee.Weights {
			totalWeight += weight
			if isFaulty(id) {
				faultyWeight += weight
			}
		}
		if 3*faultyWeight >= totalWeight {
			return false
		}
	}
	return true
}

func (s *simulation) isWithinBudget(isFaulty func(n *node) bool) bool {
	return IsWithinBudget(s.config.Committees, func(id int) bool { return isFaulty(s.nodes[id]) })
}

// isStoppedForever reports whether a permanent crash or pause of the node is scheduled.
func (s *simulation) isStoppedForever(id int) bool {
	return slices.ContainsFunc(s.config.Faults, func(fault Fault) bool {
		_, isCrash := fault.Effect.(Crash)
		_, isPause := fault.Effect.(Pause)
		return (isCrash || isPause) && fault.Duration == 0 && slices.Contains(fault.Nodes, id)
	})
}

// findEnd returns the latest time at which the fault can affect its nodes, or false if it leaves them timely.
func (f *Fault) findEnd(period time.Duration) (end time.Duration, isDisturbing bool) {
	end = f.At + f.Duration
	switch effect := f.Effect.(type) {
	case Approve, Inject, SwapTwins, Retention:
		return 0, false
	case AcceptDataLoss, Restore:
		return f.At + restartDelay, true
	case Disconnect:
		return f.At + time.Second, true
	case Crash:
		end += effect.Trigger.getMaxDelay(period)
	case Pause:
		end += effect.Trigger.getMaxDelay(period)
	case SlowLinks:
		end += 6 * effect.Delay
	case Unreliable:
		end += effect.MaxDelay
	case Reorder:
		end += effect.MaxDelay
	case DiskFull:
		end += restartDelay
	}
	if f.Duration == 0 {
		end = noWake
	}
	return end, true
}

// isDisturbed reports whether a fault can affect n at any time from start to now.
func (s *simulation) isDisturbed(n *node, start time.Duration) bool {
	return slices.ContainsFunc(s.config.Faults, func(fault Fault) bool { return fault.disturbs(n, start, s.now, s.config.Period) })
}

// disturbs reports whether f can affect n at any time from start to now.
func (f *Fault) disturbs(n *node, start, now, period time.Duration) bool {
	end, isDisturbing := f.findEnd(period)
	return isDisturbing && f.At <= now && end >= start && slices.Contains(f.Nodes, n.id)
}

// noteClockStep is called at the start and at the end of a step of n's clock. Clocks that are ahead at
// about the same time can start rounds early, if they reach a third of the weight with the faulty members.
func (s *simulation) noteClockStep(n *node) {
	if s.now > n.clockSuspectUntil {
		n.fastestClock = 0
	}
	s.maxClockLead = max(s.maxClockLead, n.wallOffset)
	n.fastestClock = max(n.fastestClock, n.readElapsed(s.now)+n.wallOffset)
	isSuspect := func(other *node) bool { return other == n || other.isByzantine || s.now < other.clockSuspectUntil }
	if !s.isWithinBudget(isSuspect) {
		for _, other := range s.nodes {
			if isSuspect(other) {
				s.fastestClock = max(s.fastestClock, other.fastestClock)
			}
		}
	}
}
