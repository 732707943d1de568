package stream

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha1" //nolint:gosec // RFC 6455 prescribes it, and no security depends on it.
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
)

// maxRetainedBytes bounds the read buffer between messages.
const maxRetainedBytes = 1 << 20

var (
	errNoUpgrade        = errors.New("response is no WebSocket handshake")
	errTooManyFragments = errors.New("received too many fragments of one message")
	// errCloseFrame must not be io.EOF, which would complete a fragmented message.
	errCloseFrame = errors.New("received a close frame")
)

// socket is the client side of a WebSocket. One goroutine reads it, without a lock (journal/stream-decoding.md).
// Close ends all calls.
type socket struct {
	io.ReadWriteCloser
	reader  wsutil.Reader
	message bytes.Buffer
	// admitFrame is called for each ping, pong and continuation frame. By default it admits all.
	// If it returns false, a ping or pong is ignored, and a continuation fails its message.
	admitFrame func() bool
	// pendingPing is nil unless sendPing waits.
	pendingPing atomic.Pointer[pendingPing]
	// writeSlot is full during a write. A mutex would stop the virtual time of tests while a write blocks.
	writeSlot chan struct{}
}

type pendingPing struct {
	payload  []byte
	answered chan struct{}
}

// openSocket performs the handshake within ctx. After an error, response has the server's status and header, or is nil.
func openSocket(ctx context.Context, client *http.Client, url string) (opened *socket, response *http.Response, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, nil, err
	}
	var nonce [16]byte
	rand.Read(nonce[:])
	key := base64.StdEncoding.EncodeToString(nonce[:])
	request.URL.Scheme = strings.Replace(request.URL.Scheme, "ws", "http", 1)
	for name, value := range map[string]string{
		"User-Agent": userAgent, "Connection": "Upgrade", "Upgrade": "websocket",
		"Sec-WebSocket-Version": "13", "Sec-WebSocket-Key": key,
	} {
		request.Header.Set(name, value)
	}
	if response, err = client.Do(request); err != nil {
		return nil, nil, err
	}

	accept := sha1.Sum([]byte(key + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11")) //nolint:gosec // See the import.
	// The body is writable only after status 101 with an Upgrade header.
	conn, isUpgraded := response.Body.(io.ReadWriteCloser)
	if !isUpgraded || response.Header.Get("Sec-WebSocket-Accept") != base64.StdEncoding.EncodeToString(accept[:]) {
		_ = response.Body.Close()
		return nil, response, errNoUpgrade
	}
	return newSocket(conn), response, nil
}

func newSocket(conn io.ReadWriteCloser) *socket {
	s := &socket{ReadWriteCloser: conn, admitFrame: func() bool { return true }, writeSlot: make(chan struct{}, 1)}
	s.reader = wsutil.Reader{Source: bufio.NewReader(conn), State: ws.StateClientSide, OnIntermediate: s.handleControlFrame}
	// Empty fragments never reach the size limit of a message.
	s.reader.OnContinuation = func(ws.Header, io.Reader) error {
		if !s.admitFrame() {
			return errTooManyFragments
		}
		return nil
	}
	return s
}

// readMessage returns the next text or binary message, which is valid until the next call.
func (s *socket) readMessage(maxBytes int64) (message []byte, isBinary bool, err error) {
	if s.message.Cap() > maxRetainedBytes {
		s.message = bytes.Buffer{}
	}
	s.message.Reset()
	// The library's limit also applies to a control frame between messages.
	s.reader.MaxMessageSize = max(maxBytes, ws.MaxControlFramePayloadSize)
	header, err := s.reader.NextFrame()
	for err == nil && header.OpCode.IsControl() {
		if err = s.handleControlFrame(header, &s.reader); err == nil {
			header, err = s.reader.NextFrame()
		}
	}
	if err == nil {
		_, err = s.message.ReadFrom(&s.reader)
	}
	if errors.Is(err, wsutil.ErrMessageTooLarge) || int64(s.message.Len()) > maxBytes {
		return nil, false, &failure{reason: ReasonTooLarge, message: fmt.Sprintf("received a message above %d bytes", maxBytes)}
	}
	return s.message.Bytes(), header.OpCode == ws.OpBinary, err
}

func (s *socket) handleControlFrame(header ws.Header, body io.Reader) error {
	payload, err := io.ReadAll(body)
	switch ping := s.pendingPing.Load(); {
	case err != nil:
		return err
	case header.OpCode == ws.OpClose:
		return errCloseFrame
	case !s.admitFrame():
	case header.OpCode == ws.OpPing:
		return s.writeFrame(ws.OpPong, payload)
	case ping != nil && bytes.Equal(payload, ping.payload) && s.pendingPing.CompareAndSwap(ping, nil):
		close(ping.answered)
	}
	return nil
}

// sendPing returns after the pong with the same payload. Calls must not overlap.
func (s *socket) sendPing(ctx context.Context) error {
	ping := &pendingPing{payload: []byte(rand.Text()), answered: make(chan struct{})}
	s.pendingPing.Store(ping)
	if err := s.writeFrame(ws.OpPing, ping.payload); err != nil {
		return err
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-ping.answered:
		return nil
	}
}

func (s *socket) writeText(text []byte) error { return s.writeFrame(ws.OpText, text) }

func (s *socket) writeFrame(code ws.OpCode, payload []byte) error {
	frame, err := ws.CompileFrame(ws.MaskFrame(ws.NewFrame(code, true, payload)))
	if err != nil {
		return err
	}
	s.writeSlot <- struct{}{}
	defer func() { <-s.writeSlot }()
	_, err = s.Write(frame)
	return err
}
