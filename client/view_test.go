package client_test

import (
	"context"
	"encoding/json"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestViewReportsAHaltAndResumes(t *testing.T) {
	t.Parallel()
	network, ctx := newNetwork(2), newContext(t)
	node := startNode(t, network)
	view := newClient(t, network, client.Options{}, node.URL).OpenView(ctx)
	require.EqualValues(t, 2, waitForRound(t, view, 0).Header.Round)
	price, err := view.GetPrice("t1/usd")
	require.NoError(t, err)
	require.Equal(t, network.Rounds[2].Results[1].Price.Value(), price.Value)

	// The second pass meets the caches, which a caller's changes must not reach.
	for range 2 {
		rate, err := view.GetRate("t1/usd")
		require.NoError(t, err)
		require.Equal(t, []chain.RateLeg{{Pair: "T1-USD", Price: price.Value}}, rate.Legs)
		require.Equal(t, price.Value, rate.Value)
		rate.Value, rate.Legs[0].Price = chain.Decimal{}, chain.Decimal{}
		respelled, err := view.GetPrice("t1/usd")
		require.NoError(t, err)
		require.Equal(t, price, respelled)
	}
	_, err = view.GetRate("T1-NOPE")
	require.ErrorIs(t, err, client.ErrNotListed)

	network.AdvanceClock(17 * time.Second)
	_, err = view.GetRate("T1-BTC")
	require.NoError(t, err)
	time.AfterFunc(20*time.Millisecond, func() { network.AdvanceClock(time.Millisecond) })
	_, waitErr := view.WaitForRound(ctx, 2)
	_, priceErr := view.GetPrice("T1-USD")
	_, rateErr := view.GetRate("T1-BTC")
	_, roundErr := view.GetLatestRound()
	for _, err := range []error{waitErr, priceErr, rateErr, roundErr} {
		require.ErrorIs(t, err, client.ErrStale)
	}

	network.AddRound(chaintest.Options{Round: 30})
	network.HandOver(4, chaintest.NewPairs(1))
	network.AddRounds(1)
	node.Sync(t)
	waitForRound(t, view, network.Tip.Header.Round-1)
	_, err = view.GetPrice("t1/usd")
	require.ErrorIs(t, err, client.ErrDelisted)

	view.Close()
	_, err = view.GetPrice("BTC-USD")
	require.ErrorIs(t, err, context.Canceled)
	_, err = view.WaitForRound(ctx, 0)
	require.ErrorIs(t, err, context.Canceled)
}

func TestViewWithoutARoundNamesTheCause(t *testing.T) {
	t.Parallel()
	network, ctx := newNetwork(1), newContext(t)
	node := startNode(t, network)
	node.Stop()
	view := newClient(t, network, client.Options{}, node.URL).OpenView(ctx)
	defer view.Close()
	_, err := view.WaitForRound(ctx, 0)
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		_, err := view.GetPrice("BTC-USD")
		require.ErrorContains(collect, err, node.URL)
	}, time.Minute, time.Millisecond)
}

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

func TestViewSkipsTheBacklogOfASlowEndpoint(t *testing.T) {
	t.Parallel()
	const roundInterval, timeout = 2800 * time.Millisecond, 30 * time.Second
	network, options := newProductionNetwork(), client.Options{CheckpointFile: filepath.Join(t.TempDir(), "checkpoint.json")}
	network.AddRounds(1)
	saveCheckpoint(t, network, options.CheckpointFile)
	network.AddRounds(120)
	dishonest := startDishonestNode(t, network, "/v1/stream", func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		from, _ := strconv.ParseUint(r.URL.Query().Get("from"), 10, 64)
		for number := max(from, 1); network.Rounds[number] != nil; number++ {
			writeRounds(w, network.Rounds[number])
			_ = http.NewResponseController(w).Flush()
			select {
			case <-time.After(roundInterval):
			case <-r.Context().Done():
				return
			}
		}
	})
	var failureCount atomic.Int64
	options.OnEndpointError = func(string, error) { failureCount.Add(1) }
	view := newClient(t, network, options, dishonest, startNode(t, network).URL).OpenView(t.Context())
	defer view.Close()
	_, err := view.GetLatestRound()
	for deadline := time.Now().Add(timeout); err != nil && time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		_, err = view.GetLatestRound()
	}
	require.NoError(t, err, "the second endpoint has the fresh round 121; %d endpoint errors in %s", failureCount.Load(), timeout)
}

