package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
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
