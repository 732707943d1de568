package chain

import (
	"cmp"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// The estimates surround each decade's limits, and those whose bound is such a limit.
func TestBoundKeysEqualTheBoundsAtEveryDistance(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for code := range int(Unbounded) + 1 {
		distance := Distance(code)
		var estimates []quote
		var bounds []Bounds
		anyPrice := MinPrice + Price(random.Uint32N(uint32(MaxPrice)))
		for _, limit := range []Price{MinPrice, MinPrice + 18*codesPerDecade, MaxPrice, anyPrice} {
			for _, center := range []Price{limit, distance.divide(limit), distance.multiply(limit)} {
				for price := max(center, MinPrice+20) - 20; price <= min(center+20, MaxPrice); price++ {
					estimates = append(estimates, quote{price, 1}, quote{price, 2})
					bounds = append(bounds, Bounds{Lower: distance}, Bounds{Upper: distance})
				}
			}
		}

		var expectedLower, expectedUpper []quote
		for index, estimate := range estimates {
			expectedLower = append(expectedLower, quote{^bounds[index].LowerBound(estimate.price), estimate.weight})
			expectedUpper = append(expectedUpper, quote{cmp.Or(bounds[index].UpperBound(estimate.price), ^NoPrice), estimate.weight})
		}
		lowerKeys, upperKeys := make([]quote, len(estimates)), make([]quote, len(estimates))
		computeBoundKeys(lowerKeys, upperKeys, estimates, bounds)
		require.Equal(t, expectedLower, lowerKeys, "distance %d", code)
		require.Equal(t, expectedUpper, upperKeys, "distance %d", code)
	}
}

func TestOnlyARevealDecodedInPlaceSharesItsBounds(t *testing.T) {
	reveal := &Reveal{Member: 1, Report: NewExactReport([]Price{5, 6})}
	reveal.Bounds[1] = Bounds{1, 2, 3}
	encoded := reveal.Encode()
	copied, err := DecodeReveal(encoded)
	require.NoError(t, err)
	shared, err := DecodeRevealInPlace(encoded)
	require.NoError(t, err)
	require.Equal(t, copied, shared)

	clear(encoded)
	require.Equal(t, reveal.Bounds, copied.Bounds)
	require.Equal(t, make([]Bounds, 2), shared.Bounds)
}
