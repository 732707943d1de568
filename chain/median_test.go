package chain_test

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
)

func newRandom(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }

// computeReferenceResult evaluates the definitions of docs/reference/formats.md for every candidate value,
// with exact fractions and without sorting.
func computeReferenceResult(weights []uint64, prices []chain.Price) (result chain.Result) {
	sumWeights := func(isIncluded func(chain.Price) bool) *big.Int {
		sum := new(big.Int)
		for member, price := range prices {
			if isIncluded(price) {
				sum.Add(sum, new(big.Int).SetUint64(weights[member]))
			}
		}
		return sum
	}
	compareFraction := func(part, whole *big.Int, numerator, denominator int64) int {
		return new(big.Rat).SetFrac(part, whole).Cmp(big.NewRat(numerator, denominator))
	}
	total := sumWeights(func(chain.Price) bool { return true })
	counted := sumWeights(func(price chain.Price) bool { return price != chain.NoPrice })
	if compareFraction(counted, total, 2, 3) <= 0 {
		return result
	}
	result = chain.Result{Price: chain.MaxPrice, Low: chain.MaxPrice, CountedWeight: counted.Uint64()}
	for _, candidate := range prices {
		if candidate == chain.NoPrice {
			continue
		}
		below := sumWeights(func(price chain.Price) bool { return price != chain.NoPrice && price <= candidate })
		above := sumWeights(func(price chain.Price) bool { return price >= candidate })
		if compareFraction(below, counted, 1, 2) >= 0 {
			result.Price = min(result.Price, candidate)
		}
		if compareFraction(below, total, 1, 3) >= 0 {
			result.Low = min(result.Low, candidate)
		}
		if compareFraction(above, total, 1, 3) >= 0 {
			result.High = max(result.High, candidate)
		}
	}
	return result
}

// drawWeights returns valid weights that are small, span many magnitudes, or total MaxTotalWeight.
// Small weights, and their multiples with an offset, hit the exact thresholds and their neighbors.
func drawWeights(random *rand.Rand) []uint64 {
	for {
		weights, mode := make([]uint64, 4+random.IntN(20)), random.IntN(3)
		var total uint64
		for index := range weights {
			if weights[index] = 1 + random.Uint64N(3); mode == 1 {
				weights[index] = 1 + random.Uint64N(1<<random.IntN(12))
			}
			total += weights[index]
		}
		if mode == 2 {
			for index := range weights {
				weights[index] *= chain.MaxTotalWeight / total
			}
			weights[0] += chain.MaxTotalWeight % total
			total = chain.MaxTotalWeight
		}
		if 3*slices.Max(weights) < total {
			return weights
		}
	}
}

func TestResultsMatchReference(t *testing.T) {
	const caseCount = 4000
	random, pricedCount := newRandom(1), 0
	for range caseCount {
		weights := drawWeights(random)
		prices, valueCount := make([]chain.Price, len(weights)), 1+random.Uint32N(30)
		for member := range prices {
			switch offset := chain.Price(random.Uint32N(valueCount)); random.IntN(4) {
			case 0:
			case 1:
				prices[member] = chain.MaxPrice - offset
			default:
				prices[member] = chain.MinPrice + offset
			}
		}
		expected := computeReferenceResult(weights, prices)
		require.Equal(t, expected, computeResult(weights, prices), "weights %d, prices %d", weights, prices)
		if !expected.IsPriced() {
			continue
		}
		pricedCount++
		var values []chain.Weighted[chain.Price]
		for member, price := range prices {
			if price != chain.NoPrice {
				values = append(values, chain.Weighted[chain.Price]{Value: price, Weight: weights[member]})
			}
		}
		require.Equal(t, expected.Price, chain.FindWeightedMedian(values), "values %v", values)
	}
	require.Greater(t, pricedCount, caseCount/2)
	require.Less(t, pricedCount, caseCount*9/10)
}

func TestResultsStayWithinHonestRange(t *testing.T) {
	random := newRandom(2)
	for range 4000 {
		weights := drawWeights(random)
		committee, prices := newKeylessCommittee(weights, 1), make([]chain.Price, len(weights))
		faultyPrice := []chain.Price{chain.MinPrice, chain.MaxPrice}[random.IntN(2)]
		var faultyWeight, absentWeight uint64
		var honestPrices []chain.Price
		// The worst case: maximal faulty weight, and as few honest reveals as still give a quorum.
		for _, member := range random.Perm(len(weights)) {
			switch weight := weights[member]; {
			case 3*(faultyWeight+weight) < committee.TotalWeight():
				faultyWeight, prices[member] = faultyWeight+weight, faultyPrice
			case 3*(absentWeight+weight) < committee.TotalWeight():
				absentWeight += weight
			default:
				prices[member] = 1000 + chain.Price(random.Uint32N(1000))
				honestPrices = append(honestPrices, prices[member])
			}
		}
		result := computeResult(weights, prices)
		ordered := []chain.Price{slices.Min(honestPrices), result.Low, result.High, slices.Max(honestPrices)}
		require.True(t, slices.IsSorted(ordered), "%d: weights %d, prices %d", ordered, weights, prices)
		require.True(t, result.Low <= result.Price && result.Price <= result.High, "%v: weights %d, prices %d", result, weights, prices)
	}
}

func TestMedianIgnoresInputOrder(t *testing.T) {
	for _, values := range [][]int{{58, 66, 67}, {58, 67, 66}, {66, 58, 67}, {66, 67, 58}, {67, 58, 66}, {67, 66, 58}} {
		prices, weighted := make([]chain.Price, 4), make([]chain.Weighted[int], 3)
		for index, value := range values {
			prices[index], weighted[index] = chain.Price(value), chain.Weighted[int]{Value: value, Weight: 1}
		}
		require.Equal(t, chain.Price(66), computeResult(newEqualWeights(4), prices).Price)
		require.Equal(t, 66, chain.FindWeightedMedian(weighted))
	}
}

func TestAbstentionsAffectOnlyTheirPair(t *testing.T) {
	reveals := make([]*chain.Reveal, 120)
	for member := range reveals {
		reveals[member] = &chain.Reveal{Member: member, Report: chain.NewReport(4)}
		for pair, reporterCount := range []int{0, 80, 81, 120} {
			if member < reporterCount {
				reveals[member].Prices[pair] = 7
			}
		}
	}
	expected := []chain.Result{{Reason: chain.NoSources}, {Reason: chain.NoSources},
		{Price: 7, Low: 7, High: 7, CountedWeight: 81, Estimate: 7}, {Price: 7, Low: 7, High: 7, CountedWeight: 120, Estimate: 7}}
	require.Equal(t, expected, chain.ComputeResults(newKeylessCommittee(newEqualWeights(120), 4), reveals))
}
