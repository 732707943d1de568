package api_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/api"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestRoundsEqualTheStoredOnes(t *testing.T) {
	t.Parallel()
	network := newEventfulNetwork()
	node := network.StartNode(t, apitest.NodeOptions{})
	for number, expected := range network.Rounds {
		decoded := getJSON[schema.Round](t, fmt.Sprint(node.URL, "/v1/rounds/", number))
		round, err := decoded.ToRound(network.Committees[expected.Header.CommitteeHash].Pairs)
		require.NoError(t, err)
		require.Equal(t, expected, round)
		require.Nil(t, decoded.Stale)

		binary := getResponse(t, fmt.Sprint(node.URL, "/v1/rounds/", number, "?format=binary"))
		require.Equal(t, schema.AppendFrame(nil, schema.FrameRound, expected.Encode()), binary.body)

		reveals := getJSON[schema.Transcript](t, fmt.Sprint(node.URL, "/v1/rounds/", number, "/reveals"))
		transcript, err := reveals.ToTranscript()
		require.NoError(t, err)
		require.Equal(t, network.Transcripts[number].Encode(), transcript.Encode())
	}
	require.Contains(t, string(getResponse(t, node.URL+"/v1/rounds/9").body),
		`{"pair":"T1-USD","status":"no_price","reason":"no_sources","last_priced_round":8}`)
	require.Contains(t, string(getResponse(t, node.URL+"/v1/rounds/9/reveals").body), `"prices":[null,null,null,"`)
}

func TestRangesFollowTheChain(t *testing.T) {
	t.Parallel()
	network := newEventfulNetwork()
	node := network.StartNode(t, apitest.NodeOptions{})
	for query, expected := range map[string][]uint64{
		"": {1, 2, 3, 4, 8, 9}, "from=0&limit=2": {1, 2}, "from=4&limit=2": {4, 8}, "from=5": {8, 9}, "from=9": {9}, "from=10": nil,
	} {
		list := getJSON[schema.RoundList](t, node.URL+"/v1/rounds?"+query)
		require.NotNil(t, list.Rounds)
		var numbers []uint64
		for _, round := range list.Rounds {
			numbers = append(numbers, round.Round)
		}
		require.Equal(t, expected, numbers, query)
	}

	list := getJSON[schema.RoundList](t, node.URL+"/v1/rounds?from=4&limit=2&pairs=t4/usd,NEW-USD,T4-USD")
	requireProof(t, network, &list.Rounds[0].CertifiedHeader, &list.Rounds[0].Prices[0])
	require.Equal(t, []schema.PairResult{{Pair: "NEW-USD", Status: "unknown_pair"}}, list.Rounds[0].Prices[1:])
	require.Equal(t, schema.PairResult{Pair: "T4-USD", Status: "delisted"}, list.Rounds[1].Prices[0])
	requireProof(t, network, &list.Rounds[1].CertifiedHeader, &list.Rounds[1].Prices[1])
}

func TestBinaryRangeMarksMissingTranscripts(t *testing.T) {
	t.Parallel()
	network := newNetwork(2)
	node := network.StartNode(t, apitest.NodeOptions{WithoutTranscripts: true})
	require.NoError(t, node.Store.PutTranscript(network.Transcripts[2]))
	reader, payload := bytes.NewReader(getResponse(t, node.URL+"/v1/rounds?format=binary&transcripts=true").body), new(bytes.Buffer)
	for index, expected := range [][]byte{network.Rounds[1].Encode(), {}, network.Rounds[2].Encode(), network.Transcripts[2].Encode()} {
		require.NoError(t, schema.ReadFrame(reader, payload, schema.FrameRound+schema.FrameKind(index%2), 1<<20))
		require.Equal(t, expected, payload.Bytes())
	}
	require.Equal(t, io.EOF, schema.ReadFrame(reader, payload, schema.FrameRound, 1<<20))
	getResponse(t, node.URL+"/v1/rounds/1/reveals").requireError(t, http.StatusNotFound, "not_found")
}

