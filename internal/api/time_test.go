package api_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// formatTime returns the time offsetMs after genesis. Round r has the offset 1000 * r.
func formatTime(offsetMs int64) string { return fmt.Sprint(1_800_000_000_000 + offsetMs) }

func TestPriceAtATimeCarriesItsSuccessor(t *testing.T) {
	t.Parallel()
	network := newEventfulNetwork()
	url := network.StartNode(t, apitest.NodeOptions{}).URL + "/v1/prices/"
	for offsetMs, expected := range map[int64][2]uint64{1000: {1, 2}, 1999: {1, 2}, 2000: {2, 3}, 7999: {4, 8}, 8999: {8, 9}} {
		price := getJSON[schema.Price](t, url+"BTC-USD?time_ms="+formatTime(offsetMs))
		requireProof(t, network, &price.CertifiedHeader, &price.PairResult)
		require.Equal(t, expected[0], price.Round)
		require.Equal(t, chain.NewCertifiedHeader(network.Rounds[expected[1]]), *price.Next)
		require.False(t, *price.Stale)
	}
	for offsetMs, isStale := range map[int64]bool{9000: false, 26_000: false, 26_001: true} {
		price := getJSON[schema.Price](t, url+"BTC-USD?time_ms="+formatTime(offsetMs))
		require.Equal(t, []any{uint64(9), isStale, true}, []any{price.Round, *price.Stale, price.Next == nil})
	}
	require.Equal(t, "public, no-cache", getResponse(t, url+"BTC-USD?time_ms="+formatTime(9000)).header.Get("Cache-Control"))
	getResponse(t, url+"BTC-USD?time_ms="+formatTime(999)).requireError(t, http.StatusNotFound, "before_first_round")
	getResponse(t, url+"T4-USD?time_ms="+formatTime(8000)).requireError(t, http.StatusGone, "delisted")
	for _, query := range []string{
		"time_ms=1800000002", "time_ms=1800000002000000", "time_ms=-1", "time_ms=5&round=1",
		"time_ms=5&min_round=1", "time_ms=5&last_priced=true",
	} {
		require.Contains(t, getResponse(t, url+"BTC-USD?"+query).requireError(t, http.StatusBadRequest, "bad_request").Message, "time_ms")
	}
	fromCheckpoint := network.StartNode(t, apitest.NodeOptions{FirstRound: 3})
	getResponse(t, fromCheckpoint.URL+"/v1/prices/BTC-USD?time_ms="+formatTime(2999)).requireError(t, http.StatusGone, "pruned")
}

func TestValueFromInsideAHaltIsStale(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	network.AddRound(chaintest.Options{Round: 60})
	url := network.StartNode(t, apitest.NodeOptions{}).URL
	for offsetMs, isStale := range map[int64]bool{18_000: false, 18_001: true, 59_999: true} {
		query := "?time_ms=" + formatTime(offsetMs)
		price := getJSON[schema.Price](t, url+"/v1/prices/BTC-USD"+query)
		require.Equal(t, uint64(60), price.Next.Round)
		require.Equal(t, isStale, *price.Stale)
		require.Equal(t, isStale, *getJSON[schema.CrossRate](t, url+"/v1/rates/T1-BTC"+query).Stale)
	}
}

func TestRangeByTimeEndsWithItsProof(t *testing.T) {
	t.Parallel()
	node := newEventfulNetwork().StartNode(t, apitest.NodeOptions{})
	for _, test := range []struct {
		query    string
		expected []uint64
		isFinal  bool
	}{
		{"from_ms=" + formatTime(2500) + "&to_ms=" + formatTime(4000), []uint64{2, 3, 4, 8}, true},
		{"from_ms=" + formatTime(6000) + "&to_ms=" + formatTime(6000), []uint64{4, 8}, true},
		{"from_ms=0&to_ms=5", []uint64{1}, true},
		{"from_ms=" + formatTime(8000) + "&to_ms=" + formatTime(9000), []uint64{8, 9}, false},
		{"from_ms=" + formatTime(8999) + "&limit=1", []uint64{8}, true},
		{"from_ms=" + formatTime(20_000) + "&limit=1", []uint64{9}, false},
		{"from=3&limit=2&to_ms=" + formatTime(9000), []uint64{3, 4}, true},
		{"from=9&to_ms=" + formatTime(2000), nil, true},
	} {
		url := node.URL + "/v1/rounds?pairs=BTC-USD&" + test.query
		var numbers []uint64
		for _, round := range getJSON[schema.RoundList](t, url).Rounds {
			numbers = append(numbers, round.Round)
		}
		require.Equal(t, test.expected, numbers, test.query)
		require.Equal(t, test.isFinal, getResponse(t, url).header.Get("Cache-Control") != "no-store", test.query)
	}
	for _, query := range []string{"from=1&from_ms=5", "from_ms=6&to_ms=5"} {
		getResponse(t, node.URL+"/v1/rounds?"+query).requireError(t, http.StatusBadRequest, "bad_request")
	}
}

