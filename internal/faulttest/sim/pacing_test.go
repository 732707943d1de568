package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// The clock of node 0 is 15 s ahead, and the other honest clocks are 15 s behind. The faulty members tick only
// even rounds, so each of those starts when its parent is published. They send node 1 nothing but statuses.
func TestMemberThatFetchesTheParentCountsInABackToBackRound(t *testing.T) {
	const fastNode, targetNode = 0, 1
	for _, delay := range []time.Duration{50 * time.Millisecond, 110 * time.Millisecond, 160 * time.Millisecond} {
		for seed := range uint64(4) {
			t.Run(fmt.Sprintf("delay %v seed %d", delay, seed), func(t *testing.T) {
				config, s := newAttack(10, 3)
				config.Seed, config.Rounds, config.GetDelay = seed, 12, sim.NewUniformDelay(delay)
				config.ForgeRoundTrip, config.MaxClockOffset, config.ClockOffsets = forgeZeroRoundTrip,
					15*time.Second, make([]time.Duration, 10)
				for node := range config.ClockOffsets {
					if config.ClockOffsets[node] = -15 * time.Second; node == fastNode || s.isFaulty(node) {
						config.ClockOffsets[node] = 15 * time.Second
					}
				}
				s.isDelivered = func(_, to int, message *wire.Message) bool {
					if status := message.GetStatus(); status != nil {
						return status.GetTick()%2 == 0
					}
					return to != targetNode
				}
				runAttack(t, config)
			})
		}
	}
}
