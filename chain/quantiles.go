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

func (q quote) getPrice() Price { return Price(q >> 32) }

// quantile is the smallest price whose cumulative weight is at least weight.
type quantile struct {
	weight uint64
	price  Price
}

// selector finds weighted quantiles by radix selection. Its slices are indexed by reveal.
type selector struct {
	weights []uint64
	// next links the quotes of one bucket. The zero quote, which has no price, ends a list.
	next    []quote
	scratch []quote
}

// quoteSet holds quotes with the bounds of their prices.
type quoteSet struct {
	quotes          []quote
	lowest, highest Price
}

func newSelector(weights []uint64) selector {
	return selector{weights, make([]quote, len(weights)), make([]quote, (1+maxPassCount)*len(weights))}
}

// gatherColumn stores the values other than NoPrice at the start of s.scratch, and returns them with their weight.
func (s *selector) gatherColumn(values []Price) (column quoteSet, weight uint64) {
	lowest, highest := ^NoPrice, MinPrice
	count := 0
	for index, price := range values {
		if price != NoPrice {
			s.scratch[count] = quote(price)<<32 | quote(index)
			count++
			weight += s.weights[index]
			lowest, highest = min(lowest, price), max(highest, price)
		}
	}
	return quoteSet{s.scratch[:count], lowest, highest}, weight
}

// selectQuantiles fills in quantiles, which are in increasing order and lie within set. cumulative is the weight
// of all lower quotes. The spare capacity of set.quotes is scratch space.
func (s *selector) selectQuantiles(quantiles []quantile, set quoteSet, cumulative uint64) {
	if len(set.quotes) <= maxSortedCount || set.lowest == set.highest {
		s.selectBySorting(quantiles, set, cumulative)
		return
	}

	shift := uint(max(0, bits.Len32(uint32(set.highest-set.lowest))-bucketBits)) % 32
	var bucketWeights [bucketCount]uint64
	var heads [bucketCount]quote
	for _, q := range set.quotes {
		bucket := (q.getPrice() - set.lowest) >> shift % bucketCount
		bucketWeights[bucket] += s.weights[uint32(q)]
		s.next[uint32(q)] = heads[bucket]
		heads[bucket] = q
	}

	for bucket := 0; len(quantiles) > 0; bucket++ {
		end := cumulative + bucketWeights[bucket]
		count := 0
		for count < len(quantiles) && end >= quantiles[count].weight {
			count++
		}
		if count > 0 {
			s.selectQuantiles(quantiles[:count], s.collectBucket(heads[bucket], set.quotes[len(set.quotes):]), cumulative)
			quantiles = quantiles[count:]
		}
		cumulative = end
	}
}

// collectBucket appends the list that starts at head to quotes.
func (s *selector) collectBucket(head quote, quotes []quote) quoteSet {
	lowest, highest := ^NoPrice, MinPrice
	for q := head; q != 0; q = s.next[uint32(q)] {
		quotes = append(quotes, q)
		lowest, highest = min(lowest, q.getPrice()), max(highest, q.getPrice())
	}
	return quoteSet{quotes, lowest, highest}
}

func (s *selector) selectBySorting(quantiles []quantile, set quoteSet, cumulative uint64) {
	if set.lowest != set.highest {
		slices.Sort(set.quotes)
	}
	for _, q := range set.quotes {
		cumulative += s.weights[uint32(q)]
		for len(quantiles) > 0 && cumulative >= quantiles[0].weight {
			quantiles[0].price = q.getPrice()
			quantiles = quantiles[1:]
		}
	}
}