func TestLongRangeOfOnePairIsOrderedAndProved(t *testing.T) {
	t.Parallel()
	network := newNetwork(0)
	node := network.StartNode(t, apitest.NodeOptions{})
	rounds := network.ExtendWithoutTranscripts(150)
	require.NoError(t, node.Store.Append(rounds[:100]...))
	require.NoError(t, node.Store.IndexProofs(t.Context()))
	require.NoError(t, node.Store.Append(rounds[100:]...))
	list := getJSON[schema.RoundList](t, node.URL+"/v1/rounds?pairs=T3-USD&limit=1000")
	require.Len(t, list.Rounds, len(rounds))
	for index, round := range rounds {
		network.Rounds[round.Header.Round] = round
		require.Equal(t, round.Header.Round, list.Rounds[index].Round)
		requireProof(t, network, &list.Rounds[index].CertifiedHeader, &list.Rounds[index].Prices[0])
	}
}

// addPricedRound gives each pair the price at its index, and "" abstains.
func addPricedRound(network *apitest.Network, number uint64, prices ...string) {
	network.AddRound(chaintest.Options{Round: number, Price: func(_, pair int) chain.Price {
		price, _ := chain.ParsePrice(prices[pair%len(prices)])
		return price
	}})
}

func TestAverageStatesItsGapsAndIsFinal(t *testing.T) {
	t.Parallel()
	network := newNetwork(0)
	addPricedRound(network, 1, "100")
	addPricedRound(network, 2, "")
	addPricedRound(network, 3, "400")
	addPricedRound(network, 6, "1000")
	url := network.StartNode(t, apitest.NodeOptions{}).URL + "/v1/averages/"
	window := "?from_ms=" + formatTime(1500) + "&to_ms=" + formatTime(6000)
	require.JSONEq(t,
		`{"pair":"BTC-USD","from_ms":1800000001500,"to_ms":1800000006000,"average":"300","covered_ms":1500,
		"round_count":2,"first_round":1,"last_round":3,
		"gaps":[{"from_ms":1800000002000,"to_ms":1800000003000,"reason":"no_price"},
		{"from_ms":1800000004000,"to_ms":1800000006000,"reason":"skipped"}]}`,
		string(getResponse(t, url+"btc/usd"+window).body))
	getResponse(t, url+"NOPE-USD"+window).requireError(t, http.StatusNotFound, "unknown_pair")
	getResponse(t, url+"BTC-USD?from_ms=0&to_ms="+formatTime(6001)).requireError(t, http.StatusNotFound, "not_published")
	for _, query := range []string{"", "?from_ms=5", "?to_ms=5", "?from_ms=5&to_ms=5"} {
		getResponse(t, url+"BTC-USD"+query).requireError(t, http.StatusBadRequest, "bad_request")
	}
}

func TestRateCarriesTheProofsOfItsLegs(t *testing.T) {
	t.Parallel()
	network := newNetwork(0)
	addPricedRound(network, 1, "50000", "2000")
	addPricedRound(network, 2, "50000", "")
	url := network.StartNode(t, apitest.NodeOptions{}).URL + "/v1/rates/"
	rate := getJSON[schema.CrossRate](t, url+"T1-BTC?time_ms="+formatTime(1500))
	require.Equal(t, []any{"0.04", uint64(2), 2}, []any{rate.Rate.Value.String(), rate.Next.Round, len(rate.Prices)})
	for _, leg := range rate.Prices {
		requireProof(t, network, &rate.CertifiedHeader, &leg)
	}
	unpriced := getJSON[schema.CrossRate](t, url+"T1-BTC")
	require.Nil(t, unpriced.Rate)
	require.Equal(t, schema.StatusNoPrice, unpriced.Prices[0].Status)
	getResponse(t, url+"NOPE-BTC").requireError(t, http.StatusNotFound, "unknown_pair")
}
