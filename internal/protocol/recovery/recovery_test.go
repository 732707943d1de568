package recovery

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// The member under test is member 0 of 4, at height 5.
const (
	nonce  = 77
	height = 5
)

var committee = chaintest.NewBuilder(4, 1, 1000).Tip.Committee

func newRecovery(records []*wire.Record, isLogLost, isOverridden bool, height uint64) *Recovery {
	return New(Config{
		Records: records, IsLogLost: isLogLost, IsOverridden: isOverridden, Nonce: nonce,
		PublicKey: committee.Members[0].PublicKey, Tip: &chain.Header{Height: height - 1},
	})
}

func newAnswer(height, nonce uint64, hasLostVotes bool) *wire.Message {
	return &wire.Message{
		Height: height,
		Body:   &wire.Message_RecoveryResponse{RecoveryResponse: &wire.RecoveryResponse{Nonce: nonce, HasLostVotes: hasLostVotes}},
	}
}

func deliverAnswers(r *Recovery, answer *wire.Message, members ...int) {
	for _, member := range members {
		r.ReceiveAnswer(committee.Members[member].PublicKey, answer)
	}
	r.Advance(committee, 0, height, false)
}

func newStart(height, lostBelowHeight uint64) *wire.Record {
	return (&Log{startHeight: height, lostBelowHeight: lostBelowHeight}).newStartRecord()
}

func newVote(height uint64) *wire.Record {
	return &wire.Record{Height: height, Body: &wire.Record_Vote{Vote: &wire.Vote{}}}
}

func TestIntactMemberVotesOnceAQuorumWithItHasAnswered(t *testing.T) {
	for name, last := range map[string]*wire.Message{
		"other nonce": newAnswer(height, nonce+1, false), "ahead": newAnswer(height+1, nonce, false),
		"lost votes": newAnswer(height, nonce, true),
	} {
		r := newRecovery([]*wire.Record{newStart(height, 0)}, false, false, height)
		deliverAnswers(r, newAnswer(height-1, nonce, false), 1)
		deliverAnswers(r, last, 2)
		require.False(t, r.CanVote(height), name)
		require.Contains(t, r.ExplainWait(height), "quorum", name)
		require.Nil(t, r.NewRequest(committee.Members[1].PublicKey, height), name)
		require.NotNil(t, r.NewRequest(committee.Members[2].PublicKey, height), name)
		deliverAnswers(r, newAnswer(height, nonce, false), 2)
		require.True(t, r.CanVote(height), name)
		require.Empty(t, r.ExplainWait(height), name)
		require.Nil(t, r.NewRequest(committee.Members[3].PublicKey, height), name)
	}
}

func TestMemberWithoutItsLogNeedsAQuorumOfOthersAndSkipsTwoHeights(t *testing.T) {
	r := newRecovery(nil, true, false, height)
	r.Reset(height, chain.Hash{})
	deliverAnswers(r, newAnswer(height, nonce, false), 1, 2)
	require.False(t, r.IsDone())
	require.Contains(t, r.ExplainWait(height), "lost its votes, and waits for answers")
	deliverAnswers(r, newAnswer(height, nonce, false), 3)
	records, _ := r.TakeWrites()
	restarted := newRecovery(records, false, false, height)
	deliverAnswers(restarted, newAnswer(height, nonce, false), 1, 2, 3)
	for _, r := range []*Recovery{r, restarted} {
		require.False(t, r.CanVote(height+1))
		require.Contains(t, r.ExplainWait(height+1), "decided height 6")
		require.True(t, r.CanVote(height+2))
	}
}

func TestMemberDoesNotVoteBelowTheStartOfItsLog(t *testing.T) {
	r := newRecovery([]*wire.Record{newStart(height+2, 0)}, false, false, height)
	r.Reset(height, chain.Hash{})
	deliverAnswers(r, newAnswer(height, nonce, false), 1, 2, 3)
	require.False(t, r.CanVote(height+1))
	require.Contains(t, r.ExplainWait(height), "round of height 6 is lost")
	require.True(t, r.CanVote(height+2))
}

func TestOneLateAnswerPerPeerIsKept(t *testing.T) {
	r := newRecovery(nil, false, false, height)
	deliverAnswers(r, newAnswer(height, nonce, false), 1, 2)
	late := committee.Members[3].PublicKey
	require.True(t, r.ReceiveAnswer(late, newAnswer(height, nonce, false)))
	require.False(t, r.ReceiveAnswer(late, newAnswer(height, nonce, false)))
	require.NotNil(t, r.GetAnswer(late, height))
	require.Nil(t, r.GetAnswer(late, height+1))
}

