package liveness

// minErraticReversalCount exceeds the reversals of a crash with its rebound.
const minErraticReversalCount = 3

// isRefutedBy reports whether reversal lies between the last move, gap or stall of other and its last new order, at orderedAt.
func (reversal *move) isRefutedBy(other *Term, orderedAt Instant) bool {
	start := max(other.moves.movedAt, other.moves.gapEnd, other.resumedAt, orderedAt.Add(-defaultMaxLiveSilence))
	return reversal.at > start && reversal.at <= orderedAt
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

// isWildOutlierFrom reports whether t is over outlierRatio from other, and its source has recently undone such a jump.
func (t *Term) isWildOutlierFrom(other *Term) bool {
	return t.hasWildOutliers && t.Value != 0 && !isWithin(t.Value, other.Value, outlierRatio)
}
