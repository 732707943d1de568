package sync_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// In these attacks the light faulty members queue large requests, so laggingMember fetches the faulty reveals ahead of its
// share. Then all faulty members send small requests, which precede its next transfer until their virtualStart has reached its own.

const debtHolderCount, debtLightCount, debtHeavyCount = 2, 97, 20

// newShareDebtAttack has a quorum of laggingMember and 2 honest holders. hasPending adds a committee with other faulty members.
func newShareDebtAttack(pairCount int, hasPending bool) (*sim.Config, *scenarios.Script) {
	honestWeights := []uint64{50, 99960, 99960}
	faultyWeights := slices.Concat(slices.Repeat([]uint64{1}, debtLightCount), slices.Repeat([]uint64{4993}, debtHeavyCount))
	var zeroWeights []uint64
	if hasPending {
		zeroWeights = make([]uint64, len(faultyWeights))
	}
	nodeCount := scenarios.CappedMemberCount + len(zeroWeights)

	config, s := scenarios.NewAttack(nodeCount, nodeCount-len(honestWeights))
	config.Committees = []sim.Committee{{Weights: slices.Concat(honestWeights, faultyWeights, zeroWeights), PairCount: pairCount}}
	if hasPending {
		next := sim.Committee{Weights: slices.Concat(honestWeights, zeroWeights, faultyWeights), PairCount: pairCount}
		config.Committees = append(config.Committees, next)
		config.Faults = []sim.Fault{{At: time.Second, Nodes: sim.ListNodes(0, nodeCount), Effect: sim.Approve{Committee: 1}}}
	}
	config.Rounds = 2
	config.BandwidthMbit = sim.OrdinaryBandwidthMbit
	config.MaxClockOffset = scenarios.ClockLag
	config.ClockOffsets = slices.Repeat([]time.Duration{-scenarios.ClockLag}, nodeCount)
	config.GetDelay = sim.NewUniformDelay(10 * time.Millisecond)
	config.ForgeRoundTrip = func(node, _ int, roundTrip time.Duration) time.Duration {
		if node == laggingMember {
			return time.Second
		}
		return roundTrip
	}
	return config, s
}

// onFirstReveal has the light faulty members request stored rounds from each holder, and then calls scheduleSmallRequests.
func onFirstReveal(s *scenarios.Script, scheduleSmallRequests func(holder int)) {
	startAttack := sync.OnceFunc(func() {
		for _, holder := range sim.ListNodes(1, 1+debtHolderCount) {
			for _, node := range s.Faulty[:debtLightCount] {
				s.Send(node, holder, scenarios.NewHistoryRequest())
			}
			scheduleSmallRequests(holder)
		}
	})
	s.ObserveMessage = func(_ int, message *wire.Message) {
		if message.Height == scenarios.SplitHeight && message.GetEntry() != nil {
			startAttack()
		}
	}
}

// The faulty members cast no vote. Their small requests arrive just before laggingMember has the last reveals.
func TestLargeThenSmallRequestsCannotCauseAMissedDeadline(t *testing.T) {
	scenarios.SkipUnlessLong(t)
	t.Parallel()
	const switchDelay, duration = 850 * time.Millisecond, 20 * time.Second
	config, s := newShareDebtAttack(4000, false)
	requests := scenarios.NewEntryRequests(scenarios.SplitHeight, sim.ListNodes(0, scenarios.CappedMemberCount))
	onFirstReveal(s, func(holder int) {
		s.RepeatFromAllFaulty(holder, s.Now()+switchDelay, s.Now()+duration, time.Second, requests...)
	})
	s.IsDelivered = func(from, to int, message *wire.Message) bool {
		isEarlier := message.Height < scenarios.SplitHeight && message.GetSyncResponse() == nil
		return isEarlier || message.Height == scenarios.SplitHeight && to != laggingMember && scenarios.IsRevealOf(from, message)
	}

	priceAge := scenarios.GetPriceAge(scenarios.RunAttack(t, config).FindRound(2))
	t.Logf("price age %v", priceAge-scenarios.ClockLag)
	require.Less(t, priceAge, scenarios.Period)
}

// One faulty reveal reaches the holders after the small requests. Faulty ticks and the fast clock of node 1 start round 3 at once.
func TestLargeThenSmallRequestsCannotExcludeALightMember(t *testing.T) {
	scenarios.SkipUnlessLong(t)
	t.Parallel()
	const switchDelay, revealDelay, duration = 210 * time.Millisecond, 230 * time.Millisecond, 7 * time.Second
	const lateAuthor, nonMemberCount = scenarios.CappedMemberCount - 1, 255
	config, s := newShareDebtAttack(400, true)
	config.Liveness = sim.LivenessNone
	config.ClockOffsets[1] = scenarios.ClockLag

	tick := &wire.Message{Height: scenarios.SplitHeight, Body: &wire.Message_Status{Status: &wire.Status{Tick: 3, TipRound: 1}}}
	onFirstReveal(s, func(holder int) {
		for _, node := range s.Faulty {
			s.Send(node, holder, tick)
		}
		switchAt := s.Now() + switchDelay
		s.RepeatFromAllFaulty(holder, switchAt, switchAt+duration, 40*time.Millisecond, newProbe(false))
		s.Schedule(switchAt, func() { probeAsNonMembers(s, holder, nonMemberCount) })
	})
	s.IsDelivered = func(from, to int, message *wire.Message) bool {
		if message.Height < scenarios.SplitHeight {
			return message.GetSyncResponse() == nil
		}
		isLateReveal := message.Height == scenarios.SplitHeight && scenarios.IsRevealOf(lateAuthor, message)
		if isLateReveal && from == lateAuthor && to != laggingMember {
			s.Schedule(s.Now()+revealDelay, func() { s.Send(from, to, message) })
		}
		return to != laggingMember && !isLateReveal && message.GetSyncResponse() == nil
	}

	requireLaggingMemberCounted(t, config, s)
}
