package stream

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"
	"github.com/go-json-experiment/json"
	"golang.org/x/time/rate"

	"github.com/pico-markets/oracle/internal/ctxtime"
	"github.com/pico-markets/oracle/internal/wakeup"
)

const (
	pingInterval = time.Second
	pongTimeout  = 10 * time.Second
	// maxAge precedes Binance's disconnection after 24 hours.
	maxAge = 23 * time.Hour
	// maxRejectionAge is how long a rejected symbol waits for another attempt, in case it has been listed.
	maxRejectionAge = time.Hour
	// maxQuoteSilence exceeds OKX's 60 s between repeated snapshots. A connection can lose its
	// subscriptions and still answer pings.
	maxQuoteSilence = 90 * time.Second
	// resubscribeDelay lets the snapshots and rejections of earlier requests arrive.
	resubscribeDelay = time.Second
	// burstSeconds of Config.MaxMessageRate may arrive at once, as snapshots do.
	burstSeconds = 4
	// maxRetainedBytes bounds the read buffer between messages.
	maxRetainedBytes = 1 << 20
)

var errPongTimeout = &failure{reason: ReasonDisconnected, message: fmt.Sprintf("no answer to a ping within %s", pongTimeout)}

// connection is one WebSocket with a fixed set of symbols. It is the QuoteHandler of its decoder.
type connection struct {
	shard       *shard
	client      *Client
	symbols     []string
	decoder     *Decoder
	workLimiter *rate.Limiter

	socket *websocket.Conn
	// ctx ends with the connection, and has the cause.
	ctx  context.Context
	fail context.CancelCauseFunc
	// number is higher for a later connection.
	number   uint64
	openedAt time.Time
	// confirmedAt is when the last answered ping was sent. Client.mutex guards it.
	confirmedAt time.Time

	// subscribed is notified once the vendor has read the subscription requests.
	subscribed, renewal, pong, rejection wakeup.Signal
	hasSentRequests                      atomic.Bool
	// renewalAge is a time.Duration. Only the reading goroutine changes it.
	renewalAge atomic.Int64
	// hasNewQuote is reset after each ping. isSilent is set after maxQuoteSilence.
	hasNewQuote, isSilent atomic.Bool
}

func newConnection(owner *shard, symbols []string) *connection {
	maxRate := owner.client.config.MaxMessageRate
	c := &connection{
		shard: owner, client: owner.client, symbols: symbols, workLimiter: rate.NewLimiter(rate.Limit(maxRate), burstSeconds*maxRate),
		subscribed: wakeup.New(), renewal: wakeup.New(), pong: wakeup.New(), rejection: wakeup.New(),
	}
	c.renewalAge.Store(int64(maxAge))
	c.decoder = newDecoder(c.client.protocol, symbols, c, c)
	return c
}

func (c *connection) open(ctx context.Context, socket *websocket.Conn) {
	socket.SetReadLimit(-1)
	c.socket, c.number, c.openedAt = socket, c.client.connectCount.Add(1), time.Now()
	c.ctx, c.fail = context.WithCancelCause(ctx)
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	c.confirmedAt, c.client.connections[c] = c.openedAt, true
}

// close accepts a nil connection.
func (c *connection) close() {
	if c != nil {
		c.fail(nil)
	}
}

// serve returns after the connection has ended and its quotes are withdrawn.
func (c *connection) serve() {
	var running sync.WaitGroup
	running.Go(func() { c.fail(c.sendSubscriptions()) })
	running.Go(func() { c.fail(c.sendPings()) })
	running.Go(func() {
		<-c.ctx.Done()
		_ = c.socket.CloseNow()
	})
	c.fail(c.readMessages())
	// The withdrawal comes first, or another connection's heartbeat would vouch for these quotes.
	c.shard.withdrawSymbols(c)
	c.client.mutex.Lock()
	delete(c.client.connections, c)
	c.client.mutex.Unlock()
	running.Wait()
}

func (c *connection) readMessages() error {
	var buffer bytes.Buffer
	var limited io.LimitedReader
	for c.ctx.Err() == nil {
		// Closing the socket ends a read. A cancelable context would cost several allocations for each.
		_, reader, err := c.socket.Reader(context.Background())
		if err != nil {
			return err
		}
		if buffer.Reset(); buffer.Cap() > maxRetainedBytes {
			buffer = bytes.Buffer{}
		}
		limited = io.LimitedReader{R: reader, N: c.client.config.MaxMessageBytes + 1}
		if _, err := buffer.ReadFrom(&limited); err != nil {
			return err
		}
		if limited.N == 0 {
			return &failure{reason: ReasonTooLarge, message: fmt.Sprintf("received a message above %d bytes", c.client.config.MaxMessageBytes)}
		}
		c.client.messageCount.Add(1)
		now := time.Now()
		if err := c.decoder.Decode(buffer.Bytes(), now); err != nil {
			return err
		}
		c.admitWork(c.decoder.work, now)
	}
	return nil
}

