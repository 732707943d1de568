package liveness

import "math"

// maxPathLength bounds the list of moves that versions 1 to 3 have instead of a sideHistory.
const maxPathLength = 16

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
	c.codeInstants(&q.moves.movedAt, new(Instant), &jumpSum.at, new(Instant))
	c.codeFloats(new(float64), &jumpSum.logRatio)
	q.restoreSides(c.decodePath(q.book.getHalfSpread()))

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

// decodeVersion3Moves also decodes version 2. It discards the fields that are no longer used.
func (c *Codec) decodeVersion3Moves(q *Quote) {
	c.codeInstants(&q.moves.movedAt, new(Instant), new(Instant), &q.moves.gapEnd)
	c.codeFloats(new(float64), new(float64))
	c.codeReversals(q.moves)
	const envelopeCount = 2
	for range envelopeCount {
		c.codeInstants(new(Instant))
		c.codeFloats(new(float64), new(float64))
	}
	c.codeJumps(q.moves)
	q.restoreSides(c.decodePath(q.book.getHalfSpread()))
	if c.Version == 3 {
		c.codeFloats(&q.moveMidpoint)
		c.codeInstants(&q.resumedAt)
		c.decodePath(q.book.getHalfSpread())
	}
}

// decodePath returns at least one move. Those of version 1 have no spread, and get halfSpread.
func (c *Codec) decodePath(halfSpread float64) (path []move) {
	codeSlice(c, &path, 1, maxPathLength, func(current *move) {
		c.codeInstants(&current.at)
		c.codeFloats(&current.midpoint)
		if current.halfSpread = halfSpread; c.Version > 1 {
			c.codeFloats(&current.halfSpread)
		}
	})
	return path
}

// restoreSides converts path, which omits changes below moveRatio. Any price counts as possible before its first move.
func (q *Quote) restoreSides(path []move) {
	q.moves.startedAt, q.moves.firstMidpoint, q.moveMidpoint = path[0].at, path[0].midpoint, path[len(path)-1].midpoint
	for index, next := range path[1:] {
		bid, ask := path[index].getSides()
		q.sides = q.sides.addSpan(newSpan(bid, ask, next.at))
	}
}

// decodeVersion3Agreement also decodes versions 1 and 2, which have a value and its relative error.
func (c *Codec) decodeVersion3Agreement(a *Agreement) {
	var value, maxError float64
	var confirmedAt Instant
	c.codeFloats(&value, &maxError)
	if c.codeInstants(&confirmedAt); c.Version > 1 {
		c.codeFloats(&maxError)
	}
	if value != 0 {
		*a = Agreement{newInterval(value*(1-maxError), value*(1+maxError)), confirmedAt}
	}
}
