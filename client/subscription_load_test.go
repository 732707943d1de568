package client_test

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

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

func TestSubscriptionsBoundTheirConnectsAndShareACommittee(t *testing.T) {
	t.Parallel()
	network := newNetwork(0)
	handover := network.HandOver(4, chaintest.NewPairs(3))
	next := network.AddRound(chaintest.Options{})
	synctest.Test(t, func(t *testing.T) {
		hosts, oracle := startFakeHosts(t, network)
		var subscribers sync.WaitGroup
		for range 600 {
			subscribers.Go(func() {
				subscription := oracle.SubscribeAfter(t.Context(), &handover.Header)
				defer subscription.Close()
				if snapshot, err := subscription.Next(t.Context()); assert.NoError(t, err) {
					assert.Equal(t, next.Header, snapshot.Header)
				}
			})
		}
		subscribers.Wait()
		require.NoError(t, oracle.Close(), "it ends the requests in the background")
		require.LessOrEqual(t, hosts.committeeRequestCount.Load(), int64(2), "at most one for each wave of connects")
		require.LessOrEqual(t, hosts.maxRunning, 512+1)
	})
}

func TestSubscriptionStopsReconnectingOnACongestedLink(t *testing.T) {
	t.Parallel()
	network := newNetwork(5)
	synctest.Test(t, func(t *testing.T) {
		hosts, oracle := startFakeHosts(t, network)
		hosts.faults = map[string]fault{"first": congested, "second": congested, "validator": congested}
		subscription := oracle.Subscribe(t.Context(), 5)
		defer subscription.Close()
		start := time.Now()
		requireRoundsFrom(t, network, subscription, 5)
		require.Equal(t, 5500*time.Millisecond, time.Since(start), "timeouts of 1 s and 2 s, and then the answer")

		second := oracle.Subscribe(t.Context(), 5)
		defer second.Close()
		subscription.Close()
		start = time.Now()
		requireRoundsFrom(t, network, second, 5)
		require.Equal(t, 2500*time.Millisecond, time.Since(start), "that endpoint is known to have the round")
	})
}
