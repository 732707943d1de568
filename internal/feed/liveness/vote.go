package liveness

import (
	"cmp"
	"math"
)

// VendorSet has one bit per vendor.
type VendorSet uint32

// Vote is a Reading in the currencies of its pair.
type Vote struct {
	*Reading
	// Rate converted the vote, or is nil.
	Rate *Rate
	// unpricedRate replaces Rate if that has no price.
	unpricedRate *Rate
	// Value is 0 if the midpoint is unknown or cannot be converted. Value and State replace those of Reading.
	Value float64
	// low and high bound the prices that the vote accepts.
	low, high float64
	// Vendors are those that could each move the vote alone.
	Vendors              VendorSet
	State                State
	IsStream, IsInverted bool
	// hasProvenNoise means that the vendor is noisy, and that another quote of this pair has observed its errors.
	hasProvenNoise bool
}

func (v *Vote) canVote() bool { return v.State == StateLive || v.State == StateQuiet }

// getRadius returns the relative distance from Value of the prices that v accepts: those within tolerance of both its bid and its
// ask, and those between the two. The true price can be anywhere between them.
// It subtracts the margin of v.Rate, or a vendor could add its influence on the rate to its influence on the pair.
func (v *Vote) getRadius(tolerance float64) float64 {
	radius := tolerance - v.halfSpread
	if radius < v.halfSpread {
		radius = v.halfSpread
	}
	if v.Rate != nil {
		return max(0, radius-v.Rate.margin)
	}
	return radius
}

// getRateWidth returns the relative width of the range in which the true value of v.Rate lies.
func (v *Vote) getRateWidth() float64 {
	if v.Rate == nil {
		return 0
	}
	return max(v.Rate.width, 2*v.Rate.margin)
}

// getRateError returns the relative distance by which one wrong vendor of v.Rate can have displaced Value.
func (v *Vote) getRateError() float64 {
	if v.Rate == nil {
		return 0
	}
	return max(v.getRateWidth(), v.Rate.getMaxError())
}

// isNarrow reports whether every price that v accepts is within tolerance of its whole book.
func (v *Vote) isNarrow(tolerance float64) bool { return 2*v.halfSpread <= tolerance }

func (v *Vote) setAcceptedRange(radius float64) {
	v.low = v.Value * (1 - radius)
	v.high = v.Value * (1 + radius)
}

func (v *Vote) acceptsPrice(price float64) bool { return v.low <= price && price <= v.high }

// getGap returns the relative distance from the prices that v accepts to the book of other, if their values were value and otherValue.
// It is positive if v rejects that whole book.
func (v *Vote) getGap(other *Vote, value, otherValue, tolerance float64) float64 {
	return (math.Abs(value-otherValue)-otherValue*other.halfSpread)/value - v.getRadius(tolerance)
}

// countOtherVendors counts the votes for which predicate holds, and that share no vendor with v or with each other.
func (v *Vote) countOtherVendors(votes []Vote, predicate func(*Vote) bool) (count int) {
	vendors := v.Vendors
	for index := range votes {
		if other := &votes[index]; other.Vendors&vendors == 0 && predicate(other) {
			vendors |= other.Vendors
			count++
		}
	}
	return count
}

// getRank orders the votes of one vendor by preference. It is 0 for those without an effect.
func (v *Vote) getRank() int {
	switch v.State {
	case StateLive:
		if v.IsStream {
			return 5
		}
		return 4
	case StateQuiet:
		return 3
	case StateOverdue:
		return 2
	case StateFrozen:
		return 1
	}
	return 0
}

// findValue returns Value as of at. It returns false if the history of the quote, or of its rate, starts later or has a later gap.
func (v *Vote) findValue(at Instant) (float64, bool) {
	if rate := cmp.Or(v.Rate, v.unpricedRate); at < v.moves.gapEnd || rate != nil && at < rate.lastMover.moves.gapEnd {
		return 0, false
	}
	return v.findObservedValue(at)
}

