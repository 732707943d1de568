package chain

import "math/bits"

const (
	bucketBits  = 6
	bucketCount = 1 << bucketBits
	// maxPassCount passes resolve all 32 bits of a price, whatever prices faulty members choose.
	maxPassCount = (32 + bucketBits - 1) / bucketBits
	// maxRankedCount is the size up to which comparing all quotes with each other beats another pass.
	maxRankedCount = 6
	// sampleCount medians of three quotes each give the range of the first pass.
	sampleCount = 5
)

// quote is a price, or the key of a bound, with the weight of its member.
type quote struct {
	price  Price
	weight uint64
}

// quantile is the smallest price whose cumulative weight is at least weight.
type quantile struct {
	weight uint64
	price  Price
}

// selector finds weighted quantiles by radix selection.
type selector struct {
	// next links the quotes of one bucket, by their indexes plus 1. Each pass has its own part.
	next []uint16
	// buckets has room for the quotes of one bucket in each pass.
	buckets [1 + maxPassCount][]quote
}

func newSelector(quoteCount int) (s selector) {
	s.next = make([]uint16, len(s.buckets)*quoteCount)
	for pass := range s.buckets {
		s.buckets[pass] = make([]quote, quoteCount)
	}
	return s
}

// selectQuantiles fills in quantiles, which are in increasing order and lie within quotes. A sample sets the range of the
// first pass, so that an outlier costs no further one.
func (s *selector) selectQuantiles(quantiles []quantile, quotes []quote) {
	if len(quotes) < 3*sampleCount {
		s.selectInBucket(quantiles, quotes, 0, 0)
		return
	}
	lowest, highest := ^NoPrice, NoPrice
	for index := range sampleCount {
		a, b, c := quotes[index].price, quotes[index+sampleCount].price, quotes[index+2*sampleCount].price
		median := max(min(a, b), min(max(a, b), c))
		lowest, highest = min(lowest, median), max(highest, median)
	}
	// The margin keeps equal prices out of the first bucket, which also takes all lower ones.
	margin := (highest-lowest)/4 + 1
	s.selectInRange(quantiles, quotes, 0, 0, lowest-min(lowest, margin), highest+min(^highest, margin))
}

// selectInBucket is selectQuantiles for quotes above a weight of cumulative, after pass passes.
func (s *selector) selectInBucket(quantiles []quantile, quotes []quote, cumulative uint64, pass int) {
	if len(quotes) <= maxRankedCount {
		selectByRank(quantiles, quotes, cumulative)
		return
	}
	lowest, highest := ^NoPrice, NoPrice
	for _, q := range quotes {
		lowest, highest = min(lowest, q.price), max(highest, q.price)
	}
	if lowest < highest {
		s.selectInRange(quantiles, quotes, cumulative, pass, lowest, highest)
		return
	}
	for index := range quantiles {
		quantiles[index].price = lowest
	}
}

// selectInRange divides the prices from lowest to highest into buckets, and continues in those that hold a quantile.
func (s *selector) selectInRange(quantiles []quantile, quotes []quote, cumulative uint64, pass int, lowest, highest Price) {
	var h histogram
	next := s.next[pass*len(s.buckets[0]):][:len(quotes)]
	h.addQuotes(quotes, next, lowest, uint(max(0, bits.Len32(uint32(highest-lowest))-bucketBits)))
	for bucket := 0; len(quantiles) > 0; bucket++ {
		for ; cumulative+h.weights[bucket] < quantiles[0].weight; bucket++ {
			cumulative += h.weights[bucket]
		}
		end, quantileCount := cumulative+h.weights[bucket], 1
		for quantileCount < len(quantiles) && quantiles[quantileCount].weight <= end {
			quantileCount++
		}
		inBucket := s.buckets[pass][:0]
		for link := h.heads[bucket]; link != 0; link = next[link-1] {
			inBucket = append(inBucket, quotes[link-1])
		}
		s.selectInBucket(quantiles[:quantileCount], inBucket, cumulative, pass+1)
		quantiles, cumulative = quantiles[quantileCount:], end
	}
}

// histogram has the weight of each bucket, and the first link of its list.
type histogram struct {
	weights [bucketCount]uint64
	heads   [bucketCount]uint16
}

// addQuotes uses buckets of 1<<shift prices from lowest on. The outer ones also take the prices beyond them.
func (h *histogram) addQuotes(quotes []quote, next []uint16, lowest Price, shift uint) {
	next = next[:len(quotes)]
	for index, q := range quotes {
		offset := int64(q.price) - int64(lowest)
		bucket := offset &^ (offset >> 63) >> (shift % 64)
		bucket = (bucket | (bucketCount-1-bucket)>>63) & (bucketCount - 1)
		h.weights[bucket] += q.weight
		next[index], h.heads[bucket] = h.heads[bucket], uint16(index+1)
	}
}

// selectByRank is selectQuantiles for few quotes.
func selectByRank(quantiles []quantile, quotes []quote, cumulative uint64) {
	for index := range quantiles {
		quantiles[index].price = ^NoPrice
	}
	for _, candidate := range quotes {
		weight := cumulative
		for _, q := range quotes {
			weight += q.weight & -toBit(q.price <= candidate.price)
		}
		for index := range quantiles {
			q := &quantiles[index]
			q.price = min(q.price, candidate.price|Price(-toBit(weight < q.weight)))
		}
	}
}

// toBit compiles without a branch. Its negation is a mask.
func toBit(condition bool) uint64 {
	if condition {
		return 1
	}
	return 0
}
