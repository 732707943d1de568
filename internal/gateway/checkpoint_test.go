package gateway

import (
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestGatewayFromACheckpointExportsABundleThatStartsAtGenesis(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	network.HandOver(1, chaintest.NewPairs(3))
	network.HandOver(2, chaintest.NewPairs(4))
	network.AddRounds(1)
	checkpointFile := writeCheckpoint(t, network, network.StartNode(t, apitest.NodeOptions{}))
	firstRound := network.Tip.Header.Round + 1
	network.HandOver(3, chaintest.NewPairs(4))
	network.AddRounds(2)

	// The first upstream moves each handover to another round.
	dishonest := startServer(t, func(w http.ResponseWriter, _ *http.Request) {
		forged := chain.NewCertifiedHeader(network.Rounds[firstRound-2])
		forged.Round--
		forged.HeaderHash = forged.Hash()
		_ = json.NewEncoder(w).Encode(schema.HandoverList{Handovers: []chain.CertifiedHeader{forged}})
	})
	pruned, complete := network.StartNode(t, apitest.NodeOptions{FirstRound: firstRound}), network.StartNode(t, apitest.NodeOptions{})
	gateway := newGateway(t, network, dishonest, pruned.URL, complete.URL)
	gateway.home.CheckpointFile = checkpointFile
	gateway.start().requireHistory(firstRound)
	gateway.waitForResponse("/v1/handovers", http.StatusOK, "")
	gateway.stop()
	complete.Stop()

	gateway.start().waitForTip()
	bundle, err := gateway.newClient("").ExportBundle(t.Context(), network.Tip.Header.Round)
	require.NoError(t, err)
	require.Len(t, bundle.Handovers, 3)
	_, err = client.AuditBundle(client.Options{Genesis: network.Genesis, Now: network.Now}, bundle)
	require.NoError(t, err)
}

func TestStatusNamesWhyNoUpstreamDelivers(t *testing.T) {
	t.Parallel()
	network := newNetwork(3)
	upstream := network.StartNode(t, apitest.NodeOptions{})
	gateway := newGateway(t, network, upstream.URL).start()
	gateway.waitForTip()
	_, status := gateway.get("/v1/status")
	require.NotContains(t, status, "wait_reason")
	upstream.Stop()
	gateway.waitForResponse("/v1/status", http.StatusOK, `"wait_reason":"no upstream of this gateway is reachable"`)
	gateway.stop()

	// The upstream has neither the restart nor a hash before its checkpoint, so no jump is possible.
	network.AddRestart(4, true)
	gateway.home.Config.Gateway.Upstreams = []string{upstream.URL, network.StartNode(t, apitest.NodeOptions{FirstRound: 6}).URL}
	gateway.start().waitForResponse("/v1/status", http.StatusOK, `"wait_reason":"every reachable upstream has pruned the round`)
}

func TestGatewayExportsUnpricedPairs(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	network.AddRound(chaintest.Options{Price: func(_, pair int) chain.Price { return chain.Price(pair) * chain.MinPrice }})
	gateway := newGateway(t, network, network.StartNode(t, apitest.NodeOptions{}).URL).start()
	gateway.waitForResponse("/metrics", http.StatusOK, "\noracle_no_price_pairs 1\n")
	gateway.waitForResponse("/metrics", http.StatusOK, `oracle_pair_no_price{pair="BTC-USD",reason="no_sources"} 1`)
	gateway.waitForResponse("/metrics", http.StatusOK, `oracle_pair_unbounded{pair="BTC-USD"} 1`)
}

func TestGatewayServesTheRoundOfItsCheckpointAndAuditsTheNext(t *testing.T) {
	t.Parallel()
	network := newNetwork(3)
	upstream := network.StartNode(t, apitest.NodeOptions{})
	gateway := newGateway(t, network, upstream.URL)
	gateway.options.CheckpointFile = writeCheckpoint(t, network, upstream)
	network.AdvanceClock(time.Minute)
	gateway.start().waitForResponse("/v1/rounds/latest?min_round=3", http.StatusOK, `"stale":true`)

	network.AddRound(chaintest.Options{Round: 100})
	upstream.Sync(t)
	gateway.requireHistory(100)
	_, err := gateway.newClient("").ExportBundle(t.Context(), 100)
	require.NoError(t, err)
}
