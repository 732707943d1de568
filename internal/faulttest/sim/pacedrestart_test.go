package sim_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// Node 0 restarts just before round 2 is ticked, whose seal needs it, so its handshake and its state requests wait in the paced queues.
// The faulty members send only their status, and requests at their rate limits.
func TestPacedRequestsCannotStarveARestart(t *testing.T) {
	skipUnlessLong(t)
	t.Parallel()
	const sealHeight, requestInterval = splitHeight - 1, 500 * time.Millisecond
	const crashAt, restartAt = 2*period - 9*time.Second, 2*period - 2*time.Second
	config, s := newCappedAttack(99)
	config.Liveness = sim.LivenessNone
	config.Faults = []sim.Fault{{At: crashAt, Duration: restartAt - crashAt, Nodes: []int{0}, Effect: sim.Crash{}}}
	s.isDelivered = func(_, _ int, message *wire.Message) bool { return s.Now() < crashAt || message.GetStatus() != nil }

	fenceRequest := &wire.Message{Height: sealHeight, Body: &wire.Message_FenceRequest{FenceRequest: 1}}
	requests := append(newEntryRequests(sealHeight, s.listHonestNodes()), fenceRequest)
	requests = append(requests, newStateRequests(sealHeight, 1)...)
	s.onStart = func() {
		for at := restartAt; at < restartAt+5*time.Second; at += requestInterval {
			s.Schedule(at, func() {
				for _, node := range s.faulty {
					s.sendToHonest(node, requests...)
				}
			})
		}
	}

	published := runAttack(t, config).FindRound(2)
	require.NotNil(t, published, "round 2 is unpublished at its deadline")
	stallAfterRestart := published.StoredAt[0] - restartAt
	t.Logf("round 2 is stored %v after the restart", stallAfterRestart)
	// It takes 4.0 s without requests, of which 3.2 s are Timing.CatchUp.
	require.Less(t, stallAfterRestart, 5*time.Second)
}
