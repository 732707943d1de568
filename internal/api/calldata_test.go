package api_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/evm"
	"github.com/pico-markets/oracle/internal/api"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/latevotes"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestCalldataProvesTheSelectedRound(t *testing.T) {
	t.Parallel()
	type answer struct {
		evm.Update
		Stale *bool `json:"stale"`
	}
	network := newNetwork(2)
	network.AddRound(chaintest.Options{Round: 5})
	network.HandOver(10, []string{"NEW-USD", "BTC-USD"})
	latest := network.AddRound(chaintest.Options{})
	node, pairs := network.StartNode(t, apitest.NodeOptions{}), []string{"T1-USD", "T1-USD", "BTC-USD"}
	afterRound2 := fmt.Sprint("&after_ms=", network.Rounds[2].Header.TimestampMs+1)
	for query, round := range map[string]*chain.Round{
		"": latest, "&min_round=1": latest, "&round=2": network.Rounds[2], afterRound2: network.Rounds[5],
		fmt.Sprint("&after_ms=", network.Rounds[2].Header.TimestampMs): network.Rounds[2],
	} {
		for _, includeKeys := range []bool{false, true} {
			expected, err := evm.NewUpdate(round, network.Committees[round.Header.CommitteeHash], pairs,
				evm.Options{IncludeKeys: includeKeys})
			require.NoError(t, err)
			url := fmt.Sprintf("%s/v1/calldata?pairs=t1/usd,T1-USD,BTC-USD&include_keys=%t%s", node.URL, includeKeys, query)
			require.Equal(t, *expected, getJSON[answer](t, url).Update, query)
		}
	}

	network.AdvanceClock(time.Minute)
	require.Equal(t, new(true), getJSON[answer](t, node.URL+"/v1/calldata?pairs=BTC-USD").Stale)
	require.Nil(t, getJSON[answer](t, node.URL+"/v1/calldata?pairs=BTC-USD"+afterRound2).Stale)
}

func TestCalldataAfterATimeNeedsNoCertificateOfTheParent(t *testing.T) {
	t.Parallel()
	network := newNetwork(2)
	handover, tip := network.HandOver(10, network.Tip.Committee.Pairs), network.Tip
	handover.Certificate = network.Restart(tip.MinRound())
	network.Tip = tip
	first := network.AddRound(chaintest.Options{})
	url := network.StartNode(t, apitest.NodeOptions{}).URL + "/v1/calldata?pairs=BTC-USD&after_ms="
	require.EqualValues(t, first.Header.Round, getJSON[map[string]any](t, fmt.Sprint(url, first.Header.TimestampMs))["round"])
}

func TestCalldataIsFlaggedIfItsRoundBecomesStaleDuringTheWaitForLateVotes(t *testing.T) {
	t.Parallel()
	network := newNetwork(2)
	node := network.StartNode(t, apitest.NodeOptions{API: api.Options{FetchCertificate: func(request latevotes.Request) chain.Certificate {
		network.AdvanceClock(time.Minute)
		return request.Certificate
	}}})
	require.Equal(t, true, getJSON[map[string]any](t, node.URL+"/v1/calldata?pairs=BTC-USD")["stale"])
}

func TestCalldataRefusals(t *testing.T) {
	t.Parallel()
	network, node, _ := newRestartedNode(t)
	formatAfter := func(round uint64) string {
		return fmt.Sprint("pairs=BTC-USD&after_ms=", network.Rounds[round].Header.TimestampMs+1)
	}
	for query, expected := range map[string]struct {
		status int
		code   string
	}{
		"": {http.StatusBadRequest, "bad_request"}, "pairs=": {http.StatusBadRequest, "bad_request"},
		formatAfter(1) + "&round=2":   {http.StatusBadRequest, "bad_request"},
		"pairs=BTC-USD&include_keys=": {http.StatusBadRequest, "bad_request"},
		"pairs=BTC-USD,NOPE-USD":      {http.StatusNotFound, "unknown_pair"},
		"pairs=BTC-USD&after_ms=0":    {http.StatusNotFound, "before_first_round"},
		"pairs=BTC-USD&round=5":       {http.StatusGone, "unknown"},
		formatAfter(3):                {http.StatusGone, "unknown"},
		formatAfter(8):                {http.StatusNotFound, "not_published"},
	} {
		t.Run(query, func(t *testing.T) {
			getResponse(t, node.URL+"/v1/calldata?"+query).requireError(t, expected.status, expected.code)
		})
	}

	upgraded := apitest.NewFormat1Network(4, 2, time.UnixMilli(1_800_000_000_000))
	upgraded.AddRounds(1)
	upgraded.IsFormat1 = false
	upgraded.AddRounds(1)
	url := upgraded.StartNode(t, apitest.NodeOptions{}).URL + "/v1/calldata?pairs=BTC-USD&round="
	for _, round := range []string{"1", "2"} {
		getResponse(t, url+round).requireError(t, http.StatusNotFound, "not_found")
	}
}
