package replica_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/replica"
)

func TestMemberRarelyStepsBetweenRounds(t *testing.T) {
	config, stepCount := newLANConfig(4), 0
	config.Observe = func(now time.Duration, node int, _ *replica.Output) {
		if node == 0 && now > period+2*time.Second && now < 2*period-time.Second {
			stepCount++
		}
	}
	runScenario(t, config)
	require.Equal(t, 3, stepCount)
}

func TestStepOfAllClocksIsNoticedWithinAQuarterPeriod(t *testing.T) {
	const steppedAt = period + time.Second
	config := newLANConfig(4)
	config.Faults = []sim.Fault{{At: steppedAt, Nodes: []int{0, 1, 2, 3}, Effect: sim.ClockStep{Min: period, Max: period}}}
	require.Less(t, runScenario(t, config).FindRound(2).SampledAt, steppedAt+period/4)
}

// The pause delays the step that follows round 1 by a quarter period. If the wait before it counted
// as a pause too, the feed would expect round 2 that much later.
func TestWaitBetweenRoundsIsNotPartOfAPause(t *testing.T) {
	config := newLANConfig(4)
	config.Faults = []sim.Fault{
		{At: period + period/4 - 100*time.Millisecond, Duration: 600 * time.Millisecond, Nodes: []int{0, 1, 2, 3}, Effect: sim.Pause{}},
	}
	var estimates []time.Duration
	config.Observe = func(now time.Duration, node int, output *replica.Output) {
		if node == 0 && output.SampleAt != 0 && now > period && now < 2*period-time.Second {
			estimates = append(estimates, output.SampleAt)
		}
	}
	runScenario(t, config)
	require.NotEmpty(t, estimates)
	require.Less(t, slices.Max(estimates)-estimates[0], 2*time.Second)
}
