package chain

import (
	"cmp"
	"slices"
)

// Weighted is a value with the weight of the member that reported it.
type Weighted[T cmp.Ordered] struct {
	Value  T
	Weight uint64
}

// FindWeightedMedian returns the lower weighted median: the smallest value whose cumulative
// weight c has 2c >= the total. It sorts values, and returns zero if there are none.
func FindWeightedMedian[T cmp.Ordered](values []Weighted[T]) T {
	var total uint64
	for _, value := range values {
		total += value.Weight
	}
	median, _ := FindWeightedQuantile(values, func(weight uint64) bool { return reachesHalf(weight, total) })
	return median
}

// FindWeightedQuantile sorts values and returns the smallest whose cumulative weight satisfies isReached.
func FindWeightedQuantile[T cmp.Ordered](values []Weighted[T], isReached func(weight uint64) bool) (quantile T, found bool) {
	slices.SortFunc(values, func(a, b Weighted[T]) int { return cmp.Compare(a.Value, b.Value) })
	var cumulative uint64
	for _, value := range values {
		if cumulative += value.Weight; isReached(cumulative) {
			return value.Value, true
		}
	}
	return quantile, false
}

// reachesHalf doubles the weight: halving the total would round down and let a faulty third win.
func reachesHalf(weight, total uint64) bool { return 2*weight >= total }

// ComputeResults returns each pair's result from valid reveals of distinct members.
func ComputeResults(committee *Committee, reveals []*Reveal) []Result {
	weights := make([]uint64, len(reveals))
	for index, reveal := range reveals {
		weights[index] = committee.Members[reveal.Member].Weight
	}
	results := make([]Result, len(committee.Pairs))
	// A column packs price<<32 | reveal index, because plain integers sort fastest.
	column := make([]uint64, 0, len(reveals))
	for pair := range results {
		column = column[:0]
		var countedWeight uint64
		for index, reveal := range reveals {
			if price := reveal.Prices[pair]; price != NoPrice {
				column = append(column, uint64(price)<<32|uint64(index))
				countedWeight += weights[index]
			}
		}
		if committee.IsQuorum(countedWeight) {
			slices.Sort(column)
			results[pair] = summarizeColumn(committee, column, weights, countedWeight)
		}
	}
	return results
}

func summarizeColumn(committee *Committee, sortedColumn, weights []uint64, countedWeight uint64) Result {
	result := Result{CountedWeight: countedWeight}
	var cumulative uint64
	for _, packed := range sortedColumn {
		if !committee.ReachesThird(countedWeight - cumulative) {
			break
		}
		result.High = Price(packed >> 32)
		cumulative += weights[uint32(packed)]
		if result.Low == NoPrice && committee.ReachesThird(cumulative) {
			result.Low = result.High
		}
		if result.Price == NoPrice && reachesHalf(cumulative, countedWeight) {
			result.Price = result.High
		}
	}
	return result
}
