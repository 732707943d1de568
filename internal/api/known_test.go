package api_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/api"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// One address opens MaxConnections connections to a validator, and then another address opens one.
func TestKnownOneClientExhaustsConnections(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs the loopback address 127.0.0.2")
	}
	node := startLimitedNode(t, api.Options{}, func(*api.Limits) {})
	requestHealth := func(sourceIP string) int {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(sourceIP)}}
		connection, err := dialer.DialContext(t.Context(), "tcp", strings.TrimPrefix(node.URL, "http://"))
		require.NoError(t, err)
		t.Cleanup(func() { connection.Close() })
		fmt.Fprint(connection, "GET /healthz HTTP/1.1\r\nHost: node\r\n\r\n")
		received, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		defer received.Body.Close()
		return received.StatusCode
	}
	connectionCount := 0
	for range api.NewValidatorLimits().MaxConnections {
		if requestHealth("127.0.0.1") == http.StatusOK {
			connectionCount++
		}
	}
	require.Positive(t, connectionCount)

	var violation error
	if status := requestHealth("127.0.0.2"); status != http.StatusOK {
		require.Equal(t, http.StatusServiceUnavailable, status)
		violation = fmt.Errorf("a second address gets status %d while the first holds %d connections", status, connectionCount)
	}
	knownbug.ExpectFailure(t, "KE20", violation)
}
