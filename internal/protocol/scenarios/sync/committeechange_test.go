package sync_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// Round 1 schedules a change of one weight, so each probe's response also carries a committee document of 66 kB.
func TestLightMemberThatLacksAPublishedRoundCountsWhileAChangeIsPending(t *testing.T) {
	scenarios.SkipUnlessLong(t)
	t.Parallel()
	config, s := newLightMemberAttack()
	next := config.Committees[0]
	next.Weights = slices.Clone(next.Weights)
	next.Weights[1]++
	config.Committees = append(config.Committees, next)
	config.Faults = []sim.Fault{{At: time.Second, Nodes: sim.ListNodes(0, scenarios.CappedMemberCount), Effect: sim.Approve{Committee: 1}}}
	config.Liveness = sim.LivenessNone
	requireLaggingMemberCounted(t, config, s)
}

// newLightNewMemberAttack has round 3 hand over to a committee that adds laggingMember and replaces all faulty members.
// The committees have 20 heavy faulty members each, and lightCount and nextLightCount of weight 1.
// The faulty members of both committees and 255 non-members send probes to the 3 honest holders of that round.
// Faulty ticks and the fast clock of node 1 start round 4 at once.
func newLightNewMemberAttack(lightCount, nextLightCount int) *sim.Config {
	const holderCount, heavyCount, nonMemberCount, handoverHeight = 3, 20, 255, 6
	listHolderWeights := func(count int) []uint64 { return slices.Repeat([]uint64{uint64(66604 + 2*count/3)}, holderCount) }
	listFaultyWeights := func(count int) []uint64 {
		return slices.Concat(slices.Repeat([]uint64{1}, count), slices.Repeat([]uint64{4994}, heavyCount))
	}
	faultyWeights, nextFaultyWeights := listFaultyWeights(lightCount), listFaultyWeights(nextLightCount)
	faultyCount := len(faultyWeights) + len(nextFaultyWeights)
	nodeCount := 1 + holderCount + faultyCount

	config, s := scenarios.NewAttack(nodeCount, faultyCount)
	config.Committees = []sim.Committee{
		{Weights: slices.Concat([]uint64{0}, listHolderWeights(lightCount), faultyWeights, make([]uint64, len(nextFaultyWeights)))},
		{Weights: slices.Concat([]uint64{12}, listHolderWeights(nextLightCount), make([]uint64, len(faultyWeights)), nextFaultyWeights)},
	}
	config.Faults = []sim.Fault{{At: time.Second, Nodes: sim.ListNodes(0, nodeCount), Effect: sim.Approve{Committee: 1}}}
	config.EpochRounds = 1
	config.Rounds = 3
	config.Liveness = sim.LivenessNone
	config.BandwidthMbit = sim.OrdinaryBandwidthMbit
	config.MaxClockOffset = scenarios.ClockLag
	config.ClockOffsets = slices.Repeat([]time.Duration{-scenarios.ClockLag}, nodeCount)
	config.ClockOffsets[1] = scenarios.ClockLag
	config.GetDelay = func(from, to int) time.Duration {
		if min(from, to) == laggingMember && !s.IsFaulty(max(from, to)) {
			return laggingDelay
		}
		return 10 * time.Millisecond
	}

	startAttack := sync.OnceFunc(func() {
		tick := &wire.Message{Height: handoverHeight, Body: &wire.Message_Status{Status: &wire.Status{Tick: 4, TipRound: 2}}}
		for _, node := range s.Faulty {
			s.SendToHonest(node, tick)
		}
		startAt := s.Now() + 400*time.Millisecond
		for _, holder := range s.ListHonestNodes()[1:] {
			s.RepeatFromAllFaulty(holder, startAt, startAt+8*time.Second, 400*time.Millisecond, newProbe(false))
			s.Schedule(startAt, func() { probeAsNonMembers(s, holder, nonMemberCount) })
		}
	})
	s.ObserveMessage = func(_ int, message *wire.Message) {
		if message.Height == handoverHeight && message.GetEntry() != nil {
			startAttack()
		}
	}
	s.IsDelivered = func(_, to int, message *wire.Message) bool {
		return message.Height < handoverHeight || to != laggingMember
	}
	return config
}

