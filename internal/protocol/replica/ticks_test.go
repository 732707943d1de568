package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
)

// newLargeConfig routes as a committee of 1,000 does. It counts the statuses by their tick.
func newLargeConfig() (sim.Config, map[uint64]int) {
	config, counts := newRelayConfig(), map[uint64]int{}
	config.RoutingMemberCount, config.Rounds, config.Period = 1000, 8, 3*time.Second
	config.Intercept = func(p sim.Packet) time.Duration {
		if p.Class == sim.ClassStatus {
			counts[p.Message.GetStatus().Tick]++
		}
		return 0
	}
	return config, counts
}

func requireJointSampling(t *testing.T, result *sim.Result) {
	t.Helper()
	for _, published := range result.Rounds {
		require.Equal(t, relayMemberCount, published.Round.Header.Counted.Count(), "round %d", published.Round.Header.Round)
		require.Less(t, getLastStoreTime(&published)-published.SampledAt, time.Second)
	}
}

func TestLargeCommitteeOmitsTicksBetweenSynchronizedClocks(t *testing.T) {
	config, counts := newLargeConfig()
	config.MaxClockOffset = 20 * time.Millisecond
	requireJointSampling(t, runScenario(t, config))
	for round := uint64(3); round <= config.Rounds; round++ {
		require.LessOrEqual(t, counts[round], relayMemberCount)
	}
}

func TestLargeCommitteeSamplesTogetherDespiteSkewAndClockSteps(t *testing.T) {
	config, _ := newLargeConfig()
	config.MaxClockOffset = 700 * time.Millisecond
	config.Faults = []sim.Fault{{At: 4*config.Period - 1500*time.Millisecond, Nodes: []int{1, 6, 11}, Effect: sim.ClockStep{Min: -1500 * time.Millisecond, Max: -time.Second}}}
	requireJointSampling(t, runScenario(t, config))
}

func TestLargeCommitteeKeepsRelayingDespiteAPausedRelay(t *testing.T) {
	config, _ := newLargeConfig()
	config.Faults = []sim.Fault{{At: 4*config.Period - time.Second, Duration: 2 * time.Second, Nodes: []int{7}, Effect: sim.Pause{}}}
	counts := countOwnEntries(&config, 0)
	result := runScenario(t, config)
	require.Equal(t, relayMemberCount-1, result.FindRound(4).Round.Header.Counted.Count())
	require.Equal(t, relayMemberCount, result.FindRound(5).Round.Header.Counted.Count())
	require.Equal(t, 6, counts[2*5])
}

func TestClockReadingsThatAPauseDelayedAreIgnored(t *testing.T) {
	config, _ := newLargeConfig()
	config.Faults = []sim.Fault{{At: 5 * config.Period / 2, Duration: 3 * config.Period, Nodes: []int{7}, Effect: sim.Pause{}}}
	result := runScenario(t, config)
	require.False(t, result.FindRound(5).Round.Header.Counted.Has(7))
	for round := uint64(6); round <= config.Rounds; round++ {
		require.True(t, result.FindRound(round).Round.Header.Counted.Has(7), "round %d", round)
	}
}

func TestLargeCommitteeKeepsRelayingWhileEntriesArrive(t *testing.T) {
	config, _ := newLargeConfig()
	config.Committees[0].PairCount, config.BandwidthMbit = 400, 1
	result := runScenario(t, config)
	requireJointSampling(t, result)
	require.Zero(t, result.Events["withdrawal"])
}
