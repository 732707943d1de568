package replica

import (
	"cmp"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/round"
)

// getExtraGrace returns how much longer than the grace interval the missing entries of awaited members get.
func (r *Replica) getExtraGrace(h *height, awaited chain.Bitmap) time.Duration {
	// Only a certificate starts a view before the own freeze. Honest members of more than W/3 have then frozen, and the inclusion
	// rule protects every entry that all of them awaited. Waiting longer would let them raise the view, and so the timeouts.
	if h.agreement.View() > 0 {
		return 0
	}

	var pairGrace, exclusionGrace time.Duration
	quota := r.waitQuota.GetRemainingTime(r.config.Genesis, h.number, r.clock.Now)
	if h.pool.IsSeal() {
		pairGrace = r.pairLosses.GetCommitGrace(quota)
		exclusionGrace = r.exclusions.GetExtraGrace(r.config.Genesis.Deadline(), r.members.Committee, awaited.Subtract(h.pool.Members))
	} else if h.collector.IsAnyPairPending(awaited) {
		pairGrace = r.pairLosses.GetRevealGrace(quota)
	}
	if pairGrace == 0 && exclusionGrace == 0 {
		return 0
	}

	usedTime := h.collector.FindAwaitedGraceEnd(h.startAt, awaited) - r.getBudgetStart(h)
	pairGrace = min(pairGrace, r.members.GetPairWaitLimit(h.pool.IsSeal())-usedTime)
	exclusionGrace = min(exclusionGrace, r.getExclusionWaitLimit(h)-usedTime)
	return max(pairGrace, exclusionGrace, 0)
}

// getExclusionWaitLimit shortens Timing.GetExclusionWaitLimit while a later round waits for the open slots, as before a possible
// handover. No quota bounds the wait of h, so its remaining steps must end before that round expires.
func (r *Replica) getExclusionWaitLimit(h *height) time.Duration {
	timing, newest := r.members.Timing, r.getNewestSlot().seal
	var blockedRound uint64
	if sealRound := newest.signing.GetRound(); sealRound != 0 {
		blockedRound = sealRound + 1
	} else if r.awaitsScheduledChange(newest) {
		blockedRound = newest.round
	}
	if blockedRound <= h.round {
		return timing.GetExclusionWaitLimit()
	}
	return timing.GetExclusionWaitLimit() - max(timing.Budget-r.pacer.GetExpiryTime(h.round, blockedRound), 0)
}

// getBudgetStart returns when the round of h was due, or the start of its seal height if the own clock is slow.
// So a round that has queued behind others waits that much less.
// It is kept as a wall time, because a pause of this process uses the budget too.
func (r *Replica) getBudgetStart(h *height) time.Duration {
	if h.budgetStart.IsZero() {
		h.budgetStart = r.clock.WallOrigin.Add(min(r.pacer.GetDueTime(h.round, r.wall), cmp.Or(h.sealStartAt, h.startAt)))
	}
	return h.budgetStart.Sub(r.clock.WallOrigin)
}

// isUnionLosingPair reports whether the union of the announced sets lacks reveals that could price a pair in time.
// A larger set may cost a view, with which an expired round would delay the next ones.
func (r *Replica) isUnionLosingPair(h *height, awaited chain.Bitmap) bool {
	return h.agreement.View() == 0 && h.collector.CanLosePair(h.exchange.Announced, awaited) && !r.pacer.IsPastDeadline(h.round, r.wall)
}

// observeEntryDelay records an entry message of member if h lacks its entry, unless no pair grace would have covered it.
// The entry is not verified: a faulty member could as well send a valid one.
func (r *Replica) observeEntryDelay(h *height, member int) {
	if h.startAt == 0 || h.pool.Members.Has(member) {
		return
	}
	maxDelay := min(r.members.Timing.Grace+round.GetWindowQuota(r.config.Genesis), r.members.GetPairWaitLimit(h.pool.IsSeal()))
	if delay := r.clock.Now - h.startAt; delay <= maxDelay {
		r.pairLosses.ObserveEntry(h.number+h.number%heightsPerRound, delay)
	}
}
