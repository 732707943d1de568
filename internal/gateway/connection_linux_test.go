package gateway

import (
	"context"
	"encoding/pem"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/api/apitest"
)

// TestMain trusts the certificate that all httptest servers share. crypto/x509 reads SSL_CERT_FILE once per process.
func TestMain(m *testing.M) {
	file, err := os.CreateTemp("", "certificate")
	if err != nil {
		log.Panic(err)
	}
	defer os.Remove(file.Name())

	server := httptest.NewTLSServer(nil)
	server.Close()
	block := &pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}
	if err := errors.Join(pem.Encode(file, block), file.Close(), os.Setenv("SSL_CERT_FILE", file.Name())); err != nil {
		log.Panic(err)
	}
	m.Run()
}

// Both tests of this file start their wait before t.Parallel, so that it overlaps the sequential tests of later files.
func TestUnfinishedTLSHandshakesAreClosed(t *testing.T) {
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
	elapsed := time.After(duration)
	t.Parallel()
	<-elapsed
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
	statuses := make(chan int, 1)
	go func() {
		status, _ := waitForSuccess(gateway, "/v1/rounds/4", timeout)
		statuses <- status
	}()
	t.Parallel()
	status := <-statuses
	require.Equal(t, http.StatusOK, status, "round 4 after %s, with %d new connections, which would work", timeout, laterDialCount.Load())
}
