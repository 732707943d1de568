package client_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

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
