package client_test

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

// memoryHost answers without a socket, so that the client's timeouts run in the virtual time of synctest.
type memoryHost func(*http.Request) (*http.Response, error)

type memoryTransport map[string]memoryHost

func (m memoryTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	return m[request.Host](request)
}

func newMemoryClient(t *testing.T, network *apitest.Network, options client.Options, hosts ...memoryHost) *client.Client {
	transport := memoryTransport{}
	var endpoints []string
	for index, host := range hosts {
		name := fmt.Sprintf("host-%d", index)
		transport[name] = host
		endpoints = append(endpoints, "http://"+name)
	}
	options.HTTPClient = &http.Client{Transport: transport}
	return newClient(t, network, options, endpoints...)
}

// newMemoryHost serves the rounds that network has now.
func newMemoryHost(network *apitest.Network) memoryHost {
	return newHostUpToRound(network, network.Tip.Header.Round)
}

// newHostUpToRound serves the rounds of network up to latestRound.
func newHostUpToRound(network *apitest.Network, latestRound uint64) memoryHost {
	served := memoryChain{committees: maps.Clone(network.Committees)}
	for _, number := range slices.Sorted(maps.Keys(network.Rounds)) {
		if number <= latestRound {
			served.rounds = append(served.rounds, network.Rounds[number])
		}
	}
	return served.serveRequest
}

// memoryChain implements the routes that the client uses, for a chain from its first round on.
type memoryChain struct {
	rounds     []*chain.Round
	committees map[chain.Hash]*chain.Committee
}

func (c memoryChain) serveRequest(request *http.Request) (*http.Response, error) {
	query, name := request.URL.Query(), path.Base(request.URL.Path)
	var hash chain.Hash
	var treeSize, index uint64
	if _, err := fmt.Sscanf(request.URL.Path, "/v1/history/%d/%d", &treeSize, &index); err == nil {
		if proof := c.proveHistory(treeSize, index); proof != nil {
			return newJSONResponse(http.StatusOK, proof)
		}
		return newRefusal(schema.CodeBehind)
	}
	switch {
	case hash.UnmarshalText([]byte(name)) == nil:
		if c.committees[hash] == nil {
			return newRefusal(schema.CodeNotFound)
		}
		return newJSONResponse(http.StatusOK, c.committees[hash])
	case name == "handovers":
		return newJSONResponse(http.StatusOK, listHandovers(c.rounds, query.Get("committee")))
	}

	selected := selectRounds(c.rounds, request)
	var window *chain.HistoryWindow
	if name == "latest" && query.Has("proof") {
		window = c.readWindow(selected[0].Header.HistorySize())
	}
	switch {
	case name == "stream":
		return newStreamResponse(request, func(w io.Writer) { writeRounds(w, selected...) })
	case query.Has("pairs"):
		list := listPairRounds(selected, c.committees, query.Get("pairs"))
		if name == "latest" {
			list.Rounds[0].History = window
			return newJSONResponse(http.StatusOK, list.Rounds[0])
		}
		if last := len(selected) - 1; last >= 0 {
			list.Rounds[last].HistoryProof = c.proveHistory(parseParameter(request, "tree_size"), selected[last].Header.HistorySize())
		}
		return newJSONResponse(http.StatusOK, list)
	case len(selected) == 0:
		return newRefusal(schema.CodeNotPublished)
	}
	recorder := httptest.NewRecorder()
	if window != nil {
		_, _ = recorder.Write(schema.AppendFrame(nil, schema.FrameHistory, window.Encode()))
	}
	writeRounds(recorder, selected...)
	return recorder.Result(), nil
}

// listLeaves returns the first count leaves of the history, or nil if the chain has fewer.
func (c memoryChain) listLeaves(count uint64) (leaves []chain.Hash) {
	if count >= uint64(len(c.rounds)) {
		return nil
	}
	for _, child := range c.rounds[1 : count+1] {
		leaves = append(leaves, child.Header.ParentLeaf())
	}
	return leaves
}

func (c memoryChain) proveHistory(treeSize, index uint64) *chain.HistoryProof {
	whole := chain.HistoryWindow{Leaves: c.listLeaves(treeSize)}
	if proof, err := whole.Prove(treeSize, index); err == nil {
		return &proof
	}
	return nil
}

