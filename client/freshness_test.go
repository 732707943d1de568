package client_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestViewIsNotBehindALatestReadOfItsClient(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := newNetwork(4)
		host := newMemoryHost(network).overridePath("/v1/stream", newHostUpToRound(network, 3))
		oracle := newMemoryClient(t, network, client.Options{}, host)
		view := oracle.OpenView(t.Context())
		defer view.Close()
		require.EqualValues(t, 3, waitForRound(t, view, 0).Header.Round)
		requireLatestRound(t, oracle, 4)
		price, err := view.GetPrice("BTC-USD")
		require.NoError(t, err)
		require.EqualValues(t, 4, price.Round)
	})
}

func TestWaitForRoundReturnsNoSupersededRound(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := newNetwork(4)
		host := newHostUpToRound(network, 3).overridePath("/v1/rounds", newMemoryHost(network))
		oracle := newMemoryClient(t, network, client.Options{}, host)
		view := oracle.OpenView(t.Context())
		defer view.Close()
		waitForRound(t, view, 0)
		_, err := oracle.GetPriceHistory(t.Context(), "BTC-USD", 4, 1)
		require.NoError(t, err)
		_, err = view.WaitForRound(t.Context(), 0)
		require.ErrorIs(t, err, client.ErrUnavailable)
	})
}

// A quorum whose clocks were an hour ahead has published round 3600.
func TestRoundThatWasVerifiedEarlyIsStaleAtItsSampleTime(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	options := newOptionsWithCheckpoint(t, network)
	network.AddRound(chaintest.Options{Round: 3600})
	network.AdvanceClock(-time.Hour)
	running := newMemoryClient(t, network, options, newMemoryHost(network))
	_, err := running.GetPrice(t.Context(), "BTC-USD")
	require.ErrorIs(t, err, client.ErrFuture)
	require.NoError(t, running.Close())

	network.AdvanceClock(time.Hour)
	for _, oracle := range []*client.Client{running, newMemoryClient(t, network, options, newMemoryHost(network))} {
		var stale *client.StaleError
		_, err = oracle.GetPrice(t.Context(), "BTC-USD")
		require.ErrorAs(t, err, &stale)
		require.Equal(t, time.Hour, stale.Age)
	}

	network.AddRounds(1)
	_, err = newMemoryClient(t, network, options, newMemoryHost(network)).GetPrice(t.Context(), "BTC-USD")
	require.NoError(t, err)
}

func TestRecentAverageThatBecomesStaleDuringTheReadFails(t *testing.T) {
	t.Parallel()
	network := newNetwork(5)
	host := newMemoryHost(network)
	slow := host.overridePath("/v1/rounds", func(request *http.Request) (*http.Response, error) {
		network.AdvanceClock(time.Minute)
		return host(request)
	})
	_, err := newMemoryClient(t, network, client.Options{}, slow).GetRecentAverage(t.Context(), "BTC-USD", 3*time.Second)
	require.ErrorIs(t, err, client.ErrStale)
}

func TestReadOfAPublishedRoundDoesNotShareAnEarlierRefusal(t *testing.T) {
	t.Parallel()
	// The second delay ends between the last poll and the timeout of the hung endpoint.
	for _, delay := range []time.Duration{time.Second, 5100 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			network := newNetwork(4)
			var latestRound atomic.Uint64
			latestRound.Store(3)
			host := func(request *http.Request) (*http.Response, error) {
				return newHostUpToRound(network, latestRound.Load())(request)
			}
			oracle := newMemoryClient(t, network, client.Options{RequestTimeout: 5200 * time.Millisecond}, host, hangRequest)
			go func() { _, _ = oracle.GetRound(t.Context(), 4) }()
			time.Sleep(delay)
			latestRound.Store(4)
			start := time.Now()
			_, err := oracle.GetRound(t.Context(), 4)
			require.NoError(t, err)
			require.LessOrEqual(t, time.Since(start), client.DefaultHedgeDelay)
		})
	}
}

func TestLatestReadAsksOtherEndpointsForAnOverdueRound(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := newProductionNetwork()
		network.AddRounds(3)
		oracle := newMemoryClient(t, network, client.Options{}, newHostUpToRound(network, 1), hangRequest, newMemoryHost(network))
		start := time.Now()
		requireLatestRound(t, oracle, 3)
		require.LessOrEqual(t, time.Since(start), client.DefaultHedgeDelay)
	})
}

func TestReadAfterAHaltDoesNotShareAnEarlierStaleAnswer(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := newNetwork(1)
		network.AddRound(chaintest.Options{Round: 60})
		var latestRound atomic.Uint64
		latestRound.Store(1)
		oracle := newMemoryClient(t, network, client.Options{}, func(request *http.Request) (*http.Response, error) {
			defer time.Sleep(roundTrip)
			return newHostUpToRound(network, latestRound.Load())(request)
		})
		go func() { _, _ = oracle.GetLatestRound(t.Context()) }()
		synctest.Wait()
		latestRound.Store(60)
		requireLatestRound(t, oracle, 60)
	})
}
