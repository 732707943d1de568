package liveness

import (
	"math"
	"slices"
	"time"
)

// minWideningRatio exceeds the ordinary variation of a spread.
const minWideningRatio = 1.5

// divergence describes two votes of which other rejects the whole book of own.
type divergence struct {
	own, other *Vote
	// distance is the logarithm of other.Value/own.Value. Another distance within slack of it counts as the same.
	distance, slack float64
	// orderedAt dates the last new order of own.
	orderedAt Instant
}

// getProvenAt dates the last new order of v against a dissent. One that kept both sizes may be an error of a frozen book.
func (v *Vote) getProvenAt() Instant {
	if v.isCurrent || v.provenAt == 0 {
		return v.validAt
	}
	return min(v.validAt, v.provenAt)
}

// isContradictedBy reports whether other rejects the whole book of v, and v may have frozen before their distance arose.
func (v *Vote) isContradictedBy(other *Vote, tolerance float64) bool {
	if other.getGap(v, other.Value, v.Value, tolerance) <= 0 {
		return v.wasRejectedBy(other, tolerance)
	}
	d := divergence{own: v, other: other, distance: math.Log(other.Value / v.Value), orderedAt: v.getProvenAt()}
	d.slack = min(math.Abs(d.distance)/2, 2*tolerance+other.halfSpread)
	isCurrent := v.isCurrent
	if v.hasTimestamps && other.timestampLead-v.timestampLead > maxAgreedAge {
		// By the clock of other, v is late. A slow local clock would hide that.
		d.orderedAt = d.orderedAt.Add(v.timestampLead - other.timestampLead)
		isCurrent = false
	}

	lastMovedAt := other.moves.moves[len(other.moves.moves)-1].at
	switch {
	case other.Reading.State != StateLive && max(other.updatedAt, lastMovedAt) < d.orderedAt:
		return false
	case !d.isOwnValueConfirmed(isCurrent) || d.mayPrecedeHistory():
		return true
	case d.findDistance(d.orderedAt, d.orderedAt) >= math.Abs(d.distance)-d.slack:
		return false
	case isCurrent && (other.isErratic(v, d.orderedAt) || other.isOutlierFrom(v) || d.isLasting(tolerance)):
		return false
	}
	return !d.wasRefuted(isCurrent)
}

// findDistance returns the distance between other at otherAt and own at ownAt, which is positive in the direction of d.distance.
// It returns NaN, for which every comparison is false, if a history starts later.
func (d *divergence) findDistance(otherAt, ownAt Instant) float64 {
	otherValue, isOtherKnown := d.other.findValue(otherAt)
	ownValue, isOwnKnown := d.own.findValue(ownAt)
	if !isOtherKnown || !isOwnKnown {
		return math.NaN()
	}
	return math.Log(otherValue/ownValue) * math.Copysign(1, d.distance)
}

// mayPrecedeHistory reports whether own may have been frozen since its recent first observation, when the distance was the same.
// The first response of each frozen replica then looks like a new order.
func (d *divergence) mayPrecedeHistory() bool {
	startedAt := d.own.moves.midpointMoves[0].at
	isEquallyActive := d.own.bookCount == d.other.bookCount && !d.own.isRepeated
	if isEquallyActive || d.own.bookCount > fingerprintCount || d.own.ObservedAt.Sub(startedAt) > defaultMaxLiveSilence {
		return false
	}
	return d.findDistance(max(startedAt, d.other.moves.midpointMoves[0].at), startedAt) > d.slack && !d.own.isInEvictedRange(d.other)
}

// minLastingDissent exceeds the time by which one venue leads another.
const minLastingDissent = 10 * time.Second

// isLasting reports whether other has rejected own ever since minLastingDissent before its last new order.
func (d *divergence) isLasting(tolerance float64) bool {
	return !d.other.moves.matchesSince(d.orderedAt.Add(-minLastingDissent), func(at Instant) bool {
		otherValue, isOtherKnown := d.other.findValue(at)
		ownValue, isOwnKnown := d.own.findValue(at)
		return !isOtherKnown || !isOwnKnown || d.other.getGap(d.own, otherValue, ownValue, tolerance) <= 0
	})
}

