package pacing_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
)

// An outage of four periods begins around the ticks of round 2.
func TestRoundThatIsSampledOverAPeriodLateHasNoPrice(t *testing.T) {
	t.Parallel()
	for _, effect := range []sim.Effect{sim.Pause{}, sim.Partition{}, sim.Crash{}} {
		for _, roundPeriod := range []time.Duration{3 * time.Second, scenarios.Period} {
			for _, nodeCount := range []int{6, 7} {
				t.Run(fmt.Sprintf("%T of %d nodes at %v", effect, nodeCount, roundPeriod), func(t *testing.T) {
					config := sim.NewConfig(10)
					config.Period, config.Rounds, config.Liveness = roundPeriod, 7, sim.LivenessNone
					for phase := -300 * time.Millisecond; phase <= 100*time.Millisecond; phase += 50 * time.Millisecond {
						config.Faults = []sim.Fault{{At: 2*roundPeriod + phase, Duration: 4 * roundPeriod,
							Nodes: sim.ListNodes(0, nodeCount), Effect: effect}}
						result := scenarios.RunAttack(t, &config)
						requireTimelySamples(t, &config, result)
						require.NotNil(t, result.FindRound(7), "phase %v", phase)
						require.False(t, result.FindRound(7).HasNoPrice(), "round 7 at phase %v", phase)
					}
				})
			}
		}
	}
}

// Every node pauses around the ticks of the first round after its start, or after its restart.
func TestFirstRoundAfterAStartHasNoLateSample(t *testing.T) {
	t.Parallel()
	for _, round := range []uint64{1, 3} {
		t.Run(fmt.Sprint("round ", round), func(t *testing.T) {
			config := sim.NewConfig(4)
			config.Period, config.Rounds, config.Liveness = 4*time.Second, 9, sim.LivenessNone
			config.GetDelay = sim.NewUniformDelay(50 * time.Millisecond)
			sampleAt, nodes := config.GetSampleTime(round), sim.ListNodes(0, 4)
			for phase := -320 * time.Millisecond; phase < 0; phase += 20 * time.Millisecond {
				config.Faults = []sim.Fault{{At: sampleAt + phase, Duration: 13 * time.Second, Nodes: nodes, Effect: sim.Pause{}}}
				if round > 1 {
					restart := sim.Fault{At: sampleAt - 3*time.Second, Duration: 100 * time.Millisecond, Nodes: nodes, Effect: sim.Crash{}}
					config.Faults = append(config.Faults, restart)
				}
				result := scenarios.RunAttack(t, &config)
				requireTimelySamples(t, &config, result)
				require.False(t, result.FindRound(9).HasNoPrice(), "round 9 at phase %v", phase)
			}
		})
	}
}

// Node 3 stops, so every price needs node 0.
func TestMemberWithAClockFarAheadReportsPricesInTimelyRounds(t *testing.T) {
	config := sim.NewConfig(4)
	config.Rounds, config.Liveness = 5, sim.LivenessNone
	config.ClockOffsets = []time.Duration{62 * time.Second, 0, 0, 0}
	config.Faults = []sim.Fault{{At: 5 * scenarios.Period / 2, Nodes: []int{3}, Effect: sim.Crash{}}}
	result := scenarios.RunAttack(t, &config)
	require.Len(t, result.Rounds, int(config.Rounds))
	require.Empty(t, scenarios.ListUnpricedRounds(result))
}

// The clocks of nodes 1 and 2 are earlierOffset ahead in turn. Node 0 has a fast clock from ownStepAt on. Later node 3 stops,
// so every price needs node 0.
func checkPricesAfterCorrectedClocks(t *testing.T, earlierOffset, ownStepAt time.Duration) error {
	t.Helper()
	config := sim.NewConfig(4)
	config.Rounds, config.Liveness = 13, sim.LivenessNone
	earlierStep := sim.ClockStep{Min: earlierOffset, Max: earlierOffset}
	config.Faults = []sim.Fault{
		{At: 3*scenarios.Period/2 - time.Second, Duration: 2 * time.Second, Nodes: []int{1}, Effect: sim.Crash{}},
		{At: 3 * scenarios.Period / 2, Duration: 2 * scenarios.Period, Nodes: []int{1}, Effect: earlierStep},
		{At: 7 * scenarios.Period / 2, Duration: 2 * scenarios.Period, Nodes: []int{2}, Effect: earlierStep},
		{At: ownStepAt, Nodes: []int{0}, Effect: sim.ClockStep{Min: 65 * time.Second, Max: 65 * time.Second}},
		{At: 19 * scenarios.Period / 2, Nodes: []int{3}, Effect: sim.Crash{}},
	}
	if result := scenarios.RunAttack(t, &config); result.FindRound(config.Rounds).HasNoPrice() {
		return fmt.Errorf("rounds %v have no price", scenarios.ListUnpricedRounds(result))
	}
	return nil
}

