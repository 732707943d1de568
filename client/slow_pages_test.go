package client_test

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// In virtual time, the whole range exceeds the request timeout of 5 s, as 1,000 rounds of 16,384 pairs do at a validator.
func TestKnownHistoryPageDoesNotShrinkAfterATimeout(t *testing.T) {
	const roundCount, delayPerRound = 20, 400 * time.Millisecond
	network := newNetwork(roundCount)
	synctest.Test(t, func(t *testing.T) {
		var rangeRequestCount atomic.Int64
		host := newMemoryHost(network)
		oracle := newMemoryClient(t, network, client.Options{}, func(request *http.Request) (*http.Response, error) {
			if request.URL.Path == "/v1/rounds" {
				rangeRequestCount.Add(1)
				if !ctxtime.Sleep(request.Context(), time.Duration(parseParameter(request, "limit"))*delayPerRound) {
					return nil, request.Context().Err()
				}
			}
			return host(request)
		})
		countEntries := func(lastRound uint64) (entryCount int, _ error) {
			for _, err := range oracle.ReadPriceHistoryByRound(t.Context(), "BTC-USD", 1, lastRound) {
				if err != nil {
					return entryCount, err
				}
				entryCount++
			}
			return entryCount, nil
		}
		entryCount, err := countEntries(roundCount / 2)
		require.NoError(t, err)
		require.Equal(t, roundCount/2, entryCount)

		rangeRequestCount.Store(0)
		var violation error
		if entryCount, err = countEntries(roundCount); err != nil {
			require.ErrorIs(t, err, client.ErrUnavailable)
			violation = fmt.Errorf("the history ended after %d of %d rounds: %w", entryCount, roundCount, err)
		}
		knownbug.ExpectFailure(t, "ST602", violation)
		knownbug.ExpectAtMost(t, "ST602", "the range request count", rangeRequestCount.Load(), 1)
	})
}
