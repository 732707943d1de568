package client_test

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

const maxResponseBytes = 4 << 20

// encodeZeroList returns an object of at most maxResponseBytes whose field is a list of zeros.
func encodeZeroList(field string) []byte {
	return append(append([]byte(`{"`+field+`":[`), bytes.Repeat([]byte("0,"), maxResponseBytes/2-32)...), "0]}"...)
}

// encodeUnknownCommitteeRound returns the frame of an uncertified round that makes the client ask for handovers.
func encodeUnknownCommitteeRound(t *testing.T, network *apitest.Network) []byte {
	round := cloneRound(t, network.Rounds[1])
	round.Header.Round, round.Header.CommitteeHash = chain.MaxRound, chain.Hash{1}
	return schema.AppendFrame(nil, schema.FrameRound, round.Encode())
}

// It is not parallel, because it reads the allocation counter of the process.
func TestDecodingOneResponseAllocatesBoundedMemory(t *testing.T) {
	network := newNetwork(3)
	honest, frame := startNode(t, network).URL, encodeUnknownCommitteeRound(t, network)
	for _, field := range []string{"forks", "handovers", "rounds"} {
		body := encodeZeroList(field)
		dishonest := startDishonestNode(t, network, "/v1/", func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			switch isLatest := r.URL.Path == "/v1/rounds/latest"; {
			case r.URL.Path == "/v1/"+field:
				_, _ = w.Write(body)
			case isLatest && field == "forks":
				http.Error(w, `{"error":{"code":"fork","message":""}}`, http.StatusServiceUnavailable)
			case isLatest && field == "handovers":
				_, _ = w.Write(frame)
			default:
				honest.ServeHTTP(w, r)
			}
		})
		oracle := newClient(t, network, client.Options{}, dishonest, honest)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		start := time.Now()
		_, err := oracle.GetPrice(newContext(t), "BTC-USD")
		if field == "rounds" {
			_, err = oracle.GetPriceHistory(newContext(t), "BTC-USD", 1, 1)
		}
		require.NoError(t, err)
		runtime.ReadMemStats(&after)
		assert.Less(
			t,
			(after.TotalAlloc-before.TotalAlloc)>>20,
			uint64(128),
			"MiB allocated for a 4 MiB list of %s; the read took %s",
			field,
			time.Since(start),
		)
	}
}

func TestLatestReadIsNotDelayedByAListOfCertifiedHeaders(t *testing.T) {
	t.Parallel()
	network := newProductionNetwork()
	var list schema.HandoverList
	for _, round := range network.ExtendWithoutTranscripts(3700) {
		network.Rounds[round.Header.Round] = round
		list.Handovers = append(list.Handovers, chain.NewCertifiedHeader(round))
	}
	network.AddRound(chaintest.Options{})
	body, err := json.Marshal(list)
	require.NoError(t, err)
	require.Less(t, len(body), maxResponseBytes)
	frame := encodeUnknownCommitteeRound(t, network)
	// The shorter list passes the limit on the elements of a response.
	for _, handovers := range [][]chain.CertifiedHeader{list.Handovers, list.Handovers[:schema.MaxHandoverElements]} {
		synctest.Test(t, func(t *testing.T) {
			dishonest := func(request *http.Request) (*http.Response, error) {
				if request.URL.Path == "/v1/handovers" {
					return newJSONResponse(http.StatusOK, schema.HandoverList{Handovers: handovers})
				}
				return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(frame))}, nil
			}
			// Computation takes no virtual time, but each verified header would advance the checkpoint.
			oracle := newMemoryClient(t, network, client.Options{}, dishonest)
			_, err := oracle.GetPrice(t.Context(), "BTC-USD")
			require.ErrorIs(t, err, client.ErrUnverifiable)
			require.Zero(t, oracle.Checkpoint().Header.Round, "the last verified header of the list")

			start := time.Now()
			_, err = newMemoryClient(t, network, client.Options{}, dishonest, newMemoryHost(network)).GetPrice(t.Context(), "BTC-USD")
			require.NoError(t, err)
			require.LessOrEqual(t, time.Since(start), client.DefaultHedgeDelay)
		})
	}
}

func TestPageOfInflatedRoundsEndsAtItsByteLimit(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	inflated := cloneRound(t, network.Rounds[1])
	inflated.Results = slices.Repeat(inflated.Results[:1], chain.MaxPairs)
	// The limit of 32 MiB admits fewer than 104 such rounds, so the client never reads the malformed end.
	url := startDishonestNode(t, network, "/v1/rounds", func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		writeRounds(w, slices.Repeat([]*chain.Round{inflated}, 104)...)
		_, _ = w.Write([]byte("malformed"))
	})
	_, err := newClient(t, network, client.Options{RequestTimeout: time.Minute}, url).GetRounds(newContext(t), 1, client.MaxRangeRounds)
	require.ErrorContains(t, err, "does not extend")
}

// It is not parallel, because it measures the heap of the process.
func TestAverageRetainsNoPaddingOfItsPages(t *testing.T) {
	// A page with much more padding is refused for its size.
	const roundCount, paddingBytes = 160, 256 << 10
	network := newNetwork(roundCount)
	var heapSizes []uint64
	host := newMemoryHost(network).overridePath("/v1/rounds", func(request *http.Request) (*http.Response, error) {
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		heapSizes = append(heapSizes, memory.HeapAlloc)
		list := listPairRounds([]*chain.Round{network.Rounds[uint64(len(heapSizes))]}, network.Committees, "BTC-USD")
		list.Rounds[0].Prices[0].Pair, list.Rounds[0].Prices[0].Status = request.URL.Query().Get("pairs"), strings.Repeat("A", paddingBytes)
		return newJSONResponse(http.StatusOK, list)
	})
	// The result of an unlisted pair is ignored, so that average reads every page.
	for pair, expectedErr := range map[string]error{"BTC-USD": client.ErrUnverifiable, "NOPE-USD": client.ErrNotListed} {
		heapSizes = nil
		oracle := newMemoryClient(t, network, client.Options{RequestTimeout: time.Hour}, host)
		_, err := oracle.GetAverage(t.Context(), pair, getTime(1000), getTime(roundCount*1000))
		assert.ErrorIs(t, err, expectedErr)
		assert.Less(t, slices.Max(heapSizes)-heapSizes[0], uint64(roundCount*paddingBytes/2), "heap growth in bytes for %s", pair)
	}
}

func TestOversizedAndRedirectedAnswersAreRefused(t *testing.T) {
	t.Parallel()
	network, ctx := newNetwork(1), newContext(t)
	endless := startDishonestNode(t, network, "/", func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		// Each filler is well formed, so that only its length is refused.
		filler := byte(' ')
		if r.URL.Query().Get("format") == "binary" {
			filler = 1
		}
		for chunk := bytes.Repeat([]byte{filler}, 1<<16); ; {
			if _, err := w.Write(chunk); err != nil {
				return
			}
		}
	})
	oracle := newClient(t, network, client.Options{}, endless)
	_, err := oracle.GetPriceHistory(ctx, "BTC-USD", 1, 1)
	require.ErrorContains(t, err, "exceeds")
	_, err = oracle.GetLatestRound(ctx)
	require.ErrorContains(t, err, "at most")

	honest := startNode(t, network).URL
	redirecting := startDishonestNode(t, network, "/", func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		http.Redirect(w, r, honest+r.URL.String(), http.StatusFound)
	})
	_, err = newClient(t, network, client.Options{}, redirecting).GetLatestRound(ctx)
	require.ErrorContains(t, err, "HTTP status 302 without the oracle API's error body")
}
