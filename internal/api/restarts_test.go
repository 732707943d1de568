package api_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// truncateAndRestart continues a chain whose tip is round r. The node serves r + 1 and then drops it, and returns it as orphan.
// The chain goes on with the uncertified base r + 2, a restart at r + 4, and round r + 5.
func truncateAndRestart(t *testing.T, network *apitest.Network, node *apitest.Node) (orphan *chain.Round) {
	base, tip := network.Tip.Header, network.Tip
	orphan = network.AddRound(chaintest.Options{})
	node.Sync(t)
	require.Equal(t, orphan.Header, getJSON[schema.Round](t, node.URL+"/v1/rounds/latest?proof=true").Header)
	getJSON[schema.Round](t, fmt.Sprint(node.URL, "/v1/rounds/", orphan.Header.Round))

	network.Tip = tip
	delete(network.Rounds, orphan.Header.Round)
	require.NoError(t, node.Store.Truncate(base.Height))
	network.Restart(base.Round + 2)
	uncertified := network.AddRound(chaintest.Options{Round: base.Round + 2})
	uncertified.Certificate = network.Restart(base.Round + 4)
	network.AddRound(chaintest.Options{Round: base.Round + 5})
	node.Sync(t)
	return orphan
}

// newRestartedNode has rounds 1 to 3, the orphan 4, the uncertified base 5, the unknown round 6, the skipped round 7, and round 8.
func newRestartedNode(t *testing.T) (*apitest.Network, *apitest.Node, *chain.Round) {
	network := newNetwork(3)
	node := network.StartNode(t, apitest.NodeOptions{})
	return network, node, truncateAndRestart(t, network, node)
}

func listRoundNumbers(t *testing.T, url string) (numbers []uint64) {
	for _, round := range getJSON[schema.RoundList](t, url).Rounds {
		numbers = append(numbers, round.Round)
	}
	return numbers
}

func TestRoundsThatARestartMayHaveDroppedAreUnknown(t *testing.T) {
	t.Parallel()
	network, node, _ := newRestartedNode(t)
	for number, code := range map[int]string{4: "unknown", 5: "unknown", 6: "unknown", 7: "skipped"} {
		for _, path := range []string{"/v1/rounds/%d", "/v1/rounds/%d/reveals", "/v1/prices/BTC-USD?round=%d",
			"/v1/rates/T1-BTC?round=%d"} {
			received := getResponse(t, node.URL+fmt.Sprintf(path, number))
			received.requireError(t, http.StatusGone, code)
			require.Equal(t, code == "unknown", received.header.Get("Cache-Control") == "no-store")
		}
	}
	timeMs := network.Rounds[5].Header.TimestampMs
	getResponse(t, fmt.Sprint(node.URL, "/v1/prices/BTC-USD?time_ms=", timeMs)).requireError(t, http.StatusGone, "unknown")

	// The base's certificate may still arrive, and change both answers.
	window := fmt.Sprintf("BTC-USD?from_ms=%d&to_ms=%d", timeMs-10, timeMs+10)
	average := getJSON[struct {
		chain.Average
		IsProvisional bool `json:"provisional"`
	}](t, node.URL+"/v1/averages/"+window)
	require.Equal(t, []chain.Gap{{FromMs: timeMs - 10, ToMs: timeMs + 10, Reason: chain.GapUnknown}}, average.Gaps)
	require.True(t, average.IsProvisional)
	require.False(t, getJSON[schema.CandlePage](t, node.URL+"/v1/candles/"+window+"&interval_ms=20").Candles[0].IsComplete)
}

