package chain

import (
	"runtime"
	"sync"
)

const (
	// maxFirmAge is the code of MaxFirmEvidenceAge.
	maxFirmAge Age = 180
	// tileSize pairs are read from one reveal at a time. Reading one pair from all reveals would miss the cache for each.
	tileSize = 128
	// minCellsPerWorker take about 1 ms. Every vote on prices waits for the results, so they use all cores.
	minCellsPerWorker = 24_000
)

// cell is one pair of one reveal.
type cell struct {
	estimate Price
	bounds   Bounds
}

// missingBounds stand in for those of a reveal of format 1.
var missingBounds [tileSize]Bounds

// aggregator computes results from the reveals of one round.
type aggregator struct {
	selector
	committee *Committee
	reveals   []*Reveal
	// weights is indexed by reveal. tile has the cells of tileSize pairs, by pair and then by reveal.
	weights []uint64
	tile    []cell
	// estimates and bounds are those of the reveals that have an estimate for the current pair.
	estimates []quote
	bounds    []Bounds
	// lowerKeys and upperKeys are indexed like estimates.
	lowerKeys, upperKeys []quote
	// leastAge and greatestAge enclose those of bounds. Only that part of ageWeights is in use.
	leastAge, greatestAge Age
	ageWeights            [int(UnknownAge) + 1]struct{ lower, upper uint64 }
}

// ComputeResults returns each pair's result, without LastPricedRound, from valid reveals of distinct members.
func ComputeResults(committee *Committee, reveals []*Reveal) []Result {
	results := make([]Result, len(committee.Pairs))
	tileCount := (len(results) + tileSize - 1) / tileSize
	workerCount := max(min(runtime.GOMAXPROCS(0), len(results)*len(reveals)/minCellsPerWorker), 1)
	computeShare := func(worker int) {
		first, end := tileCount*worker/workerCount*tileSize, tileCount*(worker+1)/workerCount*tileSize
		newAggregator(committee, reveals).computeResults(results[:min(end, len(results))], first)
	}
	var workers sync.WaitGroup
	for worker := 1; worker < workerCount; worker++ {
		workers.Go(func() { computeShare(worker) })
	}
	computeShare(0)
	workers.Wait()
	return results
}

// computeResults fills results from firstPair on, which must start a tile.
func (a *aggregator) computeResults(results []Result, firstPair int) {
	for pair := firstPair; pair < len(results); pair++ {
		result, quorumLower, quorumUpper := a.computeMedian(pair)
		if !result.IsPriced() {
			results[pair].Reason = a.findReason(pair)
			continue
		}
		result.Estimate, result.Bounds = result.Price, a.computeBounds(result.Price, quorumLower, quorumUpper)
		if result.PriceWithin(a.committee.ToleranceBps(pair), MaxFirmEvidenceAge) == NoPrice {
			result = Result{Estimate: result.Estimate, Bounds: result.Bounds, Reason: TooUncertain}
		}
		results[pair] = result
	}
}

func newAggregator(committee *Committee, reveals []*Reveal) *aggregator {
	count := len(reveals)
	weights := make([]uint64, count)
	for index, reveal := range reveals {
		weights[index] = committee.Members[reveal.Member].Weight
	}
	return &aggregator{selector: newSelector(count), committee: committee, reveals: reveals, weights: weights,
		tile: make([]cell, tileSize*count), estimates: make([]quote, count), bounds: make([]Bounds, count),
		lowerKeys: make([]quote, count), upperKeys: make([]quote, count)}
}

// loadTile fills a.tile from firstPair on.
func (a *aggregator) loadTile(firstPair int) {
	tile, count := a.tile, len(a.reveals)
	for index, reveal := range a.reveals {
		prices, bounds := reveal.Prices[firstPair:min(firstPair+tileSize, len(reveal.Prices))], missingBounds[:]
		if len(reveal.Bounds) > 0 {
			bounds = reveal.Bounds[firstPair:]
		}
		bounds = bounds[:len(prices)]
		for offset, price := range prices {
			current := &tile[offset*count+index]
			current.estimate, current.bounds = price, bounds[offset]
		}
	}
}

// loadPair fills a.estimates and a.bounds, and returns their weight. It must be called for each pair of a tile in order.
func (a *aggregator) loadPair(pair int) (countedWeight uint64) {
	if pair%tileSize == 0 {
		a.loadTile(pair)
	}
	weights, count := a.weights, 0
	estimates, bounds := a.estimates[:len(weights)], a.bounds[:len(weights)]
	for index, current := range a.tile[pair%tileSize*len(weights):][:len(weights)] {
		if current.estimate != NoPrice {
			estimates[count], bounds[count] = quote{current.estimate, weights[index]}, current.bounds
			countedWeight += weights[index]
			count++
		}
	}
	a.estimates, a.bounds = estimates[:count], bounds[:count]
	return countedWeight
}

