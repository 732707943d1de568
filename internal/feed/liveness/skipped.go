package liveness

// SkippedMoves dates the moves in polled entries whose timestamps kept them out of the history. Its zero value has none.
type SkippedMoves struct {
	// LastAt is the observation of the last move, and LastInlierAt that of the last move within outlierRatio.
	LastAt, LastInlierAt Instant
	// OrderedAt dates the last stored new order by its timestamp, because a lagging replica may serve it after a skipped move.
	OrderedAt Instant
}

func (v *Vote) precedesSkippedMove(movedAt Instant) bool {
	return !v.isCurrent && max(0, v.getProvenAt()) < movedAt
}

// findSkippedMove returns the time of the last skipped move of v that may be real, or zero.
// Only if the stored book confirms price can a later order refute such a move, or the other outliers of its vendor explain it.
// A return to an earlier book discards that order.
func (d Dissent) findSkippedMove(v *Vote, price, tolerance float64) Instant {
	switch {
	case v.State != StateLive || !v.isNarrow(tolerance) || !isWithin(v.Value, price, moveRatio):
	case !v.isRepeated && !v.isOrderDiscarded && v.newOrderSeenAt >= v.SkippedMoves.LastAt &&
		v.SkippedMoves.OrderedAt > v.SkippedMoves.LastAt:
		return 0
	case v.Vendors&^d.skippedOutlierVendors == 0:
		return v.SkippedMoves.LastInlierAt
	}
	return v.SkippedMoves.LastAt
}

// hasOutvotedSkippedOutlier reports whether a skipped outlier follows the stored book of v, and two other vendors still quote price.
func (v *Vote) hasOutvotedSkippedOutlier(votes []Vote, price float64) bool {
	if v.SkippedMoves.LastAt <= max(v.ObservedAt, v.SkippedMoves.LastInlierAt) {
		return false
	}
	return v.countOtherVendors(votes, func(other *Vote) bool {
		return other.State == StateLive && other.acceptsPrice(price) && !other.precedesSkippedMove(v.SkippedMoves.LastAt)
	}) >= 2
}
