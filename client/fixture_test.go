package client_test

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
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

func newNetwork(roundCount int) *apitest.Network {
	network := apitest.NewNetwork(4, 3, genesisTime)
	network.AddRounds(roundCount)
	return network
}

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

// startDishonestOldNode omits the header field that would answer a branch check in place of forge.
func startDishonestOldNode(t *testing.T, network *apitest.Network, prefix string, forge forgeFunc) string {
	options := newDishonestOptions(prefix, forge)
	options.WithoutMinRoundHeader = true
	return network.StartNode(t, options).URL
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
