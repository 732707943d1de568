package sim_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
)

// A third of the members restart 45 rounds behind at a period of 1 s, while the others publish within 600 ms. A round with
// its reveals has 200 kB, as with 120 members and 400 pairs. Late commits of the restarted members would split the frozen sets.
func TestMembersThatCatchUpAtAShortPeriodDelayNoRound(t *testing.T) {
	skipUnlessLong(t)
	t.Parallel()
	const memberCount, runningCount, restartRound, lastRound = 60, 41, 50, 56
	const crashAt, restartAt = 4900 * time.Millisecond, restartRound * time.Second
	config := sim.NewConfig(memberCount)
	config.Period = time.Second
	config.Rounds = lastRound
	config.Liveness = sim.LivenessNone
	config.BandwidthMbit = sim.OrdinaryBandwidthMbit
	config.Committees[0].PairCount = 800
	restarted := sim.ListNodes(runningCount, memberCount)
	config.Faults = []sim.Fault{{At: crashAt, Duration: restartAt - crashAt, Nodes: restarted, Effect: sim.Crash{}}}

	result := runAttack(t, &config)
	for round := uint64(restartRound); round <= lastRound; round++ {
		published := result.FindRound(round)
		require.NotNil(t, published, "round %d is skipped", round)
		for node := range runningCount {
			require.Less(t, published.StoredAt[node]-config.GetSampleTime(round), 650*time.Millisecond, "round %d at node %d", round, node)
		}
	}
	require.Equal(t, memberCount, result.FindRound(lastRound).Round.Header.Counted.Count())
}