// isOwnValueConfirmed is false if the last new order of own was a large step itself, such as the end of an outlier.
// If own isCurrent, that may be a step of a crash, unless it reversed the previous one.
func (d *divergence) isOwnValueConfirmed(isCurrent bool) bool {
	if path := d.own.moves; path.reversals[0].at > d.orderedAt && !isWithin(d.own.Midpoint, d.own.Midpoint-path.lastStep, crashRatio) {
		return false
	}
	value, isKnown := d.own.findValue(d.orderedAt)
	return isKnown && (isWithin(value, d.own.Value, crashRatio) || isCurrent && isWithin(value, d.own.Value, jumpRatio))
}

// wasRefuted reports whether other has recently shown a move that own did not follow, although it had a later new order. Otherwise
// a flapping vendor would unprice the pair in every round. That move must equal the present one.
func (d *divergence) wasRefuted(isCurrent bool) bool {
	return d.other.moves.containsMove(func(earlier move) bool {
		age := d.orderedAt.Sub(earlier.at)
		if age < 0 || age >= defaultMaxLiveSilence || earlier.at < d.own.resumedAt || !isCurrent && !d.own.canRefute(d.other, earlier.at) {
			return false
		}
		// If own has led a common move, it had that price before other.
		start := min(earlier.at, max(earlier.at.Add(-minLastingDissent), d.own.moves.midpointMoves[0].at, d.own.moves.gapEnd))
		wasFollowed := d.own.moves.matchesSince(start, func(at Instant) bool {
			isApart := math.Abs(d.findDistance(earlier.at, at)-math.Abs(d.distance)) <= d.slack
			return !isApart
		})
		return !wasFollowed
	})
}

// wasRejectedBy reports whether other has rejected the whole book of v since its last new order, and has widened since.
// A wider book does not show that the price has returned.
func (v *Vote) wasRejectedBy(other *Vote, tolerance float64) bool {
	if other.isNarrow(tolerance) || other.moves == v.moves {
		return false
	}
	orderedAt := v.getProvenAt()
	hasEvictedMoves := len(other.moves.moves) == maxMoveCount && other.moves.moves[0].at > orderedAt
	_, isKnown := other.findValue(orderedAt)
	isCovered := hasEvictedMoves && other.moves.gapEnd <= orderedAt && v.hasEvictedBooksOverlapping(other)
	mayHaveWidened := !isKnown && other.Reading.State == StateWideSpread && !other.hasSpreadOf(orderedAt)
	if v.isCurrent && (hasEvictedMoves || mayHaveWidened) {
		return false
	}
	if !isCovered && (mayHaveWidened || hasEvictedMoves && !v.isNearMidpointsOf(other, tolerance)) {
		return true
	}
	return slices.ContainsFunc(other.moves.moves, func(earlier move) bool {
		if earlier.at <= orderedAt || other.halfSpread < minWideningRatio*earlier.halfSpread {
			return false
		}
		value, isKnown := other.findObservedValue(earlier.at)
		return isKnown && math.Abs(value/v.Value-1) > v.halfSpread+max(earlier.halfSpread, tolerance-earlier.halfSpread)
	})
}

// isNearMidpointsOf reports whether no book of other since the last new order of v can have rejected or left v, whatever its spread.
func (v *Vote) isNearMidpointsOf(other *Vote, tolerance float64) bool {
	// A midpoint may have been moveRatio from the recorded one.
	maxRatio := (1 + v.halfSpread + tolerance) / moveRatio
	if other.moves.movedAt > v.getProvenAt() {
		maxRatio = min(maxRatio, maxRoundingRatio)
	}
	return !other.moves.matchesSince(v.getProvenAt(), func(at Instant) bool {
		value, isKnown := other.findObservedValue(at)
		return !isKnown || !isWithin(value, v.Value, maxRatio)
	})
}

