package api_test

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestAnswerThatSkipsMinRoundCarriesItsHeader(t *testing.T) {
	t.Parallel()
	network := newNetwork(2)
	network.AddRound(chaintest.Options{Round: 5})
	network.AddRounds(2)
	node := network.StartNode(t, apitest.NodeOptions{})
	for path, round := range map[string]uint64{
		"/v1/rounds/latest?min_round=2": 2, "/v1/prices/BTC-USD?min_round=3": 5, "/v1/pairs?min_round=5": 5,
	} {
		// The first read of the disk can exceed the timeout on a loaded machine.
		var header http.Header
		for attemptCount := 0; header.Get(schema.MinRoundHeader) == "" && attemptCount < 100; attemptCount++ {
			header = getResponse(t, node.URL+path).header
		}
		var attached chain.CertifiedHeader
		require.NoError(t, json.Unmarshal([]byte(header.Get(schema.MinRoundHeader)), &attached), path)
		require.Equal(t, chain.NewCertifiedHeader(network.Rounds[round]), attached, path)
		require.Equal(t, "*", header.Get("Access-Control-Expose-Headers"), path)
	}
	for _, query := range []string{"", "?min_round=0", "?min_round=6", "?min_round=7", "?min_round=8", "?min_round=x"} {
		require.Empty(t, getResponse(t, node.URL+"/v1/rounds/latest"+query).header.Get(schema.MinRoundHeader), query)
	}

	pruned := getResponse(t, network.StartNode(t, apitest.NodeOptions{FirstRound: 6}).URL+"/v1/rounds/latest?min_round=2")
	require.Equal(t, http.StatusOK, pruned.status)
	require.Empty(t, pruned.header.Get(schema.MinRoundHeader))
}
