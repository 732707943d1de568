// Package client reads prices from untrusted validators and gateways, and verifies every answer
// from the genesis file or a checkpoint. An endpoint that fails, lags or sends invalid data is replaced by the next.
package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/support/httpclient"
)

// Defaults of Options.
const (
	DefaultRequestTimeout   = 5 * time.Second
	DefaultHedgeDelay       = 500 * time.Millisecond
	DefaultMaxCheckpointAge = chain.MaxRetirementAge
)

const (
	// maxConcurrentReads bounds the reads other than that of the latest round. Further ones wait.
	maxConcurrentReads = 32
	// maxLinkingStreams bounds the subscriptions that request past headers from one endpoint.
	maxLinkingStreams = 4
	// maxConcurrentChecks bounds the postponed fork checks that the shared pass of history reads sends to one endpoint.
	maxConcurrentChecks = 16
	// maxReadConnections adds the read of the latest round, a probe, a poll, a search for
	// delistings and one check of each kind. With fewer, slow history would keep the latest round waiting for a connection.
	maxReadConnections = maxConcurrentReads + maxLinkingStreams + maxConcurrentChecks + 4 + int(checkKindCount)
	// maxConcurrentConnects bounds the subscriptions that wait for the response of a new stream.
	maxConcurrentConnects = 512
)

// Options configure a Client. Only Genesis and Endpoints are required.
type Options struct {
	Genesis *chain.Genesis
	// Endpoints are base URLs such as "https://oracle.example.com", in order of preference.
	Endpoints []string
	// CheckpointFile keeps the newest verified header and all handovers across restarts. If the
	// file does not exist, the client starts from Genesis and creates it. Processes may share it.
	CheckpointFile string
	// MaxCheckpointAge bounds the age of the root of trust, which is the newest verified header or
	// else Genesis, because members that have retired since then could forge its successors.
	MaxCheckpointAge time.Duration
	// TrustExpiredCheckpoint lifts that bound. It is safe only with endpoints that you trust.
	TrustExpiredCheckpoint bool
	// RequestTimeout bounds one attempt: all the requests that a read sends to one endpoint.
	RequestTimeout time.Duration
	// HedgeDelay is how long a small read, such as that of the latest value, waits for an endpoint before it
	// also asks the next. By default it is shorter under continuous load, where it follows the endpoint's latency.
	HedgeDelay time.Duration
	// HTTPClient must have no Timeout, which would end subscriptions.
	HTTPClient *http.Client
	// OnEndpointError observes each failure that causes a failover. It may be called concurrently,
	// and must not read from the client.
	OnEndpointError func(endpoint string, err error)
	// OnCheckpointError observes each failed write of CheckpointFile, which stops no read. It must not
	// call Close. By default the failure is a warning of slog.Default.
	OnCheckpointError func(err error)
	// Now is the wall clock for the age of values and checkpoints.
	Now func() time.Time
}

// Client is safe for concurrent use.
type Client struct {
	*verifier
	options         Options
	isHedgeAdaptive bool
	pool            *endpointPool
	saver           *checkpointSaver
	forkWatcher     forkWatcher
	// These hold one element per running read, and per subscription that is connecting.
	readSlots, connectSlots chan struct{}

	// roundReads has the key latestRoundKey for the latest round.
	roundReads sharedReads[uint64, *Snapshot]
	lastPrices atomic.Pointer[lastPriceCache]
	// pricedRounds maps a pair to a round in which GetLastPrice has seen a price. It outlives lastPrices.
	pricedRounds sync.Map
	delistings   delistingCache
	views        viewSet
	polls        pollState
	// hasLatestReadFailed describes the last read of the latest round.
	hasLatestReadFailed atomic.Bool
	// refreshedAt is the start of the last refresh of the checkpoint, or nil if the next one stays due.
	refreshedAt atomic.Pointer[time.Time]
	// isRefreshIncomplete is set if the last refresh has left the checkpoint stale without the answer of every endpoint.
	isRefreshIncomplete atomic.Bool
	// backgroundRefreshAt is the start of the last refresh for a subscription, whatever its outcome.
	backgroundRefreshAt atomic.Pointer[time.Time]
	refreshTask         refreshTask
}

