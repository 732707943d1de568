package client_test

import (
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

// rangeReaders read the rounds from 1 to lastRound through each method that sends pages.
var rangeReaders = map[string]func(t *testing.T, oracle *client.Client, network *apitest.Network, lastRound uint64) error{
	"history": func(t *testing.T, oracle *client.Client, network *apitest.Network, lastRound uint64) error {
		nextRound := uint64(1)
		for entry, err := range oracle.ReadPriceHistoryByRound(t.Context(), "BTC-USD", 1, lastRound) {
			if err != nil {
				return err
			}
			require.Equal(t, nextRound, entry.Round)
			require.Equal(t, network.Rounds[nextRound].Results[0].Price.String(), entry.Price.Value.String())
			nextRound++
		}
		require.Equal(t, lastRound+1, nextRound)
		return nil
	},
	"average": func(t *testing.T, oracle *client.Client, network *apitest.Network, lastRound uint64) error {
		from, to := network.Rounds[1].Header.TimestampMs, network.Rounds[lastRound].Header.TimestampMs
		_, err := oracle.GetAverage(t.Context(), "BTC-USD", time.UnixMilli(from), time.UnixMilli(to))
		return err
	},
	"rounds": func(t *testing.T, oracle *client.Client, _ *apitest.Network, lastRound uint64) error {
		_, err := oracle.GetRounds(t.Context(), 1, int(lastRound))
		return err
	},
}

// newSlowClient has one endpoint that needs delayPerRound for each round of a range. listLimits returns the limits of those requests.
func newSlowClient(t *testing.T, network *apitest.Network, delayPerRound time.Duration) (_ *client.Client, listLimits func() []uint64) {
	var mutex sync.Mutex
	var limits []uint64
	host := newMemoryHost(network)
	oracle := newMemoryClient(t, network, client.Options{}, func(request *http.Request) (*http.Response, error) {
		if limit := parseParameter(request, "limit"); request.URL.Path == "/v1/rounds" {
			mutex.Lock()
			limits = append(limits, limit)
			mutex.Unlock()
			if !ctxtime.Sleep(request.Context(), time.Duration(min(limit, uint64(len(network.Rounds))))*delayPerRound) {
				return nil, request.Context().Err()
			}
		}
		return host(request)
	})
	return oracle, func() []uint64 {
		mutex.Lock()
		defer mutex.Unlock()
		return limits
	}
}

func TestHistoryPageShrinksOnceAfterATimeout(t *testing.T) {
	const roundCount = 130
	network := newNetwork(roundCount)
	for name, readRange := range rangeReaders {
		synctest.Test(t, func(t *testing.T) {
			// The whole range exceeds the request timeout of 5 s, and an eighth of the largest page does not.
			oracle, _ := newSlowClient(t, network, 39*time.Millisecond)
			require.NoError(t, readRange(t, oracle, network, roundCount), name)

			oracle, listLimits := newSlowClient(t, network, time.Hour)
			require.ErrorIs(t, readRange(t, oracle, network, roundCount), client.ErrUnavailable, name)
			require.Len(t, listLimits(), 2, name)
		})
	}
}

func TestHistoryPageHasFewerRoundsWithManyPairs(t *testing.T) {
	network := apitest.NewNetwork(4, 16384, genesisTime)
	network.AddRounds(1)
	synctest.Test(t, func(t *testing.T) {
		oracle, listLimits := newSlowClient(t, network, 0)
		_, err := oracle.GetPriceHistory(t.Context(), "BTC-USD", 1, client.MaxRangeRounds)
		require.NoError(t, err)
		_, err = oracle.GetRounds(t.Context(), 1, client.MaxRangeRounds)
		require.NoError(t, err)
		from := time.UnixMilli(network.Tip.Header.TimestampMs)
		_, err = oracle.GetAverage(t.Context(), "BTC-USD", from, from.Add(time.Hour))
		require.ErrorIs(t, err, client.ErrNotPublished)
		require.Equal(t, []uint64{64, 64, 64}, listLimits()[:3])
	})
}

func TestPriceHistoryHasNoDroppedRoundAfterATruncationBetweenItsPages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundCount, droppedCount, limit = 20, 5, 24
		network := newTruncatingNetwork(roundCount)
		var oracle *client.Client
		truncateChain := sync.OnceFunc(func() {
			restart := network.truncate(droppedCount)
			_, err := oracle.GetLatestRound(t.Context())
			assert.NoError(t, err)
			assert.NoError(t, oracle.AcknowledgeTruncation(restart))
		})
		options := client.Options{OnTruncation: func(*client.TruncatedError) {}}
		oracle = newMemoryClient(t, network.Network, options, func(request *http.Request) (*http.Response, error) {
			// The timeout lowers the page to 3 rounds, so the pages before round 19 hold 3 dropped rounds.
			if parseParameter(request, "limit") == limit {
				<-request.Context().Done()
				return nil, request.Context().Err()
			} else if parseParameter(request, "from") == 19 {
				truncateChain()
			}
			return network.serveRequest(request)
		})
		entries, err := oracle.GetPriceHistory(t.Context(), "BTC-USD", 1, limit)
		require.NoError(t, err)
		var numbers []uint64
		for _, entry := range entries {
			numbers = append(numbers, entry.Round)
		}
		require.Equal(t, []uint64{14, 15, 21, 22}, numbers[13:])
	})
}
