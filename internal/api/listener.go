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
	// acceptRetryDelay follows a failed accept, such as at the open-file limit.
	acceptRetryDelay = 100 * time.Millisecond
)

// Serve answers the connections of listener with handler, which is s or wraps it. When ctx ends it
// closes listener and all connections, and returns nil.
func (s *Server) Serve(ctx context.Context, listener net.Listener, handler http.Handler) error {
	// A wrapper may rely on anything that net/http offers, so only s itself gets the fast path.
	_, isUnwrapped := handler.(*Server)
	limited := &limitedListener{Listener: listener, server: s, hasFastPath: isUnwrapped, admitted: make(chan net.Conn)}
	var cancel context.CancelCauseFunc
	limited.ctx, cancel = context.WithCancelCause(ctx)
	server := &http.Server{
		Handler: handler, MaxHeaderBytes: maxHeaderBytes, ReadTimeout: readTimeout, WriteTimeout: writeTimeout, IdleTimeout: idleTimeout,
		ErrorLog: slog.NewLogLogger(s.options.Logger.Handler(), slog.LevelWarn), ConnState: limited.trackConnection,
	}
	defer server.Close()
	go func() { cancel(limited.acceptConnections()) }()
	if err := server.Serve(limited); ctx.Err() == nil {
		return fmt.Errorf("serve the API on %s: %w", listener.Addr(), err)
	}
	return nil
}

// limitedListener gives net/http the connections that pass the limit and leave the fast path.
type limitedListener struct {
	net.Listener
	server      *Server
	ctx         context.Context
	hasFastPath bool
	admitted    chan net.Conn
	openCount   atomic.Int64
}

func (l *limitedListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.admitted:
		return connection, nil
	case <-l.ctx.Done():
		// net/http would retry the cause itself if it is a deadline, which calls itself temporary.
		return nil, fmt.Errorf("accept: %w", context.Cause(l.ctx))
	}
}

// acceptConnections refuses connections beyond MaxConnections at once, so that clients fail over
// instead of waiting in the accept queue. It returns when the listener is closed.
func (l *limitedListener) acceptConnections() error {
	for {
		if limiter := l.server.requestLimiter; limiter != nil {
			time.Sleep(limiter.Reserve().Delay())
		}
		switch connection, err := l.Listener.Accept(); {
		case errors.Is(err, net.ErrClosed) || err != nil && l.ctx.Err() != nil:
			return err
		case err != nil:
			l.server.options.Logger.Warn("API accept failed", "error", err)
			time.Sleep(acceptRetryDelay)
		case l.openCount.Load() >= int64(l.server.options.Limits.MaxConnections):
			l.refuseConnection(connection)
		default:
			l.addOpenConnections(1)
			go l.admitConnection(connection)
		}
	}
}

func (l *limitedListener) admitConnection(connection net.Conn) {
	limitUnsentBytes(connection)
	resumed := connection
	if l.hasFastPath {
		stop := context.AfterFunc(l.ctx, func() { connection.Close() })
		resumed = l.server.serveFastPath(connection)
		stop()
	}
	if resumed != nil {
		select {
		case l.admitted <- resumed:
			return
		case <-l.ctx.Done():
		}
	}
	connection.Close()
	l.addOpenConnections(-1)
}

func (l *limitedListener) trackConnection(_ net.Conn, state http.ConnState) {
	if state == http.StateClosed || state == http.StateHijacked {
		l.addOpenConnections(-1)
	}
}

func (l *limitedListener) addOpenConnections(delta int64) {
	l.openCount.Add(delta)
	l.server.metrics.connections.Add(float64(delta))
}

func (l *limitedListener) refuseConnection(connection net.Conn) {
	defer connection.Close()
	l.server.metrics.refusedConnections.Inc()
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
