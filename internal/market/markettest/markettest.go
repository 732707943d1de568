// Package markettest serves HTTP and WebSocket vendors in memory, so that tests can run on synctest's clock.
package markettest

import (
	"context"
	"net"
	"net/http"
	"testing"
)

// pipeListener accepts the server's ends of in-memory connections.
type pipeListener struct {
	ctx         context.Context
	connections chan net.Conn
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	case connection := <-l.connections:
		return connection, nil
	}
}

func (*pipeListener) Close() error   { return nil }
func (*pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

// NewTransport returns a transport that reaches handler at any http:// or ws:// URL, until the test ends.
func NewTransport(t testing.TB, handler http.Handler) http.RoundTripper {
	listener := &pipeListener{t.Context(), make(chan net.Conn)}
	server := &http.Server{Handler: handler, BaseContext: func(net.Listener) context.Context { return t.Context() }}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
	return &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
		clientEnd, serverEnd := net.Pipe()
		select {
		case <-listener.ctx.Done():
			return nil, net.ErrClosed
		case listener.connections <- serverEnd:
			return clientEnd, nil
		}
	}}
}
