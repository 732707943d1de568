package stream

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/pico-markets/oracle/internal/support/wakeup"
)

const (
	pingInterval = time.Second
	pongTimeout  = 10 * time.Second
	// maxAge precedes Binance's disconnection after 24 hours.
	maxAge = 23 * time.Hour
	// maxRejectionAge is how long a rejected symbol waits for another attempt, in case it has been listed.
	maxRejectionAge = time.Hour
	// An inconsistent symbol, such as a crossed auction, replaces a whole connection once that has its resyncAge.
	// The age doubles from minResyncAge to maxResyncAge while each new connection has one too.
	minResyncAge = 4 * time.Second
	maxResyncAge = time.Minute
	// maxQuoteSilence exceeds OKX's 60 s between repeated snapshots. A connection can lose its
	// subscriptions and still answer pings.
	maxQuoteSilence = 90 * time.Second
	// burstSeconds of Config.MaxMessageRate may arrive at once, as snapshots do.
	burstSeconds = 4
	// workPerYield takes about 1 ms. The runtime preempts a reader only after 10 ms, and all readers decode their batches at once,
	// so a timer or a peer's message would otherwise wait for several of those slices (journal/short-periods.md).
	workPerYield = 256
)

var errPongTimeout = &failure{reason: ReasonDisconnected, message: fmt.Sprintf("no answer to a ping within %s", pongTimeout)}

// connection is one WebSocket with a fixed set of symbols. Its events reach the handler only while it is active.
type connection struct {
	shard   *shard
	client  *Client
	symbols []string
	// wasRejected holds the symbols that the shard's earlier connections could not subscribe to.
	wasRejected map[string]bool
	workLimiter *rate.Limiter

	socket *socket
	// ctx ends with the connection, and has the cause.
	ctx      context.Context
	fail     context.CancelCauseFunc
	openedAt time.Time
	// confirmedAt is when the last answered ping was sent. Client.mutex guards it.
	confirmedAt time.Time

	renewal, pong, rejection wakeup.Signal
	replies                  chan []byte
	hasSentRequests          atomic.Bool

	// mutex guards the remaining fields, and orders the handler calls. A newer connection's mutex is locked first.
	mutex   sync.Mutex
	decoder *Decoder
	// requestedSymbols has the symbols of each request since the last markAcceptedSymbols.
	requestedSymbols [][]string
	// subscribedAt is when a pong first showed that the vendor has read the subscription requests.
	subscribedAt          time.Time
	renewalAge, resyncAge time.Duration
	// hasEarlyResync is set by an inconsistent symbol before resyncAge.
	hasEarlyResync bool
	// hasRefusal is set by an error message that names no symbol.
	hasRefusal bool
}

func newConnection(owner *shard, symbols []string) *connection {
	maxRate := owner.client.config.MaxMessageRate
	c := &connection{
		shard: owner, client: owner.client, symbols: symbols, wasRejected: map[string]bool{},
		workLimiter: rate.NewLimiter(rate.Limit(maxRate), burstSeconds*maxRate),
		renewal:     wakeup.New(), pong: wakeup.New(), rejection: wakeup.New(), renewalAge: maxAge, resyncAge: minResyncAge,
		replies: make(chan []byte, 1),
	}
	c.decoder = newDecoder(c.client.protocol, symbols, c)
	for _, state := range c.decoder.symbols {
		state.isStatusPending = c.client.protocol.statusRequest != nil
	}
	return c
}

func (c *connection) open(ctx context.Context, socket *socket) {
	socket.admitFrame = func() bool { return c.admitWork(1, time.Now()) }
	c.socket = socket
	c.openedAt = time.Now()
	c.confirmedAt = c.openedAt
	c.ctx, c.fail = context.WithCancelCause(ctx)
	c.client.connectCount.Add(1)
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
	running.Go(func() { c.fail(c.sendReplies()) })
	running.Go(func() {
		<-c.ctx.Done()
		_ = c.socket.Close()
	})

	c.fail(c.readMessages())
	c.deactivate()
	running.Wait()
}

func (c *connection) readMessages() error {
	var compressed inflater
	var workSinceYield int
	for c.ctx.Err() == nil {
		message, isBinary, err := c.socket.readMessage(c.client.config.MaxMessageBytes)
		if err != nil {
			return err
		}
		if c.client.protocol.isCompressed && isBinary {
			c.admitWork(len(message)/bytesPerWorkUnit, time.Now())
			if message, err = compressed.inflateMessage(message, c.client.config.MaxMessageBytes); err != nil {
				return err
			}
		}
		if err := c.handleMessage(message); err != nil {
			return err
		}
		if workSinceYield += 1 + len(message)/bytesPerWorkUnit; workSinceYield >= workPerYield {
			workSinceYield = 0
			runtime.Gosched()
		}
	}
	return nil
}

