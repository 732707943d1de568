package sim_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
)

// Half of the members pause during round 2 of 3 s. One silent member and a delay of 200 ms make each round take over half a period,
// so a round that starts late delays the next ones.
func TestOutageLeavesNoBacklog(t *testing.T) {
	const memberCount, shortPeriod = 10, 3 * time.Second
	for duration := 12 * time.Second; duration < 12*time.Second+shortPeriod; duration += 250 * time.Millisecond {
		t.Run(fmt.Sprint(duration), func(t *testing.T) {
			pause := sim.Fault{At: 2*shortPeriod + 900*time.Millisecond, Duration: duration, Nodes: sim.ListNodes(0, memberCount/2)}
			pause.Effect = sim.Pause{}
			config := sim.NewConfig(memberCount)
			config.Period = shortPeriod
			config.Rounds = 12
			config.Liveness = sim.LivenessProgress
			config.GetDelay = sim.NewUniformDelay(200 * time.Millisecond)
			config.Faults = []sim.Fault{pause}
			config.Intercept = func(packet sim.Packet) time.Duration {
				if packet.From == memberCount-1 {
					return time.Second
				}
				return 0
			}
			result := runAttack(t, &config)

			var lateRounds, skippedRounds []uint64
			for round := uint64((pause.At + duration) / shortPeriod); round < config.Rounds; round++ {
				published := result.FindRound(round)
				if published == nil {
					skippedRounds = append(skippedRounds, round)
					continue
				}
				delete(published.StoredAt, memberCount-1)
				if slices.Max(slices.Collect(maps.Values(published.StoredAt))) > config.GetSampleTime(round+1) {
					lateRounds = append(lateRounds, round)
				}
			}
			require.LessOrEqual(t, len(lateRounds), 1, "late rounds: %v", lateRounds)
			require.LessOrEqual(t, len(lateRounds)+len(skippedRounds), 2, "late: %v, skipped: %v", lateRounds, skippedRounds)
		})
	}
}
