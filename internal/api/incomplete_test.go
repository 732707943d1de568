package api_test

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/api"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// The nodes of these tests lack rounds: they are catching up, started at a checkpoint, or are damaged.

func TestSyncingNodeDeniesNothing(t *testing.T) {
	t.Parallel()
	network := newEventfulNetwork()
	node := network.StartNode(t, apitest.NodeOptions{})
	node.Status.Store(&api.Status{State: api.StateSyncing})
	latest := network.Tip.Header
	for _, path := range []string{
		"/v1/prices/LATER-USD", "/v1/prices/LATER-USD?last_priced=true", "/v1/prices/NEW-USD?last_priced=true", "/v1/rates/LATER-BTC",
		"/v1/rounds/latest?pairs=LATER-USD",
		fmt.Sprint("/v1/prices/LATER-USD?time_ms=", latest.TimestampMs+5000),
		fmt.Sprint("/v1/rounds?from_ms=", latest.TimestampMs+5000),
		fmt.Sprint("/v1/handovers?committee=", latest.CommitteeHash),
	} {
		t.Run(path, func(t *testing.T) { getResponse(t, node.URL+path).requireError(t, 503, schema.CodeSyncing) })
	}
	getResponse(t, node.URL+"/v1/prices/LATER-USD?round=8").requireError(t, 404, schema.CodeUnknownPair)
	require.Equal(t, 200, getResponse(t, fmt.Sprint(node.URL, "/v1/rounds?from_ms=", latest.TimestampMs-1)).status)
}

func TestNodeFromACheckpointDeniesNothingBeforeIt(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	first := network.HandOver(0, []string{"BTC-USD", "OLD-USD"})
	second := network.HandOver(0, []string{"BTC-USD"})
	start := network.AddRound(chaintest.Options{Price: abstainBelow(1)}).Header.Round
	node := network.StartNode(t, apitest.NodeOptions{FirstRound: start})

	for _, path := range []string{"/v1/prices/BTC-USD?last_priced=true", "/v1/prices/OLD-USD", "/v1/members/stats?from=1&to=2"} {
		t.Run(path, func(t *testing.T) {
			assert.Equal(t, start, getResponse(t, node.URL+path).requireError(t, 410, schema.CodePruned).NextRound)
		})
	}
	assert.Equal(t, 200, sendRequest(t, http.MethodHead, node.URL+"/v1/stream?pairs=BTC-USD,OLD-USD", nil).status)

	for _, handover := range []*chain.Round{second, first} {
		previous, next := network.Committees[handover.Header.CommitteeHash], network.Committees[handover.Header.NextCommitteeHash]
		require.NoError(t, node.Store.PutHandover(new(chain.NewCertifiedHeader(handover)), previous, next))
	}
	getResponse(t, node.URL+"/v1/prices/OLD-USD").requireError(t, 410, schema.CodeDelisted)
	getResponse(t, node.URL+"/v1/stream?pairs=OTHER-USD").requireError(t, 404, schema.CodeUnknownPair)
}

// toggleDamage inverts a byte of a stored round.
func toggleDamage(t *testing.T, node *apitest.Node, round *chain.Round) {
	paths, err := filepath.Glob(filepath.Join(node.Store.Directory(), "rounds", "*"))
	require.NoError(t, err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		if offset := bytes.Index(data, round.Header.SealHash[1:]) - 1; offset >= 0 {
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte{^data[offset]}, int64(offset))
			require.NoError(t, err)
			require.NoError(t, file.Close())
			return
		}
	}
	t.Fatalf("round %d is in no file", round.Header.Round)
}

func TestDamagedRoundHidesNoOtherHandover(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	first := network.HandOver(0, []string{"BTC-USD", "T1-USD"})
	second := network.HandOver(0, []string{"BTC-USD"})
	network.AddRounds(3)
	for number := uint64(1); number < network.Tip.Header.Round; number++ {
		node := network.StartNode(t, apitest.NodeOptions{})
		toggleDamage(t, node, network.Rounds[number])
		for _, handover := range []*chain.Round{first, second} {
			url := fmt.Sprint(node.URL, "/v1/handovers?committee=", handover.Header.CommitteeHash)
			if handover.Header.Round == number {
				getResponse(t, url).requireError(t, 503, schema.CodeUnavailable)
			} else {
				require.Equal(t, handover.Header, getJSON[schema.HandoverList](t, url).Handovers[0].Header)
			}
		}
		require.Equal(t, 200, getResponse(t, node.URL+"/v1/rounds/latest?pairs=BTC-USD,T1-USD").status)

		toggleDamage(t, node, network.Rounds[number])
		network.AdvanceClock(10 * time.Second)
		require.Len(t, getJSON[schema.HandoverList](t, node.URL+"/v1/handovers").Handovers, 2)
	}
}

func TestRangeOverADamagedRoundIsRefusedOrEndsBeforeIt(t *testing.T) {
	t.Parallel()
	network := newNetwork(30)
	node := network.StartNode(t, apitest.NodeOptions{})
	toggleDamage(t, node, network.Rounds[20])
	for _, query := range []string{"from=19&limit=2", "from=1&limit=25", "from=1&limit=25&pairs=BTC-USD", "from=20&format=binary"} {
		getResponse(t, node.URL+"/v1/rounds?"+query).requireError(t, 503, schema.CodeUnavailable)
	}
	partial := getResponse(t, node.URL+"/v1/rounds?from=1&limit=25&format=binary")
	assert.Equal(t, getResponse(t, node.URL+"/v1/rounds?from=1&limit=19&format=binary").body, partial.body)
	assert.Equal(t, "no-store", partial.header.Get("Cache-Control"))
}

func TestStatusReportsADamagedRoundOnceItIsFound(t *testing.T) {
	t.Parallel()
	network := newNetwork(30)
	node := network.StartNode(t, apitest.NodeOptions{})
	require.False(t, getJSON[schema.Status](t, node.URL+"/v1/status").HasDamagedRounds)

	toggleDamage(t, node, network.Rounds[20])
	getResponse(t, node.URL+"/v1/rounds/20").requireError(t, 503, schema.CodeUnavailable)
	require.True(t, getJSON[schema.Status](t, node.URL+"/v1/status").HasDamagedRounds)
}

func TestDamagedHandoverMisdatesNoListing(t *testing.T) {
	t.Parallel()
	network := newNetwork(0)
	network.AddRound(chaintest.Options{Round: 100})
	handover := network.HandOver(0, []string{"BTC-USD", "NEW-USD"})
	network.AddRounds(2)
	node := network.StartNode(t, apitest.NodeOptions{})
	toggleDamage(t, node, handover)
	for _, path := range []string{"/v1/rounds/100?pairs=NEW-USD", "/v1/prices/NEW-USD?round=100", "/v1/rounds?limit=1&pairs=NEW-USD"} {
		getResponse(t, node.URL+path).requireError(t, 503, schema.CodeUnavailable)
	}
}