func (c *connection) handleMessage(message []byte) error {
	c.client.messageCount.Add(1)
	now := time.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	err := c.decoder.Decode(message, now)
	c.admitWork(c.decoder.work, now)

	// Missing snapshots show which symbols a refusal concerns, so the others stay subscribed.
	if errors.Is(err, errRequestRefused) && c.client.protocol.hasSnapshots {
		c.hasRefusal = true
		c.countDrop(ReasonRejected)
		// The refusal may have failed the listed symbols of its request too.
		if c.decoder.separateRequests() {
			c.rejection.Notify()
		}
		return nil
	}
	return err
}

func (c *connection) queueReply(message []byte) {
	select {
	case c.replies <- message:
	default:
	}
}

// sendReplies has its own goroutine, because a blocked write must not stop the reads.
func (c *connection) sendReplies() error {
	for {
		select {
		case <-c.ctx.Done():
			return nil
		case reply := <-c.replies:
			if err := c.socket.writeText(reply); err != nil {
				return err
			}
		}
	}
}

// admitWork ends a connection that exceeds the rate. Skipping messages instead would leave old quotes standing.
func (c *connection) admitWork(work int, now time.Time) bool {
	if c.workLimiter.AllowN(now, work) {
		return true
	}
	message := fmt.Sprintf("received more than %d messages per second", c.client.config.MaxMessageRate)
	c.fail(&failure{reason: ReasonFlood, message: message, retryAfter: maxBackoff})
	return false
}

// sendPings keeps one ping outstanding. The pong queues behind the quotes, so a backlog delays the heartbeat.
func (c *connection) sendPings() error {
	for {
		sentAt := time.Now()
		followsRequests := c.hasSentRequests.Load()
		if err := c.exchangePing(); err != nil {
			return err
		}

		c.handleConfirmation(sentAt, followsRequests)
		if !c.client.pacer.waitForNextPing(c.ctx, sentAt) {
			return nil
		}
	}
}

// handleConfirmation follows the answer to the ping of sentAt.
func (c *connection) handleConfirmation(sentAt time.Time, followsRequests bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// The withdrawals come first, or the heartbeat would confirm these quotes.
	c.decoder.discardSilentSymbols(sentAt)
	c.client.confirmConnection(c, sentAt)
	c.resumeQuotes(sentAt)

	if followsRequests && c.subscribedAt.IsZero() {
		c.subscribedAt = time.Now()
		c.reportSubscription()
	}
	if c.isSilent() || sentAt.Sub(c.openedAt) >= c.renewalAge {
		c.renewal.Notify()
	}
}

// reportSubscription does nothing until c is both active and subscribed. It requires c.mutex.
func (c *connection) reportSubscription() {
	if c.isActive() && !c.subscribedAt.IsZero() {
		c.client.handler.HandleSubscription()
	}
}

func (c *connection) getConfirmedAt() time.Time {
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	return c.confirmedAt
}

// isSilent reports whether no symbol has had a quote for maxQuoteSilence. It requires c.mutex.
func (c *connection) isSilent() bool {
	deadline := c.getConfirmedAt().Add(-maxQuoteSilence)
	return c.openedAt.Before(deadline) && c.decoder.quotedAt.Before(deadline)
}

func (c *connection) exchangePing() error {
	answered := make(chan struct{})
	defer close(answered)
	ticker := time.NewTicker(pingInterval)
	defer ticker.Stop()
	go c.watchPing(answered, ticker.C)
	go c.suspendUnlessAnswered(answered, time.Now())

	if c.client.protocol.ping == "" {
		return c.socket.sendPing(c.ctx)
	}
	// An unsolicited pong must not answer this ping.
	select {
	case <-c.pong:
	default:
	}
	if err := c.socket.writeText([]byte(c.client.protocol.ping)); err != nil {
		return err
	}
	select {
	case <-c.ctx.Done():
		return c.ctx.Err()
	case <-c.pong:
		return nil
	}
}

// watchPing fails the connection after pongTimeout. It counts ticks, of which a pause of this process adds only one,
// because the pong may then wait in the socket.
func (c *connection) watchPing(answered <-chan struct{}, ticks <-chan time.Time) {
	for range pongTimeout / pingInterval {
		select {
		case <-answered:
			return
		case <-ticks:
		}
	}
	c.fail(errPongTimeout)
}

func (c *connection) handlePong()                      { c.pong.Notify() }
func (c *connection) countDrop(reason Reason)          { c.client.dropCounts[reason].Add(1) }
func (c *connection) requestRenewal(age time.Duration) { c.renewalAge = min(c.renewalAge, age) }

func (c *connection) requestResync() {
	c.hasEarlyResync = c.hasEarlyResync || time.Since(c.openedAt) < c.resyncAge
	c.requestRenewal(c.resyncAge)
}

func (c *connection) handleRejection() {
	c.requestRenewal(maxRejectionAge)
	c.rejection.Notify()
}
