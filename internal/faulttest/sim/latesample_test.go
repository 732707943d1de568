package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// An outage of four periods begins around the ticks of round 2.
func TestRoundThatIsSampledOverAPeriodLateHasNoPrice(t *testing.T) {
	t.Parallel()
	for _, effect := range []sim.Effect{sim.Pause{}, sim.Partition{}, sim.Crash{}} {
		for _, roundPeriod := range []time.Duration{3 * time.Second, period} {
			for _, nodeCount := range []int{6, 7} {
				t.Run(fmt.Sprintf("%T of %d nodes at %v", effect, nodeCount, roundPeriod), func(t *testing.T) {
					config := sim.NewConfig(10)
					config.Period, config.Rounds, config.Liveness = roundPeriod, 7, sim.LivenessNone
					for phase := -300 * time.Millisecond; phase <= 100*time.Millisecond; phase += 50 * time.Millisecond {
						config.Faults = []sim.Fault{{At: 2*roundPeriod + phase, Duration: 4 * roundPeriod,
							Nodes: sim.ListNodes(0, nodeCount), Effect: effect}}
						result := runAttack(t, &config)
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
				result := runAttack(t, &config)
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
	config.Faults = []sim.Fault{{At: 5 * period / 2, Nodes: []int{3}, Effect: sim.Crash{}}}
	result := runAttack(t, &config)
	require.Len(t, result.Rounds, int(config.Rounds))
	require.Empty(t, listUnpricedRounds(result))
}

// The clocks of nodes 1 and 2 are earlierOffset ahead in turn. Node 0 has a fast clock from ownStepAt on. Later node 3 stops,
// so every price needs node 0.
func checkPricesAfterCorrectedClocks(t *testing.T, earlierOffset, ownStepAt time.Duration) error {
	t.Helper()
	config := sim.NewConfig(4)
	config.Rounds, config.Liveness = 13, sim.LivenessNone
	earlierStep := sim.ClockStep{Min: earlierOffset, Max: earlierOffset}
	config.Faults = []sim.Fault{
		// The simulator rejects the empty report that follows the step of a single running node's clock.
		{At: 3*period/2 - time.Second, Duration: 2 * time.Second, Nodes: []int{1}, Effect: sim.Crash{}},
		{At: 3 * period / 2, Duration: 2 * period, Nodes: []int{1}, Effect: earlierStep},
		{At: 7 * period / 2, Duration: 2 * period, Nodes: []int{2}, Effect: earlierStep},
		{At: ownStepAt, Nodes: []int{0}, Effect: sim.ClockStep{Min: 65 * time.Second, Max: 65 * time.Second}},
		{At: 19 * period / 2, Nodes: []int{3}, Effect: sim.Crash{}},
	}
	if result := runAttack(t, &config); result.FindRound(config.Rounds).HasNoPrice() {
		return fmt.Errorf("rounds %v have no price", listUnpricedRounds(result))
	}
	return nil
}

func TestCorrectedClocksDoNotCountAsFast(t *testing.T) {
	for _, earlierOffset := range []time.Duration{time.Second, 65 * time.Second} {
		require.NoError(t, checkPricesAfterCorrectedClocks(t, earlierOffset, 13*period/2))
	}
}

func TestKnownCorrectedClocksCountAsFastWhileTheOwnClockStaysAhead(t *testing.T) {
	require.NoError(t, checkPricesAfterCorrectedClocks(t, time.Second, 0))
	knownbug.ExpectFailure(t, "CO131", checkPricesAfterCorrectedClocks(t, 65*time.Second, 0))
}

func TestKnownStepOfTheOwnClockEmptiesTheNextReport(t *testing.T) {
	config := sim.NewConfig(4)
	config.Rounds, config.Liveness = 4, sim.LivenessNone
	config.Faults = []sim.Fault{{At: 3 * period / 2, Nodes: []int{1}, Effect: sim.ClockStep{Min: time.Hour, Max: time.Hour}}}
	result, err := sim.Run(config)
	require.NoError(t, err)
	var violation error
	if result.Violation != nil {
		violation = result.Violation
		require.ErrorContains(t, violation, "round 2 counts for node 1 a report that it did not commit to")
	}
	knownbug.ExpectFailure(t, "CO220", violation)
}

// The delay exceeds the period plus twice the tolerated skew, and the measured round trips do not show it.
func TestKnownDelayOfEveryStatusSinceTheStartHidesALateSample(t *testing.T) {
	config := sim.NewConfig(4)
	config.Rounds, config.Liveness = 40, sim.LivenessNone
	config.Intercept = func(packet sim.Packet) time.Duration {
		if packet.Message.GetStatus() != nil {
			return 70 * time.Second
		}
		return 0
	}
	result := runAttack(t, &config)
	require.NotEmpty(t, result.Rounds)
	var violation error
	for _, published := range result.Rounds {
		round := published.Round.Header.Round
		if delay := published.SampledAt - config.GetSampleTime(round); delay > 2*period && !published.HasNoPrice() {
			violation = fmt.Errorf("round %d has prices from %v after its timestamp", round, delay)
		}
	}
	knownbug.ExpectFailure(t, "CO223", violation)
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
		{At: 2*period - 250*time.Millisecond, Duration: 8 * period / 10, Nodes: sim.ListNodes(0, 4), Effect: sim.Pause{}},
		{At: 3*period - 250*time.Millisecond, Duration: 16 * period / 10, Nodes: sim.ListNodes(0, 4), Effect: sim.Pause{}},
	}
	result := runAttack(t, &config)
	requireTimelySamples(t, &config, result)
	require.Equal(t, []uint64{3}, listUnpricedRounds(result))
}
