package gateway

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/support/wakeup"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

const appendedBatchCount = 3

// countBackfillWakeups appends batches of batchSize rounds beside followTranscripts, and returns how many of them wake fillTranscripts.
func countBackfillWakeups(t *testing.T, batchSize int, hasTranscripts bool) (wakeupCount int) {
	synctest.Test(t, func(t *testing.T) {
		builder := chaintest.NewBuilder(4, 2, 1000)
		roundStore, err := store.Open(t.TempDir(), store.Options{Genesis: builder.Tip.Genesis})
		require.NoError(t, err)
		defer func() { require.NoError(t, roundStore.Close()) }()
		g := &gateway{store: roundStore, historyChanged: wakeup.New()}
		g.lastDelivery.Store(new(delivery))
		var follower sync.WaitGroup
		defer follower.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		follower.Go(func() { g.followTranscripts(ctx) })
		synctest.Wait()
		for range appendedBatchCount {
			var rounds []*chain.Round
			for range batchSize {
				round, transcript := builder.Extend(chaintest.Options{})
				rounds = append(rounds, round)
				if hasTranscripts {
					require.NoError(t, roundStore.PutTranscript(transcript))
				}
			}
			require.NoError(t, roundStore.Append(rounds...))
			synctest.Wait()
			select {
			case <-g.historyChanged:
				wakeupCount++
			default:
			}
		}
	})
	return wakeupCount
}

func TestShortCatchUpWithItsTranscriptsStartsNoBackfill(t *testing.T) {
	require.Zero(t, countBackfillWakeups(t, 2, true))
	require.Zero(t, countBackfillWakeups(t, bulkRoundCount, true))
	require.Equal(t, appendedBatchCount, countBackfillWakeups(t, bulkRoundCount+1, true), "the oldest round of each batch was not checked")
}

func TestKnownCatchUpsWithoutTranscriptsResetTheBackoffOfTheBackfill(t *testing.T) {
	wakeupCount := countBackfillWakeups(t, 2, false)
	require.Positive(t, wakeupCount, "the first missing transcript must start a backfill")
	var violation error
	if wakeupCount > 1 {
		violation = fmt.Errorf("%d catch-ups reset the backoff %d times, expected once", appendedBatchCount, wakeupCount)
	}
	knownbug.ExpectFailure(t, "ST604", violation)
	knownbug.ExpectAtMost(t, "ST604", "the wakeup count with one round per attempt", countBackfillWakeups(t, 1, false), 0)
}
