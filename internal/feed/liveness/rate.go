package liveness

import (
	"cmp"
	"math"
	"slices"
)

// maxImpliedRateError bounds the relative distance between any sides of a direct and a converted book that imply a rate.
const maxImpliedRateError = 0.001

// Rate is the decision of a convert_via pair.
type Rate struct {
	Decision
	// SharedVendors are the vendors of a rate that has too few. All that it converts counts as one vote of theirs.
	SharedVendors VendorSet
	// IsContinued means that one vendor is left, which is near the last Agreement.
	IsContinued bool

	// lastMover is the supporting vote that dates the last move of the rate. Without a price, see findLastQuote.
	lastMover Vote
	// width is that of the intersection of the books that set the rate.
	width float64
	// validAt is the time up to which enough vendors are known to have confirmed the rate.
	validAt Instant
	// confirmedAt is the time up to which any supporter is known to have confirmed the rate. If IsContinued, it is validAt.
	confirmedAt Instant
	// ImpliedAt is the time up to which the direct and the converted quotes of some pair are known to have implied the rate, or zero.
	ImpliedAt Instant
}

// Agreement is the last value of a rate that enough vendors supported. Its zero value means none.
type Agreement struct {
	value, margin float64
	// maxError is the relative distance from value to the further bound of the rate.
	maxError float64
	at       Instant
}

// DecideRate is Decide for a convert_via pair. It also returns the agreement to pass to the next sample.
func (b *Ballot) DecideRate(limits PairLimits, last Agreement) (Rate, Agreement) {
	decision, hasSuperseded := b.decideVotes(limits)
	if hasSuperseded && decision.Outcome != OutcomePriced {
		// The shift of confirmSmallMove would add to the error of each converted quote.
		decision.Outcome = OutcomeDisagreement
	}

	decision = b.guardDecision(decision, limits)
	switch decision.Outcome {
	case OutcomePriced:
		rate := b.newRate(decision, limits.Tolerance)
		return rate, rate.newAgreement()
	case OutcomeTooFewVendors:
		limits.MinSources = 1
		return b.continueRate(limits, last), last
	case OutcomeDisagreement:
		return b.newRate(decision, limits.Tolerance), Agreement{}
	}
	return b.newRate(decision, limits.Tolerance), last
}

func (r *Rate) newAgreement() Agreement {
	return Agreement{r.Value, r.margin, r.getMaxError(), r.validAt}
}

// getMaxError returns the relative distance from Value to the further bound of the rate.
func (r *Rate) getMaxError() float64 {
	maxError := r.margin
	if r.lowerBound != 0 {
		maxError = max(maxError, 1-r.lowerBound/r.Value, r.upperBound/r.Value-1)
	}
	return maxError
}

// continueRate lets too few vendors set a rate. Near the last agreement, they cannot move it further than one of two could.
// Otherwise, or if another book has left that agreement or is too wide to vote, all that the rate converts counts as one vote of theirs.
func (b *Ballot) continueRate(limits PairLimits, last Agreement) Rate {
	rate := b.newRate(b.guardDecision(b.decideMergedVotes(limits), limits), limits.Tolerance)
	rate.SharedVendors = rate.Vendors
	isDoubted := slices.ContainsFunc(b.Votes, func(v Vote) bool {
		hasLeft := v.Value != 0 && v.updatedAt > last.at && !isWithin(v.Value, last.value, 1+2*limits.Tolerance)
		return v.State == StateWideSpread || hasLeft
	})
	if rate.Outcome != OutcomePriced || last.value == 0 || isDoubted {
		return rate
	}

	margin := last.margin + math.Abs(rate.Value/last.value-1)
	if margin <= limits.Tolerance {
		rate.IsContinued = true
		rate.SharedVendors = 0
		rate.margin = margin
		rate.lowerBound, rate.upperBound = min(last.value*(1-last.maxError), rate.Value), max(last.value*(1+last.maxError), rate.Value)
		rate.validAt = last.at
		rate.confirmedAt = last.at
	}
	return rate
}

func (b *Ballot) newRate(decision Decision, tolerance float64) Rate {
	rate := Rate{Decision: decision}
	if decision.Outcome != OutcomePriced {
		rate.lastMover = b.findLastQuote()
		return rate
	}

	var supporters []Vote
	var selected voteSet
	for index := range b.voters {
		if v := &b.voters[index]; b.supporters.contains(index) {
			supporters = append(supporters, *v)
			selected |= 1 << index
			rate.validAt = max(rate.validAt, v.getConfirmedAt())
		}
	}
	rate.confirmedAt = rate.validAt
	rate.margin = max(rate.margin, measureUnconfirmedMove(supporters, rate.Value))
	rate.lastMover = selectLastMover(supporters, tolerance)
	rate.width = findCentralRange(b.voters, selected, &b.sides).getRelativeWidth(b.voters)
	if rate.SupportCount == 1 {
		// Even with min_sources = 1, the rate of one vendor must not outvote a direct quote.
		rate.validAt = 0
	}
	return rate
}

