package historysync_test

import (
	"context"
	"log/slog"
	"net/http"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/historysync"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// newSyncerWithGap returns a Syncer whose store has only the first and the last of rounds.
func newSyncerWithGap(
	t *testing.T, genesis *chain.Genesis, rounds []*chain.Round, source historysync.Source,
) (*historysync.Syncer, *store.Store) {
	now := func() time.Time { return time.UnixMilli(genesis.GenesisTimeMs) }
	roundStore, err := store.Open(t.TempDir(), store.Options{Genesis: genesis, Now: now})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, roundStore.Close()) })
	var window chain.HistoryWindow
	for _, round := range rounds[1:] {
		window.Leaves = append(window.Leaves, round.Header.ParentLeaf())
	}
	proof, err := window.Prove(uint64(len(window.Leaves)), 0)
	require.NoError(t, err)
	require.NoError(t, roundStore.Append(rounds[0]))
	require.NoError(t, roundStore.JumpTo(rounds[len(rounds)-1], proof))
	root, err := historysync.LoadRoot("", genesis, roundStore, now, false)
	require.NoError(t, err)
	return historysync.New(historysync.Options{Store: roundStore, Root: root, Logger: slog.New(slog.DiscardHandler),
		ListSources: func() []historysync.Source { return []historysync.Source{source} }}), roundStore
}

func TestBackfillResumesSoonAfterALongOverload(t *testing.T) {
	// Two threads that fire timers of one bubble can abort the race detector (golang/go#78156).
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	builder := chaintest.NewBuilder(4, 2, 1000)
	rounds := builder.ExtendWithoutTranscripts(4)
	synctest.Test(t, func(t *testing.T) {
		var hasRecovered atomic.Bool
		source := newMemorySource(t, func(w http.ResponseWriter, r *http.Request) {
			if !hasRecovered.Load() || r.URL.Path != "/v1/rounds" {
				refuseAsOverloaded(w)
				return
			}
			for _, round := range rounds[1:3] {
				_, _ = w.Write(schema.AppendFrame(nil, schema.FrameRound, round.Encode()))
			}
		})
		syncer, roundStore := newSyncerWithGap(t, builder.Tip.Genesis, rounds, source)
		var backfill sync.WaitGroup
		defer backfill.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		backfill.Go(func() { syncer.RunBackfill(ctx) })

		time.Sleep(5 * time.Minute)
		require.Len(t, roundStore.ListGaps(), 1)
		hasRecovered.Store(true)
		time.Sleep(4 * time.Second)
		require.Empty(t, roundStore.ListGaps())
	})
}

func TestPageOfLargeRoundsFitsInOneResponse(t *testing.T) {
	t.Parallel()
	builder := chaintest.NewBuilder(4, chain.MaxPairs, 1000)
	first, _ := builder.Extend(chaintest.Options{})
	roundStore, err := store.Open(t.TempDir(), store.Options{Genesis: builder.Tip.Genesis})
	require.NoError(t, err)
	defer func() { require.NoError(t, roundStore.Close()) }()
	require.NoError(t, roundStore.Append(first))
	root, err := historysync.LoadRoot("", builder.Tip.Genesis, roundStore, func() time.Time { return time.UnixMilli(1000) }, false)
	require.NoError(t, err)

	limit := 0
	source := newMemorySource(t, func(_ http.ResponseWriter, r *http.Request) { limit, _ = strconv.Atoi(r.URL.Query().Get("limit")) })
	require.Error(t, historysync.New(historysync.Options{Store: roundStore, Root: root}).CatchUp(t.Context(), source, 1000))
	require.Equal(t, 64, limit)
}
