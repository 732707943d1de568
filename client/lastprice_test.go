package client_test

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

const firstPageRounds = 32

func requireStaleLastPrice(t *testing.T, oracle *client.Client, pair string, expectedRound int) {
	t.Helper()
	_, err := oracle.GetLastPrice(newContext(t), pair)
	var stale *client.StaleError
	require.ErrorAs(t, err, &stale)
	require.EqualValues(t, expectedRound, stale.Price.Round)
}

func TestEndpointCannotHideANewerStaleLastPrice(t *testing.T) {
	t.Parallel()
	network, unpriced := newNetwork(2), newConstantPrices(chain.NoPrice)
	unpriced.Round = 100
	network.AddRound(unpriced)
	hiding := startRewritingNode(t, network, "/v1/prices/", "/v1/prices/BTC-USD?round=1")
	_, err := newClient(t, network, client.Options{}, hiding).GetLastPrice(newContext(t), "BTC-USD")
	require.ErrorIs(t, err, client.ErrUnverifiable)
	require.ErrorContains(t, err, "round 2 has a newer price")
	requireStaleLastPrice(t, newClient(t, network, client.Options{}, hiding, startNode(t, network).URL), "BTC-USD", 2)
}

func TestDenialDoesNotConfirmACachedLastPrice(t *testing.T) {
	t.Parallel()
	network, unpriced := newNetwork(2), newConstantPrices(chain.NoPrice)
	unpriced.Round = 100
	network.AddRound(unpriced)
	hiding := startRewritingNode(t, network, "/v1/prices/", "/v1/prices/BTC-USD?round=1")
	oracle := newClient(t, network, client.Options{}, hiding, startDenyingNode(t, network))
	for range 2 {
		_, err := oracle.GetLastPrice(newContext(t), "BTC-USD")
		require.Error(t, err)
		require.NotErrorIs(t, err, client.ErrStale)
	}
}

func TestEndpointCannotHideThePriceOfALaterListing(t *testing.T) {
	t.Parallel()
	network, unpriced := newNetwork(1), newConstantPrices(chain.NoPrice)
	network.HandOver(0, []string{"BTC-USD"})
	network.HandOver(0, []string{"BTC-USD", "T1-USD"})
	network.HandOver(0, []string{"BTC-USD"})
	lastPricedRound := int(slices.Max(slices.Collect(maps.Keys(network.Rounds))))
	unpriced.Round = 100
	network.AddRound(unpriced)
	hiding := startRewritingNode(t, network, "/v1/prices/", "/v1/prices/T1-USD?round=1")
	requireStaleLastPrice(t, newClient(t, network, client.Options{}, hiding, startNode(t, network).URL), "T1-USD", lastPricedRound)
}

func TestProofOfALastPriceIsNotDownloadedAgain(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	network.HandOver(0, []string{"BTC-USD"})
	lastListedRound := int(slices.Max(slices.Collect(maps.Keys(network.Rounds))))
	for range client.MaxRangeRounds + 30 {
		network.AddRound(newConstantPrices(chain.NoPrice))
	}
	firstFrom, secondFrom := strconv.Itoa(lastListedRound+1), strconv.Itoa(lastListedRound+1+firstPageRounds)
	var refusedFrom atomic.Value
	url := startDishonestNode(t, network, "/v1/rounds", func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		if r.URL.Query().Get("from") == refusedFrom.Load() {
			http.Error(w, "", http.StatusServiceUnavailable)
			return
		}
		honest.ServeHTTP(w, r)
	})
	oracle := newClient(t, network, client.Options{}, url)

	refusedFrom.Store(secondFrom)
	_, err := oracle.GetLastPrice(newContext(t), "BTC-USD")
	require.ErrorIs(t, err, client.ErrUnavailable)
	// The rest of a term that does not list the pair needs no proof.
	requireStaleLastPrice(t, oracle, "T1-USD", lastListedRound)

	refusedFrom.Store(firstFrom)
	requireStaleLastPrice(t, oracle, "BTC-USD", lastListedRound)
}

// newUnpricedNetwork has a price in round 1, and none in the next 200 rounds.
func newUnpricedNetwork() *apitest.Network {
	network := newNetwork(1)
	for range 200 {
		network.AddRound(newConstantPrices(chain.NoPrice))
	}
	return network
}

func TestLongProofOfALastPriceIsNotHedgedAndStartsWithASmallPage(t *testing.T) {
	t.Parallel()
	network := newUnpricedNetwork()
	var requestCount atomic.Int32
	delayFirstPage := func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		if query := r.URL.Query(); query.Get("from") == strconv.Itoa(2+firstPageRounds) {
			requestCount.Add(1)
			assert.Equal(t, strconv.Itoa(firstPageRounds), query.Get("limit"))
			time.Sleep(300 * time.Millisecond)
		}
		honest.ServeHTTP(w, r)
	}
	oracle := newClient(t, network, client.Options{HedgeDelay: 10 * time.Millisecond, RequestTimeout: time.Minute},
		startDishonestNode(t, network, "/v1/rounds", delayFirstPage), startDishonestNode(t, network, "/v1/rounds", delayFirstPage))
	requireStaleLastPrice(t, oracle, "BTC-USD", 1)
	require.EqualValues(t, 1, requestCount.Load())
}

