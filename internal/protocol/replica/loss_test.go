package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
)

// newBareQuorumConfig has 7 of 10 members running, so every step needs all of them.
func newBareQuorumConfig() sim.Config {
	config := newLANConfig(10)
	config.Faults = []sim.Fault{{At: period / 2, Nodes: []int{7, 8, 9}, Effect: sim.Crash{}}}
	return config
}

func TestCommitsOfMoreThanAThirdReplaceLostTicks(t *testing.T) {
	for committerCount, isProven := range map[int]bool{3: false, 4: true} {
		config := newBareQuorumConfig()
		config.Intercept = newInterceptor(2*time.Second, func(p sim.Packet) bool {
			return p.Class == sim.ClassStatus && p.Message.Height == 3 && p.From == 0 && p.To >= committerCount
		})
		log := recordMessages(&config)
		runScenario(t, config)
		delay := log.findMessages(6, 3, sim.ClassCommit)[0].at - 2*period
		require.Equal(t, isProven, delay < 3*linkDelay, "%d members commit, and node 6 follows after %v", committerCount, delay)
	}
}

func TestEntryThatAQuorumLacksIsFetchedFromANeighbor(t *testing.T) {
	for _, class := range []sim.Class{sim.ClassCommit, sim.ClassReveal} {
		config := newBareQuorumConfig()
		// Every member lacks another entry, so none freezes and announces a set.
		config.Intercept = newInterceptor(2*time.Second, func(p sim.Packet) bool { return p.Class == class && p.To == (p.From+1)%7 })
		require.Less(t, getPriceAge(runScenario(t, config).FindRound(2)), 300*time.Millisecond, class)
	}
}

func TestBareQuorumMeetsItsDeadlinesUnderPacketLoss(t *testing.T) {
	config := sim.NewConfig(61)
	config.Period, config.Rounds, config.LossProbability = 3*time.Second, 10, 0.02
	config.Faults = []sim.Fault{{At: 2 * time.Second, Nodes: sim.ListNodes(41, 61), Effect: sim.Crash{}}}
	result := runScenario(t, config)
	for round := uint64(3); round <= config.Rounds; round++ {
		published := result.FindRound(round)
		require.Less(t, getLastStoreTime(published)-config.GetSampleTime(round), 2*time.Second)
		for _, reveal := range published.Transcript.Reveals {
			require.InDelta(t, published.Round.Header.TimestampMs, reveal.SampledAtMs, 300)
		}
	}
}

func TestMemberWithAFastClockFetchesACommitAtOnce(t *testing.T) {
	config := newLANConfig(4)
	config.Faults = []sim.Fault{{Nodes: []int{3}, Effect: sim.ClockStep{Min: time.Second, Max: time.Second}}}
	config.Intercept = newInterceptor(sim.Drop, func(p sim.Packet) bool { return p.From == 2 && p.To == 3 && p.Class == sim.ClassCommit })
	log := recordMessages(&config)
	runScenario(t, config)
	require.Less(t, log.findMessages(3, 3, sim.ClassCommit)[0].at, 2*period-200*time.Millisecond)
	require.Less(t, log.findMessages(3, 4, sim.ClassReveal)[0].at-2*period, 6*linkDelay)
}

// Each member sends 1.3 MB of reveals, which takes 100 ms at 100 Mbit/s. One reveal also waits two round trips for TCP's slow start.
func TestGraceIntervalCoversTheTransferOfLargeReveals(t *testing.T) {
	const delayedNode = 3
	config := sim.NewConfig(40)
	config.Rounds, config.BandwidthMbit, config.Committees[0].PairCount = 1, 100, 8192
	config.GetDelay = sim.NewUniformDelay(80 * time.Millisecond)
	config.Intercept = newInterceptor(320*time.Millisecond, func(p sim.Packet) bool {
		return p.Class == sim.ClassReveal && p.From == delayedNode
	})
	require.True(t, runScenario(t, config).FindRound(1).Round.Header.CountsAllSealed())
}
