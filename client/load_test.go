package client_test

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

const roundTrip = 170 * time.Millisecond

// fakeHosts serves rounds in memory, in the virtual time of synctest. A host is healthy unless faults names it.
type fakeHosts struct {
	network               *apitest.Network
	committeeRequestCount atomic.Int64

	mutex               sync.Mutex
	faults              map[string]fault
	requestCounts       map[string]int
	running, maxRunning int
	latestRound         uint64
}

type fault int

const (
	refusing fault = iota + 1
	hanging
	congested
)

func startFakeHosts(t *testing.T, network *apitest.Network) (*fakeHosts, *client.Client) {
	hosts := &fakeHosts{
		network:       network,
		faults:        map[string]fault{},
		requestCounts: map[string]int{},
		latestRound:   network.Tip.Header.Round,
	}
	return hosts, newClient(
		t,
		network,
		client.Options{HTTPClient: &http.Client{Transport: hosts}},
		"http://first",
		"http://second",
		"http://validator",
	)
}

func (h *fakeHosts) update(change func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	change()
}

func (h *fakeHosts) takeRequestCounts() (counts map[string]int) {
	h.update(func() { counts, h.requestCounts = h.requestCounts, map[string]int{} })
	return counts
}

func (h *fakeHosts) RoundTrip(request *http.Request) (*http.Response, error) {
	var state fault
	var number uint64
	h.update(func() {
		h.requestCounts[request.Host]++
		h.running++
		h.maxRunning = max(h.maxRunning, h.running)
		state = h.faults[request.Host]
		number = h.latestRound
	})
	defer h.update(func() { h.running-- })
	if state == refusing {
		return nil, syscall.ECONNREFUSED
	}
	delays := map[fault]time.Duration{0: roundTrip, hanging: time.Hour, congested: 2500 * time.Millisecond}
	if !ctxtime.Sleep(request.Context(), delays[state]) {
		return nil, request.Context().Err()
	}
	if strings.HasPrefix(request.URL.Path, "/v1/committees/") {
		h.committeeRequestCount.Add(1)
	}
	return newHostUpToRound(h.network, number)(request)
}

// readSteadily reads 200 times a second, and returns the highest latency and the number of errors.
func readSteadily(ctx context.Context, oracle *client.Client, duration time.Duration) (maxLatency time.Duration, errorCount int) {
	var readers sync.WaitGroup
	var mutex sync.Mutex
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(5 * time.Millisecond) {
		readers.Go(func() {
			start := time.Now()
			_, err := oracle.GetPrice(ctx, "BTC-USD")
			mutex.Lock()
			defer mutex.Unlock()
			if maxLatency = max(maxLatency, time.Since(start)); err != nil {
				errorCount++
			}
		})
	}
	readers.Wait()
	return maxLatency, errorCount
}

func TestReadsShareRequestsAndReturnToThePreferredEndpoint(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	for _, failure := range []fault{refusing, hanging} {
		synctest.Test(t, func(t *testing.T) {
			hosts, oracle := startFakeHosts(t, network)
			requireReads := func(duration, maxLatency time.Duration) map[string]int {
				t.Helper()
				latency, errorCount := readSteadily(t.Context(), oracle, duration)
				require.Zero(t, errorCount)
				require.LessOrEqual(t, latency, maxLatency)
				return hosts.takeRequestCounts()
			}
			require.Equal(t, map[string]int{"first": 10}, requireReads(10*roundTrip-50*time.Millisecond, roundTrip))

			hosts.update(func() { hosts.faults["first"] = failure })
			requireReads(time.Second, 2*roundTrip+10*time.Millisecond)
			counts := requireReads(10*time.Second, roundTrip)
			require.Less(t, counts["first"], 25, "probes")
			require.Zero(t, counts["validator"])

			hosts.update(func() { clear(hosts.faults) })
			requireReads(client.DefaultRequestTimeout+2*time.Second, roundTrip)
			require.Zero(t, requireReads(time.Second, roundTrip)["second"])
		})
	}
}

func TestReadsBackOffWhileEveryEndpointFails(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	synctest.Test(t, func(t *testing.T) {
		hosts, oracle := startFakeHosts(t, network)
		hosts.faults = map[string]fault{"first": refusing, "second": refusing, "validator": refusing}
		latency, errorCount := readSteadily(t.Context(), oracle, 10*time.Second)
		require.Equal(t, 2000, errorCount)
		require.LessOrEqual(t, latency, time.Second)
		require.Less(t, hosts.takeRequestCounts()["validator"], 50)

		hosts.update(func() { clear(hosts.faults) })
		_, errorCount = readSteadily(t.Context(), oracle, time.Second)
		require.Zero(t, errorCount)
	})
}