func TestOwnSignatureThatTheLogLacksProvesAnOldDisk(t *testing.T) {
	for name, test := range map[string]struct {
		log            []*wire.Record
		signers        byte
		isDone, isLost bool
	}{
		"unlogged":        {[]*wire.Record{newStart(5, 0), newVote(5)}, 0b0111, false, true},
		"at the start":    {[]*wire.Record{newStart(6, 0)}, 0b0111, false, true},
		"logged":          {[]*wire.Record{newStart(5, 0), newVote(6)}, 0b0111, false, false},
		"only a commit":   {[]*wire.Record{{Height: 6, Body: &wire.Record_OwnCommit{}}}, 0b0111, false, true},
		"before the log":  {[]*wire.Record{newStart(7, 0)}, 0b0111, false, false},
		"other signers":   {nil, 0b1110, false, false},
		"since the start": {nil, 0b0111, true, false},
	} {
		r := newRecovery(test.log, false, false, height)
		r.isDone = test.isDone
		r.ObserveRound(
			&chain.Round{Header: chain.Header{Height: 6}, Certificate: chain.Certificate{Signers: chain.Bitmap{test.signers}}},
			0,
		)
		require.Equal(t, test.isLost, r.HasLostVotes(100), name)
	}
}

// Faulty members can hide a handover from the old committee while the new one runs ahead.
func TestHandoverWithinTheSkippedHeightsRepeatsTheCount(t *testing.T) {
	for _, test := range []struct {
		lostBelowHeight     uint64
		next                chain.Hash
		expectsNewHandshake bool
	}{{8, chain.Hash{1}, true}, {7, chain.Hash{1}, false}, {8, chain.Hash{}, false}} {
		r := newRecovery([]*wire.Record{newStart(5, test.lostBelowHeight)}, false, false, height)
		deliverAnswers(r, newAnswer(height, nonce, false), 1, 2, 3)
		r.ObserveRound(&chain.Round{Header: chain.Header{Height: 6, NextCommitteeHash: test.next}}, 0)
		require.Equal(t, test.expectsNewHandshake, !r.CanVote(100), "%+v", test)
	}
}

func TestRoundsStoredWithoutTheLogRepeatTheCount(t *testing.T) {
	require.False(t, newRecovery([]*wire.Record{newStart(5, 7)}, false, false, 7).HasLostVotes(7), "the bound ends with that round")
	require.True(t, newRecovery([]*wire.Record{newStart(5, 8)}, false, false, 7).HasLostVotes(100))
	require.False(t, newRecovery([]*wire.Record{newStart(5, 8)}, false, false, 5).HasLostVotes(100))
	require.False(t, newRecovery([]*wire.Record{newStart(5, 5)}, false, false, 7).HasLostVotes(100))
}

func TestResetKeepsTheRecordsThatAreNotYetReplayed(t *testing.T) {
	r := newRecovery([]*wire.Record{newVote(4), newVote(5), newVote(6)}, false, false, height)
	r.Defer(newVote(3))
	r.Reset(5, chain.Hash{})
	require.Equal(t, []*wire.Record{newVote(5)}, r.TakeRecords(5))
	require.Empty(t, r.TakeRecords(5))
	r.Defer(newVote(7))
	r.Append(newVote(8))
	r.Defer(newVote(9))
	records, isReset := r.TakeWrites()
	require.True(t, isReset)
	expectedStart := (&Log{startHeight: 5, publicKey: committee.Members[0].PublicKey[:], parentHash: make([]byte, 32)}).newStartRecord()
	require.Equal(t, []*wire.Record{expectedStart, newVote(5), newVote(6), newVote(7), newVote(8)}, records)
}

func TestHandshakeStaysDoneUnderTheNextCommittee(t *testing.T) {
	r := newRecovery(nil, false, false, height)
	deliverAnswers(r, newAnswer(height, nonce, false), 1, 2)
	require.True(t, r.IsDone())
	r.Advance(chaintest.NewBuilder(10, 1, 1000).Tip.Committee, 0, height+2, false)
	require.True(t, r.IsDone())
}

