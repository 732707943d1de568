package chain_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// reportGroup is memberCount equal reports of one pair. The estimate 0 abstains.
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
		report := chain.NewReport(1)
		if group.estimate != 0 {
			report.Prices[0] = toPrice(group.estimate)
			report.Bounds[0] = chain.NewBounds(report.Prices[0], toPrice(group.lower), toPrice(group.upper), group.age)
		}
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

func TestFaultyMembersCannotAgeBoundsBeyondAFirmPrice(t *testing.T) {
	for _, age := range []time.Duration{chain.MaxFirmEvidenceAge, chain.MaxFirmEvidenceAge + time.Second, 48 * time.Hour} {
		for _, faultyCount := range []int{1, 39} {
			result := certifyGroups(t, reportGroup{faultyCount, 100, 100, 100, age},
				reportGroup{61 - faultyCount, 99.99, 100, 100.01, 0}, reportGroup{59, 99.9, 100, 100.1, 0})
			require.True(t, result.IsPriced(), "%d members with the age %s", faultyCount, age)
			require.Equal(t, age > chain.MaxFirmEvidenceAge, result.LowerBound().Float64() < 99.95)
		}
	}
}

func TestOldReportsSupportBoundsUnlessAMajorityIsRecent(t *testing.T) {
	for _, recentCount := range []int{60, 61} {
		result := certifyGroups(t, reportGroup{recentCount - 2, 99.9, 100, 100.1, chain.MaxFirmEvidenceAge},
			reportGroup{2, 99.99, 100, 100.01, 0}, reportGroup{120 - recentCount, 100, 100, 100, time.Hour})
		require.True(t, result.HasBounds())
		require.Equal(t, recentCount == 61, result.IsPriced())
	}
	besideAbstentions := certifyGroups(t, reportGroup{60, 99.9, 100, 100.1, 0}, reportGroup{30, 100, 100, 100, time.Hour},
		reportGroup{memberCount: 30})
	age, _ := besideAbstentions.EvidenceAge()
	require.Equal(t, time.Hour, age)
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

// Every honest report is recent. The narrow bounds of one faulty member complete the majority for the narrowest honest ones.
func TestKnownOneMemberAgesRecentBounds(t *testing.T) {
	result := certifyGroups(t, reportGroup{1, 100, 100, 100, chain.MaxFirmEvidenceAge},
		reportGroup{60, 99.99, 100, 100.01, 0}, reportGroup{59, 99.9, 100, 100.1, 0})
	require.True(t, result.IsPriced())
	age, _ := result.EvidenceAge()
	var violation error
	if age > time.Second {
		violation = fmt.Errorf("the evidence age is %s, although 119 of 120 reports have the age 0", age)
	}
	knownbug.ExpectAtMost(t, "SO283", "the evidence age", age, chain.MaxFirmEvidenceAge)
	knownbug.ExpectFailure(t, "SO283", violation)
}

// The price has fallen to 70. A third still reports 100, and one honest member abstains.
func TestKnownFaultyThirdBesideAnAbstentionLeavesNoUsableBounds(t *testing.T) {
	result := certifyGroups(t, reportGroup{39, 100, 100, 100, 0}, reportGroup{80, 70, 70, 70, 0}, reportGroup{memberCount: 1})
	require.True(t, result.HasBounds())
	require.InEpsilon(t, 70, result.LowerBound().Float64(), 1e-3)
	upperBound := result.UpperBound().Float64()
	var violation error
	if upperBound > 70*1.05 {
		violation = fmt.Errorf("the upper bound is %v, although every honest estimate is 70", upperBound)
	}
	knownbug.ExpectAtMost(t, "SO282", "the upper bound", upperBound, 102)
	knownbug.ExpectFailure(t, "SO282", violation)
}
