package operations_test

import (
	"bytes"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// proxy forwards TCP connections, and can cut them as a broken link does: silently, and in both directions.
type proxy struct {
	// isDown cuts every connection that carries data meanwhile.
	isDown atomic.Bool
	// delay applies to each direction.
	delay time.Duration

	mutex sync.Mutex
	links []*proxiedLink
}

type proxiedLink struct {
	// firstBytes is what the dialer has sent first.
	firstBytes atomic.Pointer[[]byte]
	isCut      atomic.Bool
	acceptedAt time.Time
}

func startProxy(t *testing.T, address, targetAddress string, delay time.Duration) *proxy {
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	p := &proxy{delay: delay}
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			target, err := net.Dial("tcp", targetAddress)
			if err != nil {
				conn.Close()
				continue
			}
			link := &proxiedLink{acceptedAt: time.Now()}
			p.mutex.Lock()
			p.links = append(p.links, link)
			p.mutex.Unlock()
			go p.forward(link, conn, target)
			go p.forward(link, target, conn)
		}
	}()
	return p
}

// segment is the result of one read.
type segment struct {
	data      []byte
	arrivesAt time.Time
}

func (p *proxy) forward(link *proxiedLink, source, destination net.Conn) {
	segments := make(chan segment, 1024)
	go func() {
		defer close(segments)
		for buffer := make([]byte, 64<<10); ; {
			size, err := source.Read(buffer)
			if err != nil {
				return
			}
			data := bytes.Clone(buffer[:size])
			link.firstBytes.CompareAndSwap(nil, &data)
			// TCP's handshake would take one round trip first.
			delay := max(time.Until(link.acceptedAt.Add(2*p.delay)), 0) + p.delay
			segments <- segment{data, time.Now().Add(delay)}
		}
	}()
	for next := range segments {
		sleepUntil(next.arrivesAt)
		if p.isDown.Load() {
			link.isCut.Store(true)
		}
		if !link.isCut.Load() {
			_, _ = destination.Write(next.data) // The other direction ends after a failure.
		}
	}
	if source.Close(); !link.isCut.Load() {
		destination.Close()
	}
}

// sleepUntil also meets the delays of a LAN, which the runtime's timers round up to a millisecond.
func sleepUntil(deadline time.Time) {
	time.Sleep(time.Until(deadline) - time.Millisecond)
	for time.Now().Before(deadline) {
		_ = syscall.Nanosleep(new(syscall.NsecToTimespec(time.Until(deadline).Nanoseconds())), nil) // A signal only repeats it.
	}
}

// measureRoundTrip returns the median round trip of one byte through a proxy with delay, which includes the proxy's own time.
func (n *network) measureRoundTrip(t *testing.T, delay time.Duration) time.Duration {
	listener, err := net.Listen("tcp", n.takeAddress())
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		if conn, err := listener.Accept(); err == nil {
			_, _ = io.Copy(conn, conn)
			conn.Close()
		}
	}()
	address := n.takeAddress()
	startProxy(t, address, listener.Addr().String(), delay)
	conn, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer conn.Close()
	roundTrips, data := make([]time.Duration, 201), []byte{0}
	for index := range roundTrips {
		startedAt := time.Now()
		_, err := conn.Write(data)
		require.NoError(t, err)
		_, err = conn.Read(data)
		require.NoError(t, err)
		roundTrips[index] = time.Since(startedAt)
	}
	slices.Sort(roundTrips)
	return roundTrips[len(roundTrips)/2]
}

// cutLinks cuts the open connections whose first bytes contain marker.
func (p *proxy) cutLinks(marker []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, link := range p.links {
		if first := link.firstBytes.Load(); first != nil && bytes.Contains(*first, marker) {
			link.isCut.Store(true)
		}
	}
}
