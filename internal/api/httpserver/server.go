// Package httpserver runs net/http for untrusted clients. It bounds their connections, their CPU
// time, and the memory of the responses that they do not read.
package httpserver

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/pico-markets/oracle/internal/support/ctxtime"
	"github.com/pico-markets/oracle/internal/support/slotpool"
)

const (
	// maxHeadBytes bounds the request line and the header fields together. net/http reads
	// headSlackBytes more than it is configured to.
	maxHeadBytes   = 32 << 10
	headSlackBytes = 4096

	readTimeout  = 10 * time.Second
	writeTimeout = time.Minute
	idleTimeout  = 2 * time.Minute

	// acceptRetryDelay follows a failed accept, such as at the system's open-file limit.
	acceptRetryDelay = 100 * time.Millisecond

	// The last MaxConnections/pacedSlotDivisor slots fill at the rate of requests, so that a queue waits instead of being refused.
	pacedSlotDivisor = 16

	// maxDisplacedConnections bounds those that another address has reset, and whose goroutines have not ended yet.
	maxDisplacedConnections = 32
	// displacementTimeout bounds the wait of Accept for one of them to end.
	displacementTimeout = 100 * time.Millisecond

	// Beyond maxBlockedWrites, a connection is reset once its client has read nothing for maxOverloadWriteTime.
	maxBlockedWrites     = 1024
	maxOverloadWriteTime = 300 * time.Millisecond
	sweepInterval        = 100 * time.Millisecond
)

// Event is a change in the connections, for metrics.
type Event int

// The events.
const (
	ConnectionOpened Event = iota
	ConnectionClosed
	ConnectionRefused
	// ConnectionAborted precedes the ConnectionClosed of a client that did not read, or whose slot another address took.
	ConnectionAborted
)

// Options configure Serve. Only RequestsPerSecond, IsDeferrable, IsSmallRead and OnEvent are optional.
type Options struct {
	Handler        http.Handler
	MaxConnections int
	// RefusalBody is the JSON body of the 503 that connections beyond MaxConnections get.
	RefusalBody []byte
	// RequestsPerSecond delays requests, and separately connections without one, beyond that rate, because
	// a refusal would cost as much CPU as an answer. 0 is unlimited.
	RequestsPerSecond int
	// IsDeferrable selects the requests that wait behind all others at that rate.
	IsDeferrable func(*http.Request) bool
	// IsSmallRead selects those of the other requests that wait behind the rest, but before the deferrable ones.
	IsSmallRead func(*http.Request) bool
	// Workers are charged for the I/O of large requests and responses.
	Workers *Workers
	OnEvent func(Event)
	Logger  *slog.Logger
}

// Server is the net.Listener and the http.Handler that net/http sees.
type Server struct {
	net.Listener
	options Options
	origin  time.Time
	// The limiters are separate, because accepts are sequential and would each wait behind all requests.
	acceptLimiter *rate.Limiter
	requestQueue  *fairQueue
	refusalSlots  *semaphore.Weighted

	connectionSlots slotpool.Pool
	// connectionEnded wakes Accept. Only Accept uses hasDisplacementTimedOut.
	connectionEnded         chan struct{}
	hasDisplacementTimedOut bool

	mutex       sync.Mutex
	connections map[*Connection]struct{}
}

// GetOpenFileLimit returns how many files the process may have open.
func GetOpenFileLimit() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // Fails only for invalid arguments.
	return int(min(limit.Cur, 1<<30))
}

// Serve answers the connections of listener. When ctx ends it closes listener and all connections, and returns nil.
func Serve(ctx context.Context, listener net.Listener, options Options) error {
	if options.OnEvent == nil {
		options.OnEvent = func(Event) {}
	}
	s := &Server{
		Listener: listener, options: options, origin: time.Now(), connections: map[*Connection]struct{}{},
		refusalSlots: semaphore.NewWeighted(maxPendingRefusals), connectionEnded: make(chan struct{}, 1),
	}
	if limit := options.RequestsPerSecond; limit > 0 {
		s.acceptLimiter = rate.NewLimiter(rate.Limit(limit), 1+limit/100)
		s.requestQueue = newFairQueue(rate.NewLimiter(rate.Limit(limit), 1+limit/100))
	}
	server := &http.Server{
		Handler: s, MaxHeaderBytes: maxHeadBytes - headSlackBytes, ReadTimeout: readTimeout,
		WriteTimeout: writeTimeout, IdleTimeout: idleTimeout,
		ErrorLog: slog.NewLogLogger(options.Logger.Handler(), slog.LevelWarn), ConnState: s.trackConnection,
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			ctx, connection.(*Connection).cancelRequests = context.WithCancel(ctx)
			return context.WithValue(ctx, connectionKey{}, connection)
		},
		// Its answer to "OPTIONS *" would bypass the limit on requests.
		DisableGeneralOptionsHandler: true,
	}
	defer server.Close()
	serveCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(serveCtx, func() { listener.Close() })
	if options.MaxConnections > maxBlockedWrites {
		go s.sweepBlockedWrites(serveCtx)
	}
	if err := server.Serve(s); ctx.Err() == nil {
		return fmt.Errorf("serve HTTP on %s: %w", listener.Addr(), err)
	}
	return nil
}