// computeMedian calls loadPair, and returns Price, Low, High and CountedWeight, which are zero without a quorum of estimates.
// A quorum's estimates are at least quorumLower, and a quorum's are at most quorumUpper.
func (a *aggregator) computeMedian(pair int) (result Result, quorumLower, quorumUpper Price) {
	countedWeight := a.loadPair(pair)
	if !a.committee.IsQuorum(countedWeight) {
		return Result{}, NoPrice, NoPrice
	}
	thirdWeight, quorumWeight := (a.committee.totalWeight+2)/3, a.committee.QuorumWeight()
	q := [...]quantile{{weight: countedWeight - quorumWeight + 1}, {weight: thirdWeight}, {weight: computeMedianWeight(countedWeight)},
		{weight: countedWeight - thirdWeight + 1}, {weight: quorumWeight}}
	a.selectQuantiles(q[:], a.estimates)
	return Result{Low: q[1].price, Price: q[2].price, High: q[3].price, CountedWeight: countedWeight}, q[0].price, q[4].price
}

// computeBounds returns the narrowest bounds that over half of the committee's weight supports. It requires a quorum in a.estimates.
// The threshold ignores the counted weight, so that leaving honest reveals out cannot narrow a bound. Each bound also
// reaches the estimates of a quorum, so that a faulty third and a misled sixth cannot certify a frozen price.
func (a *aggregator) computeBounds(median, quorumLower, quorumUpper Price) Bounds {
	a.leastAge, a.greatestAge = findAgeRange(a.bounds)
	a.dropOldSupport()
	lowerKeys, upperKeys := a.lowerKeys[:len(a.estimates)], a.upperKeys[:len(a.estimates)]
	computeBoundKeys(lowerKeys, upperKeys, a.estimates, a.bounds)
	lowerKey, upperKey := a.findSupportedKey(lowerKeys), a.findSupportedKey(upperKeys)
	return Bounds{findLowerDistance(median, min(^lowerKey, quorumLower)), findUpperDistance(median, max(upperKey, quorumUpper)),
		a.findSupportedAge(lowerKey, upperKey)}
}

func findAgeRange(bounds []Bounds) (least, greatest Age) {
	lowest, highest := int(UnknownAge), 0
	for index := range bounds {
		lowest, highest = min(lowest, int(bounds[index].Age)), max(highest, int(bounds[index].Age))
	}
	return Age(lowest), Age(highest)
}

// dropOldSupport clears the weights of the older reports in a.estimates if a majority has recent evidence.
// A narrow bound of one faulty member would otherwise complete a majority, and give it that member's age.
func (a *aggregator) dropOldSupport() {
	if a.greatestAge <= maxFirmAge {
		return
	}
	var recentWeight uint64
	for index, bounds := range a.bounds {
		recentWeight += a.estimates[index].weight & -toBit(bounds.Age <= maxFirmAge)
	}
	if recentWeight < a.getMajorityWeight() {
		return
	}
	for index, bounds := range a.bounds {
		a.estimates[index].weight &= -toBit(bounds.Age <= maxFirmAge)
	}
}

func (a *aggregator) getMajorityWeight() uint64 { return a.committee.totalWeight/2 + 1 }

// findSupportedKey returns the least key that a majority does not exceed.
func (a *aggregator) findSupportedKey(keys []quote) Price {
	majority := [...]quantile{{weight: a.getMajorityWeight()}}
	a.selectQuantiles(majority[:], keys)
	return majority[0].price
}

// findSupportedAge returns the least age that a majority has among the supporters of lowerKey, and among those of upperKey.
// Other reports do not date a bound: recent ones that contradict it would make it look recent.
func (a *aggregator) findSupportedAge(lowerKey, upperKey Price) Age {
	if a.leastAge == a.greatestAge {
		return a.leastAge
	}
	bounds, ageWeights := a.bounds, &a.ageWeights
	lowerKeys, upperKeys := a.lowerKeys[:len(bounds)], a.upperKeys[:len(bounds)]
	clear(ageWeights[a.leastAge : int(a.greatestAge)+1])
	for index := range bounds {
		support, weight := &ageWeights[bounds[index].Age], lowerKeys[index].weight
		support.lower += weight & -toBit(lowerKeys[index].price <= lowerKey)
		support.upper += weight & -toBit(upperKeys[index].price <= upperKey)
	}
	age := a.leastAge
	for lower, upper := ageWeights[age].lower, ageWeights[age].upper; min(lower, upper) < a.getMajorityWeight(); {
		age++
		lower, upper = lower+ageWeights[age].lower, upper+ageWeights[age].upper
	}
	return age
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