func TestPricesCarryTheirProof(t *testing.T) {
	t.Parallel()
	network := newEventfulNetwork()
	node := network.StartNode(t, apitest.NodeOptions{})
	for path, expected := range map[string]string{
		"BTC-USD":                           "BTC-USD priced 9",
		"btc/usd":                           "BTC-USD priced 9",
		"btc%2Fusd?min_round=9":             "BTC-USD priced 9",
		"BTC-USD?last_priced=true":          "BTC-USD priced 9",
		"T1-USD":                            "T1-USD no_price 9",
		"T1-USD?last_priced=true":           "T1-USD priced 8",
		"T1-USD?last_priced=true&round=9":   "T1-USD priced 8",
		"T4-USD?round=4":                    "T4-USD priced 4",
		"NEW-USD?round=8&last_priced=false": "NEW-USD no_price 8",
	} {
		price := getJSON[schema.Price](t, node.URL+"/v1/prices/"+path)
		require.Equal(t, expected, fmt.Sprint(price.Pair, " ", price.Status, " ", price.Round))
		requireProof(t, network, &price.CertifiedHeader, &price.PairResult)
		require.Equal(t, strings.Contains(strings.ReplaceAll(path, "min_round", ""), "round="), price.Stale == nil, path)
	}
}

func TestLastPricedCrossesAHandoverAndIsJudgedByItsOwnAge(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	network.HandOver(0, []string{"T1-USD", "BTC-USD"})
	network.AddRound(chaintest.Options{Round: 100, Price: abstainBelow(1)})
	node := network.StartNode(t, apitest.NodeOptions{})
	price := getJSON[schema.Price](t, node.URL+"/v1/prices/T1-USD?last_priced=true")
	requireProof(t, network, &price.CertifiedHeader, &price.PairResult)
	require.Equal(t, []any{"T1-USD", uint64(4), true}, []any{price.Pair, price.Round, *price.Stale})
	require.False(t, *getJSON[schema.Price](t, node.URL+"/v1/prices/T1-USD").Stale)
}

func TestErrorsHaveTheirCodeAndNameTheValue(t *testing.T) {
	t.Parallel()
	node := newEventfulNetwork().StartNode(t, apitest.NodeOptions{})
	for _, test := range []struct {
		path          string
		status        int
		code, message string
	}{
		{"/v1/rounds/10", 404, "not_published", "9"},
		{"/v1/rounds/999999999999", 404, "not_published", "9"},
		{"/v1/rounds/10/reveals", 404, "not_published", "9"},
		{"/v1/rounds/6", 410, "skipped", "6"},
		{"/v1/rounds/5/reveals", 410, "skipped", "5"},
		{"/v1/prices/BTC-USD?round=7", 410, "skipped", "7"},
		{"/v1/prices/T4-USD", 410, "delisted", "T4-USD"},
		{"/v1/prices/T4-USD?round=8", 410, "delisted", "T4-USD"},
		{"/v1/prices/NEW-USD?round=4", 404, "unknown_pair", "NEW-USD"},
		{"/v1/prices/NOPE-USD", 404, "unknown_pair", "NOPE-USD"},
		{"/v1/stream?pairs=BTC-USD,NOPE-USD", 404, "unknown_pair", "NOPE-USD"},
		{"/v1/prices/NEW-USD?last_priced=true", 404, "never_priced", "NEW-USD"},
		{"/v1/rounds/latest?min_round=10", 503, "behind", "10"},
		{"/v1/prices/BTC-USD?min_round=10", 503, "behind", "10"},
		{"/v1/committees/" + chain.Hash{1}.String(), 404, "not_found", "0100"},
		{"/v1/handovers?committee=" + chain.Hash{1}.String(), 404, "not_found", "0100"},
		{"/v1/members/stats?from=10", 404, "not_published", "9"},
		{"/v1/nothing", 404, "not_found", "/v1/nothing"},
		{"/v1/rounds/0", 400, "bad_request", `round is "0"`},
		{"/v1/rounds/-1", 400, "bad_request", `round is "-1"`},
		{"/v1/rounds?limit=1001", 400, "bad_request", `limit is "1001"`},
		{"/v1/rounds?from=1&from=2", 400, "bad_request", "from"},
		{"/v1/rounds?from=%zz", 400, "bad_request", "%zz"},
		{"/v1/rounds?format=xml", 400, "bad_request", `format is "xml"`},
		{"/v1/rounds?format=binary&pairs=BTC-USD", 400, "bad_request", "pairs"},
		{"/v1/rounds?transcripts=true", 400, "bad_request", "transcripts"},
		{"/v1/rounds?pairs=" + strings.Repeat("A-B,", 512) + "A-B", 400, "bad_request", "513"},
		{"/v1/rounds/latest?min_rond=3", 400, "bad_request", "min_rond"},
		{"/v1/prices/BTCUSD", 400, "bad_request", "BTCUSD"},
		{"/v1/prices/BTC-USD?round=1&min_round=1", 400, "bad_request", "min_round"},
		{"/v1/stream?pairs=", 400, "bad_request", "pair"},
		{"/v1/committees/xyz", 400, "bad_request", "xyz"},
		{"/v1/members/stats?from=5&to=4", 400, "bad_request", "from is 5"},
	} {
		refusal := getResponse(t, node.URL+test.path).requireError(t, test.status, test.code)
		require.Contains(t, refusal.Message, test.message)
		require.Equal(t, test.code == "skipped", refusal.NextRound == 8, test.path)
	}
}

