package pacing_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

const fetchingNode = 1

// newBackToBackAttack has the clock of node 0 half a period ahead, and the other honest clocks half a period behind. The faulty
// members tick only even rounds, so each of those starts when its parent is published. They send fetchingNode nothing but statuses.
func newBackToBackAttack(testPeriod, delay time.Duration, seed uint64) *sim.Config {
	const fastNode = 0
	config, s := scenarios.NewAttack(10, 3)
	config.Seed, config.Period, config.Rounds, config.GetDelay = seed, testPeriod, 12, sim.NewUniformDelay(delay)
	config.ForgeRoundTrip, config.MaxClockOffset, config.ClockOffsets = scenarios.ForgeZeroRoundTrip, testPeriod/2,
		make([]time.Duration, 10)
	for node := range config.ClockOffsets {
		if config.ClockOffsets[node] = -testPeriod / 2; node == fastNode || s.IsFaulty(node) {
			config.ClockOffsets[node] = testPeriod / 2
		}
	}
	s.IsDelivered = func(_, to int, message *wire.Message) bool {
		if status := message.GetStatus(); status != nil {
			return status.GetTick()%2 == 0
		}
		return to != fetchingNode
	}
	return config
}

func TestMemberThatFetchesTheParentCountsInABackToBackRound(t *testing.T) {
	for _, delay := range []time.Duration{50 * time.Millisecond, 110 * time.Millisecond, 160 * time.Millisecond} {
		for seed := range uint64(4) {
			t.Run(fmt.Sprintf("delay %v seed %d", delay, seed), func(t *testing.T) {
				scenarios.RunAttack(t, newBackToBackAttack(scenarios.Period, delay, seed))
			})
		}
	}
}

func TestMemberThatFetchesTheParentCountsAtAPeriodOfAFewSeconds(t *testing.T) {
	for _, shortPeriod := range []time.Duration{2 * time.Second, 3 * time.Second, 5 * time.Second} {
		require.NoError(t, checkFetchingNodeCounted(t, shortPeriod, 0), "period %v", shortPeriod)
	}
}

// The fast clocks start within round 1, so the launch can fence a member, which then rejoins once it has fetched that round.
func TestMemberThatFetchesTheParentCountsInOverlappingRounds(t *testing.T) {
	for _, shortPeriod := range []time.Duration{time.Second, 1500 * time.Millisecond} {
		require.NoError(t, checkFetchingNodeCounted(t, shortPeriod, 2), "period %v", shortPeriod)
	}
}

func checkFetchingNodeCounted(t *testing.T, shortPeriod time.Duration, firstIndex int) (violation error) {
	t.Helper()
	for seed := range uint64(4) {
		config := newBackToBackAttack(shortPeriod, 160*time.Millisecond, seed)
		config.Liveness = sim.LivenessNone
		result := scenarios.RunAttack(t, config)
		require.Greater(t, len(result.Rounds), firstIndex)
		for index := firstIndex; index < len(result.Rounds); index++ {
			violation = errors.Join(violation, scenarios.CheckNodeCounted(t, &result.Rounds[index], result.Committees[0], fetchingNode))
		}
	}
	return violation
}
