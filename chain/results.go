package chain

// maxFirmAge is the code of MaxFirmEvidenceAge.
const maxFirmAge Age = 180

// aggregator computes results from the reveals of one round. Its slices are indexed by reveal.
type aggregator struct {
	selector
	committee *Committee
	reveals   []*Reveal
	// estimates, lowerKeys, upperKeys and ages are the columns of one pair, with NoPrice for an abstention.
	// A key orders a side's bounds from the narrowest to a missing one.
	estimates, lowerKeys, upperKeys []Price
	ages                            []Age
}

// ComputeResults returns each pair's result, without LastPricedRound, from valid reveals of distinct members.
func ComputeResults(committee *Committee, reveals []*Reveal) []Result {
	a := newAggregator(committee, reveals)
	results := make([]Result, len(committee.Pairs))
	for pair := range results {
		result, quorumLower, quorumUpper := a.computeMedian(pair)
		if !result.IsPriced() {
			results[pair].Reason = a.findReason(pair)
			continue
		}
		result.Estimate, result.Bounds = result.Price, a.computeBounds(pair, result.Price, quorumLower, quorumUpper)
		if result.PriceWithin(committee.ToleranceBps(pair), MaxFirmEvidenceAge) == NoPrice {
			result = Result{Estimate: result.Estimate, Bounds: result.Bounds, Reason: TooUncertain}
		}
		results[pair] = result
	}
	return results
}

func newAggregator(committee *Committee, reveals []*Reveal) *aggregator {
	count := len(reveals)
	weights := make([]uint64, count)
	for index, reveal := range reveals {
		weights[index] = committee.Members[reveal.Member].Weight
	}
	return &aggregator{selector: newSelector(weights), committee: committee, reveals: reveals,
		estimates: make([]Price, count), lowerKeys: make([]Price, count), upperKeys: make([]Price, count), ages: make([]Age, count)}
}

// computeMedian fills a.estimates, and returns Price, Low, High and CountedWeight, which are zero without a quorum of estimates.
// A quorum's estimates are at least quorumLower, and a quorum's are at most quorumUpper.
func (a *aggregator) computeMedian(pair int) (result Result, quorumLower, quorumUpper Price) {
	for index, reveal := range a.reveals {
		a.estimates[index] = reveal.Prices[pair]
	}
	column, countedWeight := a.gatherColumn(a.estimates)
	if !a.committee.IsQuorum(countedWeight) {
		return Result{}, NoPrice, NoPrice
	}
	thirdWeight, quorumWeight := (a.committee.totalWeight+2)/3, a.committee.QuorumWeight()
	q := [...]quantile{{weight: countedWeight - quorumWeight + 1}, {weight: thirdWeight}, {weight: computeMedianWeight(countedWeight)},
		{weight: countedWeight - thirdWeight + 1}, {weight: quorumWeight}}
	a.selectQuantiles(q[:], column, 0)
	return Result{Low: q[1].price, Price: q[2].price, High: q[3].price, CountedWeight: countedWeight}, q[0].price, q[4].price
}

// computeBounds returns the narrowest bounds that over half of the committee's weight supports. It requires a quorum in a.estimates.
// The threshold ignores the counted weight, so that leaving honest reveals out cannot narrow a bound. Each bound also
// reaches the estimates of a quorum, so that a faulty third and a misled sixth cannot certify a frozen price.
func (a *aggregator) computeBounds(pair int, median, quorumLower, quorumUpper Price) Bounds {
	maxAge := a.findMaxAge(pair)
	for index, estimate := range a.estimates {
		a.lowerKeys[index], a.upperKeys[index] = NoPrice, NoPrice
		if bounds := a.reveals[index].Bounds[pair]; estimate != NoPrice && bounds.Age <= maxAge {
			a.lowerKeys[index], a.upperKeys[index], a.ages[index] = ^bounds.LowerBound(estimate), bounds.UpperBound(estimate), bounds.Age
			if a.upperKeys[index] == NoPrice {
				a.upperKeys[index] = ^NoPrice
			}
		}
	}
	lowerKey, lowerAge := a.findSupportedKey(a.lowerKeys)
	upperKey, upperAge := a.findSupportedKey(a.upperKeys)
	return Bounds{findLowerDistance(median, min(^lowerKey, quorumLower)), findUpperDistance(median, max(upperKey, quorumUpper)),
		max(lowerAge, upperAge)}
}

// findMaxAge returns the greatest age of the reports that may support a bound. If a majority has recent evidence, older reports
// support none: a narrow bound of one faulty member would otherwise complete a majority, and give it that member's age.
func (a *aggregator) findMaxAge(pair int) Age {
	var recentWeight uint64
	for index, estimate := range a.estimates {
		if estimate != NoPrice && a.reveals[index].Bounds[pair].Age <= maxFirmAge {
			recentWeight += a.weights[index]
		}
	}
	if 2*recentWeight > a.committee.totalWeight {
		return maxFirmAge
	}
	return UnknownAge
}

// findSupportedKey returns the least key that a majority does not exceed, and the least age of a majority among those supporters.
// Other reports do not date a bound: recent ones that contradict it would make it look recent.
func (a *aggregator) findSupportedKey(keys []Price) (Price, Age) {
	majority := [...]quantile{{weight: a.committee.totalWeight/2 + 1}}
	column, _ := a.gatherColumn(keys)
	a.selectQuantiles(majority[:], column, 0)

	var ageWeights [int(UnknownAge) + 1]uint64
	for index, key := range keys {
		if key != NoPrice && key <= majority[0].price {
			ageWeights[a.ages[index]] += a.weights[index]
		}
	}
	var age Age
	for cumulative := ageWeights[0]; cumulative < majority[0].weight; cumulative += ageWeights[age] {
		age++
	}
	return majority[0].price, age
}

// findReason returns why pair lacks a quorum of estimates. A third of the weight includes an honest member.
func (a *aggregator) findReason(pair int) Reason {
	var abstainingWeight, closedWeight uint64
	for index, reveal := range a.reveals {
		if reveal.Prices[pair] == NoPrice {
			abstainingWeight += a.weights[index]
			if reveal.Closed.Has(pair) {
				closedWeight += a.weights[index]
			}
		}
	}
	switch {
	case a.committee.ReachesThird(closedWeight):
		return MarketClosed
	case a.committee.ReachesThird(abstainingWeight):
		return NoSources
	default:
		return TooFewReveals
	}
}
