package inclusion_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

const (
	lastExclusionRound = 2
	// slowMember is honest. absentMember is faulty, and never commits.
	slowMember, absentMember = 20, 30
)

// extraGraceAttack has 31 members, whose clocks are 15 s behind.
//
//  1. The faulty members abstain, and slowMember is 5 s late up to lastExclusionRound, so those rounds are exclusions.
//  2. From then on every honest member is timely, and the faulty members cast no notarize or finalize vote.
//  3. absentMember claims to be passive to 11 members, which freeze at once. The others give it the extra grace.
//  4. The faulty members nullify each view that has an honest vote, so those 11 raise the view and its timeouts meanwhile.
type extraGraceAttack struct {
	*scenarios.Script
	config *sim.Config
	// nullifiedViews is indexed by height and view.
	nullifiedViews map[[2]uint64]bool
}

func newExtraGraceAttack() *extraGraceAttack {
	const memberCount, faultyCount, skew = 31, 10, 15 * time.Second
	config, s := scenarios.NewAttack(memberCount, faultyCount)
	a := &extraGraceAttack{Script: s, config: config, nullifiedViews: map[[2]uint64]bool{}}
	s.IsDelivered = a.rewriteMessage
	s.ObserveMessage = a.nullifyView

	config.Rounds = 20
	config.Liveness = sim.LivenessNone
	config.MaxClockOffset = skew
	config.ClockOffsets = slices.Repeat([]time.Duration{-skew}, memberCount)
	config.Intercept = interceptExclusion
	config.EditSample = func(node int, prices []chain.Price) {
		if s.IsFaulty(node) {
			clear(prices)
		}
	}
	return a
}

func interceptExclusion(packet sim.Packet) time.Duration {
	switch {
	case packet.Class == sim.ClassStatus:
		return 0
	case packet.From == absentMember && packet.Message.GetVote() == nil:
		return sim.Drop
	case packet.From == slowMember && packet.Message.Height <= 2*lastExclusionRound:
		return 5 * time.Second
	default:
		return 0
	}
}

// rewriteMessage performs steps 2 and 3.
func (a *extraGraceAttack) rewriteMessage(from, to int, message *wire.Message) (isDelivered bool) {
	const earlyCount = 11
	if status := message.GetStatus(); status != nil && from == absentMember {
		forged := &wire.Status{Tick: a.config.Rounds, TipRound: status.GetTipRound(), IsPassive: to < earlyCount}
		a.Send(from, to, &wire.Message{Height: message.Height, Body: &wire.Message_Status{Status: forged}})
		return false
	}
	isCooperating := message.Height <= 2*lastExclusionRound
	return isCooperating || message.GetStatus() != nil || message.GetFrozen() != nil || message.GetEntry() != nil
}

// nullifyView performs step 4.
func (a *extraGraceAttack) nullifyView(_ int, message *wire.Message) {
	vote, ok := message.GetVote().Parse()
	key := [2]uint64{message.Height, uint64(vote.View)}
	isAttacked := wire.IsSealHeight(message.Height) && message.Height > 2*lastExclusionRound
	if !ok || !isAttacked || a.nullifiedViews[key] {
		return
	}

	a.nullifiedViews[key] = true
	for _, node := range a.Faulty {
		a.SendToHonest(node, a.SignVote(node, message.Height, chain.Vote{Kind: chain.Nullify, View: vote.View}))
	}
}

func TestUnequalExtraGraceCannotCauseAMissedDeadline(t *testing.T) {
	t.Parallel()
	// firstBackoffView is the first one with doubled timeouts.
	const firstBackoffView = 5
	a := newExtraGraceAttack()
	result := scenarios.RunAttack(t, a.config)
	require.True(t, result.FindRound(lastExclusionRound).HasNoPrice())

	for round := uint64(lastExclusionRound + 1); round <= a.config.Rounds; round++ {
		published := result.FindRound(round)
		require.NotNil(t, published, "round %d is unpublished", round)
		require.Less(t, scenarios.GetPriceAge(published), scenarios.Period, "round %d", round)
		require.Less(t, published.SealView, uint32(firstBackoffView), "round %d", round)
	}
}
