package client_test

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

var genesisTime = time.UnixMilli(1_800_000_000_000)

func startNode(t testing.TB, network *apitest.Network) *apitest.Node {
	return network.StartNode(t, apitest.NodeOptions{})
}

func newClient(t testing.TB, network *apitest.Network, options client.Options, endpoints ...string) *client.Client {
	options.Genesis, options.Endpoints = network.Genesis, endpoints
	if options.Now == nil {
		options.Now = network.Now
	}
	oracle, err := client.New(options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, oracle.Close()) })
	return oracle
}

func newContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx
}

// startDishonestNode answers the paths that start with prefix by calling forge, and the others honestly.
func startDishonestNode(t *testing.T, network *apitest.Network, prefix string, forge forgeFunc) string {
	return network.StartNode(t, newDishonestOptions(prefix, forge)).URL
}

type forgeFunc func(w http.ResponseWriter, r *http.Request, honest http.Handler)

func newDishonestOptions(prefix string, forge forgeFunc) apitest.NodeOptions {
	return apitest.NodeOptions{Wrap: func(honest http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasPrefix(r.URL.Path, prefix) {
				forge(w, r, honest)
			} else {
				honest.ServeHTTP(w, r)
			}
		})
	}}
}

// startEditingNode changes the JSON answers for the paths that start with prefix.
func startEditingNode[T any](t *testing.T, network *apitest.Network, prefix string, edit func(*T)) string {
	return startDishonestNode(t, network, prefix, func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		if r.URL.Query().Has("format") {
			honest.ServeHTTP(w, r)
			return
		}
		recorder, value := httptest.NewRecorder(), new(T)
		honest.ServeHTTP(recorder, r)
		require.NoError(t, json.Unmarshal(recorder.Body.Bytes(), value))
		edit(value)
		require.NoError(t, json.NewEncoder(w).Encode(value))
	})
}

// startRoundsNode answers the paths that start with prefix with the given rounds.
func startRoundsNode(t *testing.T, network *apitest.Network, prefix string, rounds ...*chain.Round) string {
	return startDishonestNode(
		t,
		network,
		prefix,
		func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { writeRounds(w, rounds...) },
	)
}

func writeRounds(w io.Writer, rounds ...*chain.Round) {
	for _, round := range rounds {
		_, _ = w.Write(schema.AppendFrame(nil, schema.FrameRound, round.Encode()))
	}
}

// startRewritingNode answers the paths that start with prefix as if target had been requested.
func startRewritingNode(t *testing.T, network *apitest.Network, prefix, target string) string {
	return startDishonestNode(t, network, prefix, func(w http.ResponseWriter, _ *http.Request, honest http.Handler) {
		honest.ServeHTTP(w, httptest.NewRequest(http.MethodGet, target, nil))
	})
}

func newConstantPrices(price chain.Price) chaintest.Options {
	return chaintest.Options{Price: func(int, int) chain.Price { return price }}
}

func cloneRound(t *testing.T, round *chain.Round) *chain.Round {
	clone, err := chain.DecodeRound(round.Encode())
	require.NoError(t, err)
	return clone
}

func newNetwork(roundCount int) *apitest.Network {
	network := apitest.NewNetwork(4, 3, genesisTime)
	network.AddRounds(roundCount)
	return network
}

// newFormat1Network is newNetwork for a chain that has format 1 until IsFormat1 is cleared.
func newFormat1Network(roundCount int) *apitest.Network {
	network := apitest.NewFormat1Network(4, 3, genesisTime)
	network.AddRounds(roundCount)
	return network
}

// newProductionNetwork returns a chain without rounds, with a period of 30 s.
func newProductionNetwork() *apitest.Network {
	network := apitest.NewNetwork(4, 3, genesisTime)
	network.Genesis.PeriodMs = 30_000
	network.Tip.Header = network.Genesis.Header()
	return network
}

// newBranch shares rounds 1 to 3 with newNetwork, and continues with other prices in the given rounds.
func newBranch(rounds ...uint64) *apitest.Network {
	branch := newNetwork(3)
	for _, round := range rounds {
		options := newConstantPrices(chain.MinPrice)
		options.Round = round
		branch.AddRound(options)
	}
	return branch
}

// newHandoverBranch shares rounds 1 to 3 with newNetwork, hands over after lastRound, and continues up to round 40.
func newHandoverBranch(lastRound uint64, firstMemberIDs ...int) *apitest.Network {
	branch := newBranch(4)
	branch.AddRounds(int(lastRound) - 4)
	for _, id := range firstMemberIDs {
		branch.HandOver(id, chaintest.NewPairs(3))
	}
	branch.AddRounds(40 - int(branch.Tip.Header.Round))
	return branch
}

// newRotatedNetwork returns a chain up to round 105 whose genesis committee retired over a minute
// ago, and the options of a client that has its checkpoint, which expires after a minute.
func newRotatedNetwork(t *testing.T) (*apitest.Network, client.Options) {
	network, path := newNetwork(1), filepath.Join(t.TempDir(), "checkpoint.json")
	network.HandOver(4, chaintest.NewPairs(3))
	network.AddRound(chaintest.Options{Round: 100})
	network.AddRounds(5)
	saveCheckpoint(t, network, path)
	return network, client.Options{CheckpointFile: path, MaxCheckpointAge: time.Minute}
}

// newForgedFirstTerm has a round 1 that differs from that of newNetwork.
func newForgedFirstTerm() *apitest.Network {
	forged := newNetwork(0)
	forged.AddRound(newConstantPrices(chain.MinPrice))
	return forged
}

// newNetworkWithDelisting lists T4-USD only in its second term.
func newNetworkWithDelisting() *apitest.Network {
	network := newNetwork(1)
	network.HandOver(4, chaintest.NewPairs(5))
	network.HandOver(4, chaintest.NewPairs(3))
	network.AddRounds(3)
	return network
}

// newLiveNetwork returns a chain whose first round is sampled now.
func newLiveNetwork(period time.Duration, roundCount int) *apitest.Network {
	network := apitest.NewNetwork(4, 3, time.Now().Add(-period))
	network.Genesis.PeriodMs = period.Milliseconds()
	network.Tip.Header = network.Genesis.Header()
	network.AddRounds(roundCount)
	return network
}

// newOptionsWithCheckpoint saves the newest round of network in a new directory.
func newOptionsWithCheckpoint(t *testing.T, network *apitest.Network) client.Options {
	options := client.Options{CheckpointFile: filepath.Join(t.TempDir(), "checkpoint.json")}
	saveCheckpoint(t, network, options.CheckpointFile)
	return options
}

func saveCheckpoint(t *testing.T, network *apitest.Network, path string) {
	oracle := newMemoryClient(t, network, client.Options{CheckpointFile: path}, newMemoryHost(network))
	_, err := oracle.GetLatestRound(newContext(t))
	require.NoError(t, err)
	require.NoError(t, oracle.Close())
}

func getSampleTime(network *apitest.Network, round uint64) time.Time {
	return time.UnixMilli(network.Genesis.SampleTimeMs(round))
}

func getTime(offsetMs int64) time.Time { return time.UnixMilli(genesisTime.UnixMilli() + offsetMs) }

// alterPrice changes the first price of round. The encoding of format 2 holds a firm price as its estimate.
func alterPrice(round *chain.Round) {
	round.Results[0].Price++
	round.Results[0].Estimate++
}

func mustParsePrice(t *testing.T, text string) chain.Price {
	price, err := chain.ParsePrice(text)
	require.NoError(t, err)
	return price
}
