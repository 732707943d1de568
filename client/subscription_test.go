package client_test

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestSubscriptionSurvivesStoppedAndSilentEndpoints(t *testing.T) {
	t.Parallel()
	network := newNetwork(3)
	first, second, third := startNode(t, network), startNode(t, network), startNode(t, network)
	subscription := newClient(t, network, client.Options{}, first.URL, second.URL, third.URL).Subscribe(t.Context(), 0)
	defer subscription.Close()
	requireRoundsFrom(t, network, subscription, 3)

	first.Stop()
	network.HandOver(4, chaintest.NewPairs(2))
	second.Sync(t)
	next := network.Tip.Header.Round + 1
	requireRoundsFrom(t, network, subscription, 4)

	network.AddRound(chaintest.Options{Round: 20})
	network.HandOver(8, chaintest.NewPairs(5))
	network.AddRounds(2)
	third.Sync(t)
	requireRoundsFrom(t, network, subscription, next)
}

func TestSilenceBeforeGenesisIsNotReported(t *testing.T) {
	t.Parallel()
	network := newNetwork(0)
	network.AdvanceClock(-time.Hour)
	var connectionCount, errorCount atomic.Int64
	url := startDishonestNode(t, network, "/v1/stream", func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		connectionCount.Add(1)
		honest.ServeHTTP(w, r)
	})
	subscription := newClient(
		t,
		network,
		client.Options{OnEndpointError: func(string, error) { errorCount.Add(1) }},
		url,
	).Subscribe(
		t.Context(),
		0,
	)
	defer subscription.Close()
	require.Eventually(t, func() bool { return connectionCount.Load() > 1 }, time.Minute, 10*time.Millisecond)
	require.Zero(t, errorCount.Load())
	network.AdvanceClock(2 * time.Hour)
	require.Eventually(t, func() bool { return errorCount.Load() > 0 }, time.Minute, 10*time.Millisecond)
}

func TestSubscriptionResumesAfterCutsAtAnyByte(t *testing.T) {
	t.Parallel()
	network := newNetwork(10)
	network.HandOver(4, chaintest.NewPairs(3))
	network.AddRounds(20)
	var connectionCount atomic.Int64
	url := startDishonestNode(t, network, "/v1/stream", func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		honest.ServeHTTP(&truncatingWriter{w, int(connectionCount.Add(1) * 337 % 1500)}, r)
	})
	subscription := newClient(t, network, client.Options{}, url).Subscribe(t.Context(), 2)
	defer subscription.Close()
	requireRoundsFrom(t, network, subscription, 2)
	require.Greater(t, connectionCount.Load(), int64(10))
}

type truncatingWriter struct {
	http.ResponseWriter
	remainingBytes int
}

func (w *truncatingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *truncatingWriter) Write(data []byte) (int, error) {
	count, err := w.ResponseWriter.Write(data[:min(len(data), w.remainingBytes)])
	if w.remainingBytes -= count; count < len(data) {
		return count, http.ErrAbortHandler
	}
	return count, err
}

func TestSubscriptionLeavesDishonestEndpoints(t *testing.T) {
	t.Parallel()
	network := newNetwork(4)
	rounds, forged := network.Rounds, cloneRound(t, network.Rounds[2])
	alterPrice(forged)
	heartbeatsOnly := startDishonestNode(t, network, "/v1/stream", func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		for ; r.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			_, _ = w.Write(schema.AppendFrame(nil, schema.FrameHeartbeat, nil))
			_ = http.NewResponseController(w).Flush()
		}
	})
	for url, expected := range map[string]error{
		startRoundsNode(t, network, "/v1/stream", rounds[2]):            client.ErrUnverifiable,
		startRoundsNode(t, network, "/v1/stream", rounds[1], rounds[3]): client.ErrUnverifiable,
		startRoundsNode(t, network, "/v1/stream", rounds[1], rounds[1]): client.ErrUnverifiable,
		startRoundsNode(t, network, "/v1/stream", rounds[1], forged):    client.ErrUnverifiable,
		heartbeatsOnly: client.ErrUnavailable,
	} {
		var failures []error
		options := client.Options{OnEndpointError: func(_ string, err error) { failures = append(failures, err) }}
		subscription := newClient(t, network, options, url, startNode(t, network).URL).Subscribe(t.Context(), 1)
		requireRoundsFrom(t, network, subscription, 1)
		subscription.Close()
		require.ErrorIs(t, failures[0], expected)
	}
}

func TestSubscriptionLeavesAnEndpointThatKeepsItStale(t *testing.T) {
	t.Parallel()
	network := newNetwork(40)
	slow := startDishonestNode(t, network, "/v1/stream", func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		for number := uint64(1); number <= 40 && r.Context().Err() == nil; number++ {
			time.Sleep(700 * time.Millisecond)
			_, _ = w.Write(schema.AppendFrame(nil, schema.FrameRound, network.Rounds[number].Encode()))
			_ = http.NewResponseController(w).Flush()
		}
	})
	var failed []string
	options := client.Options{
		RequestTimeout:  time.Second,
		OnEndpointError: func(endpoint string, _ error) { failed = append(failed, endpoint) },
	}
	subscription := newClient(t, network, options, slow, startNode(t, network).URL).Subscribe(t.Context(), 1)
	requireRoundsFrom(t, network, subscription, 1)
	subscription.Close()
	require.Contains(t, failed, slow)
}