func TestLightNewMemberCountsInItsFirstRoundBesideProbes(t *testing.T) {
	scenarios.SkipUnlessLong(t)
	t.Parallel()
	requireLightNewMemberCounted(t, 4000)
}

func TestLightNewMemberCountsInItsFirstRoundAt8000Pairs(t *testing.T) {
	scenarios.SkipUnlessLong(t)
	t.Parallel()
	requireLightNewMemberCounted(t, 8000)
}

// The committee grows from 23 to 300 members. Only the handover round has many pairs, which keeps the run short.
func TestKnownLightMemberOfALargerCommitteeMissesItsFirstRound(t *testing.T) {
	scenarios.SkipUnlessLong(t)
	t.Parallel()
	config := newLightNewMemberAttack(0, 276)
	config.Rounds = 4
	config.Committees[0].PairCount, config.Committees[1].PairCount = chain.MaxPairs, 2
	knownbug.ExpectFailure(t, "KP5", checkLightNewMemberCounted(t, config))
}

func requireLightNewMemberCounted(t *testing.T, pairCount int) {
	config := newLightNewMemberAttack(96, 96)
	config.Committees[0].PairCount, config.Committees[1].PairCount = pairCount, pairCount
	require.NoError(t, checkLightNewMemberCounted(t, config))
}

func checkLightNewMemberCounted(t *testing.T, config *sim.Config) error {
	result := scenarios.RunAttack(t, config)
	handover := result.FindRound(3)
	require.True(t, handover.Round.Header.IsHandover())
	t.Logf("laggingMember stores the handover after %v", handover.StoredAt[laggingMember]-handover.StoredAt[1])
	violation := scenarios.CheckNodeCounted(t, result.FindRound(4), result.Committees[1], laggingMember)
	scenarios.RequirePricedRounds(t, result, 4, 4)
	otherHonest := slices.DeleteFunc(sim.ListNodes(0, len(config.Committees[1].Weights)), func(node int) bool {
		return node == laggingMember || config.Committees[1].Weights[node] == 0 || slices.Contains(config.Byzantine, node)
	})
	require.Zero(t, scenarios.CountUncounted(result.FindRound(4), result.Committees[1], otherHonest), "other uncounted honest members")
	require.Less(t, result.FindRound(4).StoredAt[1], config.GetSampleTime(5), "the wait for laggingMember exceeds the deadline")
	return violation
}

// Nodes 4 and 5, half of the next committee, crash after the change is scheduled. The whole first committee keeps running.
func TestChangeToAStoppedQuorumIsDropped(t *testing.T) {
	const nodeCount = 6
	config := sim.NewConfig(nodeCount)
	config.Committees = []sim.Committee{sim.NewCommittee(nodeCount, sim.ListNodes(0, 4)), sim.NewCommittee(nodeCount, sim.ListNodes(2, 6))}
	config.Rounds, config.Liveness = 20, sim.LivenessNone
	config.Faults = []sim.Fault{{Nodes: sim.ListNodes(0, nodeCount), Effect: sim.Approve{Committee: 1}}}
	control := scenarios.RunAttack(t, &config)
	require.NotNil(t, control.FindRound(config.Rounds))
	crashAt := scenarios.FindHandover(t, control).SampledAt - scenarios.Period/2
	config.Faults = append(config.Faults, sim.Fault{At: crashAt, Nodes: []int{4, 5}, Effect: sim.Crash{}})

	result := scenarios.RunAttack(t, &config)
	require.NotNil(t, result.FindRound(config.Rounds))
	require.Equal(t, result.Committees[0].Hash(), result.FindRound(config.Rounds).Round.Header.NextCommitteeHash)
}
