package voting_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

const lister, withdrawer = 0, 9

// Node 9 is passive for nodes 1 to 3, and for node 0 only after that one's tick. So node 0 lists it, although the honest
// statuses that do so are below W/3. A faulty copy of the commit of node 0 overtakes its notice.
func TestCommitCannotBeWithdrawnBehindAnOvertakenNotice(t *testing.T) {
	require.Equal(t, runReorderedNotice(t, true), runReorderedNotice(t, false))
}

// runReorderedNotice returns the sealed members. After the first reveal, the faulty members notarize if isKept, and otherwise list node 9.
func runReorderedNotice(t *testing.T, isKept bool) chain.Bitmap {
	t.Helper()
	listed := chain.Bitmap{0, 2}
	config, s := newClosureAttack(10, 3)
	config.Liveness = sim.LivenessNone
	sampleAt := config.GetSampleTime(closureRound)
	config.GetDelay = func(from, to int) time.Duration {
		if from == lister && !s.IsFaulty(to) || to == lister && !s.IsFaulty(from) {
			return 3 * closureDelay
		}
		return closureDelay
	}
	forgePassiveStatuses(s, sampleAt-2*closureDelay, listed)
	var closeVote chain.Vote
	var isRevealed bool
	s.ObserveMessage = func(from int, message *wire.Message) {
		switch vote, _ := message.GetVote().Parse(); {
		case message.Height == closureHeight+1 && message.GetEntry() != nil && !isRevealed:
			isRevealed = true
			if isKept {
				sendFaultyVotes(s, chain.Vote{Kind: chain.Notarize, BlockHash: closeVote.BlockHash})
				return
			}
			for _, member := range s.Faulty {
				s.SendToHonest(member, &wire.Message{Height: closureHeight, Body: &wire.Message_Absent{Absent: listed}})
			}
		case message.Height != closureHeight:
		case from == lister && scenarios.IsCommitOf(from, message):
			s.SendToHonest(withdrawer, message)
		case vote.Kind == chain.Close && from != lister && closeVote.Kind == 0:
			closeVote = vote
			sendFaultyVotes(s, vote)
		}
	}
	return scenarios.RunAttack(t, config).FindRound(closureRound).Round.Header.Sealed
}

// forgePassiveStatuses makes withdrawer passive for nodes 1 to 3, and for lister from passiveAt on.
// Faulty statuses show listed only to lister.
func forgePassiveStatuses(s *scenarios.Script, passiveAt time.Duration, listed chain.Bitmap) {
	var newestStatus *wire.Message
	s.IsDelivered = func(from, to int, message *wire.Message) bool {
		if message.GetStatus() == nil {
			return message.Height != closureHeight || scenarios.IsCommitOf(from, message) && (from != withdrawer || to != lister)
		}
		edited := proto.CloneOf(message)
		edited.GetStatus().IsPassive = message.GetStatus().GetIsPassive() || from == withdrawer && to >= 1 && to <= 3
		if to == lister {
			edited.GetStatus().Unawaited = listed
		}
		if from == withdrawer && to == lister {
			newestStatus = proto.CloneOf(edited)
		}
		s.Send(from, to, edited)
		return false
	}
	s.OnStart = func() {
		s.Schedule(passiveAt, func() {
			newestStatus.GetStatus().IsPassive = true
			s.Send(withdrawer, lister, newestStatus)
		})
	}
}
