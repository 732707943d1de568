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
	r := New([]*wire.Record{newStart(height, 0)}, false, false, height, nonce)
	r.MarkVotesLost()
	r.MarkVotesLost()
	records, _ := r.TakeWrites()
	require.Len(t, records, 1)
	deliverAnswers(r, newAnswer(height, nonce, false), 1, 2, 3)
	require.NotEmpty(t, r.ExplainWait(height+1))
	require.Empty(t, r.ExplainWait(height+2))
}
