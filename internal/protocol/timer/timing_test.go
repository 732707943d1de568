package timer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCatchUpTimeGrowsOnlyForLargeRounds(t *testing.T) {
	const memberCount, period = 120, 30 * time.Second
	timing := NewTiming(period, 0, memberCount)

	require.Equal(t, 12*timing.Unit, timing.GetCatchUpTime(memberCount, 400))
	require.InDelta(t, 6.5, timing.GetCatchUpTime(memberCount, 4000).Seconds(), 0.1)
	require.InDelta(t, 6.6, NewTiming(period, 0, 300).GetCatchUpTime(300, 400).Seconds(), 0.1)
	require.InDelta(t, 10.4, timing.GetCatchUpTime(memberCount, 8000).Seconds(), 0.1)
	require.Equal(t, period/2, timing.GetCatchUpTime(memberCount, 16000))
}

// After the wait, an attacked round needs 10 units and 12 transfers of the reveals, and 4 more units if the wait was for commits.
// Clocks that are half a period slow leave the other half, and overlapping rounds have 5 s.
func TestPairWaitLimitLeavesTimeForTheRemainingSteps(t *testing.T) {
	const memberCount = 120
	for _, period := range []time.Duration{time.Second, 10 * time.Second, 30 * time.Second} {
		for _, roundTrip := range []time.Duration{0, 330 * time.Millisecond, time.Second} {
			for _, pairCount := range []int{400, 4000} {
				timing := NewTiming(period, roundTrip, memberCount)
				remaining := 10*timing.Unit + 12*timing.GetRevealTransferTime(memberCount, pairCount)
				for isSeal, duration := range map[bool]time.Duration{false: remaining, true: remaining + 4*timing.Unit} {
					limit := timing.GetPairWaitLimit(isSeal, memberCount, pairCount)
					require.LessOrEqual(t, limit, max(max(period/2, 5*time.Second)-duration, 0),
						"period %v, round trip %v, %d pairs, isSeal %t", period, roundTrip, pairCount, isSeal)
				}
			}
		}
	}
	require.LessOrEqual(t, NewTiming(10*time.Second, 0, memberCount).GetPairWaitLimit(false, memberCount, 4000), time.Duration(0))

	timing := NewTiming(30*time.Second, 0, memberCount)
	require.InDelta(t, 10.8, timing.GetPairWaitLimit(true, memberCount, 400).Seconds(), 0.05)
	require.InDelta(t, 11.9, timing.GetPairWaitLimit(false, memberCount, 400).Seconds(), 0.05)
	require.Less(t, timing.GetPairWaitLimit(false, memberCount, 4000), timing.GetPairWaitLimit(false, memberCount, 400))

	timing = NewTiming(time.Second, 0, memberCount)
	require.InDelta(t, 0.85, timing.GetPairWaitLimit(true, memberCount, 400).Seconds(), 0.05)
	require.InDelta(t, 1.9, timing.GetPairWaitLimit(false, memberCount, 400).Seconds(), 0.05)
}
