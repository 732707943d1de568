package client_test

import (
	"context"
	"io"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestFailoverFindsTheFreshEndpoint(t *testing.T) {
	t.Parallel()
	network, ctx := newNetwork(1), newContext(t)
	stopped, partitioned := startNode(t, network), startNode(t, network)
	stopped.Stop()
	hung := startDishonestNode(t, network, "/", func(_ http.ResponseWriter, r *http.Request, _ http.Handler) { <-r.Context().Done() })
	network.AddRound(chaintest.Options{Round: 50})
	restarted := startNode(t, network)
	restarted.Status.Store(&api.Status{State: api.StateSyncing})
	network.AddRounds(1)

	var failed []string
	options := client.Options{
		RequestTimeout:  2 * time.Second,
		HedgeDelay:      time.Hour,
		OnEndpointError: func(endpoint string, _ error) { failed = append(failed, endpoint) },
	}
	oracle := newClient(t, network, options, stopped.URL, hung, partitioned.URL, restarted.URL, startNode(t, network).URL)
	for range 2 {
		price, err := oracle.GetPrice(ctx, "BTC-USD")
		require.NoError(t, err)
		require.EqualValues(t, 51, price.Round)
		require.Equal(t, []string{stopped.URL, hung, partitioned.URL, restarted.URL}, failed)
	}
}

func TestLatestReadsHedgePastHungEndpoints(t *testing.T) {
	t.Parallel()
	network, ctx := newNetwork(1), newContext(t)
	hang := func(_ http.ResponseWriter, r *http.Request, _ http.Handler) { <-r.Context().Done() }
	first, second := startDishonestNode(t, network, "/", hang), startDishonestNode(t, network, "/", hang)
	var failed []string
	options := client.Options{
		RequestTimeout: time.Hour,
		HedgeDelay:     10 * time.Millisecond,
		OnEndpointError: func(endpoint string, err error) {
			require.ErrorIs(t, err, client.ErrUnavailable)
			failed = append(failed, endpoint)
		},
	}
	oracle := newClient(t, network, options, first, second, startNode(t, network).URL)
	for range 2 {
		price, err := oracle.GetPrice(ctx, "BTC-USD")
		require.NoError(t, err)
		require.EqualValues(t, 1, price.Round)
		require.Equal(t, []string{first, second}, failed)
	}
}

func TestCallerDeadlineMovesPastAHungEndpoint(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	ctx, cancel := context.WithCancel(t.Context())
	hung := startDishonestNode(
		t,
		network,
		"/",
		func(_ http.ResponseWriter, r *http.Request, _ http.Handler) { cancel(); <-r.Context().Done() },
	)
	oracle := newClient(t, network, client.Options{RequestTimeout: time.Hour}, hung, startNode(t, network).URL)
	_, err := oracle.GetLatestRound(ctx)
	require.ErrorIs(t, err, context.Canceled)
	_, err = oracle.GetLatestRound(newContext(t))
	require.NoError(t, err)
}

// The shared request has the honest endpoint's stale round, and waits for the hung endpoint when the halt ends.
func TestHungEndpointDoesNotProlongAHalt(t *testing.T) {
	t.Parallel()
	network := newNetwork(2)
	honest := startNode(t, network)
	hungRequests := make(chan struct{}, 1)
	hung := startDishonestNode(t, network, "/v1/rounds/latest", func(_ http.ResponseWriter, r *http.Request, _ http.Handler) {
		hungRequests <- struct{}{}
		<-r.Context().Done()
	})
	network.AdvanceClock(time.Minute)
	failures := make(chan error, 2)
	options := client.Options{RequestTimeout: time.Hour, OnEndpointError: func(_ string, err error) { failures <- err }}
	oracle := newClient(t, network, options, honest.URL, hung)

	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	firstResults := make(chan error, 1)
	go func() {
		_, err := oracle.GetLatestRound(ctx)
		firstResults <- err
	}()
	require.ErrorIs(t, <-failures, client.ErrStale)
	<-hungRequests

	network.AddRound(chaintest.Options{Round: 62})
	honest.Sync(t)
	snapshot, err := oracle.GetLatestRound(ctx)
	require.NoError(t, err)
	require.EqualValues(t, 62, snapshot.Header.Round)
	require.NoError(t, <-firstResults)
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

func TestHungEndpointBarelyDelaysACurrentOneThatFlagsItsRoundAsStale(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := newProductionNetwork()
		network.AddRounds(3)
		oracle, start := newMemoryClient(t, network, client.Options{}, newMemoryHost(network).flagAsStale(), hangRequest), time.Now()
		requireLatestRound(t, oracle, 3)
		require.LessOrEqual(t, time.Since(start), client.DefaultHedgeDelay)
	})
}

func TestFlaggedRoundYieldsToANewerOneThatIsNotOverdue(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := newProductionNetwork()
		network.AddRounds(3)
		flagged := newHostUpToRound(network, 2).flagAsStale()
		requireLatestRound(t, newMemoryClient(t, network, client.Options{}, flagged, newMemoryHost(network)), 3)
	})
}

func TestReadThatOutlastsItsAttemptIsRetried(t *testing.T) {
	t.Parallel()
	const handoverCount, requestTimeout = 12, 2 * time.Second
	network := newNetwork(0)
	for index := range handoverCount {
		network.HandOver(index+1, chaintest.NewPairs(3))
	}
	network.AddRounds(1)
	slow := startDishonestNode(t, network, "/v1/committees", func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		time.Sleep(requestTimeout / (handoverCount - 2))
		honest.ServeHTTP(w, r)
	})
	var timeoutCount atomic.Int64
	options := client.Options{RequestTimeout: requestTimeout, OnEndpointError: func(string, error) { timeoutCount.Add(1) }}
	_, err := newClient(t, network, options, slow).GetPrice(newContext(t), "BTC-USD")
	require.NoError(t, err)
	require.Positive(t, timeoutCount.Load())
}

