package liveness

import (
	"math"
	"slices"
)

// minErraticReversalCount exceeds the reversals of a crash with its rebound.
const minErraticReversalCount = 3

// isRefutedBy reports whether reversal lies between the last move, gap or stall of other and its last new order, at orderedAt.
func (reversal *move) isRefutedBy(other *Term, orderedAt Instant) bool {
	start := max(other.moves.movedAt, other.moves.gapEnd, other.resumedAt, orderedAt.Add(-defaultMaxLiveSilence))
	return reversal.at > start && reversal.at <= orderedAt
}

// canRefute is false if t may have followed the move of other at movedAt without that being observed, as between two polls.
func (t *Term) canRefute(other *Term, movedAt Instant) bool {
	return t.IsStream || !other.IsStream && !t.mayBeCached && slices.ContainsFunc(t.PollEnds, func(end Instant) bool {
		return end.Sub(movedAt).Abs() <= 2*maxPollSkew
	})
}

// isErratic reports whether other has refuted many reversals of t. Such a vendor always has a move that other has yet to refute.
// Only narrow books count, because a wide one can reverse by minStepRatio and still contain the true price.
func (t *Term) isErratic(other *Term, orderedAt Instant) bool {
	var reversalCount int
	for index := range t.moves.reversals {
		if reversal := &t.moves.reversals[index]; 1+2*reversal.halfSpread < minStepRatio && reversal.isRefutedBy(other, orderedAt) {
			reversalCount++
		}
	}
	return reversalCount >= minErraticReversalCount
}

// isNoisy reports whether many of those reversals rejected the book of other on the side of t, and t is within their range,
// widened by its width. A healthy wide book or last trade also reverses, but accepts other.
// With requiresObservation, only the reversals count that other.canRefute.
func (t *Term) isNoisy(other *Term, tolerance float64, requiresObservation bool) bool {
	var errorCount int
	low, high := math.Inf(1), 0.0
	for index := range t.moves.reversals {
		reversal := &t.moves.reversals[index]
		if !reversal.isRefutedBy(other, other.validAt) || requiresObservation && !other.canRefute(t, reversal.at) {
			continue
		}
		// A converted quote also reverses with its rate.
		if t.rate != nil && t.rate.measureMoves(reversal.at.Add(-maxPolledUpdateAge), true).getWidth() > moveRatio {
			continue
		}
		ratio := reversal.midpoint / t.Midpoint
		if t.IsInverted {
			ratio = 1 / ratio
		}
		value := t.Value * ratio
		isOnSameSide := (value > other.Value) == (t.Value > other.Value)
		if isOnSameSide && math.Abs(value/other.Value-1) > other.halfSpread+max(reversal.halfSpread, tolerance) {
			errorCount++
			low, high = min(low, value), max(high, value)
		}
	}
	return errorCount >= minErraticReversalCount && 2*low-high <= t.Value && t.Value <= 2*high-low
}

func (t *Term) isNoisyBesideAny(terms []Term, tolerance float64) bool {
	return t.moves.reversals[minErraticReversalCount-1].at != 0 &&
		slices.ContainsFunc(terms, func(other Term) bool { return other.Value != 0 && t.isNoisy(&other, tolerance, true) })
}
