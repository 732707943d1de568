package sim_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/wire"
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

// newLightNewMemberAttack has round 3 hand over to a committee that adds laggingMember and replaces all 116 faulty members.
// The faulty members of both committees and 255 outsiders send probes to the 3 honest holders of that round.
// Faulty ticks and the fast clock of node 1 start round 4 at once.
func newLightNewMemberAttack() (*sim.Config, *script) {
	const holderCount, lightFaultyCount, heavyFaultyCount, outsiderCount = 3, 96, 20, 255
	const faultyCount, handoverHeight = lightFaultyCount + heavyFaultyCount, 6
	const nodeCount = cappedMemberCount + faultyCount
	holderWeights := slices.Repeat([]uint64{66668}, holderCount)
	faultyWeights := slices.Concat(slices.Repeat([]uint64{1}, lightFaultyCount), slices.Repeat([]uint64{4994}, heavyFaultyCount))
	zeroWeights := make([]uint64, faultyCount)

	config, s := newAttack(nodeCount, 2*faultyCount)
	config.Committees = []sim.Committee{
		{Weights: slices.Concat([]uint64{0}, holderWeights, faultyWeights, zeroWeights), PairCount: 4000},
		{Weights: slices.Concat([]uint64{12}, holderWeights, zeroWeights, faultyWeights), PairCount: 4000},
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
	return config, s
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

func requireLightNewMemberCounted(t *testing.T, pairCount int) {
	config, _ := newLightNewMemberAttack()
	config.Committees[0].PairCount, config.Committees[1].PairCount = pairCount, pairCount
	result := runAttack(t, config)
	handover := result.FindRound(3)
	first := result.FindRound(4)
	require.NotNil(t, first)
	t.Logf("laggingMember stores the handover after %v", handover.StoredAt[laggingMember]-handover.StoredAt[1])

	require.True(t, handover.Round.Header.IsHandover())
	member := result.Committees[1].FindMember(sim.NewMemberKey(laggingMember))
	require.True(t, first.Round.Header.Counted.Has(member), "round 4 does not count laggingMember")
}
