package client_test

import (
	"iter"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func collectRows[T any](rows iter.Seq2[T, error]) (collected []T, _ error) {
	for row, err := range rows {
		if err != nil {
			return collected, err
		}
		collected = append(collected, row)
	}
	return collected, nil
}

// newCandleNetwork has the prices 5, 9, 2 and 6 in rounds 1 to 4, none in round 5, and 7 in round 8.
func newCandleNetwork(t *testing.T) *apitest.Network {
	network := newNetwork(0)
	for _, text := range []string{"5", "9", "2", "6"} {
		network.AddRound(newConstantPrices(mustParsePrice(t, text)))
	}
	network.AddRound(newConstantPrices(chain.NoPrice))
	options := newConstantPrices(mustParsePrice(t, "7"))
	options.Round = 8
	network.AddRound(options)
	return network
}

// startPruningProxy claims to lack the start of every time range, so that a client needs the claimed candles of the node at nodeURL.
func startPruningProxy(t *testing.T, network *apitest.Network, nodeURL string) string {
	target, err := url.Parse(nodeURL)
	require.NoError(t, err)
	return startDishonestNode(t, network, "/v1/", func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		if r.URL.Path == "/v1/rounds" && r.URL.Query().Has("from_ms") {
			http.Error(w, `{"error":{"code":"pruned","message":"no history"}}`, http.StatusGone)
		} else {
			httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
		}
	})
}

func TestEndpointCannotHideTheExtremesOrGapsOfACompleteCandle(t *testing.T) {
	t.Parallel()
	network := newCandleNetwork(t)
	query := client.CandleQuery{Pair: "BTC-USD", From: getTime(500), To: getTime(7500), Interval: 7 * time.Second}
	honest := newClient(t, network, client.Options{}, startNode(t, network).URL)
	expected, err := collectRows(honest.ReadUnverifiedCandles(t.Context(), query))
	require.NoError(t, err)
	hiding := startEditingNode(t, network, "/v1/candles/", func(p *schema.CandlePage) {
		p.Candles[0].High, p.Candles[0].Low, p.Candles[0].Gaps = p.Candles[0].Close, p.Candles[0].Open, schema.CandleGaps{}
	})
	candles, err := collectRows(newClient(t, network, client.Options{}, hiding).ReadCandles(newContext(t), query))
	require.NoError(t, err)
	require.Equal(t, expected, candles)

	pruning := startPruningProxy(t, network, hiding)
	candles, err = collectRows(newClient(t, network, client.Options{}, pruning).ReadCandles(newContext(t), query))
	require.NoError(t, err)
	require.Len(t, candles, 1)
	require.False(t, candles[0].IsComplete)
}

func TestForgedCandleFailsOverToTheNextEndpoint(t *testing.T) {
	t.Parallel()
	network := newCandleNetwork(t)
	honest := startNode(t, network).URL
	query := client.CandleQuery{Pair: "btc/usd", From: getTime(500), To: getTime(14_500), Interval: 7 * time.Second}
	newPrice := func(text string, round uint64) client.CandlePrice {
		return client.CandlePrice{Price: chain.MustParseDecimal(text), Round: round}
	}
	expected := client.Candle{Pair: "BTC-USD", StartMs: getTime(500).UnixMilli(),
		Open: newPrice("5", 1), High: newPrice("9", 2), Low: newPrice("2", 3), Close: newPrice("6", 4),
		PricedCount: 4, Gaps: schema.CandleGaps{NoPrice: 1, Skipped: 2}, IsComplete: true}
	for name, edit := range map[string]func(*schema.CandlePage){
		"another price":           func(p *schema.CandlePage) { p.Candles[0].High.Price++ },
		"another round":           func(p *schema.CandlePage) { p.Candles[0].Low.Round = 2 },
		"a round without a price": func(p *schema.CandlePage) { p.Candles[0].Close.Round = 5 },
		"a skipped round": func(p *schema.CandlePage) {
			p.Candles[0].Close = schema.CandlePrice{Price: p.Candles[1].Open.Price, Round: 6}
		},
		"a later interval": func(p *schema.CandlePage) { p.Candles[0].Close = p.Candles[1].Close },
		"an earlier interval": func(p *schema.CandlePage) {
			p.Candles[1].Open, p.Candles[1].Low = p.Candles[0].Close, p.Candles[0].Close
		},
		"a high below the close": func(p *schema.CandlePage) { p.Candles[0].High = p.Candles[0].Open },
		"prices without a count": func(p *schema.CandlePage) { p.Candles[0].PricedCount = 0 },
		"an omitted candle":      func(p *schema.CandlePage) { p.Candles = p.Candles[1:] },
		"an endless list":        func(p *schema.CandlePage) { *p = schema.CandlePage{NextFromMs: p.Candles[0].StartMs} },
	} {
		forging := startPruningProxy(t, network, startEditingNode(t, network, "/v1/candles/", edit))
		_, err := collectRows(newClient(t, network, client.Options{}, forging).ReadCandles(newContext(t), query))
		require.ErrorIs(t, err, client.ErrUnverifiable, name)
		candles, err := collectRows(newClient(t, network, client.Options{}, forging, honest).ReadCandles(newContext(t), query))
		require.NoError(t, err, name)
		require.Len(t, candles, 2)
		assert.Equal(t, expected, candles[0])
		assert.False(t, candles[1].IsComplete)
	}
}

