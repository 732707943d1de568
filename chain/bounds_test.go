package chain_test

import (
	"math/big"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pico-markets/oracle/chain"
)

func convertToRational(price chain.Price) *big.Rat {
	value, _ := new(big.Rat).SetString(price.String())
	return value
}

func TestBoundsRoundOutwardToTheNearestPrice(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		estimate := chain.Price(rapid.Uint32Range(uint32(parsePrice("1e-16")), uint32(parsePrice("1e16"))).Draw(t, "estimate"))
		for code, bps := range map[chain.Distance]int64{0: 0, 1: 1, 50: 50, 101: 102, 180: 500, 239: 10_000, 254: 160_000} {
			bounds, ratio := chain.Bounds{Lower: code, Upper: code}, big.NewRat(10_000+bps, 10_000)
			lower, upper := bounds.LowerBound(estimate), bounds.UpperBound(estimate)
			exactLower := new(big.Rat).Quo(convertToRational(estimate), ratio)
			exactUpper := new(big.Rat).Mul(convertToRational(estimate), ratio)
			require.LessOrEqual(t, convertToRational(lower).Cmp(exactLower), 0)
			require.Positive(t, convertToRational(lower+1).Cmp(exactLower))
			require.GreaterOrEqual(t, convertToRational(upper).Cmp(exactUpper), 0)
			require.Negative(t, convertToRational(upper-1).Cmp(exactUpper))
			require.Equal(t, bounds, chain.NewBounds(estimate, lower, upper, 0))
		}
	})
}

// boundsGroup is one report of count members.
type boundsGroup struct {
	count    int
	estimate string
	bounds   chain.Bounds
}

// aggregateBoundsGroups returns the result of one pair in a committee of 120 equal members.
func aggregateBoundsGroups(groups ...boundsGroup) chain.Result {
	var reveals []*chain.Reveal
	for _, group := range groups {
		report := chain.NewExactReport([]chain.Price{parsePrice(group.estimate)})
		report.Bounds[0] = group.bounds
		for range group.count {
			reveals = append(reveals, &chain.Reveal{Member: len(reveals), Report: report})
		}
	}
	return chain.ComputeResults(newKeylessCommittee(newEqualWeights(120), 1), reveals)[0]
}

func TestFirmPriceNeedsBothBoundsAndRecentEvidence(t *testing.T) {
	for bounds, isFirm := range map[chain.Bounds]bool{{Lower: 50, Upper: 50, Age: 180}: true,
		{Lower: 51}: false, {Upper: 51}: false, {Age: 181}: false,
		{Lower: chain.Unbounded}: false, {Upper: chain.Unbounded}: false, {Age: chain.UnknownAge}: false} {
		result := aggregateBoundsGroups(boundsGroup{81, "100", bounds})
		require.Equal(t, bounds, result.Bounds)
		require.Equal(t, isFirm, result.IsPriced(), "%+v", bounds)
	}
}

func TestFrozenFirmPriceNeedsFortyTwoMisledMembers(t *testing.T) {
	const faultyCount = 39
	for staleCount := 22; staleCount <= 42; staleCount++ {
		result := aggregateBoundsGroups(boundsGroup{faultyCount + staleCount, "100", chain.Bounds{}},
			boundsGroup{120 - faultyCount - staleCount, "95", chain.Bounds{Lower: 10, Upper: 190}})
		require.Equal(t, staleCount == 42, result.IsPriced(), "%d stale members", staleCount)
	}
}

func TestOnlySupportersDateABound(t *testing.T) {
	result := aggregateBoundsGroups(boundsGroup{39, "100", chain.Bounds{}}, boundsGroup{40, "100", chain.Bounds{Age: 175}},
		boundsGroup{41, "100", chain.Bounds{Lower: 200, Upper: 200, Age: 1}})
	require.Equal(t, chain.Bounds{Age: 175}, result.Bounds)
}
