package gateway

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/devnet"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/testsupport/racebuild"
)

const (
	// Without the race detector, testTimeout is below maxRetryDelay, so that the periodic pass cannot hide a missed retry.
	testTimeout  = racebuild.Slowdown * 50 * time.Second
	pollInterval = 10 * time.Millisecond
)

// testGateway runs Run on reserved loopback ports, and is observed only through HTTP.
type testGateway struct {
	t       testing.TB
	network *apitest.Network
	home    *home.Home
	options Options
	url     string
	stop    func()
}

func newNetwork(roundCount int) *apitest.Network {
	network := apitest.NewNetwork(4, 3, time.Now())
	network.AddRounds(roundCount)
	return network
}

// newGateway dates each start one period earlier, because the clock of network stops at its newest round,
// and no later one would end the recovery. newRecoveringGateway does not.
func newGateway(t testing.TB, network *apitest.Network, upstreams ...string) *testGateway {
	gateway := newRecoveringGateway(t, network, upstreams...)
	gateway.options.startTimeOffset = -network.Genesis.Period()
	return gateway
}

func newRecoveringGateway(t testing.TB, network *apitest.Network, upstreams ...string) *testGateway {
	reservation, err := devnet.ReservePorts(2)
	require.NoError(t, err)
	t.Cleanup(reservation.Release)
	config := home.NewConfig(home.RoleGateway)
	config.API.Listen, config.Metrics.Listen = fmt.Sprint("127.0.0.1:", reservation.Ports[0]),
		fmt.Sprint("127.0.0.1:", reservation.Ports[1])
	config.Gateway.Upstreams = upstreams
	return &testGateway{
		t: t, network: network, url: "http://" + config.API.Listen,
		home:    &home.Home{DataDirectory: t.TempDir(), Config: config, Genesis: network.Genesis},
		options: Options{Now: network.Now, Logger: slog.New(slog.NewTextHandler(t.Output(), nil))},
	}
}

func (g *testGateway) start() *testGateway {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { assert.NoError(g.t, Run(ctx, g.home, g.options)) })
	g.stop = func() {
		cancel()
		running.Wait()
	}
	g.t.Cleanup(g.stop)
	g.waitForResponse("/healthz", http.StatusOK, "")
	return g
}

// get returns status 0 if the request fails.
func (g *testGateway) get(path string) (status int, body string) {
	response, err := http.Get(g.url + path)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	content, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(content)
}

func (g *testGateway) waitForResponse(path string, expectedStatus int, expectedText string) {
	g.t.Helper()
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(pollInterval) {
		status, body := g.get(path)
		if status == expectedStatus && strings.Contains(body, expectedText) {
			return
		}
		require.True(g.t, time.Now().Before(deadline), "GET %s returns %d %.300q, expected %d with %.300q",
			path, status, body, expectedStatus, expectedText)
	}
}

func (g *testGateway) waitForTip() {
	g.t.Helper()
	g.waitForResponse(fmt.Sprint("/v1/rounds/latest?min_round=", g.network.Tip.Header.Round), http.StatusOK, `"stale":false`)
}

// requireHistory waits until the gateway serves every round from firstRound on, with its transcript.
func (g *testGateway) requireHistory(firstRound uint64) {
	g.t.Helper()
	g.waitForTip()
	for number, round := range g.network.Rounds {
		if number >= firstRound {
			expected := schema.AppendFrame(schema.AppendFrame(nil, schema.FrameRound, round.Encode()),
				schema.FrameTranscript, g.network.Transcripts[number].Encode())
			g.waitForResponse(fmt.Sprint("/v1/rounds?format=binary&transcripts=true&limit=1&from=", number),
				http.StatusOK, string(expected))
		}
	}
}

func (g *testGateway) newClient(checkpointFile string) *client.Client {
	reader, err := client.New(client.Options{
		Genesis: g.network.Genesis, Endpoints: []string{g.url}, Now: g.network.Now,
		CheckpointFile: checkpointFile, RequestTimeout: testTimeout,
	})
	require.NoError(g.t, err)
	g.t.Cleanup(func() { assert.NoError(g.t, reader.Close()) })
	return reader
}

func startServer(t testing.TB, handler http.HandlerFunc) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

// startPausedUpstream accepts requests and never answers.
func startPausedUpstream(t testing.TB) string {
	return startServer(t, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
}

// startFaultyUpstream claims a distant round, and answers all else with round and another price.
func startFaultyUpstream(t testing.TB, round *chain.Round) string {
	forged, err := chain.DecodeRound(round.Encode())
	require.NoError(t, err)
	forged.Results[0].Estimate++
	require.NotEqual(t, round.Encode(), forged.Encode())
	return startServer(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/status" {
			fmt.Fprintf(w, `{"state":"active","latest_round":%d,"network_id":%q}`, chain.MaxRound, round.Header.NetworkID)
			return
		}
		_, _ = w.Write(schema.AppendFrame(nil, schema.FrameRound, forged.Encode()))
	})
}

// delayRequests holds back the requests whose URL contains text, until isReleased is closed.
func delayRequests(text string, isReleased <-chan struct{}) func(http.Handler) http.Handler {
	return func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.Contains(r.URL.String(), text) {
				select {
				case <-isReleased:
				case <-r.Context().Done():
				}
			}
			next.ServeHTTP(w, r)
		})
	}
}
