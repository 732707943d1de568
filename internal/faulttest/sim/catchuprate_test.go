package sim_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// Five members, one in each region, restart 120 rounds behind. Another five have crashed and the faulty members send no votes,
// so the round in progress cannot end, and every server limits its responses to 64 KiB.
// With isDisrupted, the first request of each member is lost, and the faulty members answer only probes.
func TestCatchUpDuringAStalledRound(t *testing.T) {
	skipUnlessLong(t)
	t.Parallel()
	const storedRound, restartedCount, faultyCount, shortPeriod = 120, 5, 34, 3 * time.Second
	const stalledAt, restartAt = (storedRound + 1) * shortPeriod, (storedRound + 3) * shortPeriod
	for name, isDisrupted := range map[string]bool{"all requests are answered": false, "bulk requests are lost": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			restarted := sim.ListNodes(0, restartedCount)
			crashed := sim.ListNodes(restartedCount, 2*restartedCount)
			config, s := newAttack(120, faultyCount)
			config.Period = shortPeriod
			config.Rounds = storedRound + 10
			config.Liveness = sim.LivenessNone
			config.BandwidthMbit = 100
			config.Committees[0].PairCount = 400
			config.Faults = []sim.Fault{
				{At: time.Second, Duration: restartAt - time.Second, Nodes: restarted, Effect: sim.Crash{}},
				{At: stalledAt - time.Millisecond, Duration: 8 * shortPeriod, Nodes: crashed, Effect: sim.Crash{}},
			}
			s.isDelivered = func(_, _ int, message *wire.Message) bool {
				if response := message.GetSyncResponse(); response != nil {
					return !isDisrupted || len(response.GetRounds()) == 1
				}
				return s.Now() < stalledAt || message.GetStatus() != nil
			}
			hasRequested := map[int]bool{}
			config.Intercept = func(packet sim.Packet) time.Duration {
				if !isDisrupted || s.Now() < restartAt || packet.Message.GetSyncRequest() == nil || hasRequested[packet.From] {
					return 0
				}
				hasRequested[packet.From] = true
				return sim.Drop
			}
			servedRoundCount := 0
			s.observeMessage = func(_ int, message *wire.Message) {
				if s.Now() >= restartAt {
					servedRoundCount += len(message.GetSyncResponse().GetRounds())
				}
			}

			result := runAttack(t, config)
			copyCount := float64(servedRoundCount) / (restartedCount * storedRound)
			t.Logf("honest members send %.1f copies of each round", copyCount)
			assert.Less(t, copyCount, 10.0)
			for _, node := range restarted {
				storedAt, isStored := result.FindRound(storedRound).StoredAt[node]
				require.True(t, isStored, "node %d lacks round %d", node, storedRound)
				t.Logf("node %d stores round %d after %v", node, storedRound, storedAt-restartAt)
				assert.Less(t, storedAt-restartAt, 4*time.Second)
			}
		})
	}
}
