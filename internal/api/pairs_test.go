package api_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestPairListFollowsAHandover(t *testing.T) {
	t.Parallel()
	network := apitest.NewNetwork(4, 2, newNetwork(0).Now())
	node := network.StartNode(t, apitest.NodeOptions{})
	pending := "[{BTC-USD listed 0 0} {T1-USD pending_delisting 5 0} {NEW-USD pending_listing 5 0}]"
	for index, expected := range []string{
		"[{BTC-USD listed 0 0} {T1-USD listed 0 0}]", pending, pending, pending,
		"[{NEW-USD listed 0 0} {BTC-USD listed 0 0} {T1-USD delisted 0 4}]",
	} {
		var options chaintest.Options
		if index == 1 {
			options.Approve = network.NewCommittee(0, 4, []string{"NEW-USD", "BTC-USD"})
		}
		round := network.AddRound(options)
		node.Sync(t)
		list := getJSON[schema.PairList](t, node.URL+"/v1/pairs")
		require.Equal(t, round.Header, list.Header)
		require.Equal(t, expected, fmt.Sprint(list.Pairs))
	}
}

func TestPairListWaitsForThePendingCommittee(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newNetwork(0)
		server, rounds := openServer(t, network, t.TempDir())
		defer rounds.Close()
		pending := network.NewCommittee(0, 4, []string{"NEW-USD"})
		require.NoError(t, rounds.Append(network.AddRound(chaintest.Options{Approve: pending})))
		getStatus := func() int {
			recorder := httptest.NewRecorder()
			server.ServeHTTP(recorder, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/pairs", nil))
			return recorder.Code
		}
		require.Equal(t, http.StatusServiceUnavailable, getStatus())
		time.AfterFunc(time.Second, func() { assert.NoError(t, rounds.PutCommittee(pending)) })
		require.Equal(t, http.StatusOK, getStatus())
	})
}

func TestLastPriceSurvivesDelistingAndRelisting(t *testing.T) {
	t.Parallel()
	network := newNetwork(0)
	addPricedRound(network, 1, "7")
	network.AddRound(chaintest.Options{Approve: network.NewCommittee(0, 4, []string{"BTC-USD"})})
	addPricedRound(network, 3, "")
	addPricedRound(network, 4, "")
	network.AddRounds(1)
	node := network.StartNode(t, apitest.NodeOptions{})
	url := node.URL + "/v1/prices/T1-USD?last_priced=true"
	price := getJSON[schema.Price](t, url)
	requireProof(t, network, &price.CertifiedHeader, &price.PairResult)
	require.Equal(t, []any{uint64(2), uint64(4), true}, []any{price.Round, price.LastListedRound, *price.Stale})
	getResponse(t, node.URL+"/v1/prices/NOPE-USD?last_priced=true").requireError(t, http.StatusNotFound, "unknown_pair")

	network.HandOver(0, []string{"T1-USD"})
	addPricedRound(network, 0, "")
	node.Sync(t)
	price = getJSON[schema.Price](t, url)
	require.Equal(t, []uint64{2, 0}, []uint64{price.Round, price.LastListedRound})
}
