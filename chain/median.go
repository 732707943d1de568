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
	median, _ := FindWeightedQuantile(values, func(weight uint64) bool { return weight >= computeMedianWeight(total) })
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

// computeMedianWeight returns the smallest c with 2c >= total. Rounding down would let a faulty third win.
func computeMedianWeight(total uint64) uint64 { return (total + 1) / 2 }
