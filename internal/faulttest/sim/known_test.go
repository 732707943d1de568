package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// checkNodeCounted returns an error if published, a round of committee, does not count the report of node.
func checkNodeCounted(t *testing.T, published *sim.RoundResult, committee *chain.Committee, node int) error {
	t.Helper()
	require.NotNil(t, published, "the round is unpublished")
	if header := published.Round.Header; !header.Counted.Has(committee.FindMember(sim.NewMemberKey(node))) {
		return fmt.Errorf("round %d does not count node %d", header.Round, node)
	}
	return nil
}

func checkDuration(name string, actual, limit time.Duration) error {
	if actual > limit {
		return fmt.Errorf("%s is %v, expected at most %v", name, actual, limit)
	}
	return nil
}

// Nodes 4 and 5, half of the next committee, crash after the change is scheduled. The whole first committee keeps running.
func TestChangeToAStoppedQuorumIsDropped(t *testing.T) {
	const nodeCount = 6
	config := sim.NewConfig(nodeCount)
	config.Committees = []sim.Committee{sim.NewCommittee(nodeCount, sim.ListNodes(0, 4)), sim.NewCommittee(nodeCount, sim.ListNodes(2, 6))}
	config.Rounds, config.Liveness = 20, sim.LivenessNone
	config.Faults = []sim.Fault{{Nodes: sim.ListNodes(0, nodeCount), Effect: sim.Approve{Committee: 1}}}
	control := runAttack(t, &config)
	require.NotNil(t, control.FindRound(config.Rounds))
	crashAt := findHandover(t, control).SampledAt - period/2
	config.Faults = append(config.Faults, sim.Fault{At: crashAt, Nodes: []int{4, 5}, Effect: sim.Crash{}})

	result := runAttack(t, &config)
	require.NotNil(t, result.FindRound(config.Rounds))
	require.Equal(t, result.Committees[0].Hash(), result.FindRound(config.Rounds).Round.Header.NextCommitteeHash)
}

func TestHistoryRequestsOfANonMemberLeaveHalfOfAnUplink(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkHistoryRate(t, 0))
}

func TestKnownHistoryRequestsSaturateAnUplink(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "KP12", checkHistoryRate(t, 1))
}

// Between two rounds, one node requests the stored rounds in ascending order, which avoids the limit on repeats.
func checkHistoryRate(t *testing.T, requesterWeight uint64) error {
	t.Helper()
	const target, requester, roundCount, duration = 0, 4, 100, 5 * time.Second
	const startAt, maxRateMbit = roundCount*period + 5*time.Second, sim.OrdinaryBandwidthMbit / 2
	config, s := networkSize{5, 4000, 1}.newAttack()
	config.Committees[0].Weights[requester] = requesterWeight
	config.Rounds = roundCount
	s.onStart = func() {
		for round := range uint64(roundCount) {
			request := newHistoryRequest()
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
	runAttack(t, config)

	if rateMbit := 8 * float64(byteCount) / 1e6 / duration.Seconds(); rateMbit > maxRateMbit {
		return fmt.Errorf("one node draws %.1f Mbit/s, expected at most %d", rateMbit, maxRateMbit)
	}
	return nil
}

// Around the sample time of round 2, each of 39 faulty members sends the target 480 KiB/s, which is within its read limit.
func TestKnownDownlinkFloodExcludesAMember(t *testing.T) {
	t.Parallel()
	const target = 0
	config, s := networkSize{cappedMemberCount, 2, 39}.newAttack()
	config.Liveness = sim.LivenessNone
	s.onStart = func() {
		s.repeatFromAllFaulty(target, 2*period-4*time.Second, 2*period+time.Second, 250*time.Millisecond,
			&wire.Message{Height: 2, Body: &wire.Message_RelayRequest{RelayRequest: &wire.Block{Entries: [][]byte{make([]byte, 120<<10)}}}})
	}
	result := runAttack(t, config)
	require.NoError(t, checkNodeCounted(t, result.FindRound(1), result.Committees[0], target))
	knownbug.ExpectFailure(t, "KP13", checkNodeCounted(t, result.FindRound(2), result.Committees[0], target))
}

// A pause of 500 ms at the sample time of round 2 models a saturated core. No member is Byzantine.
func TestKnownShortProcessStallExcludesAMember(t *testing.T) {
	const target = 0
	config := sim.NewConfig(10)
	config.GetDelay = sim.NewUniformDelay(10 * time.Millisecond)
	config.Faults = []sim.Fault{{At: 2*period - 50*time.Millisecond, Duration: 500 * time.Millisecond,
		Nodes: []int{target}, Effect: sim.Pause{}}}
	result := runAttack(t, &config)
	require.NoError(t, checkNodeCounted(t, result.FindRound(3), result.Committees[0], target))
	knownbug.ExpectFailure(t, "KP14", checkNodeCounted(t, result.FindRound(2), result.Committees[0], target))
}
