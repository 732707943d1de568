package gateway

import (
	"context"
	"encoding/pem"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/api/apitest"
)

func TestUnfinishedTLSHandshakesAreClosed(t *testing.T) {
	t.Parallel()
	const duration = time.Minute
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	var acceptedCount, closedCount atomic.Int64
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			acceptedCount.Add(1)
			context.AfterFunc(t.Context(), func() { conn.Close() })
			go func() { _, _ = io.Copy(io.Discard, conn); closedCount.Add(1) }()
		}
	}()
	network := newNetwork(3)
	newGateway(t, network, network.StartNode(t, apitest.NodeOptions{}).URL, "https://"+listener.Addr().String()).start().waitForTip()
	time.Sleep(duration)
	require.LessOrEqual(t, acceptedCount.Load()-closedCount.Load(), int64(upstreamConnectionCount),
		"open connections after %s; %d were closed", duration, closedCount.Load())
}

// lossyConn discards the traffic of both directions once isLost is set, as after the loss of a NAT entry.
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

func (c *lossyConn) Read(data []byte) (int, error) {
	for {
		if count, err := c.Conn.Read(data); err != nil || !c.isLost.Load() {
			return count, err
		}
	}
}

// It is not parallel, because it sets SSL_CERT_FILE, which crypto/x509 reads once per process.
func TestDeadHTTP2ConnectionIsReplaced(t *testing.T) {
	const timeout = 75 * time.Second
	network := newNetwork(3)
	upstream := network.StartNode(t, apitest.NodeOptions{})
	target, err := url.Parse(upstream.URL)
	require.NoError(t, err)
	proxy := httptest.NewUnstartedServer(httputil.NewSingleHostReverseProxy(target))
	proxy.EnableHTTP2 = true
	proxy.StartTLS()
	t.Cleanup(func() { proxy.CloseClientConnections(); proxy.Close() })
	certificateFile := filepath.Join(t.TempDir(), "certificate.pem")
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: proxy.Certificate().Raw})
	require.NoError(t, os.WriteFile(certificateFile, certificate, 0o600))
	t.Setenv("SSL_CERT_FILE", certificateFile)

	var isLost atomic.Bool
	var laterDialCount atomic.Int64
	gateway := newGateway(t, network, proxy.URL)
	gateway.options.Dial = func(ctx context.Context, protocol, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, protocol, address)
		if err != nil || isLost.Load() {
			laterDialCount.Add(1)
			return conn, err
		}
		return &lossyConn{conn, &isLost}, nil
	}
	gateway.start().waitForTip()
	isLost.Store(true)
	network.AddRounds(1)
	upstream.Sync(t)
	start := time.Now()
	status, _ := waitForSuccess(gateway, "/v1/rounds/4", timeout)
	require.Equal(t, http.StatusOK, status,
		"round 4 after %s, with %d new connections, which would work", time.Since(start), laterDialCount.Load())
}
