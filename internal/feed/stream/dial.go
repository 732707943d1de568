package stream

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/tidwall/gjson"

	"github.com/pico-markets/oracle/internal/support/httpclient"
)

const (
	userAgent     = "pico-oracle"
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
	if refusal := s.client.getRefusal(); refusal != nil {
		return nil, refusal
	}
	dialContext, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	socketURL := s.client.config.URL
	if s.client.protocol.HasTokenURL {
		var err error
		if socketURL, err = s.client.fetchTokenURL(dialContext); err != nil {
			return nil, err
		}
	}
	c := newConnection(s, symbols)
	socket, response, err := openSocket(dialContext, s.client.httpClient, socketURL) //nolint:bodyclose // The socket owns it.
	if err != nil {
		return nil, s.client.recordDialError(response, err)
	}
	s.client.recordServerClock(response.Header)
	if expected := s.client.protocol.greetingType; expected != "" {
		stopClosing := context.AfterFunc(dialContext, func() { _ = socket.Close() })
		greeting, _, err := socket.readMessage(s.client.config.MaxMessageBytes)
		if !stopClosing() || err != nil || gjson.GetBytes(greeting, "type").Str != expected {
			_ = socket.Close()
			return nil, &failure{reason: ReasonDisconnected, message: fmt.Sprintf("connection did not start with a %s message", expected)}
		}
	}
	c.open(ctx, socket)
	return c, nil
}

func (c *Client) recordServerClock(header http.Header) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.serverClock = ParseServerClock(header)
}

// getRefusal returns the last refused handshake of any shard with the rest of its delay, or nil if that has passed.
func (c *Client) getRefusal() *failure {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if delay := time.Until(c.refusedUntil); delay > 0 {
		return &failure{reason: ReasonDisconnected, message: c.refusalMessage, retryAfter: delay}
	}
	return nil
}

// recordDialError keeps only messages that cannot quote the URL or the response. The vendor's delay applies to all shards.
func (c *Client) recordDialError(response *http.Response, err error) *failure {
	result := &failure{reason: ReasonDisconnected, message: "connection closed without a WebSocket handshake"}
	switch networkMessage, isNetworkError := httpclient.DescribeNetworkError(err); {
	case isNetworkError:
		result.message = networkMessage
	case errors.Is(err, context.DeadlineExceeded):
		result.message = fmt.Sprintf("no WebSocket handshake within %s", dialTimeout)
	case response != nil:
		result.message = "WebSocket handshake failed with " + DescribeStatus(response.StatusCode)
		result.retryAfter = c.protocol.findRetryDelay(response)
	}

	c.mutex.Lock()
	defer c.mutex.Unlock()
	if retryAt := time.Now().Add(result.retryAfter); retryAt.After(c.refusedUntil) {
		c.refusedUntil, c.refusalMessage = retryAt, result.message
	}
	return result
}

// findRetryDelay returns the time for which the vendor accepts no connection after response.
func (p *protocol) findRetryDelay(response *http.Response) time.Duration {
	if delay, isLimited := ParseRateLimit(response); isLimited {
		return delay
	}
	delay := httpclient.ParseRetryAfter(response.Header, maxRetryAfter)
	if response.StatusCode == http.StatusForbidden {
		return max(delay, p.forbiddenDelay)
	}
	return delay
}