func TestLatestValueDependsOnRecoveryAndAge(t *testing.T) {
	t.Parallel()
	network := newNetwork(0)
	node := network.StartNode(t, apitest.NodeOptions{})
	requireRefusal := func(code string) {
		for _, path := range []string{"/v1/rounds/latest", "/v1/prices/BTC-USD", "/readyz"} {
			getResponse(t, node.URL+path).requireError(t, http.StatusServiceUnavailable, code)
		}
		require.True(t, getJSON[schema.Status](t, node.URL+"/v1/status").Stale)
		require.Equal(t, http.StatusOK, getResponse(t, node.URL+"/healthz").status)
	}
	requireStale := func(expected bool) {
		require.Equal(t, expected, *getJSON[schema.Round](t, node.URL+"/v1/rounds/latest").Stale)
		require.Equal(t, expected, *getJSON[schema.Price](t, node.URL+"/v1/prices/BTC-USD").Stale)
		require.Equal(t, expected, getJSON[schema.Status](t, node.URL+"/v1/status").Stale)
		require.Equal(t, fmt.Sprint(expected), getResponse(t, node.URL+"/v1/rounds/latest?format=binary").header.Get("Oracle-Stale"))
		require.Equal(t, expected, getResponse(t, node.URL+"/readyz").status == http.StatusServiceUnavailable)
	}
	requireRefusal("no_round")

	network.AddRounds(2)
	node.Sync(t)
	node.Status.Store(&api.Status{State: api.StateSyncing, RefusesLatest: true})
	requireRefusal("syncing")
	require.EqualValues(t, 2, getJSON[schema.Round](t, node.URL+"/v1/rounds/2").Round)

	node.Status.Store(&api.Status{State: api.StateSyncing})
	requireStale(true)
	node.Status.Store(&api.Status{State: api.StateActive, IsRecovered: true, RefusesLatest: true, ClockOffset: -time.Second})
	network.AdvanceClock(17 * time.Second)
	requireStale(false)
	network.AdvanceClock(time.Millisecond)
	requireStale(true)

	status := getJSON[schema.Status](t, node.URL+"/v1/status")
	require.Equal(t, []any{"active", uint64(2), uint64(0), uint64(4), int64(-1000)},
		[]any{status.State, status.LatestRound, status.ConnectedWeight, status.TotalWeight, status.ClockOffsetMs})
}

