package api_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/internal/api"
	"github.com/pico-markets/oracle/internal/api/apitest"
)

func TestCandlesNameTheirGapsAndTheRoundsOfTheirPrices(t *testing.T) {
	t.Parallel()
	network := newEventfulNetwork()
	url := network.StartNode(t, apitest.NodeOptions{}).URL + "/v1/candles/"
	const query = "?from_ms=1800000000500&interval_ms=3000"
	candles := getJSON[schema.CandlePage](t, url+"t1/usd"+query).Candles
	require.Len(t, candles, 3)
	for index, expected := range []struct {
		openRound, closeRound, pricedCount uint64
		gaps                               schema.CandleGaps
	}{{1, 3, 3, schema.CandleGaps{}}, {4, 4, 1, schema.CandleGaps{Skipped: 2}}, {8, 8, 1, schema.CandleGaps{Skipped: 1, NoPrice: 1}}} {
		candle := candles[index]
		assert.Equal(t, []any{expected.openRound, expected.closeRound, expected.pricedCount, expected.gaps, index < 2},
			[]any{candle.Open.Round, candle.Close.Round, candle.PricedCount, candle.Gaps, candle.IsComplete})
		for _, price := range candle.ListPrices() {
			round := network.Rounds[price.Round]
			assert.Equal(t, round.Results[network.Committees[round.Header.CommitteeHash].FindPair("T1-USD")].Price, price.Price)
		}
	}
	assert.Equal(t, schema.Candle{StartMs: 1800000006500, Gaps: schema.CandleGaps{NotListed: 2, Skipped: 1}},
		getJSON[schema.CandlePage](t, url+"T4-USD"+query).Candles[2])
}

func TestPagesOfAnyLimitGiveTheSameList(t *testing.T) {
	t.Parallel()
	network := newEventfulNetwork()
	network.AddRestart(12, false)
	url := network.StartNode(t, apitest.NodeOptions{}).URL
	var allCandles []schema.Candle
	var allResults []schema.SeriesResult
	for _, limit := range []int{1000, 1, 2, 5} {
		var candles []schema.Candle
		var results []schema.SeriesResult
		for fromMs := network.Genesis.GenesisTimeMs; fromMs != 0; {
			page := getJSON[schema.CandlePage](t, fmt.Sprintf("%s/v1/candles/BTC-USD?interval_ms=700&limit=%d&from_ms=%d",
				url, limit, fromMs))
			require.LessOrEqual(t, len(page.Candles), limit)
			candles, fromMs = append(candles, page.Candles...), page.NextFromMs
		}
		for fromMs := network.Genesis.GenesisTimeMs; fromMs != 0; {
			page := getJSON[schema.SeriesPage](t, fmt.Sprintf("%s/v1/series/BTC-USD?limit=%d&from_ms=%d", url, limit, fromMs))
			require.LessOrEqual(t, len(page.Results), limit)
			results, fromMs = append(results, page.Results...), page.NextFromMs
		}
		if allCandles == nil {
			allCandles, allResults = candles, results
		}
		assert.Equal(t, allCandles, candles)
		assert.Equal(t, allResults, results)
	}
	require.Len(t, allResults, len(network.Rounds))
	assert.Equal(t, schema.NewPairResult("BTC-USD", network.Rounds[1].Results[0]), allResults[0].PairResult)
	assert.Equal(t, schema.PairResult{Pair: "BTC-USD", Status: schema.CodeUnknown}, allResults[5].PairResult, "the uncertified base")
	assert.True(t, allCandles[10_000/700].Gaps.HasUnknown)
}

func TestNodeThatLacksRoundsNeverEndsASeriesEarly(t *testing.T) {
	t.Parallel()
	network := newNetwork(6)
	node := network.StartNode(t, apitest.NodeOptions{FirstRound: 3})
	getResponse(t, node.URL+"/v1/series/BTC-USD?from_ms=1800000000000").requireError(t, http.StatusGone, schema.CodePruned)
	candles := getJSON[schema.CandlePage](t, node.URL+"/v1/candles/BTC-USD?from_ms=1800000000500&interval_ms=4000").Candles
	assert.False(t, candles[0].IsComplete)

	node.Status.Store(&api.Status{State: api.StateSyncing})
	page := getJSON[schema.SeriesPage](t, node.URL+"/v1/series/BTC-USD?from_ms=1800000004500")
	require.Len(t, page.Results, 2)
	getResponse(t, fmt.Sprint(node.URL, "/v1/series/BTC-USD?from_ms=", page.NextFromMs)).
		requireError(t, http.StatusServiceUnavailable, schema.CodeSyncing)
	getResponse(t, node.URL+"/v1/candles/BTC-USD?from_ms=1800000005500&interval_ms=4000").
		requireError(t, http.StatusServiceUnavailable, schema.CodeSyncing)
}

func TestBadSeriesRequestsAreRefused(t *testing.T) {
	t.Parallel()
	url := newNetwork(2).StartNode(t, apitest.NodeOptions{}).URL
	for path, expectedName := range map[string]string{
		"series/BTC-USD": "from_ms", "series/BTC-USD?from_ms=5&to_ms=5": "to_ms", "series/BTC-USD?from_ms=1800000000": "seconds",
		"series/BTC-USD?from_ms=0&limit=100001": "limit", "candles/BTC-USD?from_ms=0": "interval_ms",
		"candles/BTC-USD?from_ms=0&interval_ms=0": "interval_ms", "candles/BTC?from_ms=0&interval_ms=1": "pair",
	} {
		refusal := getResponse(t, url+"/v1/"+path).requireError(t, http.StatusBadRequest, schema.CodeBadRequest)
		assert.Contains(t, refusal.Message, expectedName)
	}
	getResponse(t, url+"/v1/candles/NOPE-USD?from_ms=0&interval_ms=1").requireError(t, http.StatusNotFound, schema.CodeUnknownPair)
}
