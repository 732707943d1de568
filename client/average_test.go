package client_test

import (
	"net/http"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
)

func TestAverageStatesItsGaps(t *testing.T) {
	t.Parallel()
	network, ctx := newHistory(), newContext(t)
	// Pages of two rounds exercise the links between pages.
	paging := startEditingNode(
		t,
		network,
		"/v1/rounds",
		func(list *schema.RoundList) { list.Rounds = list.Rounds[:min(2, len(list.Rounds))] },
	)
	for _, url := range []string{startNode(t, network).URL, paging} {
		oracle := newClient(t, network, client.Options{}, url)
		average, err := oracle.GetAverage(ctx, "BTC-USD", getTime(1500), getTime(3000))
		require.NoError(t, err)
		require.Equal(t, "16.6666666666666667", average.Value.String())

		var incomplete *client.GapError
		average, err = oracle.GetAverage(ctx, "BTC-USD", getTime(0), getTime(51_000))
		require.Nil(t, average)
		require.ErrorAs(t, err, &incomplete)
		startMs := genesisTime.UnixMilli()
		require.Equal(
			t,
			&chain.Average{Pair: "BTC-USD", FromMs: startMs, ToMs: startMs + 51_000, Value: chain.MustParseDecimal("30"), CoveredMs: 4000,
				RoundCount: 4, FirstRound: 1, LastRound: 50, Gaps: []chain.Gap{
					{FromMs: startMs, ToMs: startMs + 1000, Reason: chain.GapBeforeFirstRound},
					{FromMs: startMs + 3000, ToMs: startMs + 4000, Reason: chain.GapNoPrice},
					{FromMs: startMs + 5000, ToMs: startMs + 50_000, Reason: chain.GapSkipped},
				}},
			incomplete.Average,
		)

		_, err = oracle.GetAverage(ctx, "BTC-USD", getTime(50_000), getTime(51_001))
		require.ErrorIs(t, err, client.ErrNotPublished)
		_, err = oracle.GetAverage(ctx, "NOPE-USD", getTime(1000), getTime(2000))
		require.ErrorIs(t, err, client.ErrNotListed)
		_, err = oracle.GetAverage(ctx, "BTC-USD", getTime(2000), getTime(1000))
		require.ErrorContains(t, err, "the window is -1s")
	}
	oracle := newClient(t, network, client.Options{}, startNode(t, network).URL)
	average, err := oracle.GetRecentAverage(ctx, "BTC-USD", time.Second)
	require.NoError(t, err)
	require.Equal(t, "50", average.Value.String())
	network.AdvanceClock(time.Minute)
	_, err = oracle.GetRecentAverage(ctx, "BTC-USD", time.Second)
	require.ErrorIs(t, err, client.ErrStale)
}

func TestEndpointCannotShiftTheWindowOfAnAverage(t *testing.T) {
	t.Parallel()
	network := newNetwork(5)
	expectedErrors := map[string]error{
		"from=3": client.ErrPruned, "from=1": client.ErrUnverifiable, "from=2&limit=1": client.ErrUnverifiable,
	}
	for target, expected := range expectedErrors {
		oracle := newClient(t, network, client.Options{}, startRewritingNode(t, network, "/v1/rounds", "/v1/rounds?pairs=BTC-USD&"+target))
		_, err := oracle.GetAverage(newContext(t), "BTC-USD", getTime(2000), getTime(5000))
		require.ErrorIs(t, err, expected, target)
	}
}

func TestAverageFailsOverFromALaggingEndpoint(t *testing.T) {
	t.Parallel()
	network, ctx := newProductionNetwork(), newContext(t)
	network.AddRounds(10)
	lagging := startNode(t, network).URL
	network.AddRounds(20)
	honest := startNode(t, network).URL
	options := client.Options{CheckpointFile: filepath.Join(t.TempDir(), "checkpoint.json")}
	saveCheckpoint(t, network, options.CheckpointFile)
	options.OnEndpointError = func(endpoint string, err error) {
		assert.NotEqual(t, honest, endpoint, "the current endpoint is reported as failing: %v", err)
	}
	oracle := newClient(t, network, options, lagging, honest)
	for attempt := range 3 {
		_, err := oracle.GetAverage(ctx, "BTC-USD", getSampleTime(network, 20), getSampleTime(network, 30))
		assert.NoError(t, err, "attempt %d", attempt)
	}
}

func TestRecentAverageFailsOverFromAFirstPageWithOneOldRound(t *testing.T) {
	t.Parallel()
	network, ctx := newProductionNetwork(), newContext(t)
	network.AddRounds(30)
	dishonest := startDishonestNode(t, network, "/v1/rounds", func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		if query := r.URL.Query(); query.Has("from_ms") {
			r.URL.RawQuery = "pairs=BTC-USD&from=1&limit=1"
		} else if query.Has("to_ms") {
			_, _ = w.Write([]byte(`{"rounds":[]}`))
			return
		}
		honest.ServeHTTP(w, r)
	})
	oracle := newClient(t, network, client.Options{}, dishonest, startNode(t, network).URL)
	for attempt := range 3 {
		_, err := oracle.GetRecentAverage(ctx, "BTC-USD", 5*time.Minute)
		assert.NoError(t, err, "attempt %d", attempt)
	}
}

func TestAverageLeavesAnEndpointThatSendsOneRoundPerPage(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const requestTimeout = 500 * time.Millisecond
		network := newProductionNetwork()
		network.AddRounds(31)
		honest, start := newMemoryHost(network), time.Now()
		dishonest := honest.limitPagesToOneRound(requestTimeout * 8 / 10)
		oracle := newMemoryClient(t, network, client.Options{RequestTimeout: requestTimeout}, dishonest, honest)
		_, err := oracle.GetRecentAverage(newContext(t), "BTC-USD", 15*time.Minute)
		require.NoError(t, err)
		require.LessOrEqual(t, time.Since(start), requestTimeout, "duration of an average over 30 rounds")
	})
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

func TestRecentAverageThatBecomesStaleDuringTheReadFails(t *testing.T) {
	t.Parallel()
	network := newNetwork(5)
	host := newMemoryHost(network)
	slow := host.overridePath("/v1/rounds", func(request *http.Request) (*http.Response, error) {
		network.AdvanceClock(time.Minute)
		return host(request)
	})
	_, err := newMemoryClient(t, network, client.Options{}, slow).GetRecentAverage(t.Context(), "BTC-USD", 3*time.Second)
	require.ErrorIs(t, err, client.ErrStale)
}

func TestSlowRecentAverageMovesItsWindow(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := newLiveNetwork(time.Second, 100)
		time.Sleep(40 * time.Second)
		host := newLiveHost(network, getNoDelay)
		slow := host.overridePath("/v1/rounds", func(request *http.Request) (*http.Response, error) {
			if request.URL.Query().Has("from_ms") {
				time.Sleep(30 * time.Second)
			}
			return host(request)
		})
		oracle := newMemoryClient(t, network, client.Options{Now: time.Now, RequestTimeout: time.Minute}, slow)
		average, err := oracle.GetRecentAverage(t.Context(), "BTC-USD", 10*time.Second)
		require.NoError(t, err)
		expected, err := oracle.GetAverage(t.Context(), "BTC-USD", time.Now().Add(-10*time.Second), time.Now())
		require.NoError(t, err)
		require.Equal(t, expected, average)
	})
}