func TestFailedHistoryReadsDoNotDelayTheLatestRound(t *testing.T) {
	t.Parallel()
	network := newNetwork(2)
	synctest.Test(t, func(t *testing.T) {
		hosts, oracle := startFakeHosts(t, network)
		_, err := oracle.GetLatestRound(t.Context())
		require.NoError(t, err)
		hosts.update(func() { hosts.faults = map[string]fault{"first": refusing, "second": refusing, "validator": refusing} })
		for range 20 {
			_, err := oracle.GetRounds(t.Context(), 1, 2)
			require.ErrorIs(t, err, client.ErrUnavailable)
		}

		hosts.update(func() { clear(hosts.faults) })
		start := time.Now()
		_, err = oracle.GetLatestRound(t.Context())
		require.NoError(t, err)
		require.Equal(t, roundTrip, time.Since(start))
	})
}

func TestHistoryReadsAreSharedAndBounded(t *testing.T) {
	t.Parallel()
	network := newNetwork(50)
	synctest.Test(t, func(t *testing.T) {
		hosts, oracle := startFakeHosts(t, network)
		_, err := oracle.GetLatestRound(t.Context())
		require.NoError(t, err)
		var readers sync.WaitGroup
		for index := range uint64(1000) {
			readers.Go(func() {
				if price, err := oracle.GetPriceAt(t.Context(), "BTC-USD", index%50+1); assert.NoError(t, err) {
					assert.Equal(t, network.Rounds[index%50+1].Results[0].Price.Value(), price.Value)
				}
			})
		}
		readers.Wait()
		require.Equal(t, map[string]int{"first": 50, "second": 1, "validator": 1}, hosts.takeRequestCounts(), "with one cross-check")
		require.Equal(t, 28, hosts.maxRunning)
	})
}

func TestSharedReadServesEachCallerOnItsOwnTerms(t *testing.T) {
	t.Parallel()
	network := newNetwork(2)
	newer, err := json.Marshal(schema.NewRound(network.Rounds[2], network.Genesis.Committee.Pairs))
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		hosts, oracle := startFakeHosts(t, network)
		hosts.latestRound = 1
		var first sync.WaitGroup
		defer first.Wait()
		first.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), roundTrip/2)
			defer cancel()
			_, err := oracle.GetPrice(ctx, "BTC-USD")
			assert.ErrorIs(t, err, context.DeadlineExceeded)
		})
		synctest.Wait()
		// The running request will answer with round 1.
		hosts.update(func() { hosts.latestRound = 2 })
		_, err := oracle.VerifyRoundJSON(t.Context(), newer)
		require.NoError(t, err)
		price, err := oracle.GetPrice(t.Context(), "BTC-USD")
		require.NoError(t, err)
		require.EqualValues(t, 2, price.Round)
	})
}

func TestUnchangedLatestRoundIsNotSentAgain(t *testing.T) {
	t.Parallel()
	network, ctx := newNetwork(1), newContext(t)
	var fullAnswerCount atomic.Int64
	oracle := newClient(
		t,
		network,
		client.Options{},
		startDishonestNode(t, network, "/", func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			recorder := httptest.NewRecorder()
			if honest.ServeHTTP(recorder, r); recorder.Code == http.StatusOK {
				fullAnswerCount.Add(1)
			}
			honest.ServeHTTP(w, r)
		}),
	)
	for range 3 {
		_, err := oracle.GetPrice(ctx, "BTC-USD")
		require.NoError(t, err)
	}
	require.EqualValues(t, 1, fullAnswerCount.Load())
}

func TestLatestReadNeedsNoHistory(t *testing.T) {
	t.Parallel()
	network := newNetwork(2)
	options := newOptionsWithCheckpoint(t, network)
	network.AddRounds(5)
	for name, serveHistory := range map[string]http.HandlerFunc{
		"overloaded": func(w http.ResponseWriter, _ *http.Request) {
			http.Error(w, `{"error":{"code":"overloaded"}}`, http.StatusServiceUnavailable)
		},
		"hung": func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
	} {
		url := startDishonestNode(t, network, "/v1/", func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			if strings.HasSuffix(r.URL.Path, "/latest") {
				honest.ServeHTTP(w, r)
			} else {
				serveHistory(w, r)
			}
		})
		oracle := newClient(t, network, options, url)
		price, err := oracle.GetPrice(newContext(t), "BTC-USD")
		require.NoError(t, err, name)
		require.Equal(t, network.Tip.Header.Round, price.Round)
		require.NoError(t, oracle.CompleteForkChecks(t.Context()))
		require.NoError(t, oracle.Close())
		network.AddRounds(5)
	}
}

