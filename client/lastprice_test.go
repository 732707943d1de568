package client_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func requireStaleLastPrice(t *testing.T, oracle *client.Client, pair string, expectedRound int) {
	t.Helper()
	_, err := oracle.GetLastPrice(newContext(t), pair)
	var stale *client.StaleError
	require.ErrorAs(t, err, &stale)
	require.EqualValues(t, expectedRound, stale.Price.Round)
}

// newUnpricedNetwork has a price in round 1, and none in the next 200 rounds.
func newUnpricedNetwork() *apitest.Network {
	network := newNetwork(1)
	for range 200 {
		network.AddRound(newConstantPrices(chain.NoPrice))
	}
	return network
}

func startDenyingNode(t *testing.T, network *apitest.Network) string {
	return startDishonestNode(t, network, "/v1/prices/", func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		http.Error(w, `{"error":{"code":"never_priced"}}`, http.StatusNotFound)
	})
}

func TestLastPricesOfTwoPairsAreReadConcurrently(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	for range 30 {
		network.AddRound(newConstantPrices(chain.NoPrice))
	}
	bothArrived := make(chan struct{})
	url := startDishonestNode(t, network, "/v1/rounds", func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		if r.URL.Query().Get("from") == "1" {
			select {
			case bothArrived <- struct{}{}:
			case <-bothArrived:
			case <-r.Context().Done():
			}
		}
		honest.ServeHTTP(w, r)
	})
	oracle := newClient(t, network, client.Options{RequestTimeout: time.Minute}, url)
	var reads sync.WaitGroup
	for _, pair := range []string{"BTC-USD", "T1-USD"} {
		reads.Go(func() {
			_, err := oracle.GetLastPrice(newContext(t), pair)
			assert.ErrorIs(t, err, client.ErrStale)
		})
	}
	reads.Wait()
}

func TestLastPriceNeverRegresses(t *testing.T) {
	t.Parallel()
	network, ctx := newNetwork(5), newContext(t)
	network.AddRound(newConstantPrices(chain.NoPrice))
	var isReplaying atomic.Bool
	node := network.StartNode(t, apitest.NodeOptions{Wrap: func(honest http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if isReplaying.Load() && strings.HasPrefix(r.URL.Path, "/v1/prices/") {
				r = httptest.NewRequest(http.MethodGet, "/v1/prices/BTC-USD?round=3", nil)
			}
			honest.ServeHTTP(w, r)
		})
	}})
	isReplaying.Store(true)
	oracle := newClient(t, network, client.Options{}, node.URL)
	price, err := oracle.GetLastPrice(ctx, "BTC-USD")
	require.NoError(t, err)
	require.EqualValues(t, 5, price.Round, "a fresh result is proven")

	options := newConstantPrices(chain.NoPrice)
	options.Round = 100
	network.AddRound(options)
	node.Sync(t)
	var stale *client.StaleError
	_, err = oracle.GetLastPrice(ctx, "BTC-USD")
	require.ErrorAs(t, err, &stale)
	require.Equal(t, price, stale.Price)
}

func TestEndpointCannotHideOrDenyALastPrice(t *testing.T) {
	t.Parallel()
	runInEachFormat(t, func(network *apitest.Network) {
		network.AddRounds(2)
		for range 30 {
			network.AddRound(newConstantPrices(chain.NoPrice))
		}
	}, func(t *testing.T, network *apitest.Network) {
		hiding, denying := startRewritingNode(t, network, "/v1/prices/", "/v1/prices/BTC-USD?round=1"), startDenyingNode(t, network)
		for _, endpoints := range [][]string{{hiding}, {hiding, denying}, {denying, startNode(t, network).URL}} {
			oracle := newClient(t, network, client.Options{}, endpoints...)
			for range 2 {
				requireStaleLastPrice(t, oracle, "BTC-USD", 2)
			}
		}
		if !network.IsFormat1 {
			requireStaleLastPrice(t, newClient(t, network, client.Options{}, denying), "BTC-USD", 2)
		}

		replaying := startRewritingNode(t, network, "/v1/rounds", "/v1/rounds?pairs=BTC-USD&from=1&limit=1")
		refusing := startDishonestNode(t, network, "/v1/rounds", func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			if r.URL.Query().Has("from") {
				w.WriteHeader(http.StatusServiceUnavailable)
			} else {
				honest.ServeHTTP(w, r)
			}
		})
		_, err := newClient(t, network, client.Options{}, replaying, refusing).GetLastPrice(newContext(t), "BTC-USD")
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.NotErrorIs(t, err, client.ErrStale)
		require.NotErrorIs(t, err, client.ErrNoPrice)
	})
}

func TestLastPriceIsFoundAcrossListings(t *testing.T) {
	t.Parallel()
	var lastListedRound uint64
	runInEachFormat(t, func(network *apitest.Network) {
		network.HandOver(0, []string{"BTC-USD"})
		network.HandOver(0, []string{"BTC-USD", "T1-USD"})
		lastListedRound = network.HandOver(0, []string{"BTC-USD"}).Header.Round
		// The last listing of T2-USD has no price.
		network.HandOver(4, []string{"BTC-USD", "NEW-USD", "T2-USD"})
	}, func(t *testing.T, network *apitest.Network) {
		hiding := startRewritingNode(t, network, "/v1/prices/", "/v1/prices/T1-USD?round=1")
		oracle := newClient(t, network, newOptionsWithCheckpoint(t, network), startDenyingNode(t, network), hiding)
		if network.IsFormat1 {
			_, err := oracle.GetLastPrice(newContext(t), "T1-USD")
			require.ErrorContains(t, err, "no proof exists until the network publishes format 2")
			return
		}
		requireStaleLastPrice(t, oracle, "T1-USD", int(lastListedRound))
		requireStaleLastPrice(t, oracle, "T2-USD", 4)
		oracle = newClient(t, network, client.Options{}, startNode(t, network).URL)
		for pair, expectedErr := range map[string]error{"NEW-USD": client.ErrNoPrice, "NOPE-USD": client.ErrNotListed} {
			_, err := oracle.GetLastPrice(newContext(t), pair)
			require.ErrorIs(t, err, expectedErr)
		}
	})
}