func TestCandlesContinueAcrossPages(t *testing.T) {
	t.Parallel()
	network := newCandleNetwork(t)
	oracle := newClient(t, network, client.Options{}, startNode(t, network).URL)
	query := client.CandleQuery{Pair: "BTC-USD", From: getTime(0), To: getTime(7000), Interval: 100 * time.Millisecond}
	verified, err := collectRows(oracle.ReadCandles(newContext(t), query))
	require.NoError(t, err)
	require.Len(t, verified, 70)
	unverified, err := collectRows(oracle.ReadUnverifiedCandles(newContext(t), query))
	require.NoError(t, err)
	assert.Equal(t, verified, unverified)

	query.Interval = 1500 * time.Microsecond
	_, err = collectRows(oracle.ReadCandles(newContext(t), query))
	assert.ErrorContains(t, err, "the interval is 1.5ms")
}

func TestHistoryByTimeIncludesItsStartAndExcludesItsEnd(t *testing.T) {
	t.Parallel()
	network := newCandleNetwork(t)
	oracle := newClient(t, network, client.Options{}, startNode(t, network).URL)
	getTimestamp := func(round uint64, offsetMs int64) time.Time {
		return time.UnixMilli(network.Rounds[round].Header.TimestampMs + offsetMs)
	}
	for _, test := range []struct {
		from, to       time.Time
		expectedRounds []uint64
	}{
		{getTimestamp(2, 0), getTimestamp(4, 0), []uint64{2, 3}},
		{getTimestamp(2, 1), getTimestamp(4, 1), []uint64{3, 4}},
		{getTimestamp(4, 0), getTimestamp(8, 0), []uint64{4, 5}},
		{getTimestamp(5, 1), getTimestamp(8, 0), nil},
		{getTime(-9000), getTime(-1), nil},
		{getTime(-9000), getTime(0).AddDate(20_000, 0, 0), []uint64{1, 2, 3, 4, 5, 8}},
		{getTimestamp(8, 1), getTime(99_000), nil},
	} {
		verified, err := collectRows(oracle.ReadPriceHistory(newContext(t), "BTC-USD", test.from, test.to))
		require.NoError(t, err)
		var rounds []uint64
		for _, entry := range verified {
			if rounds = append(rounds, entry.Round); entry.Price != nil {
				entry.Price.TotalWeight = 0
			}
		}
		assert.Equal(t, test.expectedRounds, rounds)
		unverified, err := collectRows(oracle.ReadUnverifiedPriceHistory(newContext(t), "BTC-USD", test.from, test.to))
		require.NoError(t, err)
		assert.Equal(t, verified, unverified)
	}
	_, err := collectRows(oracle.ReadPriceHistory(newContext(t), "BTC-USD", getTime(5), getTime(5)))
	assert.ErrorContains(t, err, "expected a time after 1970 and a later one")
}

func TestLongHistoryHasEveryRoundOnceAndStopsWithItsLoop(t *testing.T) {
	t.Parallel()
	network := newNetwork(0)
	node := startNode(t, network)
	network.AdvanceClock(2005 * time.Second)
	require.NoError(t, node.Store.Append(network.ExtendWithoutTranscripts(2*client.MaxRangeRounds+5)...))
	rows := newClient(t, network, client.Options{}, node.URL).ReadPriceHistory(newContext(t), "BTC-USD", getTime(0), getTime(1e9))
	entries, err := collectRows(rows)
	require.NoError(t, err)
	require.Len(t, entries, 2005)
	for index, entry := range entries {
		require.Equal(t, uint64(index+1), entry.Round)
	}
	for entry, err := range rows {
		require.NoError(t, err)
		require.Equal(t, uint64(1), entry.Round)
		break
	}
}

