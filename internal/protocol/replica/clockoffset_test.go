package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
)

// The peers' ticks for the last round wait in the sockets of node 3 for over 2 s.
func TestPauseIsNoClockOffset(t *testing.T) {
	for _, offset := range []time.Duration{0, 5 * time.Second, -5 * time.Second} {
		config := newLANConfig(4)
		config.ClockOffsets = []time.Duration{0, 0, 0, offset}
		if offset == 0 {
			config.Faults = []sim.Fault{
				{At: config.GetSampleTime(config.Rounds) - time.Second, Duration: 3 * time.Second, Nodes: []int{3}, Effect: sim.Pause{}},
			}
		}
		require.InDelta(t, offset.Seconds(), runScenario(t, config).Nodes[3].Status.ClockOffset.Seconds(), 0.1)
	}
}