func TestLastPriceIsNotDownloadedAgain(t *testing.T) {
	t.Parallel()
	runInEachFormat(t, func(network *apitest.Network) {
		network.AddRounds(1)
		for range client.MaxRangeRounds + 30 {
			network.AddRound(newConstantPrices(chain.NoPrice))
		}
	}, func(t *testing.T, network *apitest.Network) {
		var rangeCount atomic.Int32
		url := startDishonestNode(t, network, "/v1/rounds", func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			if r.URL.Query().Has("from") {
				rangeCount.Add(1)
			}
			honest.ServeHTTP(w, r)
		})
		oracle := newClient(t, network, client.Options{RequestTimeout: time.Minute}, url)
		requireStaleLastPrice(t, oracle, "BTC-USD", 1)
		if count := rangeCount.Swap(0); !network.IsFormat1 {
			require.EqualValues(t, 1, count)
		}
		requireStaleLastPrice(t, oracle, "BTC-USD", 1)
		// Without a history root, the client verifies the priced round again.
		require.Equal(t, map[bool]int32{true: 2}[network.IsFormat1], rangeCount.Load())
	})
}

func TestFailedSearchInFormat1KeepsItsProgress(t *testing.T) {
	t.Parallel()
	network := newFormat1Network(1)
	for range 100 {
		network.AddRound(newConstantPrices(chain.NoPrice))
	}
	// The pages start at the rounds 85, 21 and 1.
	var refusedFrom atomic.Value
	url := startDishonestNode(t, network, "/v1/rounds", func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		if r.URL.Query().Get("from") == refusedFrom.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		honest.ServeHTTP(w, r)
	})
	oracle := newClient(t, network, client.Options{}, url)
	refusedFrom.Store("21")
	_, err := oracle.GetLastPrice(newContext(t), "BTC-USD")
	require.ErrorIs(t, err, client.ErrUnavailable)
	refusedFrom.Store("85")
	requireStaleLastPrice(t, oracle, "BTC-USD", 1)
}

// Each requested round takes 125 ms of the link, as 32 rounds take 4 s.
func TestLastPricesOfAllPairsShareASlowLink(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := newUnpricedNetwork()
		var roundCount atomic.Uint64
		honest := newMemoryHost(network)
		host := honest.overridePath("/v1/rounds", func(request *http.Request) (*http.Response, error) {
			return honest.addLatency(time.Duration(roundCount.Add(parseParameter(request, "limit"))) * 125 * time.Millisecond)(request)
		})
		oracle := newMemoryClient(t, network, client.Options{HedgeDelay: client.DefaultHedgeDelay}, host, host, host)
		var reads sync.WaitGroup
		for _, pair := range chaintest.NewPairs(3) {
			reads.Go(func() {
				_, err := oracle.GetLastPrice(t.Context(), pair)
				assert.ErrorIs(t, err, client.ErrStale)
			})
		}
		reads.Wait()
		require.EqualValues(t, 3, roundCount.Load(), "one round for each pair")
	})
}

// The preferred endpoint passes its probes, and hangs on every past round.
func TestHungHistoryOfOneEndpointDelaysALastPriceByOneHedge(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := newUnpricedNetwork()
		honest := newMemoryHost(network)
		hung := honest.addLatency(90*time.Millisecond).overridePath("/v1/rounds", hangRequest)
		oracle := newMemoryClient(t, network, client.Options{HedgeDelay: client.DefaultHedgeDelay}, hung,
			honest.addLatency(50*time.Millisecond))
		for _, pair := range chaintest.NewPairs(3) {
			start := time.Now()
			requireStaleLastPrice(t, oracle, pair, 1)
			require.Less(t, time.Since(start), 2*client.DefaultHedgeDelay)
			time.Sleep(time.Second)
		}
	})
}

func TestLastPriceOfAPairThatNeverHadOneNeedsNoHistory(t *testing.T) {
	t.Parallel()
	network := newNetwork(0)
	for range 5 {
		network.AddRound(newConstantPrices(chain.NoPrice))
	}
	host := newMemoryHost(network).overridePath("/v1/prices/BTC-USD", refuseAsPruned)
	_, err := newMemoryClient(t, network, client.Options{}, host).GetLastPrice(newContext(t), "BTC-USD")
	require.ErrorIs(t, err, client.ErrNoPrice)
}

func TestLastPriceAdvancesAView(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := newNetwork(5)
		lagging := newHostUpToRound(network, 4)
		oracle := newMemoryClient(t, network, client.Options{}, newMemoryHost(network).overridePath("/v1/stream", lagging))
		view := oracle.OpenView(t.Context())
		defer view.Close()
		waitForRound(t, view, 3)
		_, err := oracle.GetPriceAt(t.Context(), "BTC-USD", 5)
		require.NoError(t, err)
		last, err := oracle.GetLastPrice(t.Context(), "BTC-USD")
		require.NoError(t, err)
		viewed, err := view.GetPrice("BTC-USD")
		require.NoError(t, err)
		require.Equal(t, last.Round, viewed.Round)
	})
}
