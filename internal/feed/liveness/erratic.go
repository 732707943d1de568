package liveness

import "slices"

// minErraticReversalCount exceeds the reversals of a crash with its rebound.
const minErraticReversalCount = 3

// isErratic reports whether v has often reversed a move between the last move of other and its last new order, at orderedAt.
// Such a vendor always has a move that other has yet to refute.
func (v *Vote) isErratic(other *Vote, orderedAt Instant) bool {
	var reversalCount int
	for _, reversedAt := range v.moves.reversals {
		if reversedAt > max(other.moves.movedAt, orderedAt.Add(-defaultMaxLiveSilence), 0) && reversedAt <= orderedAt {
			reversalCount++
		}
	}
	return reversalCount >= minErraticReversalCount
}

// isNoisy is isErratic for a book that has always been narrow, and so is wrong. A healthy wide book can reverse by one tick.
func (v *Vote) isNoisy(other *Vote, orderedAt Instant, tolerance float64) bool {
	return v.isErratic(other, orderedAt) && !slices.ContainsFunc(v.moves.moves, func(m move) bool { return 2*m.halfSpread > tolerance })
}
