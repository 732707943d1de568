package api

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// newServerWithRounds returns a server without a listener, whose store has roundCount rounds of pairCount pairs.
func newServerWithRounds(t *testing.T, limits Limits, pairCount, roundCount int) *Server {
	builder := chaintest.NewBuilder(4, pairCount, 1000)
	roundStore, err := store.Open(t.TempDir(), store.Options{Genesis: builder.Tip.Genesis})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, roundStore.Close()) })
	require.NoError(t, roundStore.Append(builder.ExtendWithoutTranscripts(roundCount)...))
	server, err := New(Options{Genesis: builder.Tip.Genesis, Store: roundStore, Limits: limits, Status: func() Status { return Status{} }})
	require.NoError(t, err)
	return server
}

func TestKnownSubscribersAtRecentRoundsEvictEachOther(t *testing.T) {
	const pairCount, roundCount = 4000, 8
	server := newServerWithRounds(t, NewGatewayLimits(), pairCount, roundCount)
	// countRepeatedReads loads the recent rounds from firstRound on twice, as two groups of subscribers do.
	countRepeatedReads := func(firstRound uint64) (readCount int) {
		loaded := map[uint64]*encodedRound{}
		for range 2 {
			for number := firstRound; number <= roundCount; number++ {
				if !server.isRecent(number) {
					continue
				}
				round, err := server.rounds.loadAtOrAfter(number)
				require.NoError(t, err)
				if loaded[number] != nil && loaded[number] != round {
					readCount++
				}
				loaded[number] = round
			}
		}
		return readCount
	}
	var violation error
	if readCount := countRepeatedReads(1); readCount > 0 {
		violation = fmt.Errorf("%d of %d recent rounds were read from the store again, expected 0", readCount, roundCount)
	}
	knownbug.ExpectFailure(t, "ST601", violation)
	knownbug.ExpectAtMost(t, "ST601", "the repeated read count of the last 7 rounds", countRepeatedReads(2), 0)
}

// countConcurrentBulkRequests returns how many history requests a validator admits before it refuses one.
func countConcurrentBulkRequests(t *testing.T, pairCount int) (requestCount int) {
	synctest.Test(t, func(t *testing.T) {
		server := newServerWithRounds(t, NewValidatorLimits(), pairCount, 1)
		for ; requestCount < server.options.Limits.MaxBulkRequests; requestCount++ {
			release, err := server.acquireBulkSlots(t.Context())
			if err != nil {
				require.ErrorContains(t, err, "concurrent bulk requests")
				return
			}
			t.Cleanup(release)
		}
	})
	return requestCount
}

// A gateway requests rounds and transcripts concurrently, so its backfill needs two requests.
func TestKnownOneHistoryRequestTakesAllSlotsOfAValidator(t *testing.T) {
	requestCount := countConcurrentBulkRequests(t, 3200)
	require.Positive(t, requestCount)
	var violation error
	if requestCount < 2 {
		violation = fmt.Errorf("a validator with 3200 pairs admits %d history request, expected 2", requestCount)
	}
	knownbug.ExpectFailure(t, "ST603", violation)
	knownbug.ExpectAtMost(t, "ST603", "the refused count of 2 requests at 1600 pairs", 2-countConcurrentBulkRequests(t, 1600), 0)
}
