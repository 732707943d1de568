package stream

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// recordedConn reads prepared frames, and records the written ones.
type recordedConn struct {
	io.Reader
	written bytes.Buffer
}

func (c *recordedConn) Write(data []byte) (int, error) { return c.written.Write(data) }
func (c *recordedConn) Close() error                   { return nil }

func newRecordedSocket(frames ...ws.Frame) (*socket, *recordedConn) {
	var encoded []byte
	for _, frame := range frames {
		encoded = append(encoded, ws.MustCompileFrame(frame)...)
	}
	conn := &recordedConn{Reader: bytes.NewReader(encoded)}
	return newSocket(conn), conn
}

func newFragment(code ws.OpCode, isFinal bool, text string) ws.Frame {
	return ws.NewFrame(code, isFinal, []byte(text))
}

func TestSocketJoinsFragmentsAndAnswersPingsBetweenThem(t *testing.T) {
	s, conn := newRecordedSocket(
		ws.NewPingFrame([]byte("first")), ws.NewPongFrame(nil),
		newFragment(ws.OpText, false, "ab"), ws.NewPingFrame([]byte("second")), newFragment(ws.OpContinuation, false, ""),
		newFragment(ws.OpContinuation, true, "cd"), ws.NewTextFrame(nil), ws.NewBinaryFrame([]byte("e")),
	)
	for _, expected := range []string{"abcd", "", "e"} {
		message, isBinary, err := s.readMessage(4)
		require.NoError(t, err)
		assert.Equal(t, expected, string(message))
		assert.Equal(t, expected == "e", isBinary)
	}
	for _, expected := range []string{"first", "second"} {
		header, err := ws.ReadHeader(&conn.written)
		require.NoError(t, err)
		frame := ws.Frame{Header: header, Payload: conn.written.Next(int(header.Length))}
		require.True(t, frame.Header.Masked)
		assert.Equal(t, ws.NewPongFrame([]byte(expected)), ws.UnmaskFrame(frame))
	}
}

func TestSocketDeliversNoIncompleteOrInvalidMessage(t *testing.T) {
	start, closing := newFragment(ws.OpText, false, strings.Repeat("a", 150)), ws.NewCloseFrame(nil)
	end := newFragment(ws.OpContinuation, true, "b")
	truncated, compressed := ws.NewTextFrame([]byte("a")), ws.NewTextFrame([]byte("a"))
	truncated.Header.Length, compressed.Header.Rsv = 2, ws.Rsv(true, false, false)
	for name, frames := range map[string][]ws.Frame{
		"closed":                   {closing, ws.NewTextFrame(nil)},
		"closed between fragments": {start, closing, end},
		"ended between fragments":  {start},
		"truncated":                {truncated},
		"compressed":               {compressed},
		"without a start":          {end},
		"with two starts":          {start, ws.NewTextFrame(nil)},
		"above the limit":          {start, newFragment(ws.OpContinuation, true, strings.Repeat("a", 51))},
	} {
		s, _ := newRecordedSocket(frames...)
		_, _, err := s.readMessage(200)
		assert.Error(t, err, name)
	}
}

func TestOnlyThePongOfAPingAnswersIt(t *testing.T) {
	s, _ := newRecordedSocket(
		ws.NewPongFrame([]byte("other")), ws.NewTextFrame(nil), ws.NewPongFrame([]byte("own")), ws.NewPongFrame([]byte("own")),
		ws.NewTextFrame(nil),
	)
	s.pendingPing.Store(&pendingPing{payload: []byte("own"), answered: make(chan struct{})})
	for _, isPending := range []bool{true, false} {
		_, _, err := s.readMessage(1)
		require.NoError(t, err)
		assert.Equal(t, isPending, s.pendingPing.Load() != nil)
	}
}

func TestHandshakeNeedsTheAcceptKey(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Connection", "Upgrade")
		writer.Header().Set("Upgrade", "websocket")
		writer.WriteHeader(http.StatusSwitchingProtocols)
	}))
	defer server.Close()
	_, _, err := openSocket(t.Context(), server.Client(), "ws://"+server.Listener.Addr().String()) //nolint:bodyclose // It is closed.
	assert.ErrorIs(t, err, errNoUpgrade)
}

func TestEmptyFragmentsCountTowardTheMessageRate(t *testing.T) {
	frames := append([]ws.Frame{newFragment(ws.OpText, false, "a")},
		slices.Repeat([]ws.Frame{newFragment(ws.OpContinuation, false, "")}, 1000)...)
	s, _ := newRecordedSocket(append(frames, newFragment(ws.OpContinuation, true, "b"))...)
	var frameCount int
	s.admitFrame = func() bool { frameCount++; return frameCount <= 100 }
	_, _, err := s.readMessage(200)
	assert.ErrorIs(t, err, errTooManyFragments)
	assert.Equal(t, 101, frameCount)
}
