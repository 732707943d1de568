package stream

import (
	"context"
	"errors"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"
)

// Waking the process costs several times as much as handling a message, so sockets are read on a timer
// instead of on each packet (journal/streams.md).
const (
	idleReadInterval = 50 * time.Millisecond
	// sampleReadInterval applies from sampleLead before a sample until the next one is announced.
	sampleReadInterval = 2 * time.Millisecond
	sampleLead         = 10 * time.Millisecond
	// lowWaterBytes in a socket wake its reader before the timer.
	lowWaterBytes = 32 << 10
)

// pacer decides when a client's sockets are read.
type pacer struct {
	// sampleAt is nil until a sample is announced.
	sampleAt atomic.Pointer[time.Time]
}

// findNextRead aligns the reads of all clients, so that they share one wake-up.
func (p *pacer) findNextRead(now time.Time) time.Time {
	alignUp := func(interval time.Duration) time.Time {
		return now.Add(interval - time.Duration(now.UnixNano())%interval)
	}
	sampleAt := p.sampleAt.Load()
	if sampleAt == nil || sampleAt.Sub(now) <= sampleLead {
		return alignUp(sampleReadInterval)
	}
	if next := alignUp(idleReadInterval); sampleAt.Sub(next) > sampleLead {
		return next
	}
	return sampleAt.Add(-sampleLead)
}

func (p *pacer) dial(ctx context.Context, network, address string) (net.Conn, error) {
	dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
		// Without the option each packet wakes the reader, which costs only CPU time.
		return socket.Control(func(descriptor uintptr) {
			_ = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, lowWaterBytes)
		})
	}}
	connection, err := dialer.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return &pacedConn{connection, p}, nil
}

// pacedConn owns its read deadline.
type pacedConn struct {
	net.Conn
	pacer *pacer
}

// Read returns at once if the socket has any data: the low-water mark delays only the end of a wait.
func (c *pacedConn) Read(buffer []byte) (int, error) {
	for {
		if err := c.SetReadDeadline(c.pacer.findNextRead(time.Now())); err != nil {
			return 0, err
		}
		if count, err := c.Conn.Read(buffer); !errors.Is(err, os.ErrDeadlineExceeded) {
			return count, err
		}
	}
}
