package gateway

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

// newDamagedGateway returns a stopped gateway that had every round of network, and has lost firstRound to lastRound.
func newDamagedGateway(t *testing.T, network *apitest.Network, firstRound, lastRound int, upstreams ...string) *testGateway {
	gateway := newGateway(t, network, network.StartNode(t, apitest.NodeOptions{WithoutTranscripts: true}).URL).start()
	gateway.waitForTip()
	gateway.stop()
	for number := firstRound; number <= lastRound; number++ {
		damageRound(t, gateway, number-1, len(network.Rounds))
	}
	gateway.home.Config.Gateway.Upstreams = upstreams
	return gateway
}

func (g *testGateway) waitForRounds(firstRound, lastRound uint64) {
	g.t.Helper()
	for number := firstRound; number <= lastRound; number++ {
		g.waitForResponse(fmt.Sprint("/v1/rounds/", number), http.StatusOK, g.network.Rounds[number].Header.Hash().String())
	}
}

// startAbortingUpstream answers each request for a range of rounds after delay, with the first one, and then aborts the response.
func startAbortingUpstream(t *testing.T, network *apitest.Network, delay time.Duration) string {
	return startServer(t, func(w http.ResponseWriter, r *http.Request) {
		number, _ := strconv.ParseUint(r.URL.Query().Get("from"), 10, 64)
		switch round := network.Rounds[number]; {
		case r.URL.Path == "/v1/status":
			fmt.Fprintf(w, `{"state":"active","network_id":%q}`, network.Genesis.NetworkID())
		case round != nil && !r.URL.Query().Has("transcripts") && ctxtime.Sleep(r.Context(), delay):
			_, _ = w.Write(schema.AppendFrame(nil, schema.FrameRound, round.Encode()))
			_ = http.NewResponseController(w).Flush()
			panic(http.ErrAbortHandler)
		default:
			http.NotFound(w, r)
		}
	})
}

func TestRepairKeepsTheRoundsOfAnAbortedResponse(t *testing.T) {
	t.Parallel()
	network := newNetwork(8)
	newDamagedGateway(t, network, 3, 5, startAbortingUpstream(t, network, 0)).start().waitForRounds(3, 5)
}

func TestSlowUpstreamDoesNotStallARepair(t *testing.T) {
	t.Parallel()
	network := newNetwork(32)
	// The slow upstream alone would need 2 minutes.
	slow, fast := startAbortingUpstream(t, network, 4*time.Second), network.StartNode(t, apitest.NodeOptions{WithoutTranscripts: true}).URL
	newDamagedGateway(t, network, 2, 31, slow, fast).start().waitForRounds(2, 31)
}

func TestRoundsAfterOneThatTheUpstreamLacksAreRepaired(t *testing.T) {
	t.Parallel()
	network := newNetwork(24)
	pruned, damaged := network.StartNode(t, apitest.NodeOptions{FirstRound: 6}), network.StartNode(t, apitest.NodeOptions{})
	damageRound(t, &testGateway{home: &home.Home{DataDirectory: damaged.Store.Directory()}}, 4, len(network.Rounds))
	for _, upstream := range []*apitest.Node{pruned, damaged} {
		gateway := newDamagedGateway(t, network, 3, 20, upstream.URL).start()
		gateway.waitForRounds(6, 20)
		gateway.waitForResponse("/v1/rounds/5", http.StatusServiceUnavailable, "unavailable")
	}
}

func TestTranscriptsThatExistNowhereHideNoOther(t *testing.T) {
	t.Parallel()
	network := newNetwork(backfillWindowSize + 10)
	upstream := network.StartNode(t, apitest.NodeOptions{WithoutTranscripts: true})
	require.NoError(t, upstream.Store.PutTranscript(network.Transcripts[5]))
	gateway := newGateway(t, network, upstream.URL).start()
	gateway.waitForTip()
	gateway.stop()
	require.NoError(t, os.RemoveAll(filepath.Join(gateway.home.DataDirectory, "transcripts")))
	gateway.start().waitForResponse("/v1/rounds/5/reveals", http.StatusOK, "")
}

// A request for a round that the other upstream was already asked for is a hedge. It delays nothing, and depends on the machine's speed.
func TestHungUpstreamIsNotAskedForEveryBatchOfTranscripts(t *testing.T) {
	t.Parallel()
	const batchCount = 6
	network := newNetwork(batchCount * transcriptBatchSize)
	var requestCount atomic.Int64
	var isRequested sync.Map
	hung := network.StartNode(t, apitest.NodeOptions{WithoutTranscripts: true, Wrap: func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Query().Has("transcripts") {
				if _, isHedge := isRequested.Load(r.URL.Query().Get("from")); !isHedge {
					requestCount.Add(1)
				}
				<-r.Context().Done()
			}
			next.ServeHTTP(w, r)
		})
	}})
	complete := network.StartNode(t, apitest.NodeOptions{Wrap: func(next http.Handler) http.Handler {
		return delayRequests("/v1/stream", nil)(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if query := r.URL.Query(); query.Has("transcripts") {
				from, fromErr := strconv.Atoi(query.Get("from"))
				limit, limitErr := strconv.Atoi(query.Get("limit"))
				assert.NoError(t, errors.Join(fromErr, limitErr))
				for round := from; round < from+limit; round++ {
					isRequested.Store(strconv.Itoa(round), true)
				}
			}
			next.ServeHTTP(w, r)
		}))
	}})
	newGateway(t, network, hung.URL, complete.URL).start().requireHistory(1)
	require.Less(t, requestCount.Load(), int64(batchCount))
}