func TestReadingAheadCrossesAHaltAndLeavesNoHoleAtTheLatestRound(t *testing.T) {
	t.Parallel()
	network, expectedRounds := newNetwork(0), []uint64{1, 999, 1000, 1001, 9899, 9900, 9901, 45_000, 45_001}
	for _, round := range expectedRounds {
		network.AddRound(chaintest.Options{Round: round})
	}
	honest := startNode(t, network).URL
	listRounds := func(rows iter.Seq2[client.HistoryEntry, error]) (rounds []uint64) {
		entries, err := collectRows(rows)
		require.NoError(t, err)
		for _, entry := range entries {
			rounds = append(rounds, entry.Round)
		}
		return rounds
	}
	oracle := newClient(t, network, client.Options{}, honest)
	assert.Equal(t, expectedRounds, listRounds(oracle.ReadPriceHistory(newContext(t), "BTC-USD", getTime(0), getTime(1e9))))
	assert.Equal(t, expectedRounds, listRounds(oracle.ReadUnverifiedPriceHistory(newContext(t), "BTC-USD", getTime(0), getTime(1e9))))

	// This node had not received the end of the second span when it answered that, but has the later spans.
	lagging := startEditingNode(t, network, "/v1/series/", func(p *schema.SeriesPage) {
		if len(p.Results) > 0 && p.Results[len(p.Results)-1].Round == 9901 {
			p.Results, p.ReachesEnd = p.Results[:len(p.Results)-1], false
		}
	})
	oracle = newClient(t, network, client.Options{}, lagging)
	entries, err := collectRows(oracle.ReadUnverifiedPriceHistory(newContext(t), "BTC-USD", getTime(0), getTime(1e9)))
	require.ErrorIs(t, err, client.ErrNotPublished)
	for index, entry := range entries {
		assert.Equal(t, expectedRounds[index], entry.Round)
	}
	oracle = newClient(t, network, client.Options{}, lagging, honest)
	assert.Equal(t, expectedRounds, listRounds(oracle.ReadUnverifiedPriceHistory(newContext(t), "BTC-USD", getTime(0), getTime(1e9))))
}

func TestHistoryContinuesAtAnEndpointThatServesOneListAtATime(t *testing.T) {
	t.Parallel()
	network := newNetwork(0)
	for round := uint64(1); round < 6000; round += 1000 {
		network.AddRound(chaintest.Options{Round: round})
	}
	var slot sync.Mutex
	var refusalCount atomic.Int64
	url := startDishonestNode(t, network, "/v1/rounds", func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		if !slot.TryLock() {
			refusalCount.Add(1)
			w.Header().Set("Retry-After", "1")
			http.Error(w, `{"error":{"code":"overloaded","message":"one list at a time"}}`, http.StatusServiceUnavailable)
			return
		}
		time.Sleep(300 * time.Millisecond)
		slot.Unlock()
		honest.ServeHTTP(w, r)
	})
	entries, err := collectRows(newClient(t, network, client.Options{}, url).ReadPriceHistoryByRound(newContext(t), "BTC-USD", 1, 5001))
	require.NoError(t, err)
	assert.Len(t, entries, 6)
	assert.Positive(t, refusalCount.Load())
}

func TestUnverifiedHistoryRejectsAPageThatDoesNotAdvance(t *testing.T) {
	t.Parallel()
	network := newCandleNetwork(t)
	for _, edit := range []func(*schema.SeriesPage){
		func(p *schema.SeriesPage) { p.NextFromMs = p.Results[0].TimestampMs },
		func(p *schema.SeriesPage) { p.Results[1] = p.Results[0] },
	} {
		oracle := newClient(t, network, client.Options{}, startEditingNode(t, network, "/v1/series/", edit))
		_, err := collectRows(oracle.ReadUnverifiedPriceHistory(newContext(t), "BTC-USD", getTime(0), getTime(9000)))
		assert.ErrorIs(t, err, client.ErrUnverifiable)
	}
}

func TestCandlesBeforeAndAfterAMissingRoundAreComplete(t *testing.T) {
	t.Parallel()
	const missingRound = 7
	network := newNetwork(12)
	nodeURL := startDishonestNode(t, network, "/v1/rounds", func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		if from, limit := parseParameter(r, "from"), parseParameter(r, "limit"); from > 0 &&
			from <= missingRound && missingRound < from+limit {
			http.Error(w, `{"error":{"code":"syncing","message":"a round is missing"}}`, http.StatusServiceUnavailable)
		} else {
			honest.ServeHTTP(w, r)
		}
	})
	oracle := newClient(t, network, client.Options{RequestTimeout: time.Minute}, nodeURL)
	query := client.CandleQuery{Pair: "BTC-USD", From: getTime(500), To: getTime(11_500), Interval: 4 * time.Second}
	candles, err := collectRows(oracle.ReadCandles(t.Context(), query))
	require.NoError(t, err)
	require.Len(t, candles, 3)
	require.Equal(t, []bool{true, false, true}, []bool{candles[0].IsComplete, candles[1].IsComplete, candles[2].IsComplete})
}