func TestSlowClockDoesNotDelayAFailover(t *testing.T) {
	t.Parallel()
	// The preferred endpoint stops before the first or the third round after the client's start.
	for _, missedRound := range []uint64{2, 4} {
		for usesView, maxDelay := range map[bool]time.Duration{true: 3100 * time.Millisecond, false: 5 * time.Second} {
			synctest.Test(t, func(t *testing.T) {
				network := newLiveNetwork(30*time.Second, int(missedRound))
				stopping := newLiveHost(network, func(round uint64) time.Duration { return time.Duration(round/missedRound) * time.Hour })
				options := client.Options{Now: func() time.Time { return time.Now().Add(-14 * time.Second) }}
				time.Sleep(20 * time.Second)
				oracle := newMemoryClient(t, network, options, stopping, newLiveHost(network, getNoDelay))
				if usesView {
					view := oracle.OpenView(t.Context())
					defer view.Close()
					for round := range missedRound {
						waitForRound(t, view, round)
					}
				} else {
					subscription := oracle.Subscribe(t.Context(), 1)
					defer subscription.Close()
					for range missedRound {
						_, err := subscription.Next(newContext(t))
						require.NoError(t, err)
					}
				}
				assert.LessOrEqual(t, time.Since(getSampleTime(network, missedRound)), maxDelay,
					"round %d, usesView %t", missedRound, usesView)
			})
		}
	}
}

func TestSlowEndpointDelaysHistoryByOneTimeout(t *testing.T) {
	t.Parallel()
	network := newNetwork(80)
	slow := newMemoryHost(network).limitPagesToOneRound(time.Second)
	slow = slow.overridePath("/v1/stream", func(request *http.Request) (*http.Response, error) {
		return newStreamResponse(request, func(w io.Writer) {
			for round := parseParameter(request, "from"); round <= 80 && ctxtime.Sleep(request.Context(), 450*time.Millisecond); round++ {
				writeRounds(w, network.Rounds[round])
			}
		})
	})
	for name, readAll := range map[string]func(*testing.T, *client.Client){
		"Subscribe": func(t *testing.T, oracle *client.Client) {
			subscription := oracle.Subscribe(t.Context(), 1)
			defer subscription.Close()
			requireRoundsFrom(t, network, subscription, 1)
		},
		"GetRounds": func(t *testing.T, oracle *client.Client) {
			snapshots, err := oracle.GetRounds(t.Context(), 1, 100)
			require.NoError(t, err)
			require.Len(t, snapshots, 80)
		},
		"GetPriceHistory": func(t *testing.T, oracle *client.Client) {
			entries, err := oracle.GetPriceHistory(t.Context(), "BTC-USD", 1, 100)
			require.NoError(t, err)
			require.Len(t, entries, 80)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				start := time.Now()
				readAll(t, newMemoryClient(t, network, client.Options{}, slow, newMemoryHost(network)))
				require.Less(t, time.Since(start), client.DefaultRequestTimeout+time.Second)
			})
		})
	}
}

func TestShortPageIsReturnedIfNoEndpointHasALongerOne(t *testing.T) {
	t.Parallel()
	network := newNetwork(5)
	oracle := newMemoryClient(t, network, client.Options{}, newMemoryHost(network).limitPagesToOneRound(0), refuseRequest)
	snapshots, err := oracle.GetRounds(t.Context(), 1, 5)
	require.NoError(t, err)
	require.Len(t, snapshots, 1)
}

func TestRetryAfterSuspendsRequests(t *testing.T) {
	t.Parallel()
	network := newNetwork(3)
	runEach(t, latestReads, func(t *testing.T, read latestRead) {
		var refusalCount atomic.Int64
		start := time.Now()
		limiting := memoryHost(func(*http.Request) (*http.Response, error) {
			return &http.Response{StatusCode: http.StatusTooManyRequests, Header: http.Header{"Retry-After": {"10"}},
				Body: http.NoBody}, nil
		}).countRequests(&refusalCount)
		oracle := newMemoryClient(t, network, client.Options{}, newMemoryHost(network).overrideUntil(start.Add(10*time.Second), limiting))
		for _, err := read(t, oracle); err != nil; _, err = read(t, oracle) {
			require.ErrorIs(t, err, client.ErrUnavailable)
		}
		require.EqualValues(t, 1, refusalCount.Load())
		require.Less(t, time.Since(start), 12*time.Second)
	})
}

func TestLatestReadWaitsForTheSlowerNodeOfALoadBalancer(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := newNetwork(5)
		balancer := newMemoryHost(network).overrideUntil(time.Now().Add(80*time.Millisecond), newHostUpToRound(network, 4))
		requireLatestRound(t, newMemoryClient(t, network, newOptionsWithCheckpoint(t, network), balancer), 5)
	})
}

func TestPastRoundAfterAnUnconfirmedCheckpointSurvivesAHandover(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := newNetwork(0)
		network.AddRound(chaintest.Options{Round: 100})
		options := client.Options{CheckpointFile: filepath.Join(t.TempDir(), "checkpoint.json")}
		first := newMemoryClient(t, network, options, newMemoryHost(network), refuseRequest)
		requireLatestRound(t, first, 100)
		require.NoError(t, first.Close())
		network.AddRounds(1)
		network.HandOver(4, chaintest.NewPairs(3))
		network.AddRounds(1)
		host := newMemoryHost(network)
		requireAuthenticPrice(t, network, newMemoryClient(t, network, options, host, host, refuseRequest), pastReads["round"], 101)
	})
}
