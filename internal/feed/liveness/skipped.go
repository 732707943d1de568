package liveness

// SkippedMoves dates the moves in polled entries whose timestamps kept them out of the history. Its zero value has none.
type SkippedMoves struct {
	// LastAt is the observation of the last move, and LastInlierAt that of the last move within outlierRatio.
	LastAt, LastInlierAt Instant
	// OrderedAt dates the last stored new order by its timestamp, because a lagging replica may serve it after a skipped move.
	OrderedAt Instant
}

func (t *Term) precedesSkippedMove(movedAt Instant) bool {
	return !t.isCurrent && max(0, t.datedAt) < movedAt
}

// findUnrefutedSkippedMove returns the time of the last skipped move of t that may be real, or zero if t has had a later order.
// A return to an earlier book discards that order.
func (f *Fusion) findUnrefutedSkippedMove(t *Term) Instant {
	switch skipped := &t.SkippedMoves; {
	case t.State != StateLive:
	case !t.isRepeated && !t.isOrderDiscarded && t.newOrderSeenAt >= skipped.LastAt && skipped.OrderedAt > skipped.LastAt:
		return 0
	case t.Vendors&^f.VendorErrors[errorSkippedOutlier] == 0:
		return skipped.LastInlierAt
	}
	return t.SkippedMoves.LastAt
}

// hasSkippedOutlier reports whether a skipped outlier follows the stored book of t.
func (t *Term) hasSkippedOutlier() bool {
	return t.SkippedMoves.LastAt > max(t.ObservedAt, t.SkippedMoves.LastInlierAt)
}
