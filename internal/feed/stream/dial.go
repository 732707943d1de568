package stream

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/coder/websocket"

	"github.com/pico-markets/oracle/internal/support/httpclient"
)

const (
	dialTimeout   = 5 * time.Second
	maxRetryAfter = 5 * time.Minute
)

func newHTTPClient(transport http.RoundTripper, reads *pacer) *http.Client {
	if transport == nil {
		transport = httpclient.NewTransport(httpclient.Options{Timeout: dialTimeout, DisableHTTP2: true, Dial: reads.dial})
	}
	return httpclient.NewClient(transport)
}

// dial opens a connection, which ends with ctx.
func (s *shard) dial(ctx context.Context, symbols []string) (*connection, error) {
	if err := s.client.dialLimiter.Wait(ctx); err != nil {
		return nil, err
	}
	dialContext, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	c := newConnection(s, symbols)
	socket, response, err := websocket.Dial(dialContext, s.client.config.URL, &websocket.DialOptions{ //nolint:bodyclose // Dial closes it.
		HTTPClient:     s.client.httpClient,
		HTTPHeader:     http.Header{"User-Agent": {"pico-oracle"}},
		OnPingReceived: func(context.Context, []byte) bool { return c.admitWork(1, time.Now()) },
		OnPongReceived: func(context.Context, []byte) { c.admitWork(1, time.Now()) },
	})
	if err != nil {
		return nil, classifyDialError(response, err)
	}
	c.open(ctx, socket)
	return c, nil
}

// classifyDialError keeps only messages that cannot quote the URL or the response.
func classifyDialError(response *http.Response, err error) *failure {
	result := &failure{reason: ReasonDisconnected, message: "connection closed without a WebSocket handshake"}
	switch networkMessage, isNetworkError := httpclient.DescribeNetworkError(err); {
	case isNetworkError:
		result.message = networkMessage
	case errors.Is(err, context.DeadlineExceeded):
		result.message = fmt.Sprintf("no WebSocket handshake within %s", dialTimeout)
	case response != nil:
		result.message = fmt.Sprintf("WebSocket handshake failed with HTTP status %d", response.StatusCode)
		result.retryAfter = httpclient.ParseRetryAfter(response.Header, maxRetryAfter)
	}
	return result
}
