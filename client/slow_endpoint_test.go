package client_test

import (
	"cmp"
	"io"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

// limitPagesToOneRound answers each range with its first round, after delay.
func (h memoryHost) limitPagesToOneRound(delay time.Duration) memoryHost {
	return h.overridePath("/v1/rounds", func(request *http.Request) (*http.Response, error) {
		if !ctxtime.Sleep(request.Context(), delay) {
			return hangRequest(request)
		}
		query, limited := request.URL.Query(), request.Clone(request.Context())
		query.Set("limit", "1")
		limited.URL.RawQuery = query.Encode()
		return h(limited)
	})
}

// newLiveHost serves each round of network from getDelay after its sample time on.
func newLiveHost(network *apitest.Network, getDelay func(round uint64) time.Duration) memoryHost {
	getWait := func(round uint64) time.Duration {
		return time.Until(getSampleTime(network, round).Add(getDelay(round)))
	}
	return func(request *http.Request) (*http.Response, error) {
		latestRound := uint64(1)
		for getWait(latestRound+1) <= 0 {
			latestRound++
		}
		if request.URL.Path == "/v1/stream" {
			return newStreamResponse(request, func(w io.Writer) {
				round := cmp.Or(parseParameter(request, "from"), latestRound)
				for ; network.Rounds[round] != nil && ctxtime.Sleep(request.Context(), getWait(round)); round++ {
					writeRounds(w, network.Rounds[round])
				}
			})
		}
		return newHostUpToRound(network, latestRound)(request)
	}
}

func getNoDelay(uint64) time.Duration { return 0 }

// newLiveNetwork returns a chain whose first round is sampled now.
func newLiveNetwork(period time.Duration, roundCount int) *apitest.Network {
	network := apitest.NewNetwork(4, 3, time.Now().Add(-period))
	network.Genesis.PeriodMs = period.Milliseconds()
	network.Tip.Header = network.Genesis.Header()
	network.AddRounds(roundCount)
	return network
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

func TestShortPagesEarnAnAverageNoLongerAttempt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := newNetwork(20)
		host, start := newMemoryHost(network), time.Now()
		oracle := newMemoryClient(t, network, client.Options{}, host, host.limitPagesToOneRound(2*time.Second))
		_, err := oracle.GetAverage(t.Context(), "BTC-USD", getTime(1000), getTime(20_500))
		require.ErrorIs(t, err, client.ErrNotPublished)
		require.LessOrEqual(t, time.Since(start), client.DefaultRequestTimeout)
	})
}

func TestEndpointThatCatchesUpDuringAnAverageIsNotUnverifiable(t *testing.T) {
	t.Parallel()
	network := newNetwork(20)
	var latestRound atomic.Uint64
	host := newMemoryHost(network).overridePath("/v1/rounds", func(request *http.Request) (*http.Response, error) {
		return newHostUpToRound(network, latestRound.Add(3))(request)
	})
	_, err := newMemoryClient(t, network, client.Options{}, host).GetAverage(t.Context(), "BTC-USD", getTime(15_000), getTime(18_000))
	require.ErrorIs(t, err, client.ErrNotPublished)
	require.NotErrorIs(t, err, client.ErrUnverifiable)
}

// It is not parallel, because it measures the heap of the process.
func TestAverageRetainsNoPaddingOfItsPages(t *testing.T) {
	const roundCount, paddingBytes = 40, 1 << 20
	network := newNetwork(roundCount)
	var heapSizes []uint64
	host := newMemoryHost(network).overridePath("/v1/rounds", func(*http.Request) (*http.Response, error) {
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		heapSizes = append(heapSizes, memory.HeapAlloc)
		list := listPairRounds([]*chain.Round{network.Rounds[uint64(len(heapSizes))]}, network.Committees, "BTC-USD")
		list.Rounds[0].Prices[0].Pair = strings.Repeat("A", paddingBytes)
		return newJSONResponse(http.StatusOK, list)
	})
	// The result of an unlisted pair is ignored, so that average reads every page.
	for pair, expectedErr := range map[string]error{"BTC-USD": client.ErrUnverifiable, "NOPE-USD": client.ErrNotListed} {
		heapSizes = nil
		oracle := newMemoryClient(t, network, client.Options{RequestTimeout: time.Hour}, host)
		_, err := oracle.GetAverage(t.Context(), pair, getTime(1000), getTime(roundCount*1000))
		assert.ErrorIs(t, err, expectedErr)
		assert.Less(t, slices.Max(heapSizes)-heapSizes[0], uint64(roundCount*paddingBytes/2), "heap growth in bytes for %s", pair)
	}
}
