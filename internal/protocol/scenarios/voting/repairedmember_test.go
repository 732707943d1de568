package voting_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// faultySigner returns shares of another message while isFaulty returns true.
type faultySigner struct {
	chain.Signer
	isFaulty func() bool
}

func (s faultySigner) SignShare(message []byte) chain.Share {
	if s.isFaulty() {
		message = nil
	}
	return s.Signer.SignShare(message)
}

// Node 2 sends invalid votes in round 1, and is honest afterwards. From round 3 on, node 3 only helps to nullify each view,
// so the quorum needs node 2, and no view stalls.
func runAttackAfterRepair(t *testing.T, delay time.Duration) *sim.Result {
	const repairedNode, attackingNode, firstAttackedHeight = 2, 3, 5
	config, s := scenarios.NewAttack(4, 1)
	config.GetDelay, config.Liveness, config.Rounds = sim.NewUniformDelay(delay), sim.LivenessNone, 5
	config.WrapSigner = func(node int, signer chain.Signer) chain.Signer {
		return faultySigner{signer, func() bool { return node == repairedNode && s.Now() < 2*config.Period }}
	}
	s.IsDelivered = func(_, _ int, message *wire.Message) bool {
		return message.GetHeight() < firstAttackedHeight || message.GetStatus() != nil
	}
	type heightView struct {
		height uint64
		view   uint32
	}
	isNullified := map[heightView]bool{}
	s.ObserveMessage = func(_ int, message *wire.Message) {
		height := message.GetHeight()
		vote := message.GetVote()
		if height < firstAttackedHeight || vote == nil || isNullified[heightView{height, vote.GetView()}] {
			return
		}
		isNullified[heightView{height, vote.GetView()}] = true
		s.Schedule(s.Now(), func() {
			for view := vote.GetView(); view <= vote.GetView()+1; view++ {
				nomination := &wire.Message{Height: height, Body: &wire.Message_Nomination{Nomination: &wire.Nomination{View: view + 1}}}
				s.SendToHonest(attackingNode, s.SignVote(attackingNode, height, chain.Vote{Kind: chain.Nullify, View: view}), nomination)
			}
		})
	}
	return scenarios.RunAttack(t, config)
}

func TestRepairedMemberCountsAgainWhileViewsKeepFailing(t *testing.T) {
	t.Parallel()
	result := runAttackAfterRepair(t, uniformDelay)
	for round := uint64(1); round <= 4; round++ {
		published := result.FindRound(round)
		require.NotNil(t, published, "round %d", round)
		require.Less(t, scenarios.GetPriceAge(published), 10*time.Second, "round %d", round)
	}
	require.NotZero(t, result.FindRound(3).SealView, "the attack must fail a view")
}

// With these delays, the 16 views take about as long as those of 120 members did. The limit is the deadline of periods up to 5 s.
func TestKnownFirstRoundThatNeedsARepairedMemberIsLate(t *testing.T) {
	t.Parallel()
	age := scenarios.GetPriceAge(runAttackAfterRepair(t, 250*time.Millisecond).FindRound(3))
	knownbug.ExpectFailure(t, "CO1260", scenarios.CheckDuration("the price age", age, chain.MinDeadline))
	knownbug.ExpectAtMost(t, "CO1260", "the price age", age, 10*time.Second)
}
