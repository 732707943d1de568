package gateway

import (
	"encoding/json"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/evm"
	"github.com/pico-markets/oracle/internal/api"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/latevotes"
)

func TestCalldataHasTheLateVotesOfAnHonestUpstream(t *testing.T) {
	t.Parallel()
	network, pairs := newNetwork(3), []string{"BTC-USD"}
	stored, complete := network.Rounds[3], *network.Rounds[3]
	complete.Certificate = network.Certify(&stored.Header, chain.Finalize, 4)
	forged := stored.Certificate
	forged.Signers = complete.Certificate.Signers
	var searchCount atomic.Int32
	startUpstream := func(certificate chain.Certificate) string {
		fetch := func(latevotes.Request) chain.Certificate { searchCount.Add(1); return certificate }
		return network.StartNode(t, apitest.NodeOptions{API: api.Options{FetchCertificate: fetch}}).URL
	}
	gateway := newGateway(t, network, startUpstream(forged), startUpstream(complete.Certificate)).start()
	gateway.waitForTip()
	require.Zero(t, searchCount.Load(), "following the chain requests no late votes")

	expected, err := evm.NewUpdate(&complete, network.Tip.Committee, pairs, evm.Options{})
	require.NoError(t, err)
	for _, query := range []string{"", "&round=3"} {
		status, body := gateway.get("/v1/calldata?pairs=BTC-USD" + query)
		require.Equal(t, http.StatusOK, status, body)
		update := new(evm.Update)
		require.NoError(t, json.Unmarshal([]byte(body), update))
		require.Equal(t, expected, update)
	}
	oracle := gateway.newClient("")
	update, err := oracle.GetUpdate(t.Context(), pairs, evm.Options{})
	require.NoError(t, err)
	require.Equal(t, expected, update)
	snapshot, err := oracle.GetLatestRound(t.Context())
	require.NoError(t, err)
	require.Equal(t, stored.Certificate, snapshot.Certificate, "the round itself is served unchanged")
}
