package api_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/internal/api"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// sendRawRequest sends a request that net/http's client would not.
func sendRawRequest(t *testing.T, url, head string) response {
	connection, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
	require.NoError(t, err)
	defer connection.Close()
	_, err = io.WriteString(connection, head+"\r\nHost: node\r\n\r\n")
	require.NoError(t, err)
	received, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer received.Body.Close()
	body, err := io.ReadAll(received.Body)
	require.NoError(t, err)
	return response{received.StatusCode, received.Header, body}
}

func TestBodyWhoseTruncationIsInvisibleIsNotCacheable(t *testing.T) {
	t.Parallel()
	url := newNetwork(5).StartNode(t, apitest.NodeOptions{}).URL
	for _, path := range []string{"/v1/rounds?from=1&limit=3", "/v1/rounds?from=1&limit=3&format=binary", "/v1/rounds/2/reveals"} {
		assert.Equal(t, "no-store", sendRawRequest(t, url, "GET "+path+" HTTP/1.0").header.Get("Cache-Control"), path)
		assert.Contains(t, sendRawRequest(t, url, "GET "+path+" HTTP/1.1").header.Get("Cache-Control"), "immutable", path)
	}
}

func TestUnparsableRequestGetsAJSONError(t *testing.T) {
	t.Parallel()
	url := newNetwork(1).StartNode(t, apitest.NodeOptions{}).URL
	for status, head := range map[int]string{
		400: "GET /v1/prices/%zz HTTP/1.1", 431: "GET /v1/status HTTP/1.1\r\nCookie: " + strings.Repeat("a", 40_000),
	} {
		received := sendRawRequest(t, url, head)
		received.requireError(t, status, schema.CodeBadRequest)
		assert.Equal(t, "*", received.header.Get("Access-Control-Allow-Origin"))
	}
}

func TestStaleOfAReadByTimeDoesNotChangeDuringAHalt(t *testing.T) {
	t.Parallel()
	network := newNetwork(3)
	url := network.StartNode(t, apitest.NodeOptions{}).URL + "/v1/prices/BTC-USD?time_ms="
	network.AdvanceClock(time.Hour)
	assert.False(t, *getJSON[schema.Price](t, fmt.Sprint(url, network.Tip.Header.TimestampMs+1)).Stale)
	assert.True(t, *getJSON[schema.Price](t, fmt.Sprint(url, network.Tip.Header.TimestampMs+60_000)).Stale)
}

// openServer returns a server without a listener, for synctest's clock or a restart.
func openServer(t *testing.T, network *apitest.Network, directory string) (*api.Server, *store.Store) {
	rounds, err := store.Open(directory, store.Options{Genesis: network.Genesis, Now: network.Now})
	require.NoError(t, err)
	server, err := api.New(api.Options{
		Genesis: network.Genesis, Store: rounds, Now: network.Now, Status: func() api.Status { return api.Status{IsRecovered: true} },
	})
	require.NoError(t, err)
	return server, rounds
}

// recordStream returns what a stream sends while the node stores a round every second for 40 s.
func recordStream(t *testing.T, query string) (body string) {
	synctest.Test(t, func(t *testing.T) {
		network := newNetwork(0)
		server, rounds := openServer(t, network, t.TempDir())
		defer rounds.Close()
		ctx, cancel := context.WithCancel(t.Context())
		recorder := httptest.NewRecorder()
		go server.ServeHTTP(recorder, httptest.NewRequestWithContext(ctx, http.MethodGet, "/v1/stream?"+query, nil))
		for range 40 {
			require.NoError(t, rounds.Append(network.AddRound(chaintest.Options{})))
			time.Sleep(time.Second)
		}
		cancel()
		synctest.Wait()
		body = recorder.Body.String()
	})
	return body
}

func TestStreamThatWaitsForALaterRoundSendsHeartbeats(t *testing.T) {
	assert.Equal(t, strings.Repeat(": heartbeat\n\n", 2), recordStream(t, "from=100"))
}

func TestStreamStartsAtFromWhateverMinRoundIs(t *testing.T) {
	assert.Equal(t, "id: 3\n", recordStream(t, "from=3&min_round=9")[:6])
}