// LoadGenesis reads and validates a genesis file.
func LoadGenesis(path string) (*chain.Genesis, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read genesis file: %w", err)
	}
	genesis, err := chain.ParseGenesis(data)
	if err != nil {
		return nil, fmt.Errorf("genesis file %s: %w", path, err)
	}
	return genesis, nil
}

// New returns a client without contacting any endpoint.
func New(options Options) (*Client, error) {
	if len(options.Endpoints) == 0 {
		return nil, errors.New("Options.Endpoints is empty, expected at least one URL")
	}
	if min(options.HedgeDelay, options.RequestTimeout) < 0 {
		return nil, fmt.Errorf("Options.HedgeDelay is %s and Options.RequestTimeout is %s, expected positive durations",
			options.HedgeDelay, options.RequestTimeout)
	}
	isHedgeAdaptive := options.HedgeDelay == 0
	options.HedgeDelay = cmp.Or(options.HedgeDelay, DefaultHedgeDelay)
	options.RequestTimeout = cmp.Or(options.RequestTimeout, DefaultRequestTimeout)

	verifier, err := newVerifier(options)
	if err != nil {
		return nil, err
	}
	saver, err := newCheckpointSaver(verifier.trust, verifier.tasks, options.OnCheckpointError)
	if err != nil {
		return nil, err
	}
	c := &Client{
		verifier: verifier, options: options, isHedgeAdaptive: isHedgeAdaptive, saver: saver,
		readSlots: make(chan struct{}, maxConcurrentReads), connectSlots: make(chan struct{}, maxConcurrentConnects),
	}
	c.delistings.hasSkippedTerms = len(c.Checkpoint().Terms) > 2
	c.delistings.answeredHashes = map[*endpoint]chain.Hash{}
	c.polls.lastPolls = map[*endpoint]poll{}
	c.polls.nextTimes = map[*endpoint]time.Time{}

	streamClient := cmp.Or(options.HTTPClient, newHTTPClient(options.RequestTimeout, 0))
	endpoints := make([]*endpoint, len(options.Endpoints))
	for index, baseURL := range options.Endpoints {
		readClient := cmp.Or(options.HTTPClient, newHTTPClient(options.RequestTimeout, maxReadConnections))
		endpoints[index], err = newEndpoint(baseURL, readClient, streamClient, options.RequestTimeout)
		if err != nil {
			return nil, err
		}
		endpoints[index].checkMinRoundHeader = c.checkMinRoundHeader
	}
	c.linkSources = endpoints
	c.pool = newEndpointPool(endpoints, c.tasks, c.probeEndpoint)
	return c, nil
}

// newHTTPClient bounds the connections to each host by maxConnections.
// With 0 they are unbounded and never reused, which suits streams.
func newHTTPClient(timeout time.Duration, maxConnections int) *http.Client {
	options := httpclient.Options{Timeout: timeout, MaxConnections: maxConnections, MaxIdleConnections: maxConnections}
	transport := httpclient.NewTransport(options)
	// With HTTP/2, history would congest the connection of the latest round, and keep a dead one from becoming idle.
	transport.Protocols = new(http.Protocols)
	transport.Protocols.SetHTTP1(true)
	return httpclient.NewClient(transport)
}

// Close writes the checkpoint file and closes idle connections. Subscriptions and views are closed separately.
func (c *Client) Close() error { return c.CloseContext(context.Background()) }

// CloseContext is Close, but waits for another process's lock of the checkpoint file only until ctx ends.
// It completes a write that has begun.
func (c *Client) CloseContext(ctx context.Context) error {
	c.tasks.stop()
	if c.options.HTTPClient == nil {
		for _, e := range c.pool.endpoints {
			e.readClient.CloseIdleConnections()
		}
	}
	return c.saver.save(ctx)
}

// Checkpoint returns what the client has verified so far.
func (c *Client) Checkpoint() Checkpoint { return *c.trust.current.Load() }