func (c memoryChain) readWindow(treeSize uint64) *chain.HistoryWindow {
	leaves, start := c.listLeaves(treeSize), treeSize-min(treeSize, schema.WindowLeafCount)
	window := &chain.HistoryWindow{Leaves: leaves[start:]}
	for size, leaf := range leaves[:start] {
		window.Frontier = window.Frontier.Append(uint64(size), leaf)
	}
	return window
}

func parseParameter(request *http.Request, name string) uint64 {
	value, _ := strconv.ParseUint(request.URL.Query().Get(name), 10, 64)
	return value
}

func selectRounds(rounds []*chain.Round, request *http.Request) []*chain.Round {
	from, limit := parseParameter(request, "from"), int(parseParameter(request, "limit"))
	if number, err := strconv.ParseUint(path.Base(request.URL.Path), 10, 64); err == nil {
		from, limit = number, 1
	}
	for _, round := range rounds {
		if round.Header.TimestampMs <= int64(parseParameter(request, "from_ms")) {
			from = round.Header.Round
		}
	}
	if from == 0 {
		from = rounds[len(rounds)-1].Header.Round
	}
	selected := slices.DeleteFunc(slices.Clone(rounds), func(round *chain.Round) bool { return round.Header.Round < from })
	if limit > 0 {
		return selected[:min(limit, len(selected))]
	}
	return selected
}

func listHandovers(rounds []*chain.Round, committeeHash string) (list schema.HandoverList) {
	for _, round := range rounds {
		if round.Header.IsHandover() && round.Header.CommitteeHash.String() == committeeHash {
			list.Handovers = append(list.Handovers, chain.NewCertifiedHeader(round))
		}
	}
	return list
}

func listPairRounds(rounds []*chain.Round, committees map[chain.Hash]*chain.Committee, pair string) (list schema.RoundList) {
	for _, round := range rounds {
		committee, result := committees[round.Header.CommitteeHash], schema.PairResult{Pair: pair, Status: schema.CodeUnknownPair}
		if index := committee.FindPair(pair); index >= 0 {
			result = schema.NewPairResult(pair, round.Results[index])
			result.MerklePath = chain.NewResultTree(round.Header.FormatVersion, committee, round.Results).Path(index)
		}
		list.Rounds = append(list.Rounds,
			schema.Round{CertifiedHeader: chain.NewCertifiedHeader(round), Prices: []schema.PairResult{result}})
	}
	return list
}

func newJSONResponse(status int, value any) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	recorder.WriteHeader(status)
	err := json.NewEncoder(recorder).Encode(value)
	return recorder.Result(), err
}

func newRefusal(code string) (*http.Response, error) {
	return newJSONResponse(http.StatusServiceUnavailable, schema.ErrorResponse{Error: &schema.Error{Code: code}})
}

// newStreamResponse stays open after writeBody has returned.
func newStreamResponse(request *http.Request, writeBody func(io.Writer)) (*http.Response, error) {
	body, writer := io.Pipe()
	context.AfterFunc(request.Context(), func() { writer.CloseWithError(request.Context().Err()) })
	go writeBody(writer)
	return &http.Response{StatusCode: http.StatusOK, Body: body}, nil
}

// newLiveHost serves each round of network from getDelay after its sample time on.
func newLiveHost(network *apitest.Network, getDelay func(round uint64) time.Duration) memoryHost {
	getWait := func(round uint64) time.Duration {
		return time.Until(getSampleTime(network, round).Add(getDelay(round)))
	}
	return func(request *http.Request) (*http.Response, error) {
		latestRound := uint64(1)
		for getWait(latestRound+1) <= 0 {
			latestRound++
		}
		if request.URL.Path == "/v1/stream" {
			return newStreamResponse(request, func(w io.Writer) {
				round := cmp.Or(parseParameter(request, "from"), latestRound)
				for ; network.Rounds[round] != nil && ctxtime.Sleep(request.Context(), getWait(round)); round++ {
					writeRounds(w, network.Rounds[round])
				}
			})
		}
		return newHostUpToRound(network, latestRound)(request)
	}
}

func getNoDelay(uint64) time.Duration { return 0 }
