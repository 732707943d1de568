package market

import (
	"bufio"
	"bytes"
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"
	"github.com/klauspost/compress/gzip"
	"golang.org/x/time/rate"

	"github.com/pico-markets/oracle/internal/support/wakeup"
)

// maxQueueLength disconnects a client that does not read, as exchanges do.
const maxQueueLength = 500_000

// subscriber is one stream connection.
type subscriber struct {
	close    context.CancelFunc
	openedAt time.Time
	// isHung suppresses everything that the connection would send.
	isHung atomic.Bool
	// lastPing is the number in the server's last ping.
	lastPing, unansweredPingCount atomic.Int64
	// The hub's mutex guards isSubscribed, which is indexed by pair, hasStatusChannel and hasNotice.
	isSubscribed                []bool
	hasStatusChannel, hasNotice bool

	mutex    sync.Mutex
	queue    [][]byte
	hasQueue wakeup.Signal
}

func (s *subscriber) send(messages ...[]byte) {
	if len(messages) == 0 || s.isHung.Load() {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queue = append(s.queue, messages...)
	if len(s.queue) > maxQueueLength {
		s.close()
	}
	s.hasQueue.Notify()
}

// sendText ignores an empty text.
func (s *subscriber) sendText(text string) {
	if text != "" {
		s.send([]byte(text))
	}
}

func (s *subscriber) sendUpdates(updates []update) {
	messages := make([][]byte, 0, len(updates))
	for _, candidate := range updates {
		if s.isSubscribed[candidate.pairIndex] {
			messages = append(messages, candidate.message)
		}
	}
	s.send(messages...)
}

// serveStream serves one WebSocket until the client leaves or the request's context ends.
func (h *hub) serveStream(writer http.ResponseWriter, request *http.Request) {
	if outage := h.market.findOutage(h.vendor, h.market.readClock()); outage != nil {
		switch outage.Mode {
		case ModeError, ModeErrorBody, ModeBan, ModeHang:
			writeOutage(writer, request, outage.Mode, outage.responseCount.Add(1), shapes[0].rateLimitError)
			return
		}
	}
	if token := h.dialect.token; token != "" && request.URL.Query().Get("token") != token {
		writeError(writer, http.StatusUnauthorized, "unauthorized", "token is invalid")
		return
	}
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	s := &subscriber{close: cancel, openedAt: h.market.readClock(), isSubscribed: make([]bool, len(h.symbols)), hasQueue: wakeup.New()}
	limiter := rate.NewLimiter(rate.Inf, 0)
	if limit := h.dialect.maxRequestsPerSecond; limit > 0 {
		limiter = rate.NewLimiter(rate.Limit(limit), limit)
	}
	batched := &batchedWriter{ResponseWriter: writer}
	socket, err := websocket.Accept(batched, request, &websocket.AcceptOptions{OnPingReceived: func(context.Context, []byte) bool {
		if !limiter.Allow() {
			cancel()
		}
		return !s.isHung.Load()
	}})
	if err != nil {
		return
	}
	h.addSubscriber(s)
	defer h.removeSubscriber(s)
	context.AfterFunc(ctx, func() { _ = socket.CloseNow() })
	go func() {
		defer cancel()
		for {
			if _, message, err := socket.Read(ctx); err != nil || !limiter.Allow() || !h.answerRequest(s, message) {
				return
			}
		}
	}()
	if h.dialect.sendsPings {
		go s.sendHTXPings(ctx)
	}
	s.writeQueue(ctx, socket, batched, h.dialect.isCompressed)
}

func (s *subscriber) writeQueue(ctx context.Context, socket *websocket.Conn, batched *batchedWriter, isCompressed bool) {
	var compressed bytes.Buffer
	compressor, _ := gzip.NewWriterLevel(&compressed, gzip.BestSpeed)
	var messages [][]byte
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.hasQueue:
		}
		s.mutex.Lock()
		messages, s.queue = s.queue, messages[:0]
		s.mutex.Unlock()
		for index, message := range messages {
			batched.isHolding.Store(index < len(messages)-1)
			messageType := websocket.MessageText
			if isCompressed {
				compressed.Reset()
				compressor.Reset(&compressed)
				_, _ = compressor.Write(message)
				_ = compressor.Close()
				messageType, message = websocket.MessageBinary, compressed.Bytes()
			}
			// Closing the socket ends a write. A cancelable context would cost allocations for each.
			if socket.Write(context.Background(), messageType, message) != nil {
				return
			}
		}
	}
}

// batchedWriter sends the messages of one step with one system call. The WebSocket library flushes
// after each, which would cost several cores with 360 connections.
type batchedWriter struct {
	http.ResponseWriter
	isHolding atomic.Bool
	buffer    *bufio.Writer
}

func (w *batchedWriter) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	connection, buffers, err := http.NewResponseController(w.ResponseWriter).Hijack()
	if err != nil {
		return nil, nil, err
	}
	w.buffer = bufio.NewWriterSize(connection, 32<<10)
	return connection, bufio.NewReadWriter(buffers.Reader, bufio.NewWriter(writerFunc(w.writeFrames))), nil
}

// writeFrames is called under the library's write lock.
func (w *batchedWriter) writeFrames(frames []byte) (int, error) {
	count, err := w.buffer.Write(frames)
	if err == nil && !w.isHolding.Load() {
		err = w.buffer.Flush()
	}
	return count, err
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }
