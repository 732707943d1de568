package p2p

import (
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// burstListener always has another idle connection until remainingCount are accepted, and counts the open ones.
type burstListener struct {
	net.Listener
	remainingCount, openCount, peakCount atomic.Int64
}

type countedConn struct {
	net.Conn
	listener *burstListener
	isClosed atomic.Bool
}

func (l *burstListener) Accept() (net.Conn, error) {
	if l.remainingCount.Add(-1) < 0 {
		return l.Listener.Accept()
	}
	l.peakCount.Store(max(l.peakCount.Load(), l.openCount.Add(1)))
	conn, _ := net.Pipe()
	return &countedConn{Conn: conn, listener: l}, nil
}

func (c *countedConn) Close() error {
	if c.isClosed.CompareAndSwap(false, true) {
		c.listener.openCount.Add(-1)
	}
	return c.Conn.Close()
}

func TestPeerConnectionsDoNotExhaustFiles(t *testing.T) {
	listener := new(burstListener)
	listener.remainingCount.Store(4096)
	startNode(t, 0, func(config *Config, _ *limits) {
		listener.Listener = config.Listener
		config.Listener = listener
	})
	waitUntil(t, "the end of the burst", func() bool { return listener.remainingCount.Load() < 0 })
	require.EqualValues(t, defaultLimits.handshakeCount+1, listener.peakCount.Load())
}
