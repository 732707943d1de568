package load_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// Node 0 restarts just before round 2 is ticked, whose seal needs it, so its handshake and its state requests wait in the paced queues.
// The faulty members send only their status, and requests at their rate limits.
func TestPacedRequestsCannotStarveARestart(t *testing.T) {
	scenarios.SkipUnlessLong(t)
	t.Parallel()
	const sealHeight, requestInterval = scenarios.SplitHeight - 1, 500 * time.Millisecond
	const crashAt, restartAt = 2*scenarios.Period - 9*time.Second, 2*scenarios.Period - 2*time.Second
	config, s := scenarios.NewCappedAttack(99)
	config.Liveness = sim.LivenessNone
	config.Faults = []sim.Fault{{At: crashAt, Duration: restartAt - crashAt, Nodes: []int{0}, Effect: sim.Crash{}}}
	s.IsDelivered = func(_, _ int, message *wire.Message) bool { return s.Now() < crashAt || message.GetStatus() != nil }

	fenceRequest := &wire.Message{Height: sealHeight, Body: &wire.Message_FenceRequest{FenceRequest: 1}}
	requests := append(scenarios.NewEntryRequests(sealHeight, s.ListHonestNodes()), fenceRequest)
	requests = append(requests, newStateRequests(sealHeight, 1)...)
	s.OnStart = func() {
		for at := restartAt; at < restartAt+5*time.Second; at += requestInterval {
			s.Schedule(at, func() {
				for _, node := range s.Faulty {
					s.SendToHonest(node, requests...)
				}
			})
		}
	}

	published := scenarios.RunAttack(t, config).FindRound(2)
	require.NotNil(t, published, "round 2 is unpublished at its deadline")
	stallAfterRestart := published.StoredAt[0] - restartAt
	t.Logf("round 2 is stored %v after the restart", stallAfterRestart)
	// It takes 4.0 s without requests, of which 3.2 s are Timing.CatchUp.
	require.Less(t, stallAfterRestart, 5*time.Second)
}
