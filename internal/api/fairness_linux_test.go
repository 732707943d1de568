package api_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/api"
)

// requestFrom returns the status of a request from the loopback address sourceIP, and leaves its connection open.
func requestFrom(t *testing.T, sourceIP, url, path string) int {
	_, status := openRequestFrom(t, sourceIP, url, path)
	return status
}

func openRequestFrom(t *testing.T, sourceIP, url, path string) (connection net.Conn, status int) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(sourceIP)}}
	connection, err := dialer.DialContext(t.Context(), "tcp", strings.TrimPrefix(url, "http://"))
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	fmt.Fprintf(connection, "GET %s HTTP/1.1\r\nHost: node\r\n\r\n", path)
	received, err := http.ReadResponse(bufio.NewReader(connection), nil) //nolint:bodyclose // Close would wait for the end of a stream.
	require.NoError(t, err)
	return connection, received.StatusCode
}

func TestOneAddressCannotTakeAllConnectionsOrSubscribers(t *testing.T) {
	t.Parallel()
	const limit = 8
	for path, setLimit := range map[string]func(*api.Limits){
		"/healthz":   func(limits *api.Limits) { limits.MaxConnections = limit },
		"/v1/stream": func(limits *api.Limits) { limits.MaxSubscribers = limit },
	} {
		t.Run(path, func(t *testing.T) {
			node := startLimitedNode(t, api.Options{}, setLimit)
			for _, client := range []struct {
				sourceIP      string
				expectedCount int
			}{{"127.0.0.1", limit}, {"127.0.0.2", limit / 2}, {"127.0.0.1", 0}} {
				for range client.expectedCount {
					require.Equal(t, http.StatusOK, requestFrom(t, client.sourceIP, node.URL, path), client.sourceIP)
				}
				require.Equal(t, http.StatusServiceUnavailable, requestFrom(t, client.sourceIP, node.URL, path), client.sourceIP)
			}
		})
	}
}

// After one pipelined byte, net/http no longer cancels the request's context when the socket closes.
func TestDisplacedSubscriberEndsAtOnce(t *testing.T) {
	t.Parallel()
	const limit, heartbeatInterval = 8, 15 * time.Second
	node := startLimitedNode(t, api.Options{}, func(limits *api.Limits) { limits.MaxSubscribers = limit })
	startedAt := time.Now()
	for range limit {
		connection, status := openRequestFrom(t, "127.0.0.1", node.URL, "/v1/stream")
		require.Equal(t, http.StatusOK, status)
		fmt.Fprint(connection, "G")
	}
	time.Sleep(100 * time.Millisecond)

	for range limit / 2 {
		require.Equal(t, http.StatusOK, requestFrom(t, "127.0.0.2", node.URL, "/v1/stream"))
	}
	waitForMetric(t, node, fmt.Sprint("oracle_api_subscribers ", limit))
	require.Less(t, time.Since(startedAt), heartbeatInterval)
}