// findObservedValue is findValue without regard to gaps.
func (v *Vote) findObservedValue(at Instant) (float64, bool) {
	factor := 1.0
	if rate := cmp.Or(v.Rate, v.unpricedRate); rate != nil {
		earlierRate, isKnown := rate.lastMover.findObservedValue(at)
		if !isKnown {
			return 0, false
		}
		factor = earlierRate / rate.lastMover.Value
	}

	earlier, isKnown := v.moves.findMidpoint(at)
	switch {
	case !isKnown:
		return 0, false
	case v.moves.moves[len(v.moves.moves)-1].at <= at:
		return v.Value * factor, true
	case v.IsInverted:
		return v.Value * factor * v.Midpoint / earlier, true
	}
	return v.Value * factor * earlier / v.Midpoint, true
}

// getValidAt returns the time up to which v is known to reflect the market in which other is quoted.
func (v *Vote) getValidAt(other *Vote) Instant {
	validAt := v.validAt
	if v.isCurrent {
		validAt = endOfTime
	}
	// A frozen rate makes every quote that it converts wrong, however busy. Only a quote without that rate can show it.
	if v.Rate != nil && v.Rate != other.Rate && other.State == StateLive {
		validAt = min(validAt, v.Rate.validAt)
	}
	return validAt
}

// isSupersededBy reports whether other rejects the whole book of v, and whether at least half of the gap between them has opened
// since v was last valid. other need not vote: a vendor that shows a crash and then fails has still shown it.
func (v *Vote) isSupersededBy(other *Vote, tolerance float64) bool {
	gap := other.getGap(v, other.Value, v.Value, tolerance)
	validAt := v.getValidAt(other)
	if gap <= 0 || validAt == endOfTime {
		return false
	}

	wasNearer := func(at Instant) bool {
		otherValue, isOtherKnown := other.findValue(at)
		value, isKnown := v.Value, true
		if v.Rate != nil && validAt == v.Rate.validAt {
			value, isKnown = v.findValue(at)
		}
		// A book that contained value was no dissent, however far its midpoint.
		earlier, _ := other.moves.findMove(at)
		hasMovedSince := other.moves.moves[len(other.moves.moves)-1].at > at
		wasContained := hasMovedSince && math.Abs(otherValue-value) <= otherValue*earlier.halfSpread
		return !isOtherKnown || !isKnown || wasContained || other.getGap(v, otherValue, value, tolerance) <= gap/2
	}
	return other.moves.matchesSince(validAt, wasNearer)
}

// isCrossedBy reports whether other rejects the whole book of v, and has been on its opposite side since v was last valid.
// v may then have frozen in the middle of a move that fell between two observations of other.
func (v *Vote) isCrossedBy(other *Vote, tolerance float64) bool {
	wasOpposite := func(at Instant) bool {
		otherValue, isKnown := other.findValue(at)
		return isKnown && (otherValue > v.Value) != (other.Value > v.Value)
	}
	return other.getGap(v, other.Value, v.Value, tolerance) > 0 && other.moves.matchesSince(v.getValidAt(other), wasOpposite)
}

// HasResumedSince reports whether the market of v, which is among votes, has evidently left the halt that halted reports.
// A halted market may accept orders. The last one must therefore be long after the last confirmation of the halt, and no recent quote
// of another vendor may reject v. If several vendors are halted, one without a halt must vote, with a later order.
func (v *Vote) HasResumedSince(halted *Vote, votes []Vote, tolerance float64) bool {
	if v.NewOrderAfter.Sub(halted.ObservedAt) <= defaultMaxLiveSilence {
		return false
	}
	var haltedVendors, recentVendors VendorSet
	for index := range votes {
		switch other := &votes[index]; {
		case other.Reading.State == StateHalted:
			haltedVendors |= other.Vendors
		case other.Value == 0 || v.NewOrderAfter.Sub(other.ObservedAt) > defaultMaxLiveSilence:
		case other.getGap(v, other.Value, v.Value, tolerance) > 0:
			return false
		case other.canVote() && other.NewOrderAfter > halted.ObservedAt:
			recentVendors |= other.Vendors
		}
	}
	return haltedVendors == halted.Vendors || recentVendors&^haltedVendors != 0
}

// Exclude makes reason the State of v, unless it had no effect anyway. While v has a Value, it can still supersede others.
func (v *Vote) Exclude(reason State) {
	if v.getRank() > 0 {
		v.State = reason
	}
}
