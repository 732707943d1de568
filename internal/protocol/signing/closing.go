package signing

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/pico-markets/oracle/internal/protocol/pool"
)

// maxBlockedView is the last view in which a member votes at a seal height that may be blocked.
const maxBlockedView = 8

// Close promises to vote for no commit outside the frozen set, and reports whether the rules allowed it.
func (h *Height) Close() bool { return h.CanClose() && h.Agreement.Close() }

// CanClose reports whether the frozen set and the own votes allow Close.
func (h *Height) CanClose() bool {
	frozen, committee, absences := h.Agreement.Frozen(), h.tip.Committee, h.Pool.Absences
	switch {
	case !h.Pool.IsSeal() || !h.Agreement.CanClose():
		return false
	// Leaders omit only absent members, so any other commit would have to be refused in every view.
	case !frozen.Members.Union(absences.Absent).Contains(h.Pool.Possible):
		return false
	// A listed member could have its commit omitted after the reveals, and so withhold its own without being suspected.
	case frozen.Members.Intersect(absences.Listed).Count() > 0:
		return false
	// Omissions must not change the round.
	default:
		return committee.IsQuorum(committee.SumWeights(frozen.Seal.SealedMembers(len(committee.Members))))
	}
}

// AreCommitsFixed reports whether this open seal height and all earlier ones have a closure or a decision.
func (h *Height) AreCommitsFixed() bool {
	index := slices.Index(h.state.slots, h)
	return index >= 0 && !slices.ContainsFunc(h.state.slots[:index+1], func(seal *Height) bool {
		return seal.Agreement.Decision() == nil && seal.Agreement.Closure() == nil
	})
}

// GetReveal is the only way in which a report leaves this package, other than the log. It returns nil until AreCommitsFixed,
// from when no copy of the report can count, and nil if the own commit is known to have no effect.
func (h *Height) GetReveal() []byte {
	if !h.AreCommitsFixed() {
		return nil
	}

	// Waiting for a seal that is not held would let an equivocator make the reveal too late to count.
	sealBlock := h.Pool.GetBlock(cmp.Or(h.Agreement.Decision(), h.Agreement.Closure()).BlockHash)
	if sealBlock != nil && !h.isOwnCommitSealed(sealBlock) {
		return nil
	}
	return h.ownCommit.GetReveal()
}

func (h *Height) isOwnCommitSealed(sealBlock *pool.Block) bool {
	return slices.ContainsFunc(sealBlock.Entries, func(entry *pool.Entry) bool {
		return bytes.Equal(entry.Encoded, h.ownCommit.GetCommit()) && entry.Commit.Round == sealBlock.Seal.Round
	})
}

// hasBlockedSeal reports whether the seal after the tip keeps failing while the commits that no closed set refuses are no quorum.
// That needs faults beyond the budget, and lasts when they end.
func (s *State) hasBlockedSeal() bool {
	h, committee := s.slots[0], s.tip.Committee
	isFailing := h.Agreement.Decision() == nil && h.Agreement.View() > maxBlockedView
	return isFailing && committee.ReachesThird(committee.SumWeights(h.Pool.GetOmitted()))
}
