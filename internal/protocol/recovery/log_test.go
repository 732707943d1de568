package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/pool"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestBlockRecordHoldsExactlyTheEntriesThatTheFrozenRecordLacks(t *testing.T) {
	builder := chaintest.NewBuilder(4, 1, 1000)
	tip := builder.Tip
	_, transcript := builder.Extend(chaintest.Options{})
	entries := pool.NewCommitPool(tip, chain.StandardVerifier{}, func(_, _ *chain.Commit) {})
	addCommit := func(commit *chain.Commit) *pool.Entry {
		entry, _, err := entries.Add(commit.Encode())
		require.NoError(t, err)
		return entry
	}
	for member := range 3 {
		addCommit(&transcript.Seal.Commits[member])
	}
	frozen := entries.BuildAll()
	late, equivocated := addCommit(
		&transcript.Seal.Commits[3],
	), &pool.Entry{
		Encoded: tip.SignCommit(chaintest.NewKey(0), 2, transcript.Reveals[0]).Encode(),
	}
	block := &pool.Block{Entries: []*pool.Entry{equivocated, frozen.Entries[1], frozen.Entries[2], late}}
	require.Equal(t, [][]byte{equivocated.Encoded, late.Encoded}, NewBlockRecord(1, block, frozen, entries).GetBlock().GetEntries())
	require.Len(t, NewBlockRecord(1, block, nil, entries).GetBlock().GetEntries(), 4)
}

func TestLossIsLoggedOnceAndEndsAtItsHeight(t *testing.T) {
	r := newRecovery([]*wire.Record{newStart(height, 0)}, false, false, height)
	r.MarkVotesLost()
	r.MarkVotesLost()
	records, _ := r.TakeWrites()
	require.Len(t, records, 1)
	deliverAnswers(r, newAnswer(height, nonce, false), 1, 2, 3)
	require.NotEmpty(t, r.ExplainWait(height+1))
	require.Empty(t, r.ExplainWait(height+2))
}

func TestLogOfAnotherKeyIsLost(t *testing.T) {
	for member, isLost := range map[int]bool{0: false, 1: true} {
		r := newRecovery([]*wire.Record{NewInitialRecord(committee.Members[member].PublicKey), newVote(1)}, false, false, 1)
		require.Equal(t, isLost, len(r.TakeRecords(1)) == 0)
		r.Reset(1, chain.Hash{})
		require.Equal(t, isLost, restartFromWrites(r, 1).HasLostVotes(100))
	}
}

func TestRecordsOfAnotherBranchAreDropped(t *testing.T) {
	for parentHash, isKept := range map[chain.Hash]bool{{1}: true, {2}: false} {
		r := newRecovery([]*wire.Record{newStart(height, 0)}, false, false, height)
		r.Reset(height, chain.Hash{1})
		r.Append(newVote(height))
		r.Append(newVote(height + 2))

		r = restartFromWrites(r, height-2)
		r.Reset(height-2, chain.Hash{3})
		r.Reset(height, parentHash)
		require.Equal(t, isKept, len(r.TakeRecords(height)) == 1)
		r.Reset(height+2, chain.Hash{4})
		require.Equal(t, isKept, len(r.TakeRecords(height+2)) == 1)
	}
}

func TestResetKeepsTheUnwrittenVotesOfItsRound(t *testing.T) {
	r := newRecovery(nil, false, false, height)
	r.Append(newVote(height + 1))
	r.MarkVotesLost()
	r.Reset(height+2, chain.Hash{})
	require.Equal(t, []*wire.Record{newVote(height + 1)}, r.TakePrecedingWrites())
	require.Empty(t, r.TakePrecedingWrites())
}

// A log that names no key lacks the vote that completed its round.
func TestLogCoversTheRoundsThatWereStoredAfterItsStart(t *testing.T) {
	r := newRecovery([]*wire.Record{newStart(height, 0)}, false, false, height)
	require.False(t, r.CoversStoredRound(height+1))
	require.True(t, r.CoversStoredRound(height+3))

	r.Reset(height, chain.Hash{})
	r = restartFromWrites(r, height+2)
	require.False(t, r.CoversStoredRound(height-1))
	require.True(t, r.CoversStoredRound(height+1))
}
