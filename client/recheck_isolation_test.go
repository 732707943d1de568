package client_test

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// startNodeWithHungHistory serves only the latest round. requestCount is the number of requests that it has left unanswered.
func startNodeWithHungHistory(t *testing.T, network *apitest.Network) (node *apitest.Node, requestCount *atomic.Int32) {
	requestCount = new(atomic.Int32)
	return network.StartNode(t, apitest.NodeOptions{WithoutMinRoundHeader: true, Wrap: func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !strings.HasPrefix(r.URL.Path, "/v1/rounds") || r.URL.Path == "/v1/rounds/latest" {
				next.ServeHTTP(w, r)
				return
			}
			requestCount.Add(1)
			<-r.Context().Done()
		})
	}}), requestCount
}

func waitForRequestCount(t *testing.T, requestCount *atomic.Int32, expectedCount int32) {
	t.Helper()
	require.Eventually(t, func() bool { return requestCount.Load() == expectedCount }, 10*time.Second, time.Millisecond)
}

func TestHistoryReadsAndBranchChecksLeaveAConnectionForTheLatestRound(t *testing.T) {
	t.Parallel()
	const maxConcurrentReads, checkCount = 32, 2
	network := newNetwork(2)
	options := newOptionsWithCheckpoint(t, network)
	options.RequestTimeout = time.Minute
	network.AddRounds(3)
	node, requestCount := startNodeWithHungHistory(t, network)
	oracle := newClient(t, network, options, node.URL)

	// The first read starts the branch check, and the second repeats it.
	requireLatestRound(t, oracle, 5)
	network.AddRounds(1)
	node.Sync(t)
	requireLatestRound(t, oracle, 6)
	waitForRequestCount(t, requestCount, checkCount)

	var historyReads sync.WaitGroup
	t.Cleanup(historyReads.Wait)
	for range maxConcurrentReads {
		historyReads.Go(func() { _, _ = oracle.GetRounds(t.Context(), 1, 2) })
	}
	waitForRequestCount(t, requestCount, checkCount+maxConcurrentReads)

	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	_, err := oracle.GetLatestRound(ctx)
	require.NoError(t, err)
}

func TestSubscriptionsShareOneRepeatedBranchCheck(t *testing.T) {
	t.Parallel()
	network := newNetwork(2)
	options := newOptionsWithCheckpoint(t, network)
	options.RequestTimeout = time.Hour
	network.AddRounds(3)
	node, requestCount := startNodeWithHungHistory(t, network)
	oracle := newClient(t, network, options, node.URL)
	requireLatestRound(t, oracle, 5)

	subscriptions := make([]*client.Subscription, 50)
	for index := range subscriptions {
		subscriptions[index] = oracle.SubscribeAfter(t.Context(), network.Tip.Header)
	}
	for range 5 {
		network.AddRounds(1)
		node.Sync(t)
		for _, subscription := range subscriptions {
			snapshot, err := subscription.Next(newContext(t))
			require.NoError(t, err)
			require.Equal(t, *network.Tip.Header, snapshot.Header)
		}
	}
	waitForRequestCount(t, requestCount, 2)

	for _, subscription := range subscriptions {
		subscription.Close()
	}
	closeResults := make(chan error, 1)
	go func() { closeResults <- oracle.Close() }()
	select {
	case err := <-closeResults:
		require.NoError(t, err)
	case <-newContext(t).Done():
		require.Fail(t, "Close waits for the hung checks")
	}
}

// The chain has two handovers and skipped rounds. The endpoint answers every postponed check with the same authentic round.
func TestAuthenticRoundOfAnotherHeightRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	network := newNetwork(2)
	network.HandOver(4, chaintest.NewPairs(3))
	network.AddRound(chaintest.Options{Round: network.Tip.Header.Round + 3})
	network.HandOver(8, chaintest.NewPairs(3))
	network.AddRounds(3)
	roundNumbers := slices.Sorted(maps.Keys(network.Rounds))

	var latest, answer atomic.Pointer[chain.Round]
	var answerCount atomic.Int32
	url := startDishonestNode(t, network, "/v1/rounds/", func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		switch round := answer.Load(); {
		case r.URL.Path == "/v1/rounds/latest":
			writeRounds(w, latest.Load())
		case round == nil:
			w.WriteHeader(http.StatusServiceUnavailable)
		default:
			answerCount.Add(1)
			writeRounds(w, round)
		}
	})
	// A newer header starts the postponed checks, and its invalid certificate keeps it newer. Its committee needs no handover.
	unverifiable := cloneRound(t, network.AddRound(chaintest.Options{}))
	unverifiable.Header.CommitteeHash = network.Genesis.Committee.Hash()

	for _, answerRound := range roundNumbers {
		answer.Store(nil)
		answerCount.Store(0)
		oracle := newClient(t, network, client.Options{RequestTimeout: time.Minute}, url)
		for _, round := range roundNumbers {
			latest.Store(network.Rounds[round])
			requireLatestRound(t, oracle, round)
			// This header skips rounds, and its check is refused.
			latest.Store(unverifiable)
			_, err := oracle.GetLatestRound(newContext(t))
			require.ErrorIs(t, err, client.ErrUnverifiable)
		}

		answer.Store(network.Rounds[answerRound])
		for ctx := newContext(t); int(answerCount.Load()) < len(roundNumbers)-1; {
			_, err := oracle.GetLatestRound(ctx)
			require.ErrorIs(t, err, client.ErrUnverifiable)
			require.NotErrorIs(t, err, client.ErrFork)
		}
		require.NoError(t, oracle.Close())
		latest.Store(network.Rounds[slices.Max(roundNumbers)])
		requireLatestRound(t, oracle, slices.Max(roundNumbers))
	}
}