func TestCorrectedClocksDoNotCountAsFast(t *testing.T) {
	for _, earlierOffset := range []time.Duration{time.Second, 65 * time.Second} {
		require.NoError(t, checkPricesAfterCorrectedClocks(t, earlierOffset, 13*scenarios.Period/2))
	}
}

func TestCorrectedClocksDoNotCountAsFastWhileTheOwnClockStaysAhead(t *testing.T) {
	for _, earlierOffset := range []time.Duration{time.Second, 65 * time.Second} {
		require.NoError(t, checkPricesAfterCorrectedClocks(t, earlierOffset, 0))
	}
}

// Node 3 is stopped, so every price needs node 1. The last step comes after the ticks of round 2.
func TestStepOfTheOwnClockEmptiesNoReport(t *testing.T) {
	for _, stepAt := range []time.Duration{3 * scenarios.Period / 2, 2*scenarios.Period - time.Second,
		2*scenarios.Period - 50*time.Millisecond} {
		config := sim.NewConfig(4)
		config.Rounds, config.Liveness = 4, sim.LivenessNone
		config.Faults = []sim.Fault{{At: stepAt, Nodes: []int{1}, Effect: sim.ClockStep{Min: time.Hour, Max: time.Hour}}}
		require.Empty(t, scenarios.ListUnpricedRounds(scenarios.RunAttack(t, &config)), "step at %v", stepAt)

		// A step beyond twice max_clock_skew fences the member, so this one is smaller.
		config.Period = 10 * time.Second
		config.Faults = []sim.Fault{
			{At: 11 * time.Second, Nodes: []int{3}, Effect: sim.Crash{}},
			{At: 20*time.Second - (2*scenarios.Period-stepAt)/2, Nodes: []int{1},
				Effect: sim.ClockStep{Min: 25 * time.Second, Max: 25 * time.Second}},
		}
		scenarios.RequirePricedRounds(t, scenarios.RunAttack(t, &config), 1, config.Rounds)
	}
}

// The measured round trips do not show the delay. At 70 s it exceeds the period plus twice the tolerated skew.
func TestDelayOfEveryStatusSinceTheStartHidesNoLateSample(t *testing.T) {
	for _, test := range []struct {
		period, delay time.Duration
		delayedTypes  []string
		// mayHalt is for ticks that arrive when the clocks are known to be past their round by over twice the tolerated skew.
		mayHalt bool
	}{
		{4 * time.Second, 5500 * time.Millisecond, []string{"status"}, false},
		{4 * time.Second, 5500 * time.Millisecond, []string{"status", "clock_answer"}, false},
		{scenarios.Period, 70 * time.Second, []string{"status"}, true},
		{scenarios.Period, 70 * time.Second, []string{"status", "clock_answer"}, false},
	} {
		config := sim.NewConfig(4)
		config.Period, config.Rounds, config.Liveness = test.period, 40, sim.LivenessNone
		config.Intercept = func(packet sim.Packet) time.Duration {
			if slices.Contains(test.delayedTypes, sim.GetType(packet.Message)) {
				return test.delay
			}
			return 0
		}
		result := scenarios.RunAttack(t, &config)
		require.True(t, test.mayHalt || len(result.Rounds) > 0, "%+v", test)
		for _, published := range result.Rounds {
			round := published.Round.Header.Round
			if delay := published.SampledAt - config.GetSampleTime(round); delay > test.period {
				require.True(t, published.HasNoPrice(), "round %d is sampled %v after its timestamp", round, delay)
			}
		}
	}
}

func requireTimelySamples(t *testing.T, config *sim.Config, result *sim.Result) {
	t.Helper()
	for _, published := range result.Rounds {
		round := published.Round.Header.Round
		for _, pair := range published.Round.Results {
			if pair.IsPriced() {
				require.LessOrEqual(t, published.SampledAt-config.GetSampleTime(round), config.Period,
					"delay of the samples of round %d after a fault at %v", round, config.Faults[0].At)
			}
		}
	}
}

// All nodes pause while the ticks of round 2 are in flight, and again with those of round 3, so both statuses look like slow clocks.
func TestPausesInConsecutiveRoundsCauseNoLateSample(t *testing.T) {
	config := sim.NewConfig(4)
	config.Rounds, config.Liveness, config.GetDelay = 6, sim.LivenessNone, sim.NewUniformDelay(100*time.Millisecond)
	config.Faults = []sim.Fault{
		{At: 2*scenarios.Period - 250*time.Millisecond, Duration: 8 * scenarios.Period / 10, Nodes: sim.ListNodes(0, 4),
			Effect: sim.Pause{}},
		{At: 3*scenarios.Period - 250*time.Millisecond, Duration: 16 * scenarios.Period / 10, Nodes: sim.ListNodes(0, 4),
			Effect: sim.Pause{}},
	}
	result := scenarios.RunAttack(t, &config)
	requireTimelySamples(t, &config, result)
	require.Equal(t, []uint64{3}, scenarios.ListUnpricedRounds(result))
}
