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

func TestPairWaitLimitLeavesTimeForTheRemainingSteps(t *testing.T) {
	const memberCount = 120
	timing := NewTiming(30*time.Second, 0, memberCount)
	require.InDelta(t, 10.8, timing.GetPairWaitLimit(true, memberCount, 400).Seconds(), 0.5)
	require.InDelta(t, 11.9, timing.GetPairWaitLimit(false, memberCount, 400).Seconds(), 0.5)
	require.Less(t, timing.GetPairWaitLimit(false, memberCount, 4000), timing.GetPairWaitLimit(false, memberCount, 400))

	timing = NewTiming(time.Second, 0, memberCount)
	require.InDelta(t, 0.85, timing.GetPairWaitLimit(true, memberCount, 400).Seconds(), 0.5)
	require.InDelta(t, 1.9, timing.GetPairWaitLimit(false, memberCount, 400).Seconds(), 0.5)
}
