package voting_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/pacemaker"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// lateRevealHeight is the price height of round 2.
const lateRevealHeight = 4

// findSeed skips skipCount seeds, and returns the next one at which the first candidates of lateRevealHeight are faulty in
// faultyViews and honest in honestViews. It stands for waiting until the public draws have such a height.
func findSeed(t *testing.T, config sim.Config, s *scenarios.Script, skipCount int, faultyViews, honestViews []uint32) uint64 {
	config.Rounds, config.Adversary, config.Byzantine = 0, nil, nil
	genesis := *scenarios.RunAttack(t, &config).Genesis
	for seed := uint64(0); ; seed++ {
		genesis.NetworkName = fmt.Sprintf("sim-%d", seed)
		networkID := genesis.NetworkID()
		isFaulty := func(view uint32) bool {
			return s.IsFaulty(scenarios.DrawCandidate(networkID, len(genesis.Committee.Members), lateRevealHeight, view, 0))
		}
		if !slices.ContainsFunc(faultyViews, func(view uint32) bool { return !isFaulty(view) }) &&
			!slices.ContainsFunc(honestViews, isFaulty) {
			if skipCount--; skipCount < 0 {
				return seed
			}
		}
	}
}

// newLateRevealAttack has 120 members and 400 pairs. In round 2 the faulty members withhold their reveals, split view 0 with one
// of them, announce, and then neither propose nor vote. If sendsReveals is true, they send the leaders of views 3 to 5 three reveals each.
func newLateRevealAttack(sendsReveals bool) (*sim.Config, *scenarios.Script) {
	const memberCount, faultyCount, target, revealsPerLeader = 120, 39, 1, 3
	config, s := scenarios.NewAttack(memberCount, faultyCount)
	config.Rounds, config.Liveness, config.Committees[0].PairCount = 2, sim.LivenessNone, 400
	reveals, hasStarted, hasSentReveals := map[int]*wire.Message{}, false, !sendsReveals
	s.ObserveMessage = func(from int, message *wire.Message) {
		if message.Height == lateRevealHeight && from == target && message.GetEntry() != nil && !hasStarted {
			hasStarted = true
			s.Schedule(s.Now()+255*time.Millisecond, func() {
				s.Send(s.Faulty[0], target, reveals[s.Faulty[0]])
				empty := &wire.Block{Hash: make([]byte, len(chain.Hash{})), Members: chain.NewBitmap(memberCount)}
				for _, node := range s.Faulty {
					s.SendToHonest(node, &wire.Message{Height: lateRevealHeight, Body: &wire.Message_Frozen{Frozen: empty}})
				}
			})
		}
		if message.Height == lateRevealHeight && message.GetNomination() != nil && !hasSentReveals {
			hasSentReveals = true
			for index, node := range s.Faulty[1 : 1+3*revealsPerLeader] {
				view := uint32(pacemaker.FirstLedView + 1 + index/revealsPerLeader)
				s.Send(node, scenarios.DrawCandidate(s.Result().Genesis.NetworkID(), memberCount, lateRevealHeight, view, 0), reveals[node])
			}
		}
	}
	s.IsDelivered = func(from, _ int, message *wire.Message) bool {
		if message.Height == lateRevealHeight && message.GetEntry() != nil && reveals[from] == nil {
			reveals[from] = message
		}
		return message.Height < lateRevealHeight
	}
	return config, s
}

// The first leader, that of view 2, is faulty, and those of views 3 to 6 are honest.
func TestLateRevealsCannotFailHonestLeaders(t *testing.T) {
	t.Parallel()
	for index := range 4 {
		for _, variant := range []string{"control", "attack"} {
			t.Run(fmt.Sprintf("case %d/%s", index, variant), func(t *testing.T) {
				t.Parallel()
				if index > 0 || variant == "control" {
					scenarios.SkipUnlessLong(t)
				}
				config, s := newLateRevealAttack(variant == "attack")
				config.Seed = findSeed(t, *config, s, index, []uint32{2}, []uint32{3, 4, 5, 6})
				published := scenarios.RunAttack(t, config).FindRound(2)
				t.Logf("seed %d: view %d, price age %v", config.Seed, published.Round.Certificate.View, scenarios.GetPriceAge(published))
				require.EqualValues(t, pacemaker.FirstLedView+1, published.Round.Certificate.View)
			})
		}
	}
}

