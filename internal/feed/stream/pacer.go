package stream

import (
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// Waking the process, with cold caches, costs many times as much as handling a message. So sockets are read
// in batches on a timer, instead of on each packet (journal/streams.md).
const (
	idleReadInterval = 200 * time.Millisecond
	// promptReadInterval applies from sampleLead before a sample until catchUpTime after its announced time.
	promptReadInterval = 2 * time.Millisecond
	// overdueReadInterval then applies until the next announcement, and before the first. A halt or a start can last for minutes.
	overdueReadInterval = 25 * time.Millisecond
	// sampleLead covers the time to decode the last batch, and the error of an announcement.
	sampleLead = 20 * time.Millisecond
	// lastReadInterval precedes sampleLead. In a crash, the batches of idleReadInterval take longer than sampleLead to decode.
	lastReadInterval = 40 * time.Millisecond
	// promptReadInterval also applies for catchUpTime after a dial, and after a timer that was over catchUpTime
	// late, which shows a pause of the process. Handshakes and the first pong then wait for no batch.
	catchUpTime = 500 * time.Millisecond
	// pingLead separates a ping from the sample. The heartbeat of a stream without recent messages is then timely for package feed.
	pingLead = 600 * time.Millisecond
	// A ping at most pingTolerance earlier stands in for that one.
	pingTolerance = 100 * time.Millisecond
	// minPingInterval stays within Binance's limit of 5 messages a second.
	minPingInterval = 300 * time.Millisecond
	// lowWaterBytes in a socket wake its reader before the timer.
	lowWaterBytes = 512 << 10
)

// pacer decides when a client's sockets are read and pinged.
type pacer struct {
	mutex sync.Mutex
	// sampleAt is zero until a sample is announced.
	sampleAt time.Time
	// waiting holds the sockets whose reader has a deadline.
	waiting map[*pacedConn]bool
	// sampleChanged is closed by the next change of sampleAt, or is nil.
	sampleChanged chan struct{}
}

// setSampleTime also moves the deadlines of the waiting readers.
func (p *pacer) setSampleTime(at time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.sampleChanged != nil && !at.Equal(p.sampleAt) {
		close(p.sampleChanged)
		p.sampleChanged = nil
	}
	p.sampleAt = at
	for socket := range p.waiting {
		_ = p.setDeadline(socket)
	}
}

// setDeadline requires p.mutex.
func (p *pacer) setDeadline(socket *pacedConn) error {
	now := time.Now()
	if now.Sub(socket.deadline) > catchUpTime {
		socket.promptUntil = now.Add(catchUpTime)
	}

	socket.deadline = findNextRead(now, p.sampleAt, socket.promptUntil)
	return socket.SetReadDeadline(socket.deadline)
}

// findNextRead aligns the reads of all clients, so that they share one wake-up.
func findNextRead(now, sampleAt, promptUntil time.Time) time.Time {
	untilLead := sampleAt.Sub(now.Add(sampleLead))
	interval := promptReadInterval
	switch {
	case now.Before(promptUntil):
	case untilLead > lastReadInterval:
		return now.Add(1 + (untilLead-lastReadInterval-1)%idleReadInterval)
	case untilLead > 0:
		return now.Add(untilLead)
	case now.Sub(sampleAt) > catchUpTime:
		interval = overdueReadInterval
	}
	return now.Add(interval - time.Duration(now.UnixNano())%interval)
}

// waitForNextPing follows the answer to the ping of sentAt, and reports whether ctx is still active.
func (p *pacer) waitForNextPing(ctx context.Context, sentAt time.Time) bool {
	for {
		p.mutex.Lock()
		if p.sampleChanged == nil {
			p.sampleChanged = make(chan struct{})
		}
		delay, sampleChanged := time.Until(findNextPing(sentAt, p.sampleAt)), p.sampleChanged
		p.mutex.Unlock()
		if delay <= 0 {
			return ctx.Err() == nil
		}
		select {
		case <-ctx.Done():
			return false
		case <-time.After(delay):
			return true
		case <-sampleChanged:
		}
	}
}

// findNextPing shortens the interval after the ping of sentAt, so that a later one is pingLead before sampleAt.
func findNextPing(sentAt, sampleAt time.Time) time.Time {
	if remainder := sampleAt.Sub(sentAt.Add(pingLead)) % pingInterval; remainder > pingTolerance {
		return sentAt.Add(max(minPingInterval, remainder))
	}
	return sentAt.Add(pingInterval)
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
	return &pacedConn{Conn: connection, pacer: p}, nil
}

// pacedConn owns its read deadline.
type pacedConn struct {
	net.Conn
	pacer *pacer
	// pacer.mutex guards these two.
	deadline, promptUntil time.Time
}

// Read returns at once if the socket has any data: the low-water mark delays only the end of a wait.
func (c *pacedConn) Read(buffer []byte) (int, error) {
	defer c.stopWaiting()
	for {
		if err := c.startWaiting(); err != nil {
			return 0, err
		}
		if count, err := c.Conn.Read(buffer); !errors.Is(err, os.ErrDeadlineExceeded) {
			return count, err
		}
	}
}

func (c *pacedConn) startWaiting() error {
	c.pacer.mutex.Lock()
	defer c.pacer.mutex.Unlock()
	c.pacer.waiting[c] = true
	return c.pacer.setDeadline(c)
}

func (c *pacedConn) stopWaiting() {
	c.pacer.mutex.Lock()
	defer c.pacer.mutex.Unlock()
	delete(c.pacer.waiting, c)
}
