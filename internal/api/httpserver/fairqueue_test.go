package httpserver

import (
	"context"
	"net"
	"net/http"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

// remoteConn is an in-memory connection that reports a TCP address.
type remoteConn struct{ net.Conn }

func (remoteConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)} }

func TestRequestsOfOneAddressDelayAnotherByOneToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener := startPipeServer(t, Options{MaxConnections: 256, RequestsPerSecond: 1000, Workers: NewWorkers(1, 25)}, nil)
		client, server := net.Pipe()
		defer client.Close()
		listener.accepted <- remoteConn{server}
		answerCount := listener.startPollers(t, 250, "1")
		time.Sleep(time.Second)

		for range 10 {
			startedAt := time.Now()
			_, err := fetchBody(client, "1")
			require.NoError(t, err)
			require.LessOrEqual(t, time.Since(startedAt), 2*time.Millisecond)
		}
		require.InDelta(t, 1000, answerCount.Load(), 50)
	})
}

func TestCanceledRequestsBuildNoBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := rate.NewLimiter(1000, 1)
		queue := newFairQueue(limiter)
		canceled, cancel := context.WithCancel(t.Context())
		cancel()
		require.NoError(t, queue.waitForToken(t.Context(), latestClass, netip.Addr{}))
		for range 1000 {
			require.ErrorIs(t, queue.waitForToken(canceled, latestClass, netip.Addr{}), context.Canceled)
		}
		startedAt := time.Now()
		require.NoError(t, queue.waitForToken(t.Context(), latestClass, netip.Addr{}))
		require.NoError(t, limiter.Wait(t.Context()))
		require.Equal(t, 2*time.Millisecond, time.Since(startedAt))
		require.Empty(t, queue.classes[latestClass].waiters)
	})
}

func TestSaturatedClassLeavesASixteenthToTheLaterOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener := startPipeServer(t, Options{
			MaxConnections: 256, RequestsPerSecond: 1000, Workers: NewWorkers(1, 25),
			IsSmallRead:  func(r *http.Request) bool { return r.URL.Path == "/2" },
			IsDeferrable: func(r *http.Request) bool { return r.URL.Path == "/3" },
		}, nil)
		latest, small, deferrable := listener.startPollers(t, 80, "1"), listener.startPollers(t, 80, "2"), listener.startPollers(t, 80, "3")
		time.Sleep(10 * time.Second)
		require.InEpsilon(t, 10_000*15/16, latest.Load(), 0.02)
		require.InEpsilon(t, 10_000*15/256, small.Load(), 0.02)
		require.InEpsilon(t, 10_000/256, deferrable.Load(), 0.1)
	})
}
