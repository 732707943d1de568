package httpclient

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	testTimeout = 500 * time.Millisecond
	waitTimeout = time.Minute
)

func sendRequest(ctx context.Context, transport http.RoundTripper, url string) (*http.Response, error) {
	ctx, cancel := context.WithTimeout(ctx, testTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := NewClient(transport).Do(request)
	if err != nil {
		return nil, err
	}
	return response, response.Body.Close()
}

// lossyConn discards all writes once isLost is set, as after the loss of a NAT entry.
type lossyConn struct {
	net.Conn
	isLost *atomic.Bool
}

func (c *lossyConn) Write(data []byte) (int, error) {
	if c.isLost.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

//nolint:bodyclose // sendRequest closes it.
func TestSilentHTTP2ConnectionIsReplaced(t *testing.T) {
	t.Parallel()
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()

	var isLost atomic.Bool
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil || isLost.Load() {
			return conn, err
		}
		return &lossyConn{conn, &isLost}, nil
	}
	transport := NewTransport(Options{Timeout: testTimeout, MaxIdleConnections: 1, Dial: dial})
	transport.TLSClientConfig = server.Client().Transport.(*http.Transport).TLSClientConfig
	defer transport.CloseIdleConnections()
	isServed := func() bool {
		response, err := sendRequest(t.Context(), transport, server.URL)
		return err == nil && response.ProtoMajor == 2
	}

	require.Eventually(t, isServed, waitTimeout, time.Millisecond)
	isLost.Store(true)
	require.Eventually(t, isServed, waitTimeout, time.Millisecond)
}

//nolint:bodyclose // The request fails.
func TestUnfinishedTLSHandshakeIsClosed(t *testing.T) {
	t.Parallel()
	// In real time, a pause of the process could let the request's deadline overtake the handshake's.
	synctest.Test(t, func(t *testing.T) {
		local, remote := net.Pipe()
		dial := func(context.Context, string, string) (net.Conn, error) { return local, nil }
		_, err := sendRequest(t.Context(), NewTransport(Options{Timeout: testTimeout / 2, Dial: dial}), "https://127.0.0.1")
		require.ErrorContains(t, err, "TLS handshake timeout")
		_, err = remote.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
	})
}

func TestDialEndsAfterTimeout(t *testing.T) {
	t.Parallel()
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	_, err := NewTransport(Options{Timeout: time.Millisecond, Dial: dial}).DialContext(t.Context(), "tcp", "127.0.0.1:0")
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestClientFollowsNoRedirect(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.RedirectHandler("/other", http.StatusFound))
	defer server.Close()
	response, err := NewClient(NewTransport(Options{Timeout: waitTimeout})).Get(server.URL)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusFound, response.StatusCode)
}

func TestDescribeNetworkErrorOmitsTheURL(t *testing.T) {
	cause := &net.OpError{Op: "dial", Net: "tcp", Err: errors.New("refused")}
	message, ok := DescribeNetworkError(&url.Error{URL: "/?key=secret", Err: cause})
	require.True(t, ok)
	require.Equal(t, "dial tcp: refused", message)

	_, ok = DescribeNetworkError(errors.New(`malformed response "secret"`))
	require.False(t, ok)
}

func TestParseRetryAfter(t *testing.T) {
	for value, expected := range map[string]time.Duration{
		"":                              0,
		"-1":                            0,
		"7":                             7 * time.Second,
		"61":                            time.Minute,
		"99999999999999999999999":       time.Minute,
		"Mon, 02 Jan 2006 15:04:35 GMT": 30 * time.Second,
		"Mon, 02 Jan 2006 15:00:00 GMT": 0,
		"Tue, 03 Jan 2006 15:00:00 GMT": time.Minute,
	} {
		header := http.Header{"Retry-After": {value}, "Date": {"Mon, 02 Jan 2006 15:04:05 GMT"}}
		require.Equal(t, expected, ParseRetryAfter(header, time.Minute), "Retry-After: %s", value)
	}
}
