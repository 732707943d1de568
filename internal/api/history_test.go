package api

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/api/httpserver"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestTermIndexOutlastsThePruningOfRoundsThatItCovers(t *testing.T) {
	builder := chaintest.NewBuilder(4, 3, 1000)
	var rounds []*chain.Round
	// handOver returns the index of the last round of the former committee.
	handOver := func(pairCount int) (index int) {
		next := builder.NewCommittee(0, 4, chaintest.NewPairs(pairCount))
		for options := (chaintest.Options{Approve: next}); builder.Tip.Committee.Hash() != next.Hash(); options.Approve = nil {
			round, _ := builder.Extend(options)
			rounds = append(rounds, round)
		}
		rounds = append(rounds, builder.ExtendWithoutTranscripts(2)...)
		return len(rounds) - 3
	}
	firstEnd, secondEnd := handOver(2), handOver(1)
	// openStore stands for one store at different times.
	openStore := func(stored []*chain.Round) *store.Store {
		opened, err := store.Open(t.TempDir(), store.Options{Genesis: builder.Tip.Genesis})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, opened.Close()) })
		for _, committee := range builder.Committees {
			require.NoError(t, opened.PutCommittee(committee))
		}
		if stored[0] != rounds[0] {
			require.NoError(t, opened.StartAt(stored[0]))
			stored = stored[1:]
		}
		require.NoError(t, opened.Append(stored...))
		return opened
	}
	loadAcrossPruning := func(before, after []*chain.Round) *termIndex {
		options := Options{Genesis: builder.Tip.Genesis, Store: openStore(before), Now: time.Now}
		history := newCommitteeHistory(&options, httpserver.NewWorkers(1, 100))
		_, err := history.loadIndex(t.Context())
		require.NoError(t, err)
		history.store = openStore(after)
		index, err := history.loadIndex(t.Context())
		require.NoError(t, err)
		require.Equal(t, builder.Tip.Committee.Hash(), index.committee.Hash())
		return index
	}

	index := loadAcrossPruning(rounds[:secondEnd], rounds[firstEnd+2:])
	require.Len(t, index.handovers, 2, "a new index has only the stored handover")
	require.Empty(t, slices.Collect(index.iterateListingEnds("T2-USD", chain.MaxRound)))
	require.Len(t, slices.Collect(index.iterateListingEnds("T1-USD", chain.MaxRound)), 1)

	require.Empty(t, loadAcrossPruning(rounds[:secondEnd], rounds[secondEnd+1:]).handovers, "an unindexed handover was pruned")
}
