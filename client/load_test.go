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
		require.Equal(t, map[string]int{"first": 50}, hosts.takeRequestCounts())
		require.Equal(t, 32, hosts.maxRunning)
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
