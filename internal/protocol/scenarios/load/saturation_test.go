package load_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

func TestHistoryRequestsOfANonMemberLeaveHalfOfAnUplink(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkHistoryRate(measureHistoryRate(t, 0)))
}

func TestKnownHistoryRequestsSaturateAnUplink(t *testing.T) {
	t.Parallel()
	rateMbit := measureHistoryRate(t, 1)
	knownbug.ExpectAtMost(t, "KP12", "the rate in Mbit/s", rateMbit, 88)
	knownbug.ExpectFailure(t, "KP12", checkHistoryRate(rateMbit))
}

// Between two rounds, one node requests the stored rounds in ascending order, which avoids the limit on repeats.
func measureHistoryRate(t *testing.T, requesterWeight uint64) (rateMbit float64) {
	t.Helper()
	const target, requester, roundCount, duration = 0, 4, 100, 5 * time.Second
	const startAt = roundCount*scenarios.Period + 5*time.Second
	config, s := scenarios.NetworkSize{MemberCount: 5, PairCount: 4000, FaultyCount: 1}.NewAttack()
	config.Committees[0].Weights[requester] = requesterWeight
	config.Rounds = roundCount
	s.OnStart = func() {
		for round := range uint64(roundCount) {
			request := scenarios.NewHistoryRequest()
			request.Height += 2 * round
			s.Schedule(startAt+time.Duration(round)*duration/roundCount, func() { s.Send(requester, target, request) })
		}
	}
	byteCount := 0
	config.Intercept = func(packet sim.Packet) time.Duration {
		if packet.From == target && packet.To == requester && packet.SentAt >= startAt && packet.SentAt < startAt+duration {
			byteCount += proto.Size(packet.Message)
		}
		return 0
	}
	scenarios.RunAttack(t, config)

	return 8 * float64(byteCount) / 1e6 / duration.Seconds()
}

func checkHistoryRate(rateMbit float64) error {
	const maxRateMbit = sim.OrdinaryBandwidthMbit / 2
	if rateMbit > maxRateMbit {
		return fmt.Errorf("one node draws %.1f Mbit/s, expected at most %d", rateMbit, maxRateMbit)
	}
	return nil
}

// Around the sample time of round 2, each of 39 faulty members sends the target 480 KiB/s, which is within its read limit.
func TestKnownDownlinkFloodExcludesAMember(t *testing.T) {
	t.Parallel()
	const target = 0
	config, s := scenarios.NetworkSize{MemberCount: scenarios.CappedMemberCount, PairCount: 2, FaultyCount: 39}.NewAttack()
	config.Liveness = sim.LivenessNone
	s.OnStart = func() {
		s.RepeatFromAllFaulty(target, 2*scenarios.Period-4*time.Second, 2*scenarios.Period+time.Second, 250*time.Millisecond,
			&wire.Message{Height: 2, Body: &wire.Message_RelayRequest{RelayRequest: &wire.Block{Entries: [][]byte{make([]byte, 120<<10)}}}})
	}
	result := scenarios.RunAttack(t, config)
	require.NoError(t, scenarios.CheckNodeCounted(t, result.FindRound(1), result.Committees[0], target))
	scenarios.RequirePricedRounds(t, result, 1, 2)
	uncounted := scenarios.CountUncounted(result.FindRound(2), result.Committees[0], s.ListHonestNodes())
	knownbug.ExpectAtMost(t, "KP13", "the number of uncounted honest members", uncounted, 1)
	knownbug.ExpectFailure(t, "KP13", scenarios.CheckNodeCounted(t, result.FindRound(2), result.Committees[0], target))
}
