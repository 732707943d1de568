package sim_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// Round 1 schedules a change of one weight, so each probe's response also carries a committee document of 66 kB.
func TestLightMemberThatLacksAPublishedRoundCountsWhileAChangeIsPending(t *testing.T) {
	skipUnlessLong(t)
	t.Parallel()
	config, s := newLightMemberAttack()
	next := config.Committees[0]
	next.Weights = slices.Clone(next.Weights)
	next.Weights[1]++
	config.Committees = append(config.Committees, next)
	config.Faults = []sim.Fault{{At: time.Second, Nodes: sim.ListNodes(0, cappedMemberCount), Effect: sim.Approve{Committee: 1}}}
	config.Liveness = sim.LivenessNone
	requireLaggingMemberCounted(t, config, s)
}

// newLightNewMemberAttack has round 3 hand over to a committee that adds laggingMember and replaces all faulty members.
// The committees have 20 heavy faulty members each, and lightCount and nextLightCount of weight 1.
// The faulty members of both committees and 255 outsiders send probes to the 3 honest holders of that round.
// Faulty ticks and the fast clock of node 1 start round 4 at once.
func newLightNewMemberAttack(lightCount, nextLightCount int) *sim.Config {
	const holderCount, heavyCount, outsiderCount, handoverHeight = 3, 20, 255, 6
	listHolderWeights := func(count int) []uint64 { return slices.Repeat([]uint64{uint64(66604 + 2*count/3)}, holderCount) }
	listFaultyWeights := func(count int) []uint64 {
		return slices.Concat(slices.Repeat([]uint64{1}, count), slices.Repeat([]uint64{4994}, heavyCount))
	}
	faultyWeights, nextFaultyWeights := listFaultyWeights(lightCount), listFaultyWeights(nextLightCount)
	faultyCount := len(faultyWeights) + len(nextFaultyWeights)
	nodeCount := 1 + holderCount + faultyCount

	config, s := newAttack(nodeCount, faultyCount)
	config.Committees = []sim.Committee{
		{Weights: slices.Concat([]uint64{0}, listHolderWeights(lightCount), faultyWeights, make([]uint64, len(nextFaultyWeights)))},
		{Weights: slices.Concat([]uint64{12}, listHolderWeights(nextLightCount), make([]uint64, len(faultyWeights)), nextFaultyWeights)},
	}
	config.Faults = []sim.Fault{{At: time.Second, Nodes: sim.ListNodes(0, nodeCount), Effect: sim.Approve{Committee: 1}}}
	config.EpochRounds = 1
	config.Rounds = 3
	config.Liveness = sim.LivenessNone
	config.BandwidthMbit = sim.OrdinaryBandwidthMbit
	config.MaxClockOffset = clockLag
	config.ClockOffsets = slices.Repeat([]time.Duration{-clockLag}, nodeCount)
	config.ClockOffsets[1] = clockLag
	config.GetDelay = func(from, to int) time.Duration {
		if min(from, to) == laggingMember && !s.isFaulty(max(from, to)) {
			return laggingDelay
		}
		return 10 * time.Millisecond
	}

	startAttack := sync.OnceFunc(func() {
		tick := &wire.Message{Height: handoverHeight, Body: &wire.Message_Status{Status: &wire.Status{Tick: 4, TipRound: 2}}}
		for _, node := range s.faulty {
			s.sendToHonest(node, tick)
		}
		startAt := s.Now() + 400*time.Millisecond
		for _, holder := range s.listHonestNodes()[1:] {
			s.repeatFromAllFaulty(holder, startAt, startAt+8*time.Second, 400*time.Millisecond, newProbe(false))
			s.Schedule(startAt, func() { s.probeAsOutsiders(holder, outsiderCount) })
		}
	})
	s.observeMessage = func(_ int, message *wire.Message) {
		if message.Height == handoverHeight && message.GetEntry() != nil {
			startAttack()
		}
	}
	s.isDelivered = func(_, to int, message *wire.Message) bool {
		return message.Height < handoverHeight || to != laggingMember
	}
	return config
}

func TestLightNewMemberCountsInItsFirstRoundBesideProbes(t *testing.T) {
	skipUnlessLong(t)
	t.Parallel()
	requireLightNewMemberCounted(t, 4000)
}

func TestLightNewMemberCountsInItsFirstRoundAt8000Pairs(t *testing.T) {
	skipUnlessLong(t)
	t.Parallel()
	requireLightNewMemberCounted(t, 8000)
}

// The committee grows from 23 to 300 members. Only the handover round has many pairs, which keeps the run short.
func TestKnownLightMemberOfALargerCommitteeMissesItsFirstRound(t *testing.T) {
	skipUnlessLong(t)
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
	result := runAttack(t, config)
	handover := result.FindRound(3)
	require.True(t, handover.Round.Header.IsHandover())
	t.Logf("laggingMember stores the handover after %v", handover.StoredAt[laggingMember]-handover.StoredAt[1])
	violation := checkNodeCounted(t, result.FindRound(4), result.Committees[1], laggingMember)
	require.Less(t, result.FindRound(4).StoredAt[1], config.GetSampleTime(5), "the wait for laggingMember exceeds the deadline")
	return violation
}
