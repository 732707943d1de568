package stream

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/coder/websocket"
)

const (
	dialTimeout    = 5 * time.Second
	maxRetryAfter  = 5 * time.Minute
	maxHeaderBytes = 64 << 10
)

// newHTTPClient returns a client that follows no redirect.
func newHTTPClient(transport http.RoundTripper, reads *pacer) *http.Client {
	if transport == nil {
		transport = &http.Transport{DialContext: reads.dial, Proxy: http.ProxyFromEnvironment, MaxResponseHeaderBytes: maxHeaderBytes, DisableKeepAlives: true}
	}
	return &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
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
	if networkError, ok := errors.AsType[*net.OpError](err); ok {
		result.message = networkError.Error()
	} else if certificateError, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		result.message = certificateError.Error()
	} else if errors.Is(err, context.DeadlineExceeded) {
		result.message = fmt.Sprintf("no WebSocket handshake within %s", dialTimeout)
	} else if response != nil {
		result.message = fmt.Sprintf("WebSocket handshake failed with HTTP status %d", response.StatusCode)
		seconds, _ := strconv.ParseUint(response.Header.Get("Retry-After"), 10, 32)
		result.retryAfter = min(time.Duration(seconds)*time.Second, maxRetryAfter)
	}
	return result
}