func TestOnlyVerifiersReceiveAnUncertifiedBase(t *testing.T) {
	t.Parallel()
	_, node, _ := newRestartedNode(t)
	require.Equal(t, []uint64{3, 8}, listRoundNumbers(t, node.URL+"/v1/rounds?from=3"))
	require.Equal(t, []uint64{8}, listRoundNumbers(t, node.URL+"/v1/rounds?from=4&limit=1"))
	require.Equal(t, []uint64{3, 5, 8}, listRoundNumbers(t, node.URL+"/v1/rounds?from=3&proof=true"))
	base := getJSON[schema.RoundList](t, node.URL+"/v1/rounds?from=5&proof=true").Rounds[0]
	require.Equal(t, chain.Restart, base.Certificate.Kind)
	require.Empty(t, base.Prices)
	openStream(t, node.URL+"/v1/stream?from=3").requireRounds(t, 3, 8)
	openStream(t, node.URL+"/v1/stream?from=3&proof=true").requireRounds(t, 3, 5, 8)
}

func TestLateCertificateOfABaseChangesNoCachedAnswer(t *testing.T) {
	t.Parallel()
	network, node, _ := newRestartedNode(t)
	header := &network.Rounds[5].Header
	for _, path := range []string{
		"/v1/rounds?from=3&limit=2", "/v1/rounds?from=5&limit=1", "/v1/rounds?from=5&limit=1&format=binary",
		fmt.Sprintf("/v1/averages/BTC-USD?from_ms=%d&to_ms=%d", header.TimestampMs, header.TimestampMs+10),
	} {
		require.Equal(t, "no-store", getResponse(t, node.URL+path).header.Get("Cache-Control"), path)
	}
	require.NoError(t, node.Store.PutCertificate(header, new(network.Certify(header, chain.Finalize, 3))))
	require.Len(t, getJSON[schema.Round](t, node.URL+"/v1/rounds/5").Prices, 5)
	require.Equal(t, []uint64{3, 5, 8}, listRoundNumbers(t, node.URL+"/v1/rounds?from=3"))
}

func TestLatestValueIsTheNewestCertifiedRound(t *testing.T) {
	t.Parallel()
	network := newNetwork(3)
	network.Rounds[3].Certificate = network.Restart(5)
	node := network.StartNode(t, apitest.NodeOptions{})
	require.EqualValues(t, 2, getJSON[schema.Price](t, node.URL+"/v1/prices/BTC-USD").Round)
	require.EqualValues(t, 2, getJSON[schema.StatsReport](t, node.URL+"/v1/members/stats").To)
	require.Equal(t, []uint64{1, 2}, listRoundNumbers(t, node.URL+"/v1/rounds"))
}

func TestRestartsAndOrphansAreListed(t *testing.T) {
	t.Parallel()
	network, node, orphan := newRestartedNode(t)
	expected := []chain.CertifiedHeader{chain.NewCertifiedHeader(network.Rounds[5]), chain.NewCertifiedHeader(network.Rounds[8])}
	require.Equal(t, expected, getJSON[schema.RestartList](t, node.URL+"/v1/restarts").Restarts)
	require.Equal(t, expected[1:], getJSON[schema.RestartList](t, node.URL+"/v1/restarts?after=5").Restarts)
	require.JSONEq(t, `{"restarts":[]}`, string(getResponse(t, node.URL+"/v1/restarts?after=7").body))

	require.Equal(t, []chain.CertifiedHeader{chain.NewCertifiedHeader(orphan)}, getJSON[schema.OrphanList](t,
		node.URL+"/v1/orphans").Orphans)
	frames := schema.AppendFrame(schema.AppendFrame(nil, schema.FrameRound, orphan.Encode()), schema.FrameTranscript,
		network.Transcripts[4].Encode())
	require.Equal(t, frames, getResponse(t, node.URL+"/v1/orphans/"+orphan.Header.Hash().String()).body)
	getResponse(t, node.URL+"/v1/orphans/"+chain.Hash{1}.String()).requireError(t, http.StatusNotFound, "not_found")
}

func TestTruncationEndsStreams(t *testing.T) {
	t.Parallel()
	network := newNetwork(3)
	node := network.StartNode(t, apitest.NodeOptions{})
	stream := openStream(t, node.URL+"/v1/stream")
	stream.requireRounds(t, 3)
	require.NoError(t, node.Store.Truncate(network.Rounds[2].Header.Height))
	require.Nil(t, stream.readEvent(t))
}
