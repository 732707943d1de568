package api

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxUnsentBytes bounds the kernel memory of a client that does not read. Unlike a smaller send
	// buffer, it does not limit the bytes in flight on a long link.
	maxUnsentBytes = 128 << 10
	refusalTimeout = 10 * time.Millisecond
)

// Serve answers the connections of listener with handler, which is s or wraps it. When ctx ends it
// closes listener and all connections, and returns nil.
func (s *Server) Serve(ctx context.Context, listener net.Listener, handler http.Handler) error {
	limited := &limitedListener{Listener: listener, server: s, ctx: ctx}
	server := &http.Server{
		Handler: handler, MaxHeaderBytes: maxHeaderBytes, ReadTimeout: readTimeout, WriteTimeout: writeTimeout, IdleTimeout: idleTimeout,
		ErrorLog: slog.NewLogLogger(s.options.Logger.Handler(), slog.LevelWarn), ConnState: limited.trackConnection,
	}
	defer server.Close()
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(limited); ctx.Err() == nil && !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve the API on %s: %w", listener.Addr(), err)
	}
	return nil
}

// limitedListener refuses connections beyond MaxConnections at once, so that clients fail over
// instead of waiting in the accept queue.
type limitedListener struct {
	net.Listener
	server    *Server
	ctx       context.Context
	openCount atomic.Int64
}

func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		if limiter := l.server.requestLimiter; limiter != nil {
			if err := limiter.Wait(l.ctx); err != nil {
				return nil, err
			}
		}
		connection, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if l.openCount.Load() < int64(l.server.options.Limits.MaxConnections) {
			limitUnsentBytes(connection)
			return connection, nil
		}
		l.server.metrics.refusedConnections.Inc()
		l.refuseConnection(connection)
	}
}

// trackConnection sees StateNew before the next Accept, so the limit is exact.
func (l *limitedListener) trackConnection(_ net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		l.openCount.Add(1)
		l.server.metrics.connections.Inc()
	case http.StateClosed, http.StateHijacked:
		l.openCount.Add(-1)
		l.server.metrics.connections.Dec()
	}
}

func (l *limitedListener) refuseConnection(connection net.Conn) {
	defer connection.Close()
	body := newOverloadError(fmt.Sprintf("%d connections", l.server.options.Limits.MaxConnections)).encodeBody()
	_ = connection.SetWriteDeadline(time.Now().Add(refusalTimeout))
	fmt.Fprintf(connection, "HTTP/1.1 503 Service Unavailable\r\nContent-Type: application/json\r\nContent-Length: %d\r\n"+
		"Cache-Control: no-store\r\nRetry-After: 1\r\nAccess-Control-Allow-Origin: *\r\nConnection: close\r\n\r\n%s", len(body), body)
}

// limitUnsentBytes does nothing to a connection that is not a TCP socket.
func limitUnsentBytes(connection net.Conn) {
	if socket, ok := connection.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) {
				_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
			})
		}
	}
}