// measureUnconfirmedMove returns the largest relative distance from value to the book of a supporter whose last move fewer than two
// others have outlasted. They may have frozen before it, and the error of the rate then adds to that of the books that it converts.
func measureUnconfirmedMove(supporters []Vote, value float64) (distance float64) {
	for moverIndex := range supporters {
		mover := &supporters[moverIndex]
		var confirmationCount int
		for index := range supporters {
			if index != moverIndex && supporters[index].getValidAt(mover) >= mover.moves.movedAt {
				confirmationCount++
			}
		}
		if confirmationCount < 2 {
			distance = max(distance, math.Abs(value/mover.Value-1)-mover.halfSpread)
		}
	}
	return distance
}

// selectLastMover sorts supporters. It skips the vote that moved last if two others are narrow: the median stays between those two.
func selectLastMover(supporters []Vote, tolerance float64) Vote {
	slices.SortStableFunc(supporters, func(first, second Vote) int { return cmp.Compare(second.moves.movedAt, first.moves.movedAt) })
	if len(supporters) > 2 && supporters[1].isNarrow(tolerance) && supporters[2].isNarrow(tolerance) {
		return supporters[1]
	}
	return supporters[0]
}

// findLastQuote returns the voter that has been constant for longest: the others have not superseded it, so it has outlasted their
// moves. Without a voter it returns the vote that moved last, or the zero Vote if none has a value.
// The end of an outlier has the date of the order that it restores.
func (b *Ballot) findLastQuote() (last Vote) {
	for index := range b.Votes {
		switch v := &b.Votes[index]; {
		case v.Value == 0:
		case last.Value == 0,
			v.canVote() && (!last.canVote() || v.moves.movedAt < last.moves.movedAt),
			!v.canVote() && !last.canVote() && min(v.moves.movedAt, v.orderedAt) > min(last.moves.movedAt, last.orderedAt):
			last = *v
		}
	}
	return last
}

// ConvertAtLastQuote applies a rate without a price. v then has no vote, but can still show a move of its own or of that rate.
// Its book includes the spread of that quote.
func (v *Vote) ConvertAtLastQuote(rate *Rate) {
	v.Value *= rate.lastMover.Value
	v.unpricedRate = rate
	if v.Value != 0 {
		widened := *v.Reading
		widened.halfSpread += rate.lastMover.halfSpread
		v.Reading = &widened
	}
	v.Exclude(StateNoConversion)
}

// getConfirmedAt returns the time up to which v is known to reflect its own market.
func (v *Vote) getConfirmedAt() Instant { return min(v.getValidAt(v), v.ObservedAt) }

// FindImpliedAt returns Rate.ImpliedAt for the pair of the last Decide, which must have priced it.
// The last vendor of a rate cannot confirm it with its own direct quote.
func (b *Ballot) FindImpliedAt(rate *Rate) (impliedAt Instant) {
	for convertedIndex := range b.merged {
		converted := &b.merged[convertedIndex]
		if converted.Rate != rate || !b.supporters.contains(convertedIndex) {
			continue
		}
		for directIndex := range b.merged {
			direct := &b.merged[directIndex]
			isIndependent := direct.Rate == nil && (rate.SupportCount > 1 || direct.Vendors&rate.Vendors == 0)
			maxError := math.Abs(converted.Value/direct.Value-1) + converted.halfSpread + direct.halfSpread
			if isIndependent && b.supporters.contains(directIndex) && maxError <= maxImpliedRateError {
				impliedAt = max(impliedAt, min(converted.getConfirmedAt(), direct.getConfirmedAt()))
			}
		}
	}
	return impliedAt
}

// precedesUnconvertedMove reports whether other, whose rate has no price, has moved since the last new order of v.
// The level of such a quote may be wrong, so a move toward v counts too.
func (v *Vote) precedesUnconvertedMove(other *Vote, tolerance float64) bool {
	if other.unpricedRate == nil || v.isCurrent {
		return false
	}
	return v.isUnconvertedMoveSince(v.validAt, other, tolerance) || v.isUnconvertedMoveSince(v.getProvenAt(), other, tolerance)
}

func (v *Vote) isUnconvertedMoveSince(start Instant, other *Vote, tolerance float64) bool {
	maxRatio := 1 + v.getMaxError(tolerance) + 2*other.halfSpread
	if other.Value != 0 {
		earlier, isKnown := other.findValue(start)
		if isKnown && !isWithin(other.Value, earlier, maxRatio) {
			return true
		}
		maxRatio -= 2 * other.unpricedRate.lastMover.halfSpread
		if isKnown && isWithin(other.Value, earlier, maxRatio) && other.unpricedRate.lastMover.hasSpreadOf(start) {
			return false
		}
	}

	// A rate that is wide, or has no history or no quote at all, must not hide a move of the quote itself.
	earlier, isKnown := other.moves.findMidpoint(start)
	if !isKnown {
		return len(other.moves.moves) == maxMoveCount
	}
	return !isWithin(other.Midpoint, earlier, maxRatio)
}

// hasSpreadOf reports whether the spread was about the same at start. Otherwise one side alone may have moved the midpoint.
func (r *Reading) hasSpreadOf(start Instant) bool {
	earlier, isKnown := r.moves.findMove(start)
	return isKnown && isWithin(1+r.halfSpread, 1+earlier.halfSpread, moveRatio)
}
