package load_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/consensus"
	"github.com/pico-markets/oracle/internal/protocol/pacemaker"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// A peer's limit on state requests is stateRate per second, with a burst of stateBurst.
const stateRate, stateBurst = 2, 8

func newStateRequests(height uint64, count int) []*wire.Message {
	return slices.Repeat([]*wire.Message{{Height: height, Body: &wire.Message_StateRequest{}}}, count)
}

// distantRevealRound follows enough stored rounds to fill a sync response.
const distantRevealRound = 7

// Each faulty member sends requests, within its own limits, just before the target reveals.
func TestRequestsCannotExcludeADistantReveal(t *testing.T) {
	scenarios.SkipUnlessLong(t)
	t.Parallel()
	const sealHeight = 2*distantRevealRound - 1
	fenceRequest := &wire.Message{Height: sealHeight, Body: &wire.Message_FenceRequest{FenceRequest: 1}}
	syncRequest := &wire.Message{Height: 2, Body: &wire.Message_SyncRequest{SyncRequest: &wire.SyncRequest{WithTranscripts: true}}}
	probe := &wire.Message{Height: 2, Body: &wire.Message_SyncRequest{SyncRequest: &wire.SyncRequest{IsProbe: true}}}
	entryRequests := scenarios.NewEntryRequests(sealHeight, sim.ListNodes(0, scenarios.CappedMemberCount))
	for name, requests := range map[string][]*wire.Message{
		"state":    newStateRequests(sealHeight, stateBurst),
		"recovery": slices.Repeat([]*wire.Message{fenceRequest}, stateBurst),
		"sync":     {syncRequest},
		"entries":  entryRequests,
		"combined": slices.Concat([]*wire.Message{probe, fenceRequest}, entryRequests, newStateRequests(sealHeight, 1)),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireDistantRevealCounted(t, requests)
		})
	}
}

// The target is targetDelay from the other honest members, and the faulty members are near all. An equivocated commit fails
// views 0 and 1 of the seal height, which enlarges each state reply. requests arrive just before the seal's finalization.
// The faulty members then vote for the first honest member's frozen set.
func requireDistantRevealCounted(t *testing.T, requests []*wire.Message) {
	const sealHeight, priceHeight = 2*distantRevealRound - 1, 2 * distantRevealRound
	const target, targetDelay = 17, 160 * time.Millisecond
	config, s := scenarios.NewCappedAttack(99)
	config.Rounds = distantRevealRound
	config.Liveness = sim.LivenessNone
	config.GetDelay = func(from, to int) time.Duration {
		if (from == target || to == target) && !s.IsFaulty(from) && !s.IsFaulty(to) {
			return targetDelay
		}
		return time.Millisecond
	}

	s.IsDelivered = func(from, to int, message *wire.Message) bool {
		switch {
		case message.Height < sealHeight || message.GetStatus() != nil:
			return true
		case to == target:
			return false
		case message.Height > sealHeight:
			return scenarios.IsRevealOf(from, message)
		case from == s.Faulty[0] && to%2 == 1 && scenarios.IsCommitOf(from, message):
			s.Send(from, to, s.SignSecondCommit(message))
			return false
		default:
			return scenarios.IsCommitOf(from, message) || message.GetVote().GetView() >= pacemaker.FirstLedView
		}
	}

	var requestsOnce sync.Once
	s.ObserveMessage = func(from int, message *wire.Message) {
		if message.Height == priceHeight && scenarios.IsRevealOf(from, message) {
			arrivalAt := s.Now() + targetDelay - 8*time.Millisecond
			requestsOnce.Do(func() {
				sendUselessVotes(s, target, sealHeight)
				sendFromAllFaulty(s, config, target, arrivalAt, requests)
			})
		}
	}
	voteForFirstFrozenSet(s, priceHeight)

	result := scenarios.RunAttack(t, config)
	require.NotNil(t, result.FindRound(distantRevealRound), "the last round is unpublished at its deadline")
	scenarios.RequireHonestMembersCounted(t, s, result)
}

// sendUselessVotes has each faulty member send target votes for an unknown block, in each view of the window.
// The answer to its recovery request repeats them.
func sendUselessVotes(s *scenarios.Script, target int, height uint64) {
	for _, node := range s.Faulty {
		for view := range uint32(pacemaker.FirstLedView + consensus.ViewWindow + 1) {
			for _, vote := range []chain.Vote{
				{Kind: chain.Notarize, View: view, BlockHash: chain.Hash{1}},
				{Kind: chain.Finalize, View: view, BlockHash: chain.Hash{1}},
			} {
				s.Send(node, target, s.SignVote(node, height, vote))
			}
		}
	}
}

// voteForFirstFrozenSet replaces the faulty members' votes at height with votes for the first honest member's frozen set.
// Their replicas would vote only for a block with every reveal that they hold, which hides an exclusion.
// It wraps ObserveMessage and IsDelivered, so the caller sets those first.
func voteForFirstFrozenSet(s *scenarios.Script, height uint64) {
	observeMessage, isDelivered := s.ObserveMessage, s.IsDelivered
	var votesOnce sync.Once
	s.ObserveMessage = func(from int, message *wire.Message) {
		observeMessage(from, message)
		if message.Height == height && message.GetVote() != nil {
			votesOnce.Do(func() { voteFromAllFaulty(s, height, 0, chain.Hash(message.GetVote().GetBlockHash())) })
		}
	}
	s.IsDelivered = func(from, to int, message *wire.Message) bool {
		if message.Height == height && message.GetVote() != nil {
			return false
		}
		return isDelivered == nil || isDelivered(from, to, message)
	}
}

// voteFromAllFaulty has each faulty member notarize and finalize blockHash in view of height.
func voteFromAllFaulty(s *scenarios.Script, height uint64, view uint32, blockHash chain.Hash) {
	for _, node := range s.Faulty {
		for _, kind := range []chain.VoteKind{chain.Notarize, chain.Finalize} {
			s.SendToHonest(node, s.SignVote(node, height, chain.Vote{Kind: kind, View: view, BlockHash: blockHash}))
		}
	}
}