func TestDenialDoesNotHideALastPriceWhoseProofFails(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	for range 30 {
		network.AddRound(newConstantPrices(chain.NoPrice))
	}
	refusing := startDishonestNode(t, network, "/v1/rounds", func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		if r.URL.Query().Get("from") == "2" {
			http.Error(w, "", http.StatusServiceUnavailable)
			return
		}
		honest.ServeHTTP(w, r)
	})
	_, err := newClient(t, network, client.Options{}, startDenyingNode(t, network), refusing).GetLastPrice(newContext(t), "BTC-USD")
	require.ErrorIs(t, err, client.ErrUnavailable)
}

func startDenyingNode(t *testing.T, network *apitest.Network) string {
	return startDishonestNode(t, network, "/v1/prices/", func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		http.Error(w, `{"error":{"code":"never_priced"}}`, http.StatusNotFound)
	})
}

func TestLastPriceIsVerifiedAgainOnceItsCommitteeHasRetired(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	network.HandOver(0, []string{"BTC-USD"})
	network.AddRound(chaintest.Options{Round: 100})
	var isRefusing atomic.Bool
	node := network.StartNode(t, apitest.NodeOptions{Wrap: func(honest http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if isRefusing.Load() && r.URL.Query().Get("pairs") == "T1-USD" && r.URL.Query().Get("from") == "5" {
				http.Error(w, "", http.StatusServiceUnavailable)
				return
			}
			honest.ServeHTTP(w, r)
		})
	}})
	oracle := newClient(t, network, client.Options{}, node.URL)
	requireStaleLastPrice(t, oracle, "T1-USD", 4)

	network.HandOver(4, []string{"BTC-USD"})
	network.AddRound(chaintest.Options{Round: 200})
	node.Sync(t)
	isRefusing.Store(true)
	_, err := oracle.GetLastPrice(newContext(t), "T1-USD")
	require.ErrorIs(t, err, client.ErrUnavailable)
}

func TestDenialDoesNotHideAKnownLastPriceAfterAHandover(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	var isDenying atomic.Bool
	node := network.StartNode(t, apitest.NodeOptions{Wrap: func(honest http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if isDenying.Load() && r.URL.Query().Has("last_priced") {
				http.Error(w, `{"error":{"code":"never_priced"}}`, http.StatusNotFound)
				return
			}
			honest.ServeHTTP(w, r)
		})
	}})
	oracle := newClient(t, network, client.Options{}, node.URL)
	_, err := oracle.GetLastPrice(newContext(t), "T1-USD")
	require.NoError(t, err)

	network.HandOver(0, []string{"BTC-USD"})
	network.AddRound(chaintest.Options{Round: 100})
	node.Sync(t)
	isDenying.Store(true)
	_, err = oracle.GetLastPrice(newContext(t), "T1-USD")
	require.ErrorIs(t, err, client.ErrUnavailable)
}

func TestHungFirstPageOfAProofIsHedged(t *testing.T) {
	t.Parallel()
	require.NoError(t, readBesideHungPage(t, 2, 30*time.Second))
}

func TestKnownHungProofOfALastPriceOutlastsAShortDeadline(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "CL225", readBesideHungPage(t, 2+firstPageRounds, 4*time.Second))
}

// readBesideHungPage has two endpoints, and hangs the first request for the page from hungRound on.
func readBesideHungPage(t *testing.T, hungRound int, timeout time.Duration) error {
	var hasHung atomic.Bool
	network := newUnpricedNetwork()
	hangOnce := func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		if r.URL.Query().Get("from") == strconv.Itoa(hungRound) && !hasHung.Swap(true) {
			<-r.Context().Done()
			return
		}
		honest.ServeHTTP(w, r)
	}
	oracle := newClient(t, network, client.Options{HedgeDelay: 100 * time.Millisecond, RequestTimeout: time.Minute},
		startDishonestNode(t, network, "/v1/rounds", hangOnce), startDishonestNode(t, network, "/v1/rounds", hangOnce))
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	_, err := oracle.GetLastPrice(ctx, "BTC-USD")
	if errors.Is(err, client.ErrStale) {
		return nil
	}
	require.ErrorIs(t, err, context.DeadlineExceeded)
	return err
}

func TestShortProofsOfLastPricesRunConcurrently(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	for range 30 {
		network.AddRound(newConstantPrices(chain.NoPrice))
	}
	bothArrived := make(chan struct{})
	url := startDishonestNode(t, network, "/v1/rounds", func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		if r.URL.Query().Get("from") == "2" {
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