// admitWork ends a connection that exceeds the rate. Skipping messages instead would leave old quotes standing.
func (c *connection) admitWork(work int, now time.Time) bool {
	if c.workLimiter.AllowN(now, work) {
		return true
	}
	c.fail(&failure{reason: ReasonFlood, message: fmt.Sprintf("received more than %d messages per second", c.client.config.MaxMessageRate), retryAfter: maxBackoff})
	return false
}

// sendSubscriptions repeats the request for the unanswered symbols after each rejection, because a
// vendor may refuse a whole request for one symbol.
func (c *connection) sendSubscriptions() error {
	selected := c.client.protocol
	limiter := rate.NewLimiter(rate.Every(selected.requestInterval), selected.requestBurst)
	for {
		unanswered := slices.DeleteFunc(slices.Clone(c.symbols), func(symbol string) bool { return c.decoder.symbols[symbol].isAnswered.Load() })
		for symbols := range slices.Chunk(unanswered, selected.symbolsPerRequest) {
			request, err := json.Marshal(selected.newRequest(symbols), json.Deterministic(true))
			if err := errors.Join(err, limiter.Wait(c.ctx)); err != nil {
				return err
			}
			if err := c.socket.Write(c.ctx, websocket.MessageText, request); err != nil {
				return err
			}
		}
		c.hasSentRequests.Store(true)
		select {
		case <-c.ctx.Done():
			return nil
		case <-c.rejection:
			ctxtime.Sleep(c.ctx, resubscribeDelay)
		}
	}
}

// sendPings keeps one ping outstanding. The pong queues behind the quotes, so a backlog delays the heartbeat.
func (c *connection) sendPings() error {
	for lastQuoteAt := c.openedAt; ; {
		sentAt, followsRequests := time.Now(), c.hasSentRequests.Load()
		if err := c.exchangePing(); err != nil {
			return err
		}
		c.client.confirmConnection(c, sentAt)
		if followsRequests {
			c.subscribed.Notify()
		}
		if c.hasNewQuote.Swap(false) {
			lastQuoteAt = sentAt
		}
		c.isSilent.Store(sentAt.Sub(lastQuoteAt) > maxQuoteSilence)
		if c.isSilent.Load() || sentAt.Sub(c.openedAt) >= time.Duration(c.renewalAge.Load()) {
			c.renewal.Notify()
		}
		if !ctxtime.Sleep(c.ctx, time.Until(sentAt.Add(pingInterval))) {
			return nil
		}
	}
}

func (c *connection) exchangePing() error {
	defer time.AfterFunc(pongTimeout, func() { c.fail(errPongTimeout) }).Stop()
	if c.client.protocol.ping == "" {
		return c.socket.Ping(c.ctx)
	}
	// An unsolicited pong must not answer this ping.
	select {
	case <-c.pong:
	default:
	}
	if err := c.socket.Write(c.ctx, websocket.MessageText, []byte(c.client.protocol.ping)); err != nil {
		return err
	}
	select {
	case <-c.ctx.Done():
		return c.ctx.Err()
	case <-c.pong:
		return nil
	}
}

func (c *connection) HandleQuote(quote Quote) {
	c.hasNewQuote.Store(true)
	c.shard.deliveryMutex.Lock()
	defer c.shard.deliveryMutex.Unlock()
	if c.shard.claimSymbol(quote.Symbol, c) {
		c.client.handler.HandleQuote(quote)
	}
}

func (c *connection) HandleWithdrawal(symbol string, reason Reason) {
	c.shard.deliveryMutex.Lock()
	defer c.shard.deliveryMutex.Unlock()
	if c.shard.claimSymbol(symbol, c) {
		c.client.handler.HandleWithdrawal(symbol, reason)
	}
}

func (c *connection) handlePong()             { c.pong.Notify() }
func (c *connection) countDrop(reason Reason) { c.client.dropCounts[reason].Add(1) }

func (c *connection) requestRenewal(age time.Duration) {
	c.renewalAge.Store(min(c.renewalAge.Load(), int64(age)))
}

// isCompleteUntil reports whether the connection has delivered every update before an instant.
func (c *connection) isCompleteUntil(at time.Time) bool {
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	return !c.confirmedAt.Before(at) && !c.isSilent.Load()
}

func (c *connection) handleRejection() {
	c.requestRenewal(maxRejectionAge)
	c.rejection.Notify()
}
