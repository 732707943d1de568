package signing

import (
	"cmp"

	"github.com/pico-markets/oracle/chain"
)

// Refusal is the reason for which a member signs nothing in the slots after its tip.
type Refusal int

// The refusals. A restart can end those from RefusalBehindLog on.
const (
	NoRefusal Refusal = iota
	// RefusalCheckpoint means that the height is known to be decided.
	RefusalCheckpoint
	// RefusalNoHistory means that no header can be built on the tip.
	RefusalNoHistory
	// RefusalHorizon means that the round is not due on any clock within the allowed skew of this member's.
	RefusalHorizon
	// RefusalBehindLog means that the member has lost a stored round, and with it the votes of that round.
	RefusalBehindLog
	RefusalRestart
	RefusalLostLog
	RefusalFence
	// RefusalUncertifiedHandover means that the former committee may have certified other rounds, which a header must not call skipped.
	RefusalUncertifiedHandover
	// RefusalLateHandover means the same for a certified handover whose next round has passed.
	RefusalLateHandover
	// RefusalStaleSeal means that the slot has sealed a round that its parent has passed, or that closed sets may allow no seal.
	RefusalStaleSeal
)

// IsFenced reports whether r lasts until the next decision, so that the committee needs a quorum of other members or a restart.
func (r Refusal) IsFenced() bool { return r >= RefusalBehindLog }

// GetRefusal returns why this node, if it is a member, signs nothing in the window.
func (s *State) GetRefusal() Refusal {
	switch {
	case s.isBelowCheckpoint():
		return RefusalCheckpoint
	case s.isBehindLog:
		return RefusalBehindLog
	case s.GetEnteredRestart() != 0:
		return RefusalRestart
	case s.GetLostThrough() != 0:
		return RefusalLostLog
	case s.log.isClosed || s.stamp <= max(s.config.Fence.GetRound(s.tip.Committee), s.log.inheritedReservation):
		return RefusalFence
	case s.getHandoverRestart() != 0:
		return RefusalUncertifiedHandover
	case s.lateHandoverRestart != 0:
		return RefusalLateHandover
	case s.hasStaleSeal() || s.hasBlockedSeal():
		return RefusalStaleSeal
	case !s.tip.HasHistory():
		return RefusalNoHistory
	// The fence of a later process covers only the rounds up to its horizon.
	case max(s.tip.MinRound(), s.getFirstHeight().round) > s.config.Fence.Horizon():
		return RefusalHorizon
	default:
		return NoRefusal
	}
}

// getFirstHeight returns the lowest height in progress.
func (s *State) getFirstHeight() *Height { return cmp.Or(s.slots[0].price, s.slots[0]) }

func (s *State) isBelowCheckpoint() bool {
	return s.tip.Header.Height < s.config.Checkpoint.GetHeight(&s.tip)
}

// GetFence returns the highest stamp at which this process signs nothing in the instances of committee.
func (s *State) GetFence(committee *chain.Committee) uint64 {
	return max(s.config.Fence.GetRound(committee), s.log.inheritedReservation, s.config.Fence.LimitLoss(committee, s.log.lostThrough))
}

// GetLostThrough returns the highest stamp of a signature that a lost log may have held, or 0 once a decision has passed it.
func (s *State) GetLostThrough() uint64 {
	if lostThrough := s.config.Fence.LimitLoss(s.tip.Committee, s.log.lostThrough); lostThrough >= s.stamp {
		return lostThrough
	}
	return 0
}

// GetLossLimit returns the highest stamp of a signature that a lost log may have held under any committee, or 0.
func (s *State) GetLossLimit() uint64 { return min(s.log.lostThrough, s.config.Fence.Limit()) }

func (s *State) markLogLost() {
	s.isLossRecent = true
	s.ObserveFenceStart()
}

// logEndOfLoss has the log forget a loss once this member may vote. The answers to a later process may not show that again.
func (s *State) logEndOfLoss() {
	if s.log.lostThrough != 0 && s.GetRefusal() == NoRefusal {
		s.log.lostThrough = 0
		s.log.writePromises()
	}
}

// logTickBound has the log cover a member's ticks and requests before they are sent, for the answers of its later processes.
func (s *State) logTickBound() {
	if bound := s.config.Fence.GetTickBoundToLog(); s.self >= 0 && bound > s.log.tickBound {
		s.log.tickBound = bound
		s.log.writePromises()
	}
}

// ObserveFenceStart must follow each further restart.Fence.Start. The clock that has dated a loss may have been behind.
func (s *State) ObserveFenceStart() {
	if s.isLossRecent {
		s.log.lostThrough = max(s.log.lostThrough, s.config.Fence.Limit())
		s.log.writePromises()
	}
}

// HasSigned reports whether this process has committed, voted or entered a restart.
func (s *State) HasSigned() bool { return s.hasSigned }