// getUptime is never 0, which Connection.writeStart reserves.
func (s *Server) getUptime() time.Duration { return time.Since(s.origin) + 1 }

// ServeHTTP implements http.Handler.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if s.requestQueue != nil && s.waitForRate(r) != nil {
		panic(http.ErrAbortHandler)
	}
	connection := GetConnection(r.Context())
	connection.unchargedCPUTime.Store(0)
	connection.hasUsedToken.Store(true)
	s.options.Handler.ServeHTTP(w, r)
}

func (s *Server) waitForRate(r *http.Request) error {
	class := latestClass
	if s.options.IsDeferrable != nil && s.options.IsDeferrable(r) {
		class = deferrableClass
	} else if s.options.IsSmallRead != nil && s.options.IsSmallRead(r) {
		class = smallReadClass
	}
	return s.requestQueue.waitForToken(r.Context(), class, slotpool.GetSource(GetConnection(r.Context())))
}

// Accept refuses connections beyond MaxConnections at once, so that clients fail over instead of
// waiting in the accept queue, unless it can reset one of an address that holds more. It fails only when the listener is closed.
func (s *Server) Accept() (net.Conn, error) {
	for {
		isPaced := s.waitForAcceptRate()
		socket, err := s.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil, err
		} else if err != nil {
			s.options.Logger.Warn("cannot accept an HTTP connection", "address", s.Addr(), "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		if connection := (&Connection{Conn: socket, server: s}); s.admitConnection(connection) {
			connection.hasUsedToken.Store(isPaced)
			limitUnsentData(socket)
			return connection, nil
		}
		s.refuseConnection(socket)
	}
}

// waitForAcceptRate reports whether it has taken a token. While slots are free, the token of a connection's first request also covers
// its accept, so that requests wait where their class is known. A connection that ends without any token is charged then.
func (s *Server) waitForAcceptRate() (hasTakenToken bool) {
	if s.acceptLimiter == nil {
		return false
	}
	s.mutex.Lock()
	isNearlyFull := len(s.connections) >= s.options.MaxConnections-s.options.MaxConnections/pacedSlotDivisor-1
	s.mutex.Unlock()
	tokenCount, now := 0, time.Now()
	if isNearlyFull {
		tokenCount = 1
	}
	time.Sleep(s.acceptLimiter.ReserveN(now, tokenCount).DelayFrom(now))
	return isNearlyFull
}

func (s *Server) admitConnection(connection *Connection) bool {
	if !s.waitForDisplacedConnections() {
		return false
	}
	connection.slot = connection.NewSlot()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.connectionSlots.TryAcquire(connection.slot, s.options.MaxConnections) {
		return false
	}
	s.connections[connection] = struct{}{}
	s.options.OnEvent(ConnectionOpened)
	return true
}

// waitForDisplacedConnections reports whether fewer than maxDisplacedConnections remain. In a burst, Accept outruns their
// goroutines. After one timeout it does not wait again until one has ended, so that refusals stay prompt.
func (s *Server) waitForDisplacedConnections() bool {
	for {
		s.mutex.Lock()
		displacedCount := len(s.connections) - s.options.MaxConnections
		s.mutex.Unlock()
		if displacedCount < maxDisplacedConnections {
			s.hasDisplacementTimedOut = false
			return true
		}
		if s.hasDisplacementTimedOut {
			return false
		}
		select {
		case <-s.connectionEnded:
		case <-time.After(displacementTimeout):
			s.hasDisplacementTimedOut = true
		}
	}
}

func (s *Server) trackConnection(connection net.Conn, state http.ConnState) {
	if state == http.StateClosed || state == http.StateHijacked {
		if s.acceptLimiter != nil && !connection.(*Connection).hasUsedToken.Load() {
			s.acceptLimiter.Reserve()
		}
		s.connectionSlots.Release(connection.(*Connection).slot)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.connections, connection.(*Connection))
		s.options.OnEvent(ConnectionClosed)
		select {
		case s.connectionEnded <- struct{}{}:
		default:
		}
	}
}

// sweepBlockedWrites bounds the buffers, here and in the kernel, of clients that do not read. It
// spares those behind a congested link, which block for as long when a round goes to all subscribers.
func (s *Server) sweepBlockedWrites(ctx context.Context) {
	for ctxtime.Sleep(ctx, sweepInterval) {
		s.mutex.Lock()
		var blocked []*Connection
		if len(s.connections) > maxBlockedWrites {
			blocked = slices.Collect(maps.Keys(s.connections))
		}
		s.mutex.Unlock()
		blocked = slices.DeleteFunc(blocked, func(c *Connection) bool { return !c.isBlocked(0) })
		excessCount := len(blocked) - maxBlockedWrites
		for _, connection := range blocked {
			if excessCount > 0 && connection.isBlocked(maxOverloadWriteTime) && !hasDataInFlight(connection.Conn) {
				connection.abort()
				excessCount--
			}
		}
	}
}