func TestHungHistoryLeavesAConnectionForTheLatestRound(t *testing.T) {
	t.Parallel()
	const maxConcurrentReads = 32
	network := newNetwork(40)
	options := newOptionsWithCheckpoint(t, network)
	options.RequestTimeout = time.Hour
	network.AddRounds(3)
	var requestCount atomic.Int32
	node := network.StartNode(t, newDishonestOptions("/v1/", func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		if r.URL.Path == "/v1/rounds/latest" || r.URL.Path == "/v1/stream" {
			honest.ServeHTTP(w, r)
			return
		}
		requestCount.Add(1)
		<-r.Context().Done()
	}))
	oracle := newClient(t, network, options, node.URL)
	requireLatestRound(t, oracle, 43)

	var historyReads sync.WaitGroup
	t.Cleanup(historyReads.Wait)
	for index := range uint64(maxConcurrentReads) {
		historyReads.Go(func() { _, _ = oracle.GetRounds(t.Context(), 1, 2) })
		historyReads.Go(func() { _, _ = oracle.GetRound(t.Context(), index+1) })
	}
	require.Eventually(t, func() bool { return requestCount.Load() == maxConcurrentReads }, 10*time.Second, time.Millisecond)

	subscriptions := make([]*client.Subscription, 50)
	for index := range subscriptions {
		subscriptions[index] = oracle.SubscribeAfter(t.Context(), network.Tip.Header)
		defer subscriptions[index].Close()
	}
	for range 5 {
		network.AddRounds(1)
		node.Sync(t)
		for _, subscription := range subscriptions {
			requireRoundsFrom(t, network, subscription, network.Tip.Header.Round)
		}
		requireLatestRound(t, oracle, network.Tip.Header.Round)
	}
	require.EqualValues(t, maxConcurrentReads, requestCount.Load())
}

func TestHistoryOnASaturatedLinkStopsNoLatestRead(t *testing.T) {
	t.Parallel()
	network := newNetwork(8)
	synctest.Test(t, func(t *testing.T) {
		// Each range adds 200 ms to the queue of the link. All requests are sent at the same instant.
		var rangeCount atomic.Int64
		host := newMemoryHost(network)
		oracle := newMemoryClient(t, network, newOptionsWithCheckpoint(t, network), func(request *http.Request) (*http.Response, error) {
			if request.URL.Path == "/v1/rounds" {
				rangeCount.Add(1)
			}
			return host.addLatency(time.Duration(rangeCount.Load()) * 200 * time.Millisecond)(request)
		})
		var ranges sync.WaitGroup
		defer ranges.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for range 32 {
			ranges.Go(func() { _, _ = oracle.GetRounds(ctx, 1, 2) })
		}
		synctest.Wait()
		requireLatestRound(t, oracle, 8)
	})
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

// Each range adds 1.5 s to the queue of the link, so four of them exceed the request timeout of 5 s.
func TestKnownFourListsOnASlowLinkStopALatestRead(t *testing.T) {
	t.Parallel()
	network := newNetwork(8)
	synctest.Test(t, func(t *testing.T) {
		var rangeCount atomic.Int64
		host := newMemoryHost(network)
		oracle := newMemoryClient(t, network, newOptionsWithCheckpoint(t, network), func(request *http.Request) (*http.Response, error) {
			if request.URL.Path == "/v1/rounds" {
				rangeCount.Add(1)
			}
			return host.addLatency(time.Duration(rangeCount.Load()) * 1500 * time.Millisecond)(request)
		})
		var ranges sync.WaitGroup
		ctx, cancel := context.WithCancel(t.Context())
		for range 32 {
			ranges.Go(func() { _, _ = oracle.GetRounds(ctx, 1, 2) })
		}
		synctest.Wait()
		knownbug.ExpectAtMost(t, "CL205", "the number of concurrent lists", rangeCount.Load(), 4)
		_, err := oracle.GetLatestRound(t.Context())
		cancel()
		ranges.Wait()
		knownbug.ExpectFailure(t, "CL205", err)
		rangeCount.Store(0)
		time.Sleep(client.DefaultRequestTimeout)
		requireLatestRound(t, oracle, 8)
	})
}
