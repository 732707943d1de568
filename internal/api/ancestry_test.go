package api_test

import (
	"bytes"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/api/apitest"
)

func requireAncestor(t *testing.T, later, earlier *chain.Header, proof *chain.HistoryProof) {
	t.Helper()
	require.NotNil(t, proof)
	_, err := later.VerifyAncestor(earlier, *proof)
	require.NoError(t, err)
}

func TestLatestValuesProveEveryRecentCheckpoint(t *testing.T) {
	t.Parallel()
	network := newNetwork(40)
	node, latest := network.StartNode(t, apitest.NodeOptions{}), network.Tip.Header
	window := getJSON[schema.Round](t, node.URL+"/v1/rounds/latest?proof=true").History
	for number := uint64(40 - schema.WindowLeafCount); number < 40; number++ {
		proof, err := window.Prove(latest.HistorySize(), number-1)
		require.NoError(t, err)
		requireAncestor(t, latest, &network.Rounds[number].Header, &proof)
	}
	require.Equal(t, window, getJSON[schema.Price](t, node.URL+"/v1/prices/BTC-USD?proof=true").History)
	require.Equal(t, window, getJSON[schema.CrossRate](t, node.URL+"/v1/rates/T1-BTC?proof=true").History)
	require.Equal(t, window, openStream(t, node.URL+"/v1/stream?proof=true").readEvent(t).History)
	require.True(t, bytes.HasPrefix(getResponse(t, node.URL+"/v1/rounds/latest?proof=true&format=binary").body,
		schema.AppendFrame(nil, schema.FrameHistory, window.Encode())))
	require.Nil(t, getJSON[schema.Round](t, node.URL+"/v1/rounds/latest").History)
}

func TestPastAnswersCarryTheProofForTheRequestedTree(t *testing.T) {
	t.Parallel()
	network := newNetwork(40)
	url := network.StartNode(t, apitest.NodeOptions{}).URL
	checkpoint, past := &network.Rounds[30].Header, &network.Rounds[7].Header
	for _, proof := range []*chain.HistoryProof{
		getJSON[schema.Round](t, url+"/v1/rounds/7?tree_size=29").HistoryProof,
		getJSON[schema.Price](t, url+"/v1/prices/BTC-USD?round=7&tree_size=29").HistoryProof,
		getJSON[schema.Price](t, fmt.Sprint(url, "/v1/prices/BTC-USD?tree_size=29&time_ms=", past.TimestampMs-1)).HistoryProof,
		getJSON[schema.RoundList](t, url+"/v1/rounds?from=5&limit=3&tree_size=29").Rounds[2].HistoryProof,
		new(getJSON[chain.HistoryProof](t, url+"/v1/history/29/6")),
	} {
		requireAncestor(t, checkpoint, past, proof)
	}
	require.Nil(t, getJSON[schema.Round](t, url+"/v1/rounds/7?tree_size=6").HistoryProof)
	require.Nil(t, getJSON[schema.Round](t, url+"/v1/rounds/7?tree_size=99").HistoryProof)

	window := getJSON[chain.HistoryWindow](t, url+"/v1/history/leaves?to=29&limit=10")
	root, err := window.Root(29)
	require.NoError(t, err)
	require.Equal(t, []any{checkpoint.HistoryRoot, 10}, []any{root, len(window.Leaves)})
}

func TestHistoryRoutesNameWhatTheNodeLacks(t *testing.T) {
	t.Parallel()
	url := newNetwork(40).StartNode(t, apitest.NodeOptions{FirstRound: 31}).URL
	getResponse(t, url+"/v1/history/40/3").requireError(t, http.StatusServiceUnavailable, schema.CodeBehind)
	getResponse(t, url+"/v1/history/39/3").requireError(t, http.StatusServiceUnavailable, schema.CodeSyncing)
	getJSON[chain.HistoryProof](t, url+"/v1/history/39/30")
	require.Len(t, getJSON[schema.Round](t, url+"/v1/rounds/latest?proof=true").History.Leaves, 9)
	for _, path := range []string{"/v1/history/0/0", "/v1/history/5/5", "/v1/history/leaves", "/v1/history/leaves?to=9&limit=4097",
		"/v1/rounds/35?format=binary&tree_size=39"} {
		getResponse(t, url+path).requireError(t, http.StatusBadRequest, schema.CodeBadRequest)
	}
}
