package liveness

import "math"

// minErraticReversalCount exceeds the reversals of a crash with its rebound.
const minErraticReversalCount = 3

// isRefutedBy reports whether reversal lies between the last move of other and its last new order, at orderedAt.
func (reversal *move) isRefutedBy(other *Vote, orderedAt Instant) bool {
	return reversal.at > max(other.moves.movedAt, orderedAt.Add(-defaultMaxLiveSilence), 0) && reversal.at <= orderedAt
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

// isNoisy reports whether many of those reversals rejected the book of other, and v is within their range, widened by its width
// on each side. A healthy wide book or last trade also reverses, but accepts other.
func (v *Vote) isNoisy(other *Vote, orderedAt Instant, tolerance float64) bool {
	var errorCount int
	low, high := math.Inf(1), 0.0
	for index := range v.moves.reversals {
		reversal := &v.moves.reversals[index]
		if !reversal.isRefutedBy(other, orderedAt) {
			continue
		}
		ratio := reversal.midpoint / v.Midpoint
		if v.IsInverted {
			ratio = 1 / ratio
		}
		if value := v.Value * ratio; math.Abs(value/other.Value-1) > other.halfSpread+max(reversal.halfSpread, tolerance) {
			errorCount++
			low, high = min(low, value), max(high, value)
		}
	}
	return errorCount >= minErraticReversalCount && 2*low-high <= v.Value && v.Value <= 2*high-low
}
