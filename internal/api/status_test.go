package api_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/api"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestStatusNamesTheMissingMembersAndTheNeededWeight(t *testing.T) {
	t.Parallel()
	network := newNetwork(0)
	network.AddRound(chaintest.Options{Absent: chain.Bitmap{1 << 0}})
	getKey := func(id int) chain.MemberKey { return chaintest.NewKey(id).PublicKey() }
	describe := func() api.Description {
		return api.Description{Release: "v2", PublicKey: getKey(0), Peers: map[chain.MemberKey]api.Peer{
			getKey(1): {IsConnected: true, LastAnswerMs: 7, Release: "v1"}, getKey(2): {LastAnswerMs: 5, RefusedVersion: 1}}}
	}
	node := network.StartNode(t, apitest.NodeOptions{API: api.Options{Describe: describe}})
	node.Status.Store(&api.Status{State: api.StateActive, IsRecovered: true, WaitReason: "votes are lost"})
	status := getJSON[schema.Status](t, node.URL+"/v1/status")
	require.Equal(t, []any{"validator", "member-0", false, "votes are lost", []string{"member-2", "member-3"}},
		[]any{status.Role, status.MemberName, *status.Counted, status.WaitReason, status.MissingMembers})
	require.Equal(t, []uint64{2, 3, 1}, []uint64{status.ConnectedWeight, status.QuorumWeight, status.NeededWeight})
	require.Equal(t,
		"[{member-0 1 self 0 v2 0 false} {member-1 1 connected 7 v1 0 true} "+
			"{member-2 1 disconnected 5  1 true} {member-3 1 disconnected 0  0 true}]", fmt.Sprint(status.Members))

	status = getJSON[schema.Status](t, network.StartNode(t, apitest.NodeOptions{}).URL+"/v1/status")
	require.Equal(t, []any{"gateway", "unknown", uint64(0), true}, []any{
		status.Role, status.Members[1].Connection, status.NeededWeight, status.Counted == nil,
	})
}

func TestWipedNodeDoesNotCallARoundUnpublished(t *testing.T) {
	t.Parallel()
	for _, roundCount := range []int{0, 1} {
		node := newNetwork(roundCount).StartNode(t, apitest.NodeOptions{})
		node.Status.Store(&api.Status{State: api.StateSyncing})
		for _, path := range []string{"/v1/rounds/2", "/v1/rounds/2/reveals", "/v1/rounds?from=2",
			"/v1/prices/BTC-USD?round=2", "/v1/members/stats?from=2",
			"/v1/averages/BTC-USD?from_ms=0&to_ms=" + formatTime(2000), "/v1/committees/" + chain.Hash{1}.String(),
			"/v1/handovers?committee=" + chain.Hash{1}.String(), "/v1/stream?pairs=NEW-USD"} {
			getResponse(t, node.URL+path).requireError(t, http.StatusServiceUnavailable, "syncing")
		}
	}
}

func TestForkEndsLatestValuesAndKeepsHistory(t *testing.T) {
	t.Parallel()
	network, branch := newNetwork(3), newNetwork(1)
	conflicting := branch.AddRound(chaintest.Options{Round: 3})
	node := network.StartNode(t, apitest.NodeOptions{})
	stream := openStream(t, node.URL+"/v1/stream")
	stream.requireRounds(t, 3)
	require.ErrorIs(t, node.Store.RecordFork(conflicting), store.ErrFork)

	require.Nil(t, stream.readEvent(t))
	for _, path := range []string{
		"/v1/rounds/latest", "/v1/prices/BTC-USD", "/v1/rates/T1-BTC", "/v1/pairs", "/v1/stream", "/v1/stream?from=1", "/readyz",
	} {
		getResponse(t, node.URL+path).requireError(t, http.StatusServiceUnavailable, "fork")
	}
	require.Equal(t, []schema.Fork{
		{Stored: chain.NewCertifiedHeader(network.Rounds[2]), Conflicting: chain.NewCertifiedHeader(conflicting)},
	},
		getJSON[schema.ForkList](t, node.URL+"/v1/forks").Forks)
	require.EqualValues(t, 2, getJSON[schema.Status](t, node.URL+"/v1/status").ForkRound)
	require.EqualValues(t, 3, getJSON[schema.Round](t, node.URL+"/v1/rounds/3").Round)
	waitForMetric(t, node, "oracle_forks 1")
}

func TestPublicMetricsNameNoVendor(t *testing.T) {
	t.Parallel()
	registry := prometheus.NewRegistry()
	promauto.With(registry).NewGauge(prometheus.GaugeOpts{
		Name: "oracle_feed_source_up", ConstLabels: prometheus.Labels{"source": "some-vendor"},
	})
	node := newNetwork(2).StartNode(t, apitest.NodeOptions{API: api.Options{Registry: registry}})
	body := string(getResponse(t, node.URL+"/metrics").body)
	require.NotContains(t, body, "some-vendor")
	require.Contains(t, body, "\noracle_latest_round 2\n")
	require.Contains(t, body, "\noracle_api_connections 1\n")
}