// maxRoundingRatio is the distance from a price up to which the midpoint of a wide book may only reflect its tick size.
const maxRoundingRatio = 1.003

// isLeftBy reports whether the bid and the ask of other have both moved since the last new order of v, to where the true price may
// be too far from price. A wide book may still overlap v after such a move.
func (v *Vote) isLeftBy(other *Vote, price, tolerance float64) bool {
	if v.isCurrent || other.moves == v.moves || isWithin(other.Value, price, maxRoundingRatio) {
		return false
	}
	// If that order was a step, other may have made the same one, which hides a smaller move in the opposite direction.
	// A repetition of the first book has no date, and counts from its observation.
	path := v.moves.midpointMoves
	for index, own := range path {
		isStep := index == 0 || !isWithin(own.midpoint, path[index-1].midpoint, minStepRatio)
		if own.at > v.getProvenAt() && isStep && v.isLeftSince(own.at.Add(maxPollSkew), other, price, tolerance) {
			return true
		}
		// other may also have made that step later, or between two polls.
		isFollowed := func(later move) bool {
			return later.at > own.at && v.isLeftSince(later.at, other, price, tolerance)
		}
		if index > 0 && isStep && own.at.Add(maxPollSkew) >= v.getProvenAt() && slices.ContainsFunc(other.moves.midpointMoves, isFollowed) {
			return true
		}
	}
	start := v.getProvenAt()
	if start < v.validAt && len(other.moves.moves) < maxMoveCount {
		// The first observation of v may precede that of other.
		start = max(start, other.moves.moves[0].at)
	}
	return v.isLeftSince(v.validAt, other, price, tolerance) || v.isLeftSince(start, other, price, tolerance)
}

func (v *Vote) isLeftSince(start Instant, other *Vote, price, tolerance float64) bool {
	hasRisen, hasFallen := other.findMoveSince(start)
	if other.IsInverted {
		hasRisen, hasFallen = hasFallen, hasRisen
	}

	maxError := v.getMaxError(tolerance)
	isRejected := other.getGap(v, other.Value, v.Value, tolerance) > 0
	return !isRejected && (hasRisen && other.Value*(1+other.halfSpread)*(1-maxError) > price ||
		hasFallen && other.Value*(1-other.halfSpread)*(1+maxError) < price)
}

// findMoveSince reports whether both sides of r have risen, or fallen, since start, the leading one by moveRatio.
// If the book of that time is evicted, one side suffices that has left the extremes of the evicted books in every later move.
func (r *Reading) findMoveSince(start Instant) (hasRisen, hasFallen bool) {
	if max(r.ObservedAt, r.moves.moves[len(r.moves.moves)-1].at) <= start {
		// A path from an older state file may lack the last sides of a source that has failed.
		return false, false
	}
	bid, ask := r.Midpoint*(1-r.halfSpread), r.Midpoint*(1+r.halfSpread)
	earlier, isKnown := r.moves.findMove(start)
	isEvicted := !isKnown && r.moves.evicted[0].start != 0
	if isEvicted {
		earlier = r.moves.moves[0]
		hasRisen, hasFallen = r.moves.findDepartureFromEvicted()
	} else if !isKnown {
		return false, false
	}
	if earlier.halfSpread == 0 {
		// The spread of a last trade, and of a move in a state file of version 1, is unknown.
		hasRisen = hasRisen || r.Midpoint > earlier.midpoint*moveRatio
		hasFallen = hasFallen || r.Midpoint < earlier.midpoint/moveRatio
	}
	earlierBid, earlierAsk := earlier.getSides()
	hasRisen = hasRisen || ask > earlierAsk*moveRatio && bid > earlierBid*(1+roundingMargin)
	hasFallen = hasFallen || bid < earlierBid/moveRatio && ask < earlierAsk*(1-roundingMargin)
	return hasRisen, hasFallen
}
