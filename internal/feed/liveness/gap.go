package liveness

// maxUnchangedRatio covers the rounding of one price in two formats of a vendor.
const maxUnchangedRatio = 1.0001

// HasGapAt reports whether q, which dropReason excludes, may have missed a move before the reconnection at reconnectedAt.
// After a gap of over defaultMaxLiveSilence, its vendor counts as failed instead.
func (q *Quote) HasGapAt(reconnectedAt Instant, dropReason State) bool {
	isUnobserved := dropReason == StateFailed || dropReason == StateExpired || dropReason == StateNoMessage
	return isUnobserved && q.moves != nil && max(q.ObservedAt, q.checkedAt) < reconnectedAt && q.IsRecentAt(reconnectedAt)
}

// IsRecentAt reports whether q was observed or checked within defaultMaxLiveSilence before at.
func (q *Quote) IsRecentAt(at Instant) bool {
	return at.Sub(max(q.ObservedAt, q.checkedAt)) <= defaultMaxLiveSilence
}

// CheckGap takes the book that another endpoint of the vendor had at servedAt. If its prices are those of q, no earlier gap hides a move.
// It dates no order, so q remains no evidence.
func (q *Quote) CheckGap(book *Book, servedAt Instant) {
	if isWithin(book.Bid, q.book.Bid, maxUnchangedRatio) && isWithin(book.Ask, q.book.Ask, maxUnchangedRatio) {
		q.checkedAt = servedAt
	}
}
