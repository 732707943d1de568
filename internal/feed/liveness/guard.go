package liveness

import "slices"

const (
	// roundingMargin covers the rounding of a price to 8 significant digits.
	roundingMargin = 1e-6
	// maxParityRatio is the distance from 1 within which a pair counts as pegged without an entry in pegged_pairs.
	maxParityRatio = 1.01
)

// guardDecision checks the result of the vote against its supporters. It may abstain, and never changes a price.
func (b *Ballot) guardDecision(decision Decision, limits PairLimits) Decision {
	if decision.Outcome != OutcomePriced {
		return decision
	}
	valid := b.supporters | b.selectVotes(func(v *Vote) bool { return v.State == StateLive })

	// A source that is unavailable now may have shown a move between the last save and a crash of the validator.
	if slices.ContainsFunc(b.Votes, func(v Vote) bool { return v.isUnavailable }) {
		valid &= b.selectVotes(func(v *Vote) bool { return v.hasOrderSinceCrash })
	}
	if (valid & b.supporters).countVotes() < limits.MinSources {
		return Decision{Outcome: OutcomeTooFewVendors}
	}

	for index := range b.Votes {
		switch other := &b.Votes[index]; {
		case other.Value == 0:
		case other.acceptsPrice(decision.Value):
			valid &^= b.selectVotes(func(v *Vote) bool { return v.wasRejectedBy(other, limits.Tolerance) })
		default:
			valid &^= b.selectVotes(func(v *Vote) bool {
				return v.isContradictedBy(other, limits.Tolerance) && !b.Dissent.explainsOutlier(v, other) &&
					!b.Dissent.explainsNoise(v, other, limits.Tolerance)
			})
		}
	}

	for index := range b.Votes {
		other := &b.Votes[index]
		skippedMoveAt := b.Dissent.findSkippedMove(other, decision.Value, limits.Tolerance)
		valid &^= b.selectVotes(func(v *Vote) bool {
			return other.Value != 0 && v.isLeftBy(other, decision.Value, limits.Tolerance) ||
				v.precedesUnconvertedMove(other, limits.Tolerance) || v.precedesSkippedMove(skippedMoveAt)
		})
	}

	supporters := valid & b.supporters
	isPegged := limits.IsPegged || isWithin(decision.Value, 1, maxParityRatio)
	switch {
	case supporters.countVotes() < limits.MinSources:
		return Decision{Outcome: OutcomeDisagreement}
	case supporters&b.selectVotes(func(v *Vote) bool { return v.hasConfirmedRate(limits.Tolerance) }) == 0:
		return Decision{Outcome: OutcomeNoLiveQuote}
	case !isPegged && supporters&b.selectVotes(func(v *Vote) bool { return v.hasRecentPrice }) == 0:
		return Decision{Outcome: OutcomeNoLiveQuote}
	case limits.MinSources < 2 || b.Dissent.isDispersed:
		// A trusted vendor needs no second one, and dispersed venues have no common price to bound.
		return decision
	}
	return b.boundPrice(decision, valid, limits.Tolerance)
}

// selectVotes returns the subset of b.merged for which predicate holds.
func (b *Ballot) selectVotes(predicate func(*Vote) bool) (selected voteSet) {
	for index := range b.merged {
		if predicate(&b.merged[index]) {
			selected |= 1 << index
		}
	}
	return selected
}

// getMaxError returns the relative distance from its bid or ask up to which v bounds a price: 50 bps by default.
func (v *Vote) getMaxError(tolerance float64) float64 { return max(v.maxWidth/2, tolerance) }

// boundPrice abstains unless decision.Value is near the true price, whichever vendor is wrong.
// The true price is then at least the second highest bid, and at most the second lowest ask. It requires two selected votes.
func (b *Ballot) boundPrice(decision Decision, selected voteSet, tolerance float64) Decision {
	bids, asks := make([]float64, 0, maxVoteCount), make([]float64, 0, maxVoteCount)
	var nearBidCount, nearAskCount int
	for index := range b.merged {
		if !selected.contains(index) {
			continue
		}
		bid, ask := b.merged[index].getSides()
		bids = append(bids, bid)
		asks = append(asks, ask)

		maxError := b.merged[index].getMaxError(tolerance) - roundingMargin
		if decision.Value <= bid*(1+maxError) {
			nearBidCount++
		}
		if decision.Value >= ask*(1-maxError) {
			nearAskCount++
		}
	}
	if min(nearBidCount, nearAskCount) < 2 {
		return Decision{Outcome: OutcomeWideSpread}
	}

	slices.Sort(bids)
	slices.Sort(asks)
	decision.lowerBound = min(bids[len(bids)-2], decision.Value)
	decision.upperBound = max(asks[1], decision.Value)
	return decision
}

// getSides returns the bid and the ask of v, each converted at the corresponding bound of v.Rate.
func (v *Vote) getSides() (bid, ask float64) {
	bid, ask = v.Value*(1-v.halfSpread), v.Value*(1+v.halfSpread)
	if v.Rate == nil || v.Rate.lowerBound == 0 {
		return bid, ask
	}
	return bid * v.Rate.lowerBound / v.Rate.Value, ask * v.Rate.upperBound / v.Rate.Value
}

// hasConfirmedRate is false if a converted quote may have moved beyond its error since its rate was last confirmed.
// A depeg that the rate does not show yet has that effect. The path of the quote omits moves below moveRatio.
func (v *Vote) hasConfirmedRate(tolerance float64) bool {
	if v.Rate == nil {
		return true
	}
	confirmed, isKnown := v.moves.findMidpoint(max(v.Rate.confirmedAt, v.Rate.ImpliedAt))
	return isKnown && isWithin(confirmed, v.Midpoint, max(moveRatio, (1+v.getMaxError(tolerance))/moveRatio))
}