func TestNextReportsStaleRoundsAndContinues(t *testing.T) {
	t.Parallel()
	network, ctx := newNetwork(1), newContext(t)
	options := newConstantPrices(chain.MinPrice)
	options.Round = 100
	network.AddRound(options)
	subscription := newClient(t, network, client.Options{}, startNode(t, network).URL).Subscribe(ctx, 1)
	var stale *client.StaleError
	_, err := subscription.Next(ctx)
	require.ErrorAs(t, err, &stale)
	require.Equal(t, network.Rounds[1], stale.Snapshot.WireRound())
	snapshot, err := subscription.Next(ctx)
	require.NoError(t, err)
	require.Equal(t, network.Rounds[100], snapshot.WireRound())

	expired, cancel := context.WithTimeout(ctx, time.Millisecond)
	defer cancel()
	_, err = subscription.Next(expired)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	subscription.Close()
	_, err = subscription.Next(ctx)
	require.ErrorIs(t, err, context.Canceled)
}

func TestSubscribeAfterDeliversOnlySuccessorsOfItsParent(t *testing.T) {
	t.Parallel()
	network, fork := newNetwork(0), newNetwork(0)
	network.HandOver(4, chaintest.NewPairs(3))
	parent := network.AddRound(chaintest.Options{})
	network.HandOver(8, chaintest.NewPairs(3))
	network.AddRounds(1)
	fork.AddRounds(9)
	recent := network.StartNode(t, apitest.NodeOptions{FirstRound: parent.Header.Round + 1})
	recent.Backfill(t)
	oracle := newMemoryClient(t, network, client.Options{}, newMemoryHost(fork))
	_, err := oracle.SubscribeAfter(t.Context(), &parent.Header).Next(newContext(t))
	require.ErrorIs(t, err, client.ErrFork, "the genesis committee has certified a branch without parent")

	uncertified := cloneRound(t, fork.Rounds[6])
	uncertified.Certificate = fork.Rounds[5].Certificate
	forging := startRoundsNode(t, network, "/v1/stream", uncertified)
	subscription := newClient(t, network, client.Options{}, forging, recent.URL).SubscribeAfter(t.Context(), &parent.Header)
	defer subscription.Close()
	requireRoundsFrom(t, network, subscription, parent.Header.Round+1)
}

func TestSubscriptionReturnsToThePreferredEndpoint(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	var isRecovered, isFollowed atomic.Bool
	preferred := network.StartNode(t, apitest.NodeOptions{Wrap: func(honest http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !isRecovered.Load() {
				w.WriteHeader(http.StatusBadGateway)
				return
			}
			isFollowed.CompareAndSwap(false, r.URL.Path == "/v1/stream")
			honest.ServeHTTP(w, r)
		})
	}})
	fallback := startNode(t, network)
	subscription := newClient(t, network, client.Options{}, preferred.URL, fallback.URL).Subscribe(t.Context(), 0)
	defer subscription.Close()
	requireRoundsFrom(t, network, subscription, 1)
	isRecovered.Store(true)
	for ctx := newContext(t); !isFollowed.Load(); {
		require.True(t, ctxtime.Sleep(ctx, 100*time.Millisecond))
		network.AddRounds(1)
		preferred.Sync(t)
		fallback.Sync(t)
		requireRoundsFrom(t, network, subscription, network.Tip.Header.Round)
	}
}

func TestSubscriptionFromTheLatestRoundSkipsTheBacklogOfAnEndpoint(t *testing.T) {
	t.Parallel()
	network := newProductionNetwork()
	network.AddRounds(1)
	lagging := startNode(t, network).URL
	network.AddRounds(10)

	subscription := newClient(t, network, client.Options{}, lagging, startNode(t, network).URL).Subscribe(t.Context(), 0)
	defer subscription.Close()
	snapshot, err := subscription.Next(newContext(t))
	require.NoError(t, err)
	require.EqualValues(t, 11, snapshot.Header.Round)
}

func TestSubscriptionFromTheLatestRoundReportsAHalt(t *testing.T) {
	t.Parallel()
	network := newProductionNetwork()
	network.AddRounds(1)
	lagging := startNode(t, network).URL
	network.AddRounds(10)
	network.AdvanceClock(time.Hour)

	subscription := newClient(t, network, client.Options{}, lagging, startNode(t, network).URL).Subscribe(t.Context(), 0)
	defer subscription.Close()
	_, err := subscription.Next(newContext(t))
	stale, isStale := errors.AsType[*client.StaleError](err)
	require.True(t, isStale, err)
	require.EqualValues(t, 11, stale.Round)
}

func TestSubscriptionLeavesAnEndpointThatFallsBehindGradually(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := newLiveNetwork(500*time.Millisecond, 100)
		lagging := newLiveHost(network, func(round uint64) time.Duration { return time.Duration(round) * 100 * time.Millisecond })
		oracle := newMemoryClient(t, network, client.Options{Now: time.Now}, lagging, newLiveHost(network, getNoDelay))
		subscription := oracle.Subscribe(t.Context(), 1)
		defer subscription.Close()
		for range network.Rounds {
			snapshot, err := subscription.Next(newContext(t))
			require.NoError(t, err)
			require.Less(t, time.Since(time.UnixMilli(snapshot.TimestampMs())), 4*time.Second, "round %d", snapshot.Header.Round)
		}
	})
}

func TestParentOfASubscriptionReplacesAnExpiredRoot(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := newNetwork(1)
		network.HandOver(4, chaintest.NewPairs(3))
		parent := network.AddRound(chaintest.Options{Round: 1000})
		network.HandOver(8, chaintest.NewPairs(3))
		network.AddRound(chaintest.Options{Round: 1040})
		oracle := newMemoryClient(t, network, client.Options{MaxCheckpointAge: time.Minute}, newMemoryHost(network), hangRequest)
		subscription := oracle.SubscribeAfter(t.Context(), &parent.Header)
		defer subscription.Close()
		requireRoundsFrom(t, network, subscription, 1001)
		_, err := oracle.GetRound(t.Context(), 1001)
		require.ErrorIs(t, err, client.ErrCheckpointExpired)
	})
}
