package chain_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// SO282. The first input has 39 faulty members that report 100 after a fall to 70. In the second the price has risen to 100, and
// 39 faulty members repeat the 70 of misled honest ones. Those are too few to certify it: see
// TestFrozenPriceTakesMisledHonestMembersOfOverAThird.
func TestFaultyThirdBesideAbstentionsEqualsAFrozenPriceOfMisledMembers(t *testing.T) {
	const faultyCount, maxMisledCount = 39, 41
	repeatReport := func(memberCount int, price float64) []reportGroup {
		return slices.Repeat([]reportGroup{{1, price, price, price, 0}}, memberCount)
	}
	for abstainingCount := 1; abstainingCount <= 39; abstainingCount++ {
		abstaining, misledCount := repeatReport(abstainingCount, 0), maxMisledCount+1-abstainingCount
		afterFall := slices.Concat(repeatReport(faultyCount, 100), repeatReport(120-faultyCount-abstainingCount, 70), abstaining)
		afterRise := slices.Concat(repeatReport(120-faultyCount-misledCount-abstainingCount, 100),
			repeatReport(faultyCount, 70), repeatReport(misledCount, 70), abstaining)
		require.Equal(t, afterFall, afterRise)

		for truth, reports := range map[float64][]reportGroup{70: afterFall, 100: afterRise} {
			result := certifyGroups(t, reports...)
			require.False(t, result.IsPriced())
			require.True(t, result.HasBounds())
			require.LessOrEqual(t, result.LowerBound().Float64(), truth)
			require.GreaterOrEqual(t, result.UpperBound().Float64(), truth)
		}
	}
}

// OP301. One member restarts, and its report was needed either for a majority of narrow bounds, or for a quorum of estimates.
// In the second case, the same reports result after a fall to 98 if 39 faulty members repeat the 100 of 41 misled ones.
func TestFirmPriceThatNeedsOneMemberIsLostWithItsReport(t *testing.T) {
	for name, testCase := range map[string]struct {
		narrowCount int
		others      reportGroup
	}{
		"a majority of bounds":  {61, reportGroup{59, 98, 100, 102, 0}},
		"a quorum of estimates": {81, reportGroup{39, 98, 98, 98, 0}},
	} {
		require.True(t, certifyGroups(t, reportGroup{testCase.narrowCount, 100, 100, 100, 0}, testCase.others).IsPriced(), name)
		remaining := reportGroup{testCase.narrowCount - 1, 100, 100, 100, 0}
		crashed := certifyGroups(t, remaining, testCase.others)
		require.Equal(t, crashed, certifyGroups(t, remaining, testCase.others, reportGroup{memberCount: 1}), name)
		require.False(t, crashed.IsPriced(), name)
		require.LessOrEqual(t, crashed.LowerBound().Float64(), 98.0, name)
	}
}
