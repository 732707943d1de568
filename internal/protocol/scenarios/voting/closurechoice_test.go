package voting_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

func sendFaultyVotes(s *scenarios.Script, vote chain.Vote) {
	for _, member := range s.Faulty {
		s.SendToHonest(member, s.SignVote(member, closureHeight, vote))
	}
}

// Each of nodes 0 to 3 gets another version of the faulty commits, and closes. After the first honest reveal,
// the faulty members send one version to nodes 4 to 6, which have not frozen, and vote for that seal.
func TestFaultyMembersCannotChooseACommitAfterAReveal(t *testing.T) {
	const versionCount = 4
	sealedVersions := map[int]bool{}
	for chosen := range versionCount {
		config, s := newClosureAttack(10, 3)
		config.Liveness = sim.LivenessNone
		signCommit := func(member, version int) *chain.Commit {
			reveal := &chain.Reveal{Member: member}
			reveal.Salt[0] = byte(version)
			return s.FindTip(closureHeight).SignCommit(s.GetSigner(member), closureRound, reveal)
		}
		sendCommits := func(to, version int) {
			for _, member := range s.Faulty {
				s.Send(member, to, scenarios.NewEntryMessage(closureHeight, signCommit(member, version).Encode()))
			}
		}
		s.IsDelivered = func(_, _ int, message *wire.Message) bool {
			return message.Height != closureHeight || message.GetStatus() != nil
		}
		s.OnStart = func() {
			s.Schedule(config.GetSampleTime(closureRound), func() {
				for version := range versionCount {
					sendCommits(version, version)
				}
			})
		}
		var chosenVote chain.Vote
		var isClosed, isRevealed bool
		s.ObserveMessage = func(from int, message *wire.Message) {
			vote, isVote := message.GetVote().Parse()
			switch {
			case message.Height == closureHeight+1 && message.GetEntry() != nil && !isRevealed:
				isRevealed = true
				for to := versionCount; to < s.Faulty[0]; to++ {
					sendCommits(to, chosen)
				}
				sendFaultyVotes(s, chosenVote)
				sendFaultyVotes(s, chain.Vote{Kind: chain.Finalize, BlockHash: chosenVote.BlockHash})
			case message.Height != closureHeight || !isVote:
			case vote.Kind == chain.Close && !isClosed:
				isClosed = true
				sendFaultyVotes(s, vote)
			case vote.Kind == chain.Notarize && vote.View == 0 && from == chosen:
				chosenVote = vote
			}
		}
		result := scenarios.RunAttack(t, config)
		published := result.FindRound(closureRound)
		require.NotNil(t, published)
		if published.Round.Header.SealHash == chosenVote.BlockHash {
			sealedVersions[chosen] = true
		}
	}
	require.LessOrEqual(t, len(sealedVersions), 1, "versions that can be sealed after the same reveal")
}

// The faulty members claim to be passive, so they are absent. Only nodes 0 to 3 get their commits in time, and must not close on them.
// After the first honest reveal, the faulty members either complete that seal or stay silent.
func TestCommitCannotBeWithdrawnAfterARevealWithoutATrace(t *testing.T) {
	sealed := map[bool]chain.Bitmap{}
	for _, isKept := range []bool{true, false} {
		config, s := newClosureAttack(10, 3)
		config.Liveness = sim.LivenessNone
		sendCommits := func(recipients []int) {
			for _, member := range s.Faulty {
				commit := s.FindTip(closureHeight).SignCommit(s.GetSigner(member), closureRound, &chain.Reveal{Member: member})
				for _, to := range recipients {
					s.Send(member, to, scenarios.NewEntryMessage(closureHeight, commit.Encode()))
				}
			}
		}
		s.IsDelivered = func(from, to int, message *wire.Message) bool {
			if message.GetStatus() != nil {
				passive := proto.CloneOf(message)
				passive.GetStatus().IsPassive = true
				s.Send(from, to, passive)
				return false
			}
			return message.Height == 0 || message.GetFenceAnswer() != nil
		}
		s.OnStart = func() {
			s.Schedule(config.GetSampleTime(closureRound)-closureDelay/2, func() { sendCommits(sim.ListNodes(0, 4)) })
		}
		var keptVote chain.Vote
		var isClosed, isRevealed bool
		s.ObserveMessage = func(from int, message *wire.Message) {
			vote, isVote := message.GetVote().Parse()
			switch {
			case message.Height == closureHeight+1 && message.GetEntry() != nil && !isRevealed:
				isRevealed = true
				if isKept {
					sendFaultyVotes(s, keptVote)
				}
			case message.Height != closureHeight || !isVote || from != 0:
			case vote.Kind == chain.Close && !isClosed:
				isClosed = true
				sendFaultyVotes(s, vote)
			case vote.Kind == chain.Notarize && vote.View == 0:
				keptVote = vote
			}
		}
		sealed[isKept] = scenarios.RunAttack(t, config).FindRound(closureRound).Round.Header.Sealed
	}
	require.Equal(t, sealed[true], sealed[false])
}