func TestViewLeavesAnEndpointThatClaimsForksSlowly(t *testing.T) {
	t.Parallel()
	const responseDelay, timeout = client.DefaultRequestTimeout * 95 / 100, 3 * time.Minute
	network, options := newProductionNetwork(), client.Options{CheckpointFile: filepath.Join(t.TempDir(), "checkpoint.json")}
	network.AddRounds(3)
	saveCheckpoint(t, network, options.CheckpointFile)
	// No claim has a valid certificate. The unknown committee makes the client ask for handovers.
	stored := chain.NewCertifiedHeader(network.Rounds[3])
	stored.Height, stored.Round, stored.CommitteeHash = 200, 100, chain.Hash{1}
	conflicting := stored
	conflicting.Round++
	claims := schema.ForkList{Forks: slices.Repeat([]schema.Fork{{Stored: stored, Conflicting: conflicting}}, 4)}
	var requestCount atomic.Int64
	dishonest := startDishonestNode(t, network, "/v1/", func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		if r.URL.Path == "/v1/stream" {
			http.Error(w, `{"error":{"code":"fork","message":""}}`, http.StatusServiceUnavailable)
			return
		}
		requestCount.Add(1)
		select {
		case <-time.After(responseDelay):
		case <-r.Context().Done():
		}
		if r.URL.Path == "/v1/forks" {
			_ = json.NewEncoder(w).Encode(claims)
		} else {
			honest.ServeHTTP(w, r)
		}
	})
	view, start := newClient(t, network, options, dishonest, startNode(t, network).URL).OpenView(t.Context()), time.Now()
	defer view.Close()
	for _, err := view.GetLatestRound(); err != nil && time.Since(start) < timeout; _, err = view.GetLatestRound() {
		time.Sleep(10 * time.Millisecond)
	}
	require.Less(
		t,
		time.Since(start),
		3*client.DefaultRequestTimeout,
		"time until the failover, after %d requests to the first endpoint",
		requestCount.Load(),
	)
}

func TestRunningViewDoesNotWaitForTheTimeoutOfItsEndpoint(t *testing.T) {
	t.Parallel()
	network := newNetwork(2)
	honest := startNode(t, network)
	unverifiable := cloneRound(t, network.Rounds[2])
	unverifiable.Header.Round = 100
	unverifiable.Header.CommitteeHash = chain.Hash{1}

	// The stream's first round needs handovers, which never arrive.
	dishonest := startDishonestNode(t, network, "/v1/", func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		if r.URL.Path == "/v1/stream" {
			writeRounds(w, unverifiable)
			_ = http.NewResponseController(w).Flush()
		}
		<-r.Context().Done()
	})
	network.AdvanceClock(5 * time.Second)
	view := newClient(t, network, client.Options{RequestTimeout: time.Hour}, dishonest, honest.URL).OpenView(t.Context())
	defer view.Close()
	require.EqualValues(t, 2, waitForRound(t, view, 0).Header.Round)

	network.AddRounds(1)
	network.AdvanceClock(5 * time.Second)
	honest.Sync(t)
	require.EqualValues(t, 3, waitForRound(t, view, 2).Header.Round)
}

func TestViewResumesOnAGatewayThatRestartedFromALaterCheckpoint(t *testing.T) {
	t.Parallel()
	network := newNetwork(2)
	var replacement atomic.Pointer[http.Handler]
	url := startDishonestNode(t, network, "/", func(w http.ResponseWriter, r *http.Request, original http.Handler) {
		if handler := replacement.Load(); handler != nil {
			original = *handler
		}
		original.ServeHTTP(w, r)
	})
	view := newClient(t, network, client.Options{}, url).OpenView(newContext(t))
	defer view.Close()
	require.EqualValues(t, 2, waitForRound(t, view, 0).Header.Round)

	network.AddRounds(4)
	network.StartNode(t, apitest.NodeOptions{FirstRound: 5, Wrap: func(handler http.Handler) http.Handler {
		replacement.Store(&handler)
		return handler
	}}).Backfill(t)
	require.EqualValues(t, 6, waitForRound(t, view, 2).Header.Round)
}

func TestViewOnAHealthyEndpointStopsPolling(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := newLiveNetwork(30*time.Second, 6)
		var requestCount atomic.Int32
		view := newMemoryClient(t, network, client.Options{Now: time.Now}, newLiveHost(network, getNoDelay),
			func(request *http.Request) (*http.Response, error) {
				requestCount.Add(1)
				return refuseRequest(request)
			}).OpenView(t.Context())
		defer view.Close()
		time.Sleep(40 * time.Second)
		requestCount.Store(0)
		time.Sleep(100 * time.Second)
		require.Zero(t, requestCount.Load())
	})
}

func TestNewViewsAndSubscriptionsSkipTheSupersededRoundOfLaggingEndpoints(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network, ctx := newProductionNetwork(), t.Context()
		network.AddRounds(3)
		lagging := newHostUpToRound(network, 1)
		oracle := newMemoryClient(t, network, client.Options{}, lagging, lagging, newMemoryHost(network).addLatency(100*time.Millisecond))
		view, subscription := oracle.OpenView(ctx), oracle.Subscribe(ctx, 0)
		defer view.Close()
		defer subscription.Close()
		checkRound := func(snapshot *client.Snapshot, err error) {
			if assert.NoError(t, err) {
				assert.EqualValues(t, 3, snapshot.Header.Round)
			}
		}
		var reads sync.WaitGroup
		reads.Go(func() { checkRound(view.WaitForRound(ctx, 0)) })
		reads.Go(func() { checkRound(subscription.Next(ctx)) })
		reads.Wait()
	})
}
