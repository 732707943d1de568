package chain

import (
	"math/bits"
	"slices"
)

const (
	bucketBits  = 6
	bucketCount = 1 << bucketBits
	// maxPassCount passes resolve all 32 bits of a price, whatever prices faulty members choose.
	maxPassCount = (32 + bucketBits - 1) / bucketBits
	// maxSortedCount is the size up to which sorting beats another pass.
	maxSortedCount = 12
)

// quote packs price<<32 | reveal index, so that plain integers sort by price.
type quote uint64

func (q quote) price() Price { return Price(q >> 32) }

// quantile is the smallest price whose cumulative weight is at least weight.
type quantile struct {
	weight uint64
	price  Price
}

// ComputeResults returns each pair's result from valid reveals of distinct members.
func ComputeResults(committee *Committee, reveals []*Reveal) []Result {
	weights := make([]uint64, len(reveals))
	for index, reveal := range reveals {
		weights[index] = committee.Members[reveal.Member].Weight
	}
	thirdWeight := (committee.totalWeight + 2) / 3
	results := make([]Result, len(committee.Pairs))
	column, scratch := make([]quote, 0, len(reveals)), make([]quote, maxPassCount*len(reveals))
	for pair := range results {
		column = column[:0]
		var countedWeight uint64
		for index, reveal := range reveals {
			if price := reveal.Prices[pair]; price != NoPrice {
				column = append(column, quote(price)<<32|quote(index))
				countedWeight += weights[index]
			}
		}
		if committee.IsQuorum(countedWeight) {
			quantiles := [...]quantile{{weight: thirdWeight}, {weight: computeMedianWeight(countedWeight)}, {weight: countedWeight - thirdWeight + 1}}
			selectQuantiles(quantiles[:], column, weights, 0, scratch)
			results[pair] = Result{Low: quantiles[0].price, Price: quantiles[1].price, High: quantiles[2].price, CountedWeight: countedWeight}
		}
	}
	return results
}

// selectQuantiles fills in quantiles, which are in increasing order and lie within quotes, by radix
// selection. cumulative is the weight of all lower quotes, and weights is indexed by reveal.
func selectQuantiles(quantiles []quantile, quotes []quote, weights []uint64, cumulative uint64, scratch []quote) {
	lowest, highest := quotes[0].price(), quotes[0].price()
	for _, q := range quotes {
		lowest, highest = min(lowest, q.price()), max(highest, q.price())
	}
	if len(quotes) <= maxSortedCount || lowest == highest {
		slices.Sort(quotes)
		for _, q := range quotes {
			for cumulative += weights[uint32(q)]; len(quantiles) > 0 && cumulative >= quantiles[0].weight; quantiles = quantiles[1:] {
				quantiles[0].price = q.price()
			}
		}
		return
	}
	shift := uint(max(0, bits.Len32(uint32(highest-lowest))-bucketBits)) % 32
	var bucketWeights [bucketCount]uint64
	for _, q := range quotes {
		bucketWeights[(q.price()-lowest)>>shift%bucketCount] += weights[uint32(q)]
	}
	for bucket := Price(0); len(quantiles) > 0; bucket++ {
		quantileCount := 0
		for quantileCount < len(quantiles) && cumulative+bucketWeights[bucket] >= quantiles[quantileCount].weight {
			quantileCount++
		}
		if quantileCount > 0 {
			quoteCount := 0
			for _, q := range quotes {
				if scratch[quoteCount] = q; (q.price()-lowest)>>shift == bucket {
					quoteCount++
				}
			}
			selectQuantiles(quantiles[:quantileCount], scratch[:quoteCount], weights, cumulative, scratch[quoteCount:])
		}
		quantiles, cumulative = quantiles[quantileCount:], cumulative+bucketWeights[bucket]
	}
}