// dropProposalsUpTo fails the views of lateRevealHeight up to lastView, whoever leads them.
func dropProposalsUpTo(lastView uint32) func(sim.Packet) time.Duration {
	return func(p sim.Packet) time.Duration {
		if p.Class == sim.ClassProposal && p.Message.Height == lateRevealHeight && p.View <= lastView {
			return sim.Drop
		}
		return 0
	}
}

// The clocks of nodes 0 to 5 are 15 s ahead, and the others 15 s behind. Late reveals or lost proposals fail views 3 to 5 of
// round 2, and the first candidates of views 2 and 6 to 11 are faulty. The fast clocks publish round 2 over a quarter period
// after their sample time of round 3. They must not tick round 4, as the faulty members do, when the slow ones tick round 3.
func TestSlowRoundSkipsNoRoundWithClocks15SecondsOff(t *testing.T) {
	t.Parallel()
	const skew, fastCount = 15 * time.Second, 6
	scenarios.SkipUnlessLong(t)
	for _, variant := range []string{"control", "attack", "lost proposals"} {
		t.Run(variant, func(t *testing.T) {
			t.Parallel()
			config, s := newLateRevealAttack(variant != "control")
			if variant == "lost proposals" {
				config.Intercept = dropProposalsUpTo(5)
			}
			config.Rounds, config.MaxClockOffset, config.ClockOffsets = 4, skew, slices.Repeat([]time.Duration{-skew}, 120)
			for node := range fastCount {
				config.ClockOffsets[node] = skew
			}
			config.Seed = findSeed(t, *config, s, 3, []uint32{2, 6, 7, 8, 9, 10, 11}, []uint32{3, 4, 5})
			s.OnStart = func() {
				s.Schedule(3*scenarios.Period+skew-time.Second, func() {
					for _, node := range s.Faulty {
						s.SendToHonest(node, &wire.Message{Height: lateRevealHeight + 1,
							Body: &wire.Message_Status{Status: &wire.Status{Tick: 4, TipRound: 2}}})
					}
				})
			}
			result := scenarios.RunAttack(t, config)
			t.Logf("seed %d: round 2 takes %v from its sample, in view %d", config.Seed, scenarios.GetPriceAge(result.FindRound(2))-skew,
				result.FindRound(2).Round.Certificate.View)
			require.NotNil(t, result.FindRound(3), "round 3 is skipped")
			require.False(t, result.FindRound(3).HasNoPrice())
		})
	}
}

// An equivocated commit splits view 0 of round 2. For 2 s after their commits the honest members' messages to each
// other are held back, so only the faulty members announce in time. Those then neither propose nor vote.
func TestLateAnnouncementsDoNotLeaveOnlyFaultyLeaders(t *testing.T) {
	const attackedHeight, heldFrom, heldUntil = 3, 2*scenarios.Period + 20*time.Millisecond, 2*scenarios.Period + 2*time.Second
	for seed := range uint64(4) {
		config, s := scenarios.NewAttack(31, 10)
		config.Seed, config.Rounds, config.Liveness, config.Jitter = seed, 6, sim.LivenessNone, 5*time.Millisecond
		config.Intercept = func(packet sim.Packet) time.Duration {
			if s.IsFaulty(packet.From) || s.IsFaulty(packet.To) || packet.SentAt < heldFrom {
				return 0
			}
			return max(heldUntil-packet.SentAt, 0)
		}
		s.IsDelivered = func(from, to int, message *wire.Message) bool {
			if message.Height == attackedHeight && scenarios.IsCommitOf(from, message) && to%2 == 1 {
				s.Send(from, to, s.SignSecondCommit(message))
				return false
			}
			class, _ := sim.Classify(message)
			return message.Height < attackedHeight || class == sim.ClassCommit || class == sim.ClassFrozen
		}
		require.Less(t, scenarios.GetPriceAge(scenarios.RunAttack(t, config).FindRound(2)), 10*time.Second, "seed %d", seed)
	}
}