func TestQuorumThatNeedsCopiedLogsOfAThirdWaitsForEveryMember(t *testing.T) {
	confirmed, unconfirmed := newAnswer(height, nonce, false), newAnswer(height, nonce, false)
	unconfirmed.GetRecoveryResponse().IsUnconfirmed = true
	for isOwnLogCopied, answer := range map[bool]*wire.Message{true: confirmed, false: unconfirmed} {
		r := New(Config{IsLogCopied: isOwnLogCopied, Nonce: nonce, Tip: &chain.Header{Height: height - 1}})
		deliverAnswers(r, answer, 1)
		deliverAnswers(r, unconfirmed, 2)
		require.False(t, r.IsDone())
		require.Equal(t, isOwnLogCopied, r.IsUnconfirmed())
		require.Equal(t, isOwnLogCopied, r.NewRequest(committee.Members[1].PublicKey, height) == nil)

		deliverAnswers(r, newAnswer(height, nonce, true), 3)
		require.True(t, r.CanVote(height))
		require.False(t, r.IsUnconfirmed())
		r.ObserveRound(newRound(height+1, true), 0)
		require.False(t, r.CanVote(height+2))
	}
}

func TestNodeIsRecoveredOnlyPastTheRoundsThatItMayHaveServed(t *testing.T) {
	r := newRecovery([]*wire.Record{newStart(height+2, 0)}, false, false, height)
	require.False(t, r.IsRecovered(height+2))
	deliverAnswers(r, newAnswer(height, nonce, false), 1, 2, 3)
	require.False(t, r.IsRecovered(height))
	require.True(t, r.IsRecovered(height+2))

	for doneHeight, isRecovered := range map[uint64]bool{height: true, height + 1: false} {
		r := newRecovery(nil, false, false, height)
		deliverAnswers(r, newAnswer(doneHeight, nonce, false), 1, 2)
		r.Advance(committee, 0, doneHeight, false)
		require.Equal(t, isRecovered, r.IsRecovered(doneHeight))
		require.True(t, r.IsRecovered(doneHeight+1))
	}
}

func TestHandshakeWaitsOnlyIfItNeedsUnconfirmedMembersOfAThird(t *testing.T) {
	large := chaintest.NewBuilder(7, 1, 1000).Tip.Committee
	for unconfirmedCount, isDone := range map[int]bool{2: true, 3: false} {
		r := newRecovery(nil, true, false, height)
		for member := 1; member <= 5; member++ {
			answer := newAnswer(height, nonce, false)
			answer.GetRecoveryResponse().IsUnconfirmed = member <= unconfirmedCount
			r.ReceiveAnswer(large.Members[member].PublicKey, answer)
		}
		require.Equal(t, isDone, r.Advance(large, 0, height, false))
	}
}

func TestConfirmedHandshakeEndsTheCheckOfCertificates(t *testing.T) {
	r := newRecovery(nil, false, false, height)
	deliverAnswers(r, newAnswer(height, nonce, false), 1, 2)
	r.ObserveRound(newRound(height+1, true), 0)
	require.True(t, r.CanVote(height+2))
}

func TestMemberVotesOnlyAboveItsCheckpoint(t *testing.T) {
	for _, isOverridden := range []bool{false, true} {
		r := New(Config{IsOverridden: isOverridden, CheckpointHeight: height + 1, Nonce: nonce, Tip: &chain.Header{Height: height - 1}})
		deliverAnswers(r, newAnswer(height, nonce, false), 1, 2, 3)
		require.True(t, r.IsDone())
		for _, decidedHeight := range []uint64{height, height + 1} {
			require.False(t, r.CanVote(decidedHeight))
			require.Contains(t, r.ExplainWait(decidedHeight), "the checkpoint has height 6")
		}
		require.True(t, r.CanVote(height+2))
	}
}

func TestWaitReasonNamesTheRoundsThatALaggingMemberLacks(t *testing.T) {
	for answerHeight, isLagging := range map[uint64]bool{height + 2: false, height + 3: true} {
		r := newRecovery([]*wire.Record{newStart(height, 0)}, false, false, height)
		deliverAnswers(r, newAnswer(answerHeight, nonce, false), 1)
		require.Equal(t, isLagging, strings.Contains(r.ExplainWait(height), "oracle restore"), "answerHeight is %d", answerHeight)

		deliverAnswers(r, newAnswer(height, nonce, false), 2, 3)
		require.Empty(t, r.ExplainWait(height))
	}
}

func TestPossibleBackupTimesOutOnlyWithAnOverride(t *testing.T) {
	unconfirmed := newAnswer(height, nonce, false)
	unconfirmed.GetRecoveryResponse().IsUnconfirmed = true
	for _, isOverridden := range []bool{false, true} {
		r := New(Config{
			IsLogCopied: true, IsLogPossibleBackup: true, IsOverridden: isOverridden, Nonce: nonce, Tip: &chain.Header{Height: height - 1},
		})
		deliverAnswers(r, unconfirmed, 1, 2)
		require.Equal(t, isOverridden, r.Advance(committee, 0, height, true))
	}
}
