package liveness

import (
	"cmp"
	"math"
	"slices"
)

// minErraticReversalCount exceeds the reversals of a crash with its rebound.
const minErraticReversalCount = 3

// isRefutedBy reports whether reversal lies between the last move, gap or stall of other and its last new order, at orderedAt.
func (reversal *move) isRefutedBy(other *Vote, orderedAt Instant) bool {
	start := max(other.moves.movedAt, other.moves.gapEnd, other.resumedAt, orderedAt.Add(-defaultMaxLiveSilence))
	return reversal.at > start && reversal.at <= orderedAt
}

// canRefute is false if v may have followed the move of other at movedAt without that being observed, as between two polls.
func (v *Vote) canRefute(other *Vote, movedAt Instant) bool {
	return v.IsStream || !other.IsStream && !v.mayBeCached && slices.ContainsFunc(v.PollEnds, func(end Instant) bool {
		return end.Sub(movedAt).Abs() <= 2*maxPollSkew
	})
}

// isErratic reports whether other has refuted many reversals of v. Such a vendor always has a move that other has yet to refute.
func (v *Vote) isErratic(other *Vote, orderedAt Instant) bool {
	var reversalCount int
	for index := range v.moves.reversals {
		if v.moves.reversals[index].isRefutedBy(other, orderedAt) {
			reversalCount++
		}
	}
	return reversalCount >= minErraticReversalCount
}

// isNoisy reports whether many of those reversals rejected the book of other on the side of v, and v is within their range,
// widened by its width. A healthy wide book or last trade also reverses, but accepts other.
// With requiresObservation, only the reversals count that other.canRefute.
func (v *Vote) isNoisy(other *Vote, tolerance float64, requiresObservation bool) bool {
	var errorCount int
	low, high := math.Inf(1), 0.0
	rate := cmp.Or(v.Rate, v.unpricedRate)
	for index := range v.moves.reversals {
		reversal := &v.moves.reversals[index]
		// A converted quote also reverses with its rate.
		mayFollowRate := rate != nil && reversal.at <= rate.lastMover.moves.movedAt.Add(maxPolledUpdateAge)
		if mayFollowRate || !reversal.isRefutedBy(other, other.validAt) || requiresObservation && !other.canRefute(v, reversal.at) {
			continue
		}
		ratio := reversal.midpoint / v.Midpoint
		if v.IsInverted {
			ratio = 1 / ratio
		}
		value := v.Value * ratio
		isOnSameSide := (value > other.Value) == (v.Value > other.Value)
		if isOnSameSide && math.Abs(value/other.Value-1) > other.halfSpread+max(reversal.halfSpread, tolerance) {
			errorCount++
			low, high = min(low, value), max(high, value)
		}
	}
	return errorCount >= minErraticReversalCount && 2*low-high <= v.Value && v.Value <= 2*high-low
}

func (v *Vote) isNoisyBesideAny(votes []Vote, tolerance float64) bool {
	return v.moves.reversals[minErraticReversalCount-1].at != 0 &&
		slices.ContainsFunc(votes, func(other Vote) bool { return other.Value != 0 && v.isNoisy(&other, tolerance, true) })
}
