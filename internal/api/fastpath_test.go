package api_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/api/apitest"
)

// exchangeBytes sends input and a last request that closes the connection, and returns the responses.
func exchangeBytes(t *testing.T, node *apitest.Node, input string) (responses []response) {
	connection, err := net.Dial("tcp", strings.TrimPrefix(node.URL, "http://"))
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(time.Now().Add(waitTimeout)))
	fmt.Fprint(connection, input+"GET /healthz HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\r\n")
	for reader := bufio.NewReader(connection); ; {
		received, err := http.ReadResponse(reader, nil)
		if err != nil {
			return responses
		}
		body, _ := io.ReadAll(received.Body)
		received.Body.Close()
		_, dateErr := http.ParseTime(received.Header.Get("Date"))
		received.Header.Set("Date", fmt.Sprint("is valid: ", dateErr == nil))
		responses = append(responses, response{received.StatusCode, received.Header, body})
	}
}

// A wrapped handler is served by net/http alone, which makes it the reference.
func TestFastPathAnswersLikeNetHTTP(t *testing.T) {
	t.Parallel()
	network := newEventfulNetwork()
	fast := network.StartNode(t, apitest.NodeOptions{})
	reference := network.StartNode(t, apitest.NodeOptions{Wrap: func(handler http.Handler) http.Handler { return http.HandlerFunc(handler.ServeHTTP) }})
	format := func(path, headers string) string {
		return "GET " + path + " HTTP/1.1\r\nHost: node\r\n" + headers + "\r\n"
	}
	price, tag := format("/v1/prices/BTC-USD", ""), getResponse(t, fast.URL+"/v1/prices/BTC-USD").header.Get("ETag")
	for _, request := range []string{
		price,
		strings.Repeat(price, 200),
		format("/v1/prices/BTC-USD", "If-None-Match: "+tag+"\r\n"),
		format("/v1/prices/T4-USD", ""),
		format("/v1/prices/BTC-USD?min_round=99", ""),
		format("/v1/prices/a%0d%0aInjected:%201/../b?c=%0d%0a", ""),
		format("/v1/rounds/latest?format=binary", "") + format("/v1/status", "") + format("/v1/handovers", "") + format("/readyz", ""),
		format("/v1/rounds/1/reveals", ""),
		format("/v1/prices/BTC-USD", "Padding: "+strings.Repeat("x", 5000)+"\r\n"),
		format("/v1/prices/BTC-USD", "Connection: close\r\n"),
		format("/v1/prices/BTC-USD", fmt.Sprintf("Content-Length: %d\r\n", len(price))),
		format("/v1/prices/BTC-USD", fmt.Sprintf("Content-Length : %d\r\n", len(price))),
		format("/v1/prices/BTC-USD", "Transfer-Encoding: chunked\r\n") + "0\r\n\r\n",
		format("/v1/prices/BTC-USD", "Host: other\r\n"),
		"GET /v1/prices/BTC-USD HTTP/1.1\nHost: node\n\n",
		"GET /v1/prices/BTC-USD HTTP/1.1\r\n\r\n",
		"GET /v1/prices/BTC-USD HTTP/1.0\r\n\r\n",
		"GET /v1/prices/BTC USD\r\n\r\n",
	} {
		expected := exchangeBytes(t, reference, price+request+price)
		require.GreaterOrEqual(t, len(expected), 2)
		require.Equal(t, expected, exchangeBytes(t, fast, price+request+price), "%.200q", request)
	}
	waitForMetric(t, fast, "oracle_api_connections 1")
}

func TestStopClosesFastPathConnections(t *testing.T) {
	t.Parallel()
	node := newNetwork(1).StartNode(t, apitest.NodeOptions{})
	connection, err := net.Dial("tcp", strings.TrimPrefix(node.URL, "http://"))
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(time.Now().Add(waitTimeout)))
	fmt.Fprint(connection, "GET /healthz HTTP/1.1\r\nHost: node\r\n\r\n")
	_, err = connection.Read(make([]byte, 1))
	require.NoError(t, err)
	node.Stop()
	_, err = io.ReadAll(connection)
	require.NoError(t, err)
}
