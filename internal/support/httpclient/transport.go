// Package httpclient builds the HTTP transports for untrusted servers: the SDK's endpoints, a gateway's
// upstreams and the price vendors. It also interprets their failures.
package httpclient

import (
	"context"
	"net"
	"net/http"
	"time"
)

const (
	maxResponseHeaderBytes = 64 << 10
	idleConnectionTimeout  = 90 * time.Second
	// pingIntervalFactor times Options.Timeout is the silence after which an HTTP/2 connection is pinged.
	pingIntervalFactor = 3
)

// DialFunc opens a TCP connection, as net.Dialer.DialContext does.
type DialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// Options configure a transport. Only Timeout is required.
type Options struct {
	// Timeout bounds a dial, a TLS handshake and the answer to an HTTP/2 ping. Each outlives the
	// request that caused it, so that request's deadline does not bound it.
	Timeout time.Duration
	// MaxConnections bounds the connections to one host. With 0 they are unbounded.
	MaxConnections int
	// MaxIdleConnections bounds the idle connections to one host. With 0 no connection
	// is reused, which suits streams.
	MaxIdleConnections int
	// DisableHTTP2 is for WebSocket, whose handshake needs HTTP/1.1.
	DisableHTTP2 bool
	// Dial replaces the default dialer.
	Dial DialFunc
}

// NewTransport returns a transport that closes a connection whose peer has become silent. Without the
// pings, every later request would time out on a dead HTTP/2 connection.
func NewTransport(options Options) *http.Transport {
	dial := options.Dial
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}

	return &http.Transport{
		Proxy: http.ProxyFromEnvironment,
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, options.Timeout)
			defer cancel()
			return dial(ctx, network, address)
		},
		TLSHandshakeTimeout:    options.Timeout,
		ForceAttemptHTTP2:      !options.DisableHTTP2,
		HTTP2:                  &http.HTTP2Config{SendPingTimeout: pingIntervalFactor * options.Timeout, PingTimeout: options.Timeout},
		MaxResponseHeaderBytes: maxResponseHeaderBytes,
		MaxConnsPerHost:        options.MaxConnections,
		MaxIdleConnsPerHost:    options.MaxIdleConnections,
		IdleConnTimeout:        idleConnectionTimeout,
		DisableKeepAlives:      options.MaxIdleConnections == 0,
	}
}

// NewClient returns a client that follows no redirect, which could send a request or an API key to another host.
func NewClient(transport http.RoundTripper) *http.Client {
	return &http.Client{
		Transport:     transport,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}
