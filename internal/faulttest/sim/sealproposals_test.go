package sim_test

import (
	"sync"
	"testing"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// The leader of a seal height attaches the commits that each announcement lacks, and its reveal queues behind those proposals.
func TestEmptyAnnouncementsCannotExcludeTheRevealOfASealLeader(t *testing.T) {
	skipUnlessLong(t)
	t.Parallel()
	for _, size := range []networkSize{{120, 400, 99}, {300, 400, 250}} {
		t.Run(size.String(), func(t *testing.T) {
			t.Parallel()
			config, s := newSealLeaderAttack(size)
			result := runAttack(t, config)
			t.Logf("price age %v", getPriceAge(result.FindRound(1)))
			requireHonestMembersCounted(t, s, result)
		})
	}
}

// newSealLeaderAttack fails views 0 and 1 of the first seal height with an equivocated commit. The faulty members announce empty sets,
// and vote for each honest proposal. One commit reaches each honest member after its freeze, so that their proposals leave first.
// At the price height, the faulty members vote for the first honest member's frozen set.
func newSealLeaderAttack(size networkSize) (*sim.Config, *script) {
	const sealHeight, priceHeight = 1, 2
	config, s := size.newAttack()
	config.Rounds = 1
	config.Liveness = sim.LivenessNone
	equivocator, lateMember := s.faulty[0], s.faulty[1]

	var lateCommit *wire.Message
	s.isDelivered = func(from, to int, message *wire.Message) bool {
		switch {
		case message.GetStatus() != nil || message.GetFenceRequest() != 0:
			return true
		case message.Height != sealHeight:
			return isRevealOf(from, message)
		case !isCommitOf(from, message):
			return false
		case from == lateMember:
			lateCommit = message
			return false
		case from == equivocator && to%2 == 1:
			s.Send(from, to, s.signSecondCommit(message))
			return false
		default:
			return true
		}
	}

	announceEmptySets := sync.OnceFunc(func() {
		members := chain.NewBitmap(size.memberCount)
		frozen := &wire.Block{Hash: make([]byte, len(chain.Hash{})), Members: members, Fingerprints: make([]byte, 8)}
		for _, node := range s.faulty {
			s.sendToHonest(node, &wire.Message{Height: sealHeight, Body: &wire.Message_Frozen{Frozen: frozen}})
		}
	})
	var votedView uint32
	s.observeMessage = func(from int, message *wire.Message) {
		switch proposal := message.GetProposal(); {
		case message.Height != sealHeight:
		case message.GetFrozen() != nil:
			announceEmptySets()
			s.Send(lateMember, from, lateCommit)
		case proposal.GetView() > votedView:
			votedView = proposal.GetView()
			s.voteFromAllFaulty(sealHeight, votedView, chain.Hash(proposal.GetBlock().GetHash()))
		}
	}
	s.voteForFirstFrozenSet(priceHeight)
	return config, s
}
