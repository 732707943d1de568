package gateway

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/api"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// In a cycle of gateways, a report returns with its original age.
func TestRelayedConnectionsKeepTheirAgeAndExpire(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	network.AdvanceClock(time.Hour)
	startReporter := func(connectedCount int, age time.Duration) string {
		description := api.Description{Peers: map[chain.MemberKey]api.Peer{}, PeersAge: age}
		for id := range connectedCount {
			description.Peers[chaintest.NewKey(id).PublicKey()] = api.Peer{IsConnected: true}
		}
		return network.StartNode(t, apitest.NodeOptions{API: api.Options{Describe: func() api.Description { return description }}}).URL
	}
	urls := []string{startReporter(4, maxRelayedAge), startReporter(3, maxRecentAge), startReporter(2, 0)}
	g := &gateway{genesis: network.Genesis, now: network.Now, store: network.StartNode(t, apitest.NodeOptions{}).Store}
	require.NoError(t, g.createUpstreams(urls, http.DefaultClient))
	addReport := func(index int) api.Description {
		_, err := g.fetchStatus(t.Context(), g.upstreams[index])
		require.NoError(t, err)
		return g.describeNode()
	}

	require.Nil(t, addReport(0).Peers)
	relayed := addReport(1)
	require.True(t, relayed.Peers[chaintest.NewKey(2).PublicKey()].IsConnected)
	require.GreaterOrEqual(t, relayed.PeersAge, maxRecentAge)
	recent := addReport(2)
	require.True(t, recent.Peers[chaintest.NewKey(1).PublicKey()].IsConnected)
	require.False(t, recent.Peers[chaintest.NewKey(2).PublicKey()].IsConnected)
}

func TestGatewayRecoversFromAnUpstreamWithASlowStatus(t *testing.T) {
	t.Parallel()
	network := newNetwork(3)
	distant := network.StartNode(t, apitest.NodeOptions{Wrap: func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			ctxtime.Sleep(r.Context(), statusTimeout+100*time.Millisecond)
			next.ServeHTTP(w, r)
		})
	}})
	newGateway(t, network, distant.URL).start().waitForTip()
}

func TestPendingCommitteeIsFetchedAgainBeforeTheNextRound(t *testing.T) {
	t.Parallel()
	network := newNetwork(0)
	upstream := network.StartNode(t, apitest.NodeOptions{})
	pending := network.NewCommittee(1, 4, chaintest.NewPairs(3))
	require.NoError(t, upstream.Store.Append(network.AddRound(chaintest.Options{Approve: pending})))
	require.NoError(t, upstream.Store.PutTranscript(network.Transcripts[1]))
	gateway := newGateway(t, network, upstream.URL).start()
	gateway.waitForResponse("/metrics", http.StatusOK, `oracle_gateway_upstream_errors_total{reason=`)

	require.NoError(t, upstream.Store.PutCommittee(pending))
	gateway.waitForResponse("/v1/committees/"+pending.Hash().String(), http.StatusOK, "member-4")
	gateway.waitForResponse("/v1/pairs", http.StatusOK, "")
}
