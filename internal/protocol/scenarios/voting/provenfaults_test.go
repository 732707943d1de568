package voting_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/pacemaker"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

const uniformDelay = 20 * time.Millisecond

// newSplitSealAttack has 7 honest members and 3 faulty ones, which tick, show their commits to node 0 alone, and send nothing else.
// With areExcluded, they also sign conflicting votes. hidesCopies keeps node 0 from supplying those commits to any but a leader.
func newSplitSealAttack(areExcluded, hidesCopies bool) (*sim.Config, *scenarios.Script) {
	config, s := scenarios.NewAttack(10, 3)
	config.GetDelay = sim.NewUniformDelay(uniformDelay)
	s.IsDelivered = func(from, to int, message *wire.Message) bool {
		isHandshake := message.GetStatus() != nil || message.GetFenceRequest() != 0
		return isHandshake || to == 0 && scenarios.IsCommitOf(from, message) && from != 9
	}
	isSplit := map[uint64]bool{}
	config.Intercept = func(p sim.Packet) time.Duration {
		if p.Message.GetFrozen() != nil && !s.IsFaulty(p.From) {
			isSplit[p.Message.GetHeight()] = true
		}
		if p.Class == sim.ClassCommit && !scenarios.IsCommitOf(p.From, p.Message) && (hidesCopies || !isSplit[p.Message.GetHeight()]) {
			return sim.Drop
		}
		return 0
	}
	s.ObserveMessage = func(from int, message *wire.Message) {
		if !areExcluded || from != 0 || !scenarios.IsCommitOf(0, message) {
			return
		}
		s.Schedule(s.Now()+uniformDelay, func() {
			for _, node := range s.Faulty {
				s.SendToHonest(node, s.SignVote(node, message.Height, chain.Vote{Kind: chain.Notarize, BlockHash: chain.Hash{1}}),
					s.SignVote(node, message.Height, chain.Vote{Kind: chain.Notarize, BlockHash: chain.Hash{2}}))
			}
		})
	}
	return config, s
}

// Node 9 commits to nobody, and announces that it has every commit, so no member can build a union with its set.
func TestAnnouncementOfAnExcludedMemberCannotFailTheUnion(t *testing.T) {
	t.Parallel()
	for _, isExcluded := range []bool{false, true} {
		config, s := newSplitSealAttack(isExcluded, false)
		observeMessage := s.ObserveMessage
		s.ObserveMessage = func(from int, message *wire.Message) {
			observeMessage(from, message)
			if from == 0 && scenarios.IsCommitOf(0, message) {
				frozen := &wire.Block{Hash: make([]byte, len(chain.Hash{})), Members: chain.NewBitmap(10), Fingerprints: make([]byte, 8+2)}
				chain.Bitmap(frozen.Members).Set(9)
				announcement := &wire.Message{Height: message.Height, Body: &wire.Message_Frozen{Frozen: frozen}}
				s.Schedule(s.Now()+3*uniformDelay, func() { s.SendToHonest(9, announcement) })
			}
		}
		config.Rounds = 1
		require.Equal(t, isExcluded, scenarios.RunAttack(t, config).FindRound(1).SealView < pacemaker.FirstLedView)
	}
}

// The first seal needs a leader. The later ones skip view 1, and their leader waits for no set of a faulty member.
func TestLeaderProposesOnceItHoldsEveryTimelySet(t *testing.T) {
	t.Parallel()
	config, s := newSplitSealAttack(true, true)
	announcedAt, proposedAt := map[uint64]time.Duration{}, map[uint64]time.Duration{}
	observeMessage := s.ObserveMessage
	s.ObserveMessage = func(from int, message *wire.Message) {
		observeMessage(from, message)
		switch {
		case message.GetFrozen() != nil && announcedAt[message.Height] == 0:
			announcedAt[message.Height] = s.Now()
		case message.GetProposal() != nil && proposedAt[message.Height] == 0:
			proposedAt[message.Height] = s.Now()
		}
	}
	config.Rounds = 4
	result := scenarios.RunAttack(t, config)
	scenarios.RequireHonestMembersCounted(t, s, result)
	for round := uint64(2); round <= config.Rounds; round++ {
		require.EqualValues(t, pacemaker.FirstLedView, result.FindRound(round).SealView)
		require.Less(t, proposedAt[2*round-1]-announcedAt[2*round-1], 4*uniformDelay, "round %d", round)
	}
}

// Node 1 lacks the first proposal. The view cannot be finalized without it, so the others need not wait for their own timeouts.
func TestNullifyVoteOfANeededMemberEndsTheViewBesideExcludedMembers(t *testing.T) {
	t.Parallel()
	config, _ := newSplitSealAttack(true, true)
	config.Rounds = 1
	intercept := config.Intercept
	nullifiedAt := map[int]time.Duration{}
	config.Intercept = func(p sim.Packet) time.Duration {
		isFirstLedView := p.View == pacemaker.FirstLedView && p.Message.GetHeight() == 1
		if isFirstLedView && p.Class == sim.ClassNullify && nullifiedAt[p.From] == 0 {
			nullifiedAt[p.From] = p.SentAt
		}
		if isFirstLedView && p.To == 1 && (p.Class == sim.ClassNotarize || p.Message.GetProposal() != nil) {
			return sim.Drop
		}
		return intercept(p)
	}
	scenarios.RunAttack(t, config)
	require.NotZero(t, nullifiedAt[1])
	require.InDelta(t, nullifiedAt[1]+uniformDelay, nullifiedAt[0], float64(uniformDelay/2))
}

// Only node 1 gets the ticks of round 3 in time, so it leaves the fast path long before the leader, which waits for the set of node 9.
func TestMemberThatPrecedesTheLeaderAwaitsItsProposal(t *testing.T) {
	t.Parallel()
	config, s := newSplitSealAttack(true, true)
	config.Rounds = 3
	isDelivered, intercept := s.IsDelivered, config.Intercept
	s.IsDelivered = func(from, to int, message *wire.Message) bool {
		return isDelivered(from, to, message) || from == 9 && scenarios.IsCommitOf(from, message)
	}
	config.Intercept = func(p sim.Packet) time.Duration {
		switch {
		case p.From == 9 && p.Class == sim.ClassNotarize:
			return sim.Drop
		case p.Message.GetStatus().GetTick() == config.Rounds && p.To != 1:
			return 250 * time.Millisecond
		default:
			return intercept(p)
		}
	}
	require.EqualValues(t, pacemaker.FirstLedView, scenarios.RunAttack(t, config).FindRound(config.Rounds).SealView)
}
