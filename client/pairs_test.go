package client_test

import (
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestPairsAreReadableOnAGatewayThatStartedAfterADelisting(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	network.HandOver(4, chaintest.NewPairs(2))
	network.AddRounds(2)
	options := client.Options{CheckpointFile: filepath.Join(t.TempDir(), "checkpoint.json")}
	saveCheckpoint(t, network, options.CheckpointFile)
	gateway := network.StartNode(t, apitest.NodeOptions{FirstRound: network.Tip.Header.Round})
	list, err := newClient(t, network, options, gateway.URL).GetPairs(newContext(t))
	require.NoError(t, err)
	require.Equal(t, []client.PairListing{{Pair: "BTC-USD", Status: "listed"}, {Pair: "T1-USD", Status: "listed"}}, list.Pairs)
}

// newNetworkWithDelisting lists T4-USD only in its second term.
func newNetworkWithDelisting() *apitest.Network {
	network := newNetwork(1)
	network.HandOver(4, chaintest.NewPairs(5))
	network.HandOver(4, chaintest.NewPairs(3))
	network.AddRounds(3)
	return network
}

func TestLateDelistingsOfAnotherEndpointServeLaterReads(t *testing.T) {
	t.Parallel()
	network := newNetworkWithDelisting()
	omitting := startEditingNode(t, network, "/v1/pairs", func(list *schema.PairList) { list.Pairs = nil })
	released := make(chan struct{})
	slow := startDishonestNode(t, network, "/v1/pairs", func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		<-released
		honest.ServeHTTP(w, r)
	})
	oracle := newClient(t, network, newOptionsWithCheckpoint(t, network), omitting, slow)
	_, err := oracle.GetPairs(newContext(t))
	close(released)
	require.NoError(t, err)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		list, err := oracle.GetPairs(t.Context())
		require.NoError(collect, err)
		require.Len(collect, list.Pairs, 5)
	}, 30*time.Second, 10*time.Millisecond)
}

func TestHistoryOfADelistedPairIsDelisted(t *testing.T) {
	t.Parallel()
	network := newNetworkWithDelisting()
	options, url, round := newOptionsWithCheckpoint(t, network), startNode(t, network).URL, network.Tip.Header.Round
	entries, err := newClient(t, network, options, url).GetPriceHistory(newContext(t), "T4-USD", round, 1)
	require.NoError(t, err)
	require.ErrorIs(t, entries[0].Reason, client.ErrDelisted)
	_, err = newClient(t, network, options, url).GetRecentAverage(newContext(t), "T4-USD", time.Second)
	require.ErrorIs(t, err, client.ErrDelisted)
}

func TestViewLearnsTheDelistingsBeforeItsCheckpoint(t *testing.T) {
	t.Parallel()
	network := newNetworkWithDelisting()
	options := newOptionsWithCheckpoint(t, network)
	options.RequestTimeout = time.Minute
	view := newClient(t, network, options, startNode(t, network).URL).OpenView(t.Context())
	defer view.Close()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		_, err := view.GetPrice("T4-USD")
		require.ErrorIs(collect, err, client.ErrDelisted)
	}, 30*time.Second, 10*time.Millisecond)
}
