package load_test

import (
	"sync"
	"testing"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// The leader of a seal height attaches the commits that each announcement lacks, and its reveal queues behind those proposals.
func TestEmptyAnnouncementsCannotExcludeTheRevealOfASealLeader(t *testing.T) {
	scenarios.SkipUnlessLong(t)
	t.Parallel()
	for _, size := range []scenarios.NetworkSize{{MemberCount: 120, PairCount: 400, FaultyCount: 99},
		{MemberCount: 300, PairCount: 400, FaultyCount: 250}} {
		t.Run(size.String(), func(t *testing.T) {
			t.Parallel()
			config, s := newSealLeaderAttack(size)
			result := scenarios.RunAttack(t, config)
			t.Logf("price age %v", scenarios.GetPriceAge(result.FindRound(1)))
			scenarios.RequireHonestMembersCounted(t, s, result)
		})
	}
}

// newSealLeaderAttack fails views 0 and 1 of the first seal height with an equivocated commit. The faulty members announce empty sets,
// and vote for each honest proposal. One commit reaches each honest member after its freeze, so that their proposals leave first.
// At the price height, the faulty members vote for the first honest member's frozen set.
func newSealLeaderAttack(size scenarios.NetworkSize) (*sim.Config, *scenarios.Script) {
	const sealHeight, priceHeight = 1, 2
	config, s := size.NewAttack()
	config.Rounds = 1
	config.Liveness = sim.LivenessNone
	equivocator, lateMember := s.Faulty[0], s.Faulty[1]

	var lateCommit *wire.Message
	s.IsDelivered = func(from, to int, message *wire.Message) bool {
		switch {
		case message.GetStatus() != nil || message.GetFenceRequest() != 0:
			return true
		case message.Height != sealHeight:
			return scenarios.IsRevealOf(from, message)
		case !scenarios.IsCommitOf(from, message):
			return false
		case from == lateMember:
			lateCommit = message
			return false
		case from == equivocator && to%2 == 1:
			s.Send(from, to, s.SignSecondCommit(message))
			return false
		default:
			return true
		}
	}

	announceEmptySets := sync.OnceFunc(func() {
		members := chain.NewBitmap(size.MemberCount)
		frozen := &wire.Block{Hash: make([]byte, len(chain.Hash{})), Members: members, Fingerprints: make([]byte, 8)}
		for _, node := range s.Faulty {
			s.SendToHonest(node, &wire.Message{Height: sealHeight, Body: &wire.Message_Frozen{Frozen: frozen}})
		}
	})
	var votedView uint32
	s.ObserveMessage = func(from int, message *wire.Message) {
		switch proposal := message.GetProposal(); {
		case message.Height != sealHeight:
		case message.GetFrozen() != nil:
			announceEmptySets()
			s.Send(lateMember, from, lateCommit)
		case proposal.GetView() > votedView:
			votedView = proposal.GetView()
			voteFromAllFaulty(s, sealHeight, votedView, chain.Hash(proposal.GetBlock().GetHash()))
		}
	}
	voteForFirstFrozenSet(s, priceHeight)
	return config, s
}
