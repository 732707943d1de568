package stream

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/pico-markets/oracle/internal/support/wakeup"
)

const (
	defaultMaxMessageBytes = 128 << 10
	defaultMaxMessageRate  = 50_000
	dialBurst              = 2
)

// Config describes one streaming source. Only Protocol is required.
type Config struct {
	Protocol string
	// URL defaults to that of the protocol's Vendor.
	URL string
	// Transport replaces the network, for simulations.
	Transport http.RoundTripper
	// MaxMessageBytes defaults to 128 KiB, or to 8 MiB for Coinbase's order books and Kraken's list of markets.
	MaxMessageBytes int64
	// MaxMessageRate is per second and connection, and defaults to 50,000. Each 512 bytes count as a further message.
	MaxMessageRate int
	Logger         *slog.Logger
}

// Status describes a client's connections.
type Status struct {
	// IsConnected is true if every symbol has an open connection.
	IsConnected bool
	// Error is why a connection is down, and RetryAt is its next attempt.
	Error                      string
	RetryAt                    time.Time
	MessageCount, ConnectCount uint64
	DropCounts                 map[Reason]uint64
	// ServerClock is that of the last successful handshake.
	ServerClock ServerClock
}

// Client keeps a set of symbols subscribed at one vendor. It is safe for concurrent use, and its
// methods may be called from a Handler or under a lock that the Handler takes.
type Client struct {
	config      Config
	protocol    *protocol
	handler     Handler
	httpClient  *http.Client
	dialLimiter *rate.Limiter
	pacer       pacer

	messageCount, connectCount atomic.Uint64
	dropCounts                 map[Reason]*atomic.Uint64
	symbolsChanged             wakeup.Signal

	// mutex is never held during a Handler call. It also guards the fields of shard and connection that say so.
	mutex   sync.Mutex
	symbols []string
	shards  []*shard
	// activeConnections holds at most one connection of each shard, except during a handover, and none that is suspended.
	activeConnections map[*connection]bool
	// No shard dials before refusedUntil, for the reason in refusalMessage.
	refusedUntil   time.Time
	refusalMessage string
	serverClock    ServerClock
}

// New validates config. Nothing is dialed before Run.
func New(config Config, handler Handler) (*Client, error) {
	selected, err := findProtocol(config.Protocol)
	if err != nil {
		return nil, err
	}
	config.URL = cmp.Or(config.URL, selected.URL)
	config.MaxMessageBytes = cmp.Or(config.MaxMessageBytes, selected.maxMessageBytes, defaultMaxMessageBytes)
	config.MaxMessageRate = cmp.Or(config.MaxMessageRate, defaultMaxMessageRate)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	scheme := selected.GetScheme()
	switch address, err := url.Parse(config.URL); {
	case err != nil || address.Scheme != scheme && address.Scheme != scheme+"s" || address.Hostname() == "":
		return nil, fmt.Errorf("url is not a %s:// or %[1]ss:// URL", scheme)
	case config.MaxMessageBytes < 0 || config.MaxMessageRate < 0:
		return nil, fmt.Errorf("message limits are %d bytes and %d per second, expected positive numbers",
			config.MaxMessageBytes, config.MaxMessageRate)
	}
	c := &Client{
		config: config, protocol: selected, handler: handler,
		dialLimiter:    rate.NewLimiter(rate.Every(selected.dialInterval), dialBurst),
		dropCounts:     map[Reason]*atomic.Uint64{},
		pacer:          pacer{waiting: map[*pacedConn]bool{}},
		symbolsChanged: wakeup.New(), activeConnections: map[*connection]bool{},
	}
	c.httpClient = newHTTPClient(config.Transport, &c.pacer)
	for _, reason := range DropReasons {
		c.dropCounts[reason] = new(atomic.Uint64)
	}
	return c, nil
}

// SetSymbols replaces the subscribed symbols without interrupting those that stay. The handler may
// receive events of a removed symbol until its connection has been replaced.
func (c *Client) SetSymbols(symbols []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.symbols = slices.Clone(symbols)
	c.symbolsChanged.Notify()
}

// ExpectSample announces when the quotes are next used. Until shortly before, they may be 200 ms behind the socket.
// A ping precedes that time.
func (c *Client) ExpectSample(at time.Time) { c.pacer.setSampleTime(at) }

// Run connects and reconnects until ctx ends. It may be called once.
func (c *Client) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.symbolsChanged:
			for _, added := range c.assignSymbols() {
				running.Go(func() { added.run(ctx) })
			}
		}
	}
}

// assignSymbols never moves a symbol to another shard, and returns the shards that it has added.
func (c *Client) assignSymbols() []*shard {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isUnassigned := make(map[string]bool, len(c.symbols))
	for _, symbol := range c.symbols {
		isUnassigned[symbol] = true
	}
	kept := make([][]string, len(c.shards))
	for index, existing := range c.shards {
		for _, symbol := range existing.symbols {
			if isUnassigned[symbol] {
				kept[index] = append(kept[index], symbol)
				delete(isUnassigned, symbol)
			}
		}
	}
	unassigned := slices.Sorted(maps.Keys(isUnassigned))
	for index := 0; index < len(kept) || len(unassigned) > 0; index++ {
		var symbols []string
		if index < len(kept) {
			symbols = kept[index]
		} else {
			c.shards = append(c.shards, newShard(c))
		}
		addedCount := min(len(unassigned), c.protocol.symbolsPerConnection-len(symbols))
		symbols = append(symbols, unassigned[:addedCount]...)
		unassigned = unassigned[addedCount:]
		if target := c.shards[index]; !slices.Equal(symbols, target.symbols) {
			target.symbols = symbols
			target.symbolsChanged.Notify()
		}
	}
	return c.shards[len(kept):]
}

// Status returns the counters and the state of the connections.
func (c *Client) Status() Status {
	status := Status{MessageCount: c.messageCount.Load(), ConnectCount: c.connectCount.Load(), DropCounts: map[Reason]uint64{}}
	for reason, count := range c.dropCounts {
		status.DropCounts[reason] = count.Load()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	status.ServerClock = c.serverClock
	isOpen := map[*shard]bool{}
	for open := range c.activeConnections {
		isOpen[open.shard] = true
	}
	status.IsConnected = len(isOpen) > 0
	for _, existing := range c.shards {
		if len(existing.symbols) > 0 && !isOpen[existing] {
			status.IsConnected = false
			status.Error = existing.lastError
			status.RetryAt = existing.retryAt
		}
	}
	return status
}

func (c *Client) setActive(changed *connection, isActive bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isActive {
		c.activeConnections[changed] = true
	} else {
		delete(c.activeConnections, changed)
	}
}

// HasActiveConnection reports whether any connection delivers quotes.
func (c *Client) HasActiveConnection() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.activeConnections) > 0
}

// confirmConnection records the answer to a ping that was sent at an instant.
func (c *Client) confirmConnection(confirmed *connection, at time.Time) {
	c.mutex.Lock()
	confirmed.confirmedAt = at
	c.mutex.Unlock()
	c.sendHeartbeat()
}

func (c *Client) sendHeartbeat() { c.reportConfirmation(c.handler.HandleHeartbeat) }

// reportConfirmation passes the oldest confirmation of the active connections to callback, if there are any.
func (c *Client) reportConfirmation(callback func(time.Time)) {
	var oldest time.Time
	c.mutex.Lock()
	for active := range c.activeConnections {
		if oldest.IsZero() || active.confirmedAt.Before(oldest) {
			oldest = active.confirmedAt
		}
	}
	c.mutex.Unlock()

	if !oldest.IsZero() {
		callback(oldest)
	}
}
