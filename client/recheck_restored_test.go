package client_test

import (
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// These tests run the workloads of the postponed branch checks against nodes that send schema.MinRoundHeader.

// startNodeWithoutHistory passes each request for a round other than the latest to serveHistory.
func startNodeWithoutHistory(t *testing.T, network *apitest.Network, minRound uint64, serveHistory http.HandlerFunc) *apitest.Node {
	node := network.StartNode(t, newDishonestOptions("/v1/rounds", func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		if r.URL.Path == "/v1/rounds/latest" {
			honest.ServeHTTP(w, r)
		} else {
			serveHistory(w, r)
		}
	}))
	loadIntoCache(t, node, fmt.Sprint("/v1/prices/BTC-USD?round=", minRound))
	return node
}

func TestMinRoundHeaderExposesABranchWhoseCheckFails(t *testing.T) {
	t.Parallel()
	refuseWithCode := func(code string) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) {
			http.Error(w, `{"error":{"code":"`+code+`"}}`, http.StatusServiceUnavailable)
		}
	}
	for name, serveHistory := range map[string]http.HandlerFunc{
		"overloaded": refuseWithCode("overloaded"),
		"pruned":     refuseWithCode("pruned"),
		"hung":       func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
	} {
		for _, isHandover := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s isHandover %t", name, isHandover), func(t *testing.T) {
				t.Parallel()
				network, branch := newNetwork(5), newBranch(4, 5)
				if isHandover {
					network.HandOver(8, chaintest.NewPairs(3))
					branch.HandOver(8, chaintest.NewPairs(3))
				}
				branch.AddRounds(3)
				node := startNodeWithoutHistory(t, branch, network.Tip.Header.Round, serveHistory)
				oracle := newClient(t, branch, newOptionsWithCheckpoint(t, network), node.URL)

				_, err := oracle.GetLatestRound(newContext(t))
				require.Error(t, err)
				require.Equal(t, *network.Tip.Header, waitForFork(t, branch, node, oracle).Trusted.Header)
				require.Equal(t, *network.Tip.Header, oracle.Checkpoint().Header)
			})
		}
	}
}

func TestHungHistoryStopsNoReadWithAMatchingMinRoundHeader(t *testing.T) {
	t.Parallel()
	const maxConcurrentReads = 32
	network := newNetwork(2)
	options := newOptionsWithCheckpoint(t, network)
	options.RequestTimeout = time.Hour
	network.AddRounds(3)
	var requestCount atomic.Int32
	node := startNodeWithoutHistory(t, network, 2, func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/rounds" {
			requestCount.Add(1)
		}
		<-r.Context().Done()
	})
	oracle := newClient(t, network, options, node.URL)
	requireLatestRound(t, oracle, 5)

	var historyReads sync.WaitGroup
	t.Cleanup(historyReads.Wait)
	for range maxConcurrentReads {
		historyReads.Go(func() { _, _ = oracle.GetRounds(t.Context(), 1, 2) })
	}
	waitForRequestCount(t, &requestCount, maxConcurrentReads)

	subscription := oracle.SubscribeAfter(t.Context(), network.Tip.Header)
	defer subscription.Close()
	network.AddRounds(1)
	node.Sync(t)
	snapshot, err := subscription.Next(newContext(t))
	require.NoError(t, err)
	require.Equal(t, *network.Tip.Header, snapshot.Header)
	requireLatestRound(t, oracle, 6)
}

func TestRecentlyRetiredKeysThatContinueTheirChainProveAFork(t *testing.T) {
	t.Parallel()
	network, branch := newNetwork(1), newNetwork(9)
	network.HandOver(4, chaintest.NewPairs(3))
	network.AddRounds(2)
	oracle := newClient(t, network, newOptionsWithCheckpoint(t, network), startNode(t, branch).URL)

	var err error
	for ctx := newContext(t); !errors.Is(err, client.ErrFork); {
		require.NoError(t, ctx.Err())
		_, err = oracle.GetLatestRound(ctx)
		require.Error(t, err)
	}
	require.Equal(t, *network.Tip.Header, requireFork(t, network, err).Trusted.Header)
}
