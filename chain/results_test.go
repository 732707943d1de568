package chain_test

import (
	"cmp"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
)

// findSortedQuantile returns the least value of getValue, over the reveals that it accepts, whose cumulative weight is at least weight.
func findSortedQuantile[T cmp.Ordered](weights []uint64, weight uint64, getValue func(member int) (T, bool)) (T, bool) {
	var values []chain.Weighted[T]
	for member := range weights {
		if value, isAccepted := getValue(member); isAccepted {
			values = append(values, chain.Weighted[T]{Value: value, Weight: weights[member]})
		}
	}
	return chain.FindWeightedQuantile(values, func(cumulative uint64) bool { return cumulative >= weight })
}

// computeSortedBounds follows docs/reference/formats.md by sorting. It returns NoPrice without a quorum of estimates.
func computeSortedBounds(committee *chain.Committee, weights []uint64, reveals []*chain.Reveal, pair int) (chain.Price, chain.Bounds) {
	var countedWeight uint64
	for member, reveal := range reveals {
		if reveal.Prices[pair] != chain.NoPrice {
			countedWeight += weights[member]
		}
	}
	if !committee.IsQuorum(countedWeight) {
		return chain.NoPrice, chain.Bounds{}
	}
	findEstimate := func(weight uint64) chain.Price {
		estimate, _ := findSortedQuantile(weights, weight, func(member int) (chain.Price, bool) {
			return reveals[member].Prices[pair], reveals[member].Prices[pair] != chain.NoPrice
		})
		return estimate
	}
	majority, maxAge := committee.TotalWeight()/2+1, chain.UnknownAge
	findAge := func(isSupporter func(member int) bool) chain.Age {
		age, _ := findSortedQuantile(weights, majority, func(member int) (chain.Age, bool) {
			age := reveals[member].Bounds[pair].Age
			return age, reveals[member].Prices[pair] != chain.NoPrice && age <= maxAge && isSupporter(member)
		})
		return age
	}
	if firmAge := chain.NewBounds(1, 1, 1, chain.MaxFirmEvidenceAge).Age; findAge(func(int) bool { return true }) <= firmAge {
		maxAge = firmAge
	}
	findKey := func(getKey func(chain.Bounds, chain.Price) chain.Price) (chain.Price, chain.Age) {
		key, _ := findSortedQuantile(weights, majority, func(member int) (chain.Price, bool) {
			bounds, estimate := reveals[member].Bounds[pair], reveals[member].Prices[pair]
			return getKey(bounds, estimate), estimate != chain.NoPrice && bounds.Age <= maxAge
		})
		return key, findAge(func(member int) bool {
			return getKey(reveals[member].Bounds[pair], reveals[member].Prices[pair]) <= key
		})
	}
	lowerKey, lowerAge := findKey(func(b chain.Bounds, estimate chain.Price) chain.Price { return ^b.LowerBound(estimate) })
	upperKey, upperAge := findKey(func(b chain.Bounds, estimate chain.Price) chain.Price { return b.UpperBound(estimate) - 1 })

	median := findEstimate((countedWeight + 1) / 2)
	lower, upper := min(^lowerKey, findEstimate(countedWeight-committee.QuorumWeight()+1)), upperKey+1
	if upper != chain.NoPrice {
		upper = max(upper, findEstimate(committee.QuorumWeight()))
	}
	bounds := chain.NewBounds(median, lower, upper, 0)
	bounds.Age = max(lowerAge, upperAge)
	return median, bounds
}

// drawPair fills one pair of reveals with clusters of any width at any price, and with outliers and abstentions.
func drawPair(random *rand.Rand, reveals []*chain.Reveal, pair int) {
	center := []int64{int64(chain.MinPrice), int64(chain.MaxPrice), random.Int64N(int64(chain.MaxPrice))}[min(random.IntN(8), 2)]
	abstentionPercent, outlierPercent, maxShift := random.IntN(35), random.IntN(2)*random.IntN(50), 1+random.IntN(32)
	distanceCount, firstAge, ageCount := 1<<random.IntN(9), random.IntN(256), 1<<random.IntN(9)
	for _, reveal := range reveals {
		price := center + (random.Int64N(7)-3)<<random.IntN(maxShift)
		if random.IntN(100) < outlierPercent {
			price = random.Int64N(int64(chain.MaxPrice))
		}
		if random.IntN(100) >= abstentionPercent {
			reveal.Prices[pair] = chain.Price(min(max(price, int64(chain.MinPrice)), int64(chain.MaxPrice)))
		}
		reveal.Bounds[pair] = chain.Bounds{Lower: chain.Distance(random.IntN(distanceCount)),
			Upper: chain.Distance(random.IntN(distanceCount)), Age: chain.Age(firstAge + random.IntN(ageCount))}
	}
}

func TestEstimatesAndBoundsOfAnyCommitteeMatchSorting(t *testing.T) {
	random, estimatedCount := newRandom(9), 0
	// The last round is large enough for three workers, and ends within a tile.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(3))
	for index := range 300 {
		memberCount, pairCount := 4+random.IntN(1<<random.IntN(9)), 1+random.IntN(50)
		if index == 299 {
			memberCount, pairCount = 90, 900
		}
		weights, reveals, weightCount := make([]uint64, memberCount), make([]*chain.Reveal, memberCount), uint64(1)<<random.IntN(8)
		for member := range reveals {
			weights[member] = 4*weightCount + random.Uint64N(weightCount)
			reveals[member] = &chain.Reveal{Member: member, Report: chain.NewReport(pairCount)}
		}
		for pair := range pairCount {
			drawPair(random, reveals, pair)
		}
		committee := newKeylessCommittee(weights, pairCount)
		for pair, result := range chain.ComputeResults(committee, reveals) {
			estimate, bounds := computeSortedBounds(committee, weights, reveals, pair)
			require.Equal(t, estimate, result.Estimate, "%d members, pair %d", memberCount, pair)
			require.Equal(t, bounds, result.Bounds, "%d members, pair %d", memberCount, pair)
			if estimate != chain.NoPrice {
				estimatedCount++
			}
		}
	}
	require.Greater(t, estimatedCount, 5000)
}
