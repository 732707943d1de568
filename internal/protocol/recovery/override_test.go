package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// newOverridden returns a member without its log whose overridden handshake has ended without member 3.
func newOverridden() *Recovery {
	r := newRecovery(nil, true, true, height)
	r.Reset(height, chain.Hash{})
	deliverAnswers(r, newAnswer(height, nonce, false), 1, 2)
	r.Advance(committee, 0, height, true)
	return r
}

// newRound has the vote of member 0 if isSigned.
func newRound(height uint64, isSigned bool) *chain.Round {
	signers := chain.Bitmap{0b1110}
	if isSigned {
		signers.Set(0)
	}
	return &chain.Round{Header: chain.Header{Height: height, Round: 9}, Certificate: chain.Certificate{Signers: signers}}
}

func restartFromWrites(r *Recovery, height uint64) *Recovery {
	records, _ := r.TakeWrites()
	return newRecovery(records, false, false, height)
}

func TestOverrideWaitsForEveryMemberUntilTheTimeout(t *testing.T) {
	for name, test := range map[string]struct {
		last   *wire.Message
		height uint64
		isDone bool
	}{
		"member without votes": {newAnswer(height, nonce, true), height, true},
		"silent member":        {nil, height, false},
		"member that is ahead": {newAnswer(height+1, nonce, false), height, false},
		"price height":         {newAnswer(height+1, nonce, false), height + 1, false},
	} {
		r := newRecovery(nil, true, true, height)
		require.False(t, r.Advance(committee, 0, height, true), name)
		require.False(t, r.AwaitsAllMembers(), name)
		deliverAnswers(r, newAnswer(height, nonce, false), 1, 2)
		require.True(t, r.IsUnconfirmed(), name)
		require.Contains(t, r.ExplainWait(height), "every member", name)

		r.ReceiveAnswer(committee.Members[3].PublicKey, test.last)
		require.Equal(t, test.isDone, r.Advance(committee, 0, test.height, false), name)
		require.Equal(t, !test.isDone, r.AwaitsAllMembers(), name)
		require.Equal(t, !test.isDone, r.Advance(committee, 0, test.height, true), name)
		require.True(t, r.CanVote(test.height), name)
		require.Empty(t, r.ExplainWait(test.height), name)
		require.False(t, r.IsUnconfirmed(), name)
	}
}

func TestOverrideIsNeitherLoggedNorUndoneByAProofOfLoss(t *testing.T) {
	r := newOverridden()
	r.MarkVotesLost()
	require.True(t, r.CanVote(height))
	require.True(t, r.CanVote(height+1))
	require.True(t, restartFromWrites(r, height).HasLostVotes(height+100))
}

func TestOverrideCoversOnlyTheLossesOfOneRound(t *testing.T) {
	for name, proveLoss := range map[string]func(*Recovery){
		"answer":      (*Recovery).MarkVotesLost,
		"certificate": func(r *Recovery) { r.ObserveRound(newRound(height+3, true), 0) },
	} {
		r := newOverridden()
		r.Append(newVote(height + 1))
		r.ObserveRound(newRound(height+1, true), 0)
		r.Reset(height+2, chain.Hash{})
		require.True(t, r.CanVote(height+2), name)
		require.False(t, restartFromWrites(r, height+2).HasLostVotes(height+2), name)

		proveLoss(r)
		proveLoss(r)
		require.False(t, r.CanVote(height+100), name)
		require.False(t, r.IsDone(), name)
		records, _ := r.TakeWrites()
		require.Len(t, records, 1, name)
	}
}

func TestRoundWithoutANewOwnVoteRefusesTheOverride(t *testing.T) {
	for _, r := range []*Recovery{newOverridden(), newRecovery([]*wire.Record{newVote(height + 1)}, true, true, height)} {
		require.NotContains(t, r.ExplainWait(height), "refused")
		r.ObserveRound(newRound(height+1, false), 0)
		require.False(t, r.CanVote(height+2))
		require.Contains(t, r.ExplainWait(height+2), "the override is refused: a peer holds the later round 9")

		deliverAnswers(r, newAnswer(height, nonce, false), 1, 2, 3)
		require.Empty(t, r.ExplainWait(height+4))
	}
}

func TestOverrideTakesNoSealCertificateFromAMemberThatWasAhead(t *testing.T) {
	timely, late := committee.Members[1].PublicKey, committee.Members[3].PublicKey
	require.True(t, newRecovery(nil, true, true, height).AcceptsCertificates(late, height))
	intact := newRecovery(nil, false, false, height)
	deliverAnswers(intact, newAnswer(height, nonce, false), 1, 2)
	require.True(t, intact.AcceptsCertificates(late, height))

	for answerHeight, isAccepted := range map[uint64]bool{height: true, height + 1: false} {
		r := newOverridden()
		require.True(t, r.AcceptsCertificates(timely, height))
		require.False(t, r.AcceptsCertificates(late, height))
		require.True(t, r.AcceptsCertificates(late, height+1))
		require.NotNil(t, r.NewRequest(late, height))
		r.ReceiveAnswer(late, newAnswer(answerHeight, nonce, false))
		require.Nil(t, r.NewRequest(late, height))
		require.Equal(t, isAccepted, r.AcceptsCertificates(late, height))
		require.True(t, r.AcceptsCertificates(late, height+1))
	}
}

func TestOverrideDropsOnlyTheRecordsThatFollowALostRound(t *testing.T) {
	for startHeight, isKept := range map[uint64]bool{height: true, height + 2: false} {
		r := newRecovery([]*wire.Record{newStart(startHeight, 0), newVote(startHeight + 1)}, false, true, height)
		require.False(t, r.IsHistoryMissing(height))
		r.Reset(height, chain.Hash{})
		require.Len(t, restartFromWrites(r, height).TakeRecords(startHeight+1), 1, "a peer may still supply the round")

		deliverAnswers(r, newAnswer(height, nonce, false), 1, 2, 3)
		require.Equal(t, isKept, len(r.TakeRecords(startHeight+1)) == 1)
		require.Equal(t, !isKept, restartFromWrites(r, height).HasLostVotes(height+100))
	}
}

func TestOverrideWaitsForPendingMembersThatCanCountItsAnswer(t *testing.T) {
	pending := chaintest.NewBuilder(5, 1, 1000).Tip.Committee
	for name, test := range map[string]struct {
		answer *wire.Message
		isDone bool
	}{
		"silent":          {nil, false},
		"lost":            {newAnswer(height, nonce, true), true},
		"lost and behind": {newAnswer(height-2, nonce, true), false},
		"intact":          {newAnswer(height-2, nonce, false), true},
		"ahead":           {newAnswer(height+2, nonce, false), false},
	} {
		r := newRecovery(nil, true, true, height)
		r.AwaitPendingMembers(pending)
		r.ReceiveAnswer(pending.Members[4].PublicKey, test.answer)
		deliverAnswers(r, newAnswer(height, nonce, false), 1, 2, 3)
		require.Equal(t, test.isDone, r.IsDone(), name)
		require.Equal(t, !test.isDone, r.Advance(committee, 0, height, true), name)
	}
}

func TestOverrideCoversALostRoundAndAProofOfLossDuringTheHandshake(t *testing.T) {
	r := newRecovery([]*wire.Record{newStart(height+2, 0)}, true, true, height)
	r.MarkVotesLost()
	deliverAnswers(r, newAnswer(height, nonce, false), 1, 2, 3)
	require.True(t, r.CanVote(height))
	require.True(t, r.CanVote(height+1))
}