func TestCachingHeaders(t *testing.T) {
	t.Parallel()
	network := newEventfulNetwork()
	node := network.StartNode(t, apitest.NodeOptions{})
	for expected, paths := range map[string][]string{
		"public, max-age=31536000, immutable": {"/v1/rounds/9", "/v1/rounds/6", "/v1/rounds?from=8&limit=2", "/v1/prices/BTC-USD?round=1",
			"/v1/rounds/1/reveals", "/v1/committees/" + network.Tip.Committee.Hash().String()},
		"public, no-cache": {"/v1/rounds/latest", "/v1/prices/BTC-USD", "/v1/prices/T1-USD?last_priced=true"},
		"no-store": {"/v1/rounds/10", "/v1/rounds?from=8&limit=3", "/v1/handovers",
			"/v1/status", "/v1/prices/T4-USD", "/v1/members/stats", "/v1/evidence"},
	} {
		for _, path := range paths {
			header := getResponse(t, node.URL+path).header
			require.Equal(t, expected, header.Get("Cache-Control"), path)
			require.Equal(t, "*", header.Get("Access-Control-Allow-Origin"), path)
		}
	}

	url := node.URL + "/v1/prices/BTC-USD"
	for _, change := range []func(){func() { network.AddRounds(1); node.Sync(t) }, func() { network.AdvanceClock(time.Hour) }} {
		tag := getResponse(t, url).header.Get("ETag")
		for _, condition := range []string{tag, "*", strings.TrimPrefix(tag, "W/"), `"other", ` + tag} {
			require.Equal(t, http.StatusNotModified, getResponse(t, url, "If-None-Match", condition).status, condition)
		}
		change()
		require.Equal(t, http.StatusOK, getResponse(t, url, "If-None-Match", tag).status)
	}
}

func TestRevealsArePrunedAfterRetention(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	node := network.StartNode(t, apitest.NodeOptions{TranscriptRetention: time.Minute})
	require.Equal(t, http.StatusOK, getResponse(t, node.URL+"/v1/rounds/1/reveals").status)
	network.AddRound(chaintest.Options{Round: 100_000})
	node.Sync(t)
	getResponse(t, node.URL+"/v1/rounds/1/reveals").requireError(t, http.StatusGone, "pruned")
	require.Equal(t, http.StatusOK, getResponse(t, node.URL+"/v1/rounds/1").status)
}

func TestHandoversAreFoundAtAnyDistance(t *testing.T) {
	t.Parallel()
	network := newNetwork(0)
	node := network.StartNode(t, apitest.NodeOptions{WithoutTranscripts: true})
	expected := []schema.CertifiedHeader{}
	for index, distance := range []int{0, 0, 13, 1, 30, 0} {
		require.Equal(t, expected, getJSON[schema.HandoverList](t, node.URL+"/v1/handovers").Handovers)
		network.AddRounds(distance)
		expected = append(expected, chain.NewCertifiedHeader(network.HandOver(index, chaintest.NewPairs(2))))
		node.Sync(t)
	}
	network.AddRounds(3)
	restarted := network.StartNode(t, apitest.NodeOptions{WithoutTranscripts: true})
	for index, handover := range expected {
		require.Equal(t, expected[index+1:],
			getJSON[schema.HandoverList](t, restarted.URL+"/v1/handovers?committee="+handover.NextCommitteeHash.String()).Handovers)
		committee := getJSON[*chain.Committee](t, restarted.URL+"/v1/committees/"+handover.CommitteeHash.String())
		require.Equal(t, handover.CommitteeHash, committee.Hash())
	}

	fromCheckpoint := network.StartNode(t, apitest.NodeOptions{WithoutTranscripts: true, FirstRound: expected[3].Round})
	require.Equal(t, expected[3:],
		getJSON[schema.HandoverList](t, fromCheckpoint.URL+"/v1/handovers?committee="+expected[3].CommitteeHash.String()).Handovers)
	for _, path := range []string{"/v1/handovers", "/v1/rounds/1", "/v1/rounds?from=1", "/v1/stream?from=1"} {
		getResponse(t, fromCheckpoint.URL+path).requireError(t, http.StatusGone, "pruned")
	}
	require.EqualValues(t, network.Tip.Header.Round-expected[3].Round+1,
		getJSON[schema.StatsReport](t, fromCheckpoint.URL+"/v1/members/stats").RoundCount)
}
