package liveness

import "math"

// decodeVersion1Flags discards keepsTimestamps, which a response cache could set in version 1, and a flag that is no longer used.
func (c *Codec) decodeVersion1Flags(s *Source) { c.codeFlags(new(bool), &s.change.isInGap, new(bool)) }

// decodeVersion1Quote discards hasEventTimes, which depends on keepsTimestamps, and derives the fields that version 1 lacks.
func (c *Codec) decodeVersion1Quote(q *Quote) {
	c.codeFloats(&q.book.Bid, &q.book.Ask, &q.book.Sizes[0], &q.book.Sizes[1])
	c.codeInstants(&q.ObservedAt, &q.update.after, &q.update.seenAt, &q.change.after, &q.change.seenAt,
		&q.newOrder.after, &q.validAt, &q.frozenBy, &q.constantSince)
	c.codeDurations(&q.timeout, &q.delay.absolute, &q.delay.lag, &q.delay.clockLead)
	c.codeFlags(&q.showsFreeze, new(bool), &q.update.isInGap, &q.change.isInGap)
	c.CodeCount(&q.passiveUpdateCount, math.MaxInt32)
	c.codeTimestamp(&q.timestamp)
	c.codeRegularity(q)
	c.codeFingerprints(&q.evidence)
	c.codeSilences(&q.silences)

	var jumpSum jump
	c.codeInstants(&q.moves.movedAt, &q.moves.crashedAt, &jumpSum.at, &q.moves.crashOrigin.at)
	c.codeFloats(&q.moves.crashOrigin.midpoint, &jumpSum.logRatio)
	c.codeMoves(q)

	if jumpSum.logRatio != 0 {
		q.moves.jumps = []jump{jumpSum}
	}
	q.newOrder.seenAt = max(q.newOrder.after, q.constantSince)
	if q.newOrder.after == q.change.after {
		q.newOrder = q.change
	}
	q.priceChangedAfter = max(q.change.after, q.constantSince)
	q.newOrderSilences = q.silences
	q.newOrderTimeout = q.timeout
	q.delay.age = q.delay.absolute
}
