package client_test

import (
	"iter"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
)

// truncateAndAcknowledge drops the last 5 rounds of network, as another goroutine of the program would notice and acknowledge.
func truncateAndAcknowledge(t *testing.T, network *truncatingNetwork, oracle *client.Client) {
	restart := network.truncate(5)
	_, err := oracle.GetLatestRound(t.Context())
	assert.NoError(t, err)
	assert.NoError(t, oracle.AcknowledgeTruncation(restart))
}

func iterateErrors[T any](items iter.Seq2[T, error]) iter.Seq[error] {
	return func(yield func(error) bool) { items(func(_ T, err error) bool { return yield(err) }) }
}

func TestIteratorEndsAtATruncationThatIsAcknowledgedDuringItsLoop(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ctx, from, to := t.Context(), getTime(14_500), getTime(19_500)
		query := client.CandleQuery{Pair: "BTC-USD", From: from, To: to, Interval: time.Second}
		network := newTruncatingNetwork(20)
		oracle := network.openClient(t, client.Options{})
		var iterators []func() (error, bool) //nolint:revive,staticcheck // The order is that of iter.Pull.
		for _, errs := range []iter.Seq[error]{
			iterateErrors(oracle.ReadPriceHistory(ctx, "BTC-USD", from, to)), iterateErrors(oracle.ReadCandles(ctx, query)),
			iterateErrors(oracle.ReadPriceHistoryByRound(ctx, "BTC-USD", 15, 22)),
		} {
			next, stop := iter.Pull(errs)
			defer stop()
			err, hasItem := next()
			require.True(t, hasItem)
			require.NoError(t, err)
			iterators = append(iterators, next)
		}
		synctest.Wait()
		truncateAndAcknowledge(t, network, oracle)
		for index, next := range iterators {
			err, _ := next()
			assert.Equal(t, &client.TruncatedError{BaseRound: 15, Restart: 21, LostRound: 20}, err, "iterator %d", index)
		}
		entries, err := collectRows(oracle.ReadPriceHistoryByRound(ctx, "BTC-USD", 15, 22))
		require.NoError(t, err)
		require.Len(t, entries, 3)
	})
}

func TestAverageHasNoDroppedRoundAfterATruncationDuringItsRead(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := newTruncatingNetwork(20)
		var oracle *client.Client
		truncateChain := sync.OnceFunc(func() { truncateAndAcknowledge(t, network, oracle) })
		options := client.Options{OnTruncation: func(*client.TruncatedError) {}}
		oracle = newMemoryClient(t, network.Network, options, func(request *http.Request) (*http.Response, error) {
			// The first page ends in the dropped round 18.
			if query := request.URL.Query(); query.Has("from_ms") {
				query.Set("limit", "5")
				request.URL.RawQuery = query.Encode()
			} else if parseParameter(request, "from") == 19 {
				truncateChain()
			}
			return network.serveRequest(request)
		})
		_, err := oracle.GetAverage(t.Context(), "BTC-USD", getTime(14_500), getTime(19_500))
		var gapErr *client.GapError
		require.ErrorAs(t, err, &gapErr)
		require.Equal(t, chain.GapUnknown, gapErr.Average.Gaps[0].Reason)
	})
}
