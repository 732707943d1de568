package chain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// reportGroup is memberCount equal reports of one pair.
type reportGroup struct {
	memberCount            int
	lower, estimate, upper float64
	age                    time.Duration
}

// certifyGroups returns the result of 120 equal members, of which 39 may be faulty. The other members have no reveal.
func certifyGroups(t *testing.T, groups ...reportGroup) chain.Result {
	toPrice := func(value float64) chain.Price {
		price, err := chain.PriceFromFloat(value)
		require.NoError(t, err)
		return price
	}
	var reveals []*chain.Reveal
	for _, group := range groups {
		report := chain.NewExactReport([]chain.Price{toPrice(group.estimate)})
		report.Bounds[0] = chain.NewBounds(report.Prices[0], toPrice(group.lower), toPrice(group.upper), group.age)
		for range group.memberCount {
			reveals = append(reveals, &chain.Reveal{Member: len(reveals), Report: report})
		}
	}
	return chain.ComputeResults(chaintest.NewBuilder(120, 1, 1).Tip.Committee, reveals)[0]
}

// The market has fallen from 100 to 85. The honest members that are not misled have seen that, with narrow or wide bounds.
func TestFrozenPriceTakesMisledHonestMembersOfOverAThird(t *testing.T) {
	for _, upper := range []float64{85, 100} {
		for _, misledCount := range []int{22, 41, 42} {
			result := certifyGroups(t, reportGroup{39 + misledCount, 100, 100, 100, 0}, reportGroup{81 - misledCount, 85, 85, upper, 0})
			require.Equal(t, misledCount == 42, result.IsPriced(), "%d misled members", misledCount)
			require.Equal(t, misledCount == 42, result.LowerBound().Float64() > 85, "%d misled members", misledCount)
		}
	}
	require.False(t, certifyGroups(t, reportGroup{39 + 41, 100, 100, 100, 0}).HasQuorum())
}

func TestFaultyMembersCannotForgeTheAgeOfBounds(t *testing.T) {
	const honestAge = 230 * time.Second
	result := certifyGroups(t, reportGroup{39, 100, 100, 100, 0}, reportGroup{22, 100, 100, 100, honestAge}, reportGroup{59,
		98, 100, 102, 0})
	require.True(t, result.IsPriced())
	age, _ := result.EvidenceAge()
	require.Equal(t, honestAge, age)
}

// Such bounds give no firm price and liquidate no healthy account. The faulty members could also remove the result by abstaining.
func TestExclusionOfHonestRevealsOnlyWidensBounds(t *testing.T) {
	for _, forged := range []reportGroup{{39, 70, 100, 100, 0}, {39, 70, 70, 70, 0}} {
		for _, excludedCount := range []int{0, 21, 39} {
			result := certifyGroups(t, forged, reportGroup{81 - excludedCount, 99.9, 100, 100.1, 0})
			require.LessOrEqual(t, result.LowerBound().Float64(), 99.9)
			require.GreaterOrEqual(t, result.UpperBound().Float64(), 100.1)
			require.Equal(t, excludedCount == 0, result.IsPriced())
		}
	}
}
