package sync_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// Node 0 is down during round 2, and then fetches it. One bulk request and one probe of more than W/3 must suffice.
func checkSyncResponseCount(t *testing.T, bandwidthMbit float64) error {
	t.Helper()
	const memberCount = 40
	const maxResponseCount = 1 + memberCount/3 + 1
	config := sim.NewConfig(memberCount)
	config.Rounds, config.Liveness, config.Committees[0].PairCount = 3, sim.LivenessNone, 400
	config.Faults = []sim.Fault{
		{At: 3 * scenarios.Period / 2, Duration: 6 * scenarios.Period / 10, Nodes: []int{0}, Effect: sim.Crash{}},
		{At: 3 * scenarios.Period / 2, Nodes: []int{0}, Effect: sim.SlowLinks{BandwidthMbit: bandwidthMbit}},
	}
	responseCount := 0
	config.Intercept = func(packet sim.Packet) time.Duration {
		if packet.To == 0 && len(packet.Message.GetSyncResponse().GetRounds()) > 0 && packet.SentAt < 3*scenarios.Period {
			responseCount++
		}
		return 0
	}
	require.Contains(t, scenarios.RunAttack(t, &config).FindRound(2).StoredAt, 0)
	require.LessOrEqual(t, responseCount, memberCount-1, "node 0 must receive no more copies of round 2 than it has peers")
	if responseCount > maxResponseCount {
		return fmt.Errorf("node 0 receives %d copies of round 2, expected at most %d", responseCount, maxResponseCount)
	}
	return nil
}

func TestKnownSlowLinkReceivesDuplicateSyncResponses(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkSyncResponseCount(t, sim.OrdinaryBandwidthMbit))
	knownbug.ExpectFailure(t, "KP21", checkSyncResponseCount(t, 1))
}

// The uplink of node 0 has one queue, so no message overtakes the responses that faulty members request just before its commit.
func TestCommitBehindALargeSyncResponseIsCounted(t *testing.T) {
	t.Parallel()
	const round = 8
	for _, delay := range []time.Duration{time.Millisecond, 50 * time.Millisecond, 150 * time.Millisecond} {
		config, s := scenarios.NetworkSize{MemberCount: 10, PairCount: 4000, FaultyCount: 3}.NewAttack()
		config.Rounds, config.Liveness, config.GetDelay = round, sim.LivenessNone, sim.NewUniformDelay(delay)
		s.OnStart = func() {
			startAt := round*scenarios.Period - delay - 10*time.Millisecond
			s.RepeatFromAllFaulty(0, startAt, round*scenarios.Period+time.Second, 25*time.Millisecond, scenarios.NewHistoryRequest())
		}
		var idleAt, commitDelay time.Duration
		config.Intercept = func(packet sim.Packet) time.Duration {
			if packet.From != 0 {
				return 0
			}
			if packet.Message.GetSyncResponse() != nil {
				idleAt = max(idleAt, packet.SentAt) + time.Duration(8*proto.Size(packet.Message))*time.Microsecond/sim.OrdinaryBandwidthMbit
				return 0
			}
			queueDelay := max(idleAt-packet.SentAt, 0)
			if packet.Class == sim.ClassCommit {
				commitDelay = max(commitDelay, queueDelay)
			}
			return queueDelay
		}
		result := scenarios.RunAttack(t, config)
		require.Greater(t, commitDelay, 50*time.Millisecond, "one-way delay %v", delay)
		require.NoError(t, scenarios.CheckNodeCounted(t, result.FindRound(round), result.Committees[0], 0), "one-way delay %v", delay)
	}
}
