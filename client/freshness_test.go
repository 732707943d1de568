package client_test

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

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

func TestStaleValuesArriveOnlyInsideTheError(t *testing.T) {
	t.Parallel()
	network, ctx := newNetwork(1), newContext(t)
	// This endpoint never flags an answer as stale.
	oracle := newClient(t, network, client.Options{}, startRoundsNode(t, network, "/v1/rounds/latest", network.Rounds[1]))
	kept, err := oracle.GetLatestRound(ctx)
	require.NoError(t, err)
	network.AdvanceClock(18 * time.Second)
	require.ErrorIs(t, kept.CheckAge(), client.ErrStale)

	var stale *client.StaleError
	snapshot, err := oracle.GetLatestRound(ctx)
	require.Nil(t, snapshot)
	require.ErrorAs(t, err, &stale)
	require.Equal(t, []any{network.Rounds[1], 18 * time.Second}, []any{stale.Snapshot.WireRound(), stale.Age})
	getKeptPrice := func(_ context.Context, pair string) (*client.Price, error) { return kept.GetPrice(pair) }
	for _, getPrice := range []func(context.Context, string) (*client.Price, error){oracle.GetPrice, oracle.GetLastPrice, getKeptPrice} {
		price, err := getPrice(ctx, "BTC-USD")
		require.Nil(t, price)
		require.ErrorAs(t, err, &stale)
		require.Equal(t, network.Rounds[1].Results[0].Price.Value(), stale.Price.Value)
	}
	_, err = oracle.GetRate(ctx, "BTC-T1")
	require.ErrorIs(t, err, client.ErrStale)
	_, err = oracle.GetPriceAt(ctx, "BTC-USD", 1)
	require.NoError(t, err)
	_, err = kept.GetHistoricalPrice("BTC-USD")
	require.NoError(t, err)
}

func TestSlowClockCannotAcceptAnOldPrice(t *testing.T) {
	t.Parallel()
	network, ctx := newNetwork(1), newContext(t)
	network.AddRound(chaintest.Options{Round: 3600})
	oracle := newClient(t, network, client.Options{}, startNode(t, network).URL)
	network.AdvanceClock(-16 * time.Second)
	_, err := oracle.GetPrice(ctx, "BTC-USD")
	require.NoError(t, err, "one period plus the skew is tolerated")
	network.AdvanceClock(-time.Millisecond)
	for _, getPrice := range []func(context.Context, string) (*client.Price, error){oracle.GetPrice, oracle.GetLastPrice} {
		_, err = getPrice(ctx, "BTC-USD")
		require.ErrorIs(t, err, client.ErrFuture)
		require.ErrorIs(t, err, client.ErrStale)
	}
}

// A released validator set can certify an hour-old sample with a current timestamp.
func TestLateTimestampDoesNotRefreshAnOldRound(t *testing.T) {
	t.Parallel()
	network := newNetwork(2)
	round := network.Rounds[2]
	round.Header.TimestampMs += time.Hour.Milliseconds()
	round.Certificate = network.Certify(&round.Header, chain.Finalize, 4)
	network.AdvanceClock(time.Hour)
	_, err := newClient(t, network, client.Options{}, startRoundsNode(t, network, "/v1/rounds", round)).GetPrice(newContext(t), "BTC-USD")
	var stale *client.StaleError
	require.ErrorAs(t, err, &stale)
	require.Equal(t, time.Hour, stale.Age)
	require.Equal(t, network.Genesis.SampleTimeMs(2), stale.Price.TimestampMs)
}

func TestStaleRoundWithoutAPriceIsStale(t *testing.T) {
	t.Parallel()
	network, ctx := newNetwork(0), newContext(t)
	unpriced := newConstantPrices(chain.NoPrice)
	network.AddRound(unpriced)
	unpriced.Round = 100
	network.AddRound(unpriced)
	network.AdvanceClock(time.Minute)
	oracle := newClient(t, network, client.Options{}, startNode(t, network).URL)

	_, atTimeErr := oracle.GetPriceAtTime(ctx, "BTC-USD", getTime(50_000))
	_, priceErr := oracle.GetPrice(ctx, "BTC-USD")
	_, unlistedErr := oracle.GetPrice(ctx, "NOPE-USD")
	_, rateErr := oracle.GetRate(ctx, "BTC-T1")
	for _, err := range []error{atTimeErr, priceErr, unlistedErr, rateErr} {
		var stale *client.StaleError
		require.ErrorAs(t, err, &stale)
		require.Nil(t, stale.Price)
		require.NotErrorIs(t, err, client.ErrNoPrice)
	}
}

func TestLatestValueNeverRegresses(t *testing.T) {
	t.Parallel()
	network, ctx := newNetwork(1), newContext(t)
	lagging := startNode(t, network)
	network.AddRounds(1)
	current := startNode(t, network)
	oracle := newClient(t, network, client.Options{}, current.URL, lagging.URL)
	_, err := oracle.GetLatestRound(ctx)
	require.NoError(t, err)
	current.Stop()
	_, err = oracle.GetLatestRound(ctx)
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.ErrorContains(t, err, "behind")
	lagging.Sync(t)
	_, err = oracle.GetPrice(ctx, "BTC-USD")
	require.NoError(t, err)
}

func TestLatestRoundIsNotOlderThanASubscriptionBeyondTheCheckpoint(t *testing.T) {
	t.Parallel()
	network, ctx := newNetwork(1), newContext(t)
	network.HandOver(4, chaintest.NewPairs(3))
	parent := network.AddRound(chaintest.Options{})
	newest := network.AddRound(chaintest.Options{})
	oracle := newClient(t, network, client.Options{}, startRoundsNode(t, network, "/v1/rounds/latest", parent), startNode(t, network).URL)
	subscription := oracle.SubscribeAfter(ctx, &parent.Header)
	defer subscription.Close()
	_, err := subscription.Next(ctx)
	require.NoError(t, err)
	latest, err := oracle.GetLatestRound(ctx)
	require.NoError(t, err)
	require.Equal(t, newest.Header.Round, latest.Header.Round)
}

// Each request takes 2 s of a network whose rounds are stale after 17 s.
func TestSlowFirstReadReturnsACurrentRound(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := apitest.NewNetwork(4, 3, time.Now().Add(-50*time.Second))
		for index := range 12 {
			network.HandOver(index+1, chaintest.NewPairs(3))
		}
		network.AddRounds(200)
		host, start := newLiveHost(network, getNoDelay).addLatency(2*time.Second), time.Now()
		_, err := newMemoryClient(t, network, client.Options{Now: time.Now, RequestTimeout: time.Hour}, host).GetPrice(t.Context(),
			"BTC-USD")
		require.NoError(t, err)
		require.Greater(t, time.Since(start).Milliseconds(), network.Genesis.MaxPriceAgeMs())
	})
}
