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

// In these attacks the light faulty members queue large requests, so laggingMember fetches the faulty reveals ahead of its
// share. Then all faulty members send small requests, which precede its next transfer until their virtualStart has reached its own.

const debtHolderCount, debtLightCount, debtHeavyCount = 2, 97, 20

// newShareDebtAttack has a quorum of laggingMember and 2 honest holders. hasPending adds a committee with other faulty members.
func newShareDebtAttack(pairCount int, hasPending bool) (*sim.Config, *script) {
	honestWeights := []uint64{50, 99960, 99960}
	faultyWeights := slices.Concat(slices.Repeat([]uint64{1}, debtLightCount), slices.Repeat([]uint64{4993}, debtHeavyCount))
	var zeroWeights []uint64
	if hasPending {
		zeroWeights = make([]uint64, len(faultyWeights))
	}
	nodeCount := cappedMemberCount + len(zeroWeights)

	config, s := newAttack(nodeCount, nodeCount-len(honestWeights))
	config.Committees = []sim.Committee{{Weights: slices.Concat(honestWeights, faultyWeights, zeroWeights), PairCount: pairCount}}
	if hasPending {
		next := sim.Committee{Weights: slices.Concat(honestWeights, zeroWeights, faultyWeights), PairCount: pairCount}
		config.Committees = append(config.Committees, next)
		config.Faults = []sim.Fault{{At: time.Second, Nodes: sim.ListNodes(0, nodeCount), Effect: sim.Approve{Committee: 1}}}
	}
	config.Rounds = 2
	config.BandwidthMbit = sim.OrdinaryBandwidthMbit
	config.MaxClockOffset = clockLag
	config.ClockOffsets = slices.Repeat([]time.Duration{-clockLag}, nodeCount)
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
func (s *script) onFirstReveal(scheduleSmallRequests func(holder int)) {
	startAttack := sync.OnceFunc(func() {
		for _, holder := range sim.ListNodes(1, 1+debtHolderCount) {
			for _, node := range s.faulty[:debtLightCount] {
				s.Send(node, holder, newHistoryRequest())
			}
			scheduleSmallRequests(holder)
		}
	})
	s.observeMessage = func(_ int, message *wire.Message) {
		if message.Height == splitHeight && message.GetEntry() != nil {
			startAttack()
		}
	}
}

// The faulty members cast no vote. Their small requests arrive just before laggingMember has the last reveals.
func TestLargeThenSmallRequestsCannotCauseAMissedDeadline(t *testing.T) {
	skipUnlessLong(t)
	t.Parallel()
	const switchDelay, duration = 850 * time.Millisecond, 20 * time.Second
	config, s := newShareDebtAttack(4000, false)
	requests := newEntryRequests(splitHeight, sim.ListNodes(0, cappedMemberCount))
	s.onFirstReveal(func(holder int) {
		s.repeatFromAllFaulty(holder, s.Now()+switchDelay, s.Now()+duration, time.Second, requests...)
	})
	s.isDelivered = func(from, to int, message *wire.Message) bool {
		isEarlier := message.Height < splitHeight && message.GetSyncResponse() == nil
		return isEarlier || message.Height == splitHeight && to != laggingMember && isRevealOf(from, message)
	}

	priceAge := getPriceAge(runAttack(t, config).FindRound(2))
	t.Logf("price age %v", priceAge-clockLag)
	require.Less(t, priceAge, period)
}

// One faulty reveal reaches the holders after the small requests. Faulty ticks and the fast clock of node 1 start round 3 at once.
func TestLargeThenSmallRequestsCannotExcludeALightMember(t *testing.T) {
	skipUnlessLong(t)
	t.Parallel()
	const switchDelay, revealDelay, duration = 210 * time.Millisecond, 230 * time.Millisecond, 7 * time.Second
	const lateAuthor, outsiderCount = cappedMemberCount - 1, 255
	config, s := newShareDebtAttack(400, true)
	config.Liveness = sim.LivenessNone
	config.ClockOffsets[1] = clockLag

	tick := &wire.Message{Height: splitHeight, Body: &wire.Message_Status{Status: &wire.Status{Tick: 3, TipRound: 1}}}
	s.onFirstReveal(func(holder int) {
		for _, node := range s.faulty {
			s.Send(node, holder, tick)
		}
		switchAt := s.Now() + switchDelay
		s.repeatFromAllFaulty(holder, switchAt, switchAt+duration, 40*time.Millisecond, newProbe(false))
		s.Schedule(switchAt, func() { s.probeAsOutsiders(holder, outsiderCount) })
	})
	s.isDelivered = func(from, to int, message *wire.Message) bool {
		if message.Height < splitHeight {
			return message.GetSyncResponse() == nil
		}
		isLateReveal := message.Height == splitHeight && isRevealOf(lateAuthor, message)
		if isLateReveal && from == lateAuthor && to != laggingMember {
			s.Schedule(s.Now()+revealDelay, func() { s.Send(from, to, message) })
		}
		return to != laggingMember && !isLateReveal && message.GetSyncResponse() == nil
	}

	requireLaggingMemberCounted(t, config, s)
}
