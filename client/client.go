// Package client reads prices from untrusted validators and gateways, and verifies every answer
// from the genesis file or a checkpoint. An endpoint that fails, lags or sends invalid data is replaced by the next.
package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/internal/failover"
)

// Defaults of Options.
const (
	DefaultRequestTimeout   = 5 * time.Second
	DefaultHedgeDelay       = 500 * time.Millisecond
	DefaultMaxCheckpointAge = chain.MaxRetirementAge
)

const (
	cachedRoundCount  = 64
	cachedResultCount = 4096
	// maxBackgroundWait is how long a read waits for a fork claim or a checkpoint write that it has
	// started. Each normally ends much sooner, and its result then precedes the read's.
	maxBackgroundWait = time.Second
	// maxProvingStreams bounds the subscriptions that request proofs of past rounds.
	maxProvingStreams = 16
	// maxReadConnections leaves 16 for the latest round and its proofs, which would otherwise wait behind slow history.
	maxReadConnections = failover.MaxBulkReads + failover.MaxSmallReads + maxProvingStreams + 16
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
	// OnTruncation observes once each restart that has dropped verified rounds, and again if it has dropped more of them
	// than was known. It must not read from the client.
	// By default the truncation is a warning of slog.Default.
	OnTruncation func(truncation *TruncatedError)
	// Now is the wall clock for the age of values and checkpoints.
	Now func() time.Time
}

// Client is safe for concurrent use.
type Client struct {
	options   Options
	genesis   *chain.Genesis
	networkID chain.Hash
	now       func() time.Time

	trust *trust.Verifier
	// forked ends once a fork has stopped the client.
	forked     context.Context
	markForked context.CancelFunc
	// reportedTruncations holds the arguments of OnTruncation.
	reportedTruncations atomic.Pointer[trust.TruncationSet]
	rootRefreshes       failover.RecurringTask

	file      checkpointFile
	saver     *checkpointSaver
	fileLoads failover.RecurringTask

	pool  *failover.Pool
	tasks *failover.Tasks
	polls pollState
	views viewSet
	// connectSlots holds one element per subscription that is connecting.
	connectSlots chan struct{}
	provingSlots *semaphore.Weighted
	endpoints    map[*apiclient.Client]*endpointState

	// The latest round has the number latestRoundKey in these keys.
	roundReads                failover.SharedFetches[uint64, *Snapshot]
	pairReads, lastPriceReads failover.SharedFetches[pairRound, pairResult]
	proofs                    proofFetches

	// snapshots holds recently verified rounds by number. Whoever verifies a round holds its element
	// of roundMutexes, so that all subscriptions of a client share that work.
	snapshots    *lru.Cache[uint64, *Snapshot]
	roundMutexes [cachedRoundCount]sync.Mutex
	pairResults  *lru.Cache[pairRound, pairResult]
	// unpricedRanges maps a pair to its unpricedRange.
	unpricedRanges sync.Map
	listings       format1Listings
	// spellings maps spellings such as btc/usd to their pair.
	spellings spellingCache[string]
}

// endpointState is what the client has learned about one endpoint, other than its health.
type endpointState struct {
	// streamedRound is the newest round that the endpoint has delivered to a subscription.
	streamedRound atomic.Uint64
	polls         failover.RecurringTask
	lastPoll      atomic.Pointer[poll]
	// unconfirmed is set while the endpoint owes the answer to a cross-check.
	unconfirmed atomic.Pointer[unconfirmedAdvance]
	// timedOutAtNs is when the last cross-check timed out, or 0 if it did not.
	timedOutAtNs atomic.Int64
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
	return newClient(options, true)
}

// applyDefaults returns the validated options, with a value in each optional field that has a default.
func applyDefaults(options Options) (Options, error) {
	if options.Genesis == nil {
		return options, errors.New("Options.Genesis is nil")
	}
	if min(options.HedgeDelay, options.RequestTimeout) < 0 {
		return options, fmt.Errorf("Options.HedgeDelay is %s and Options.RequestTimeout is %s, expected positive durations",
			options.HedgeDelay, options.RequestTimeout)
	}
	options.HedgeDelay = cmp.Or(options.HedgeDelay, DefaultHedgeDelay)
	options.RequestTimeout = cmp.Or(options.RequestTimeout, DefaultRequestTimeout)
	options.MaxCheckpointAge = cmp.Or(options.MaxCheckpointAge, DefaultMaxCheckpointAge)
	if options.Now == nil {
		options.Now = time.Now
	}
	if options.OnCheckpointError == nil {
		options.OnCheckpointError = func(err error) { slog.Warn("cannot save the oracle checkpoint, reads continue", "error", err) }
	}
	if options.OnTruncation == nil {
		options.OnTruncation = func(err *TruncatedError) {
			slog.Warn("the oracle has lost history, latest reads continue", "error", err)
		}
	}
	return options, nil
}

// newClient accepts options without endpoints. It writes no file unless isWriter is set.
func newClient(given Options, isWriter bool) (*Client, error) {
	options, err := applyDefaults(given)
	if err != nil {
		return nil, err
	}
	c := &Client{
		options: options, genesis: options.Genesis, networkID: options.Genesis.NetworkID(), now: options.Now,
		file: checkpointFile{options.CheckpointFile, options.Genesis}, tasks: failover.NewTasks(),
		connectSlots: make(chan struct{}, maxConcurrentConnects), provingSlots: semaphore.NewWeighted(maxProvingStreams),
		endpoints: map[*apiclient.Client]*endpointState{}, listings: format1Listings{pairs: map[string]termRange{}},
		views: viewSet{views: map[*View]struct{}{}},
	}
	c.reportedTruncations.Store(new(trust.TruncationSet))
	c.forked, c.markForked = context.WithCancel(context.Background())
	// These fail only for a size below 1.
	c.snapshots, _ = lru.New[uint64, *Snapshot](cachedRoundCount)
	c.pairResults, _ = lru.New[pairRound, pairResult](cachedResultCount)
	if err := c.loadRoot(); err != nil {
		return nil, err
	}
	if !isWriter {
		c.file.path = ""
	}
	if c.saver, err = newCheckpointSaver(c); err != nil {
		return nil, err
	}

	endpoints := make([]*apiclient.Client, len(options.Endpoints))
	transport := apiclient.Options{Timeout: options.RequestTimeout, HTTPClient: options.HTTPClient, MaxConnections: maxReadConnections}
	for index, baseURL := range options.Endpoints {
		if endpoints[index], err = apiclient.New(baseURL, transport); err != nil {
			return nil, err
		}
		c.endpoints[endpoints[index]] = new(endpointState)
	}
	c.pool = failover.NewPool(failover.Options{
		Endpoints: endpoints, Timeout: options.RequestTimeout, HedgeDelay: options.HedgeDelay, IsHedgeAdaptive: given.HedgeDelay == 0,
		Probe: c.probeEndpoint, OnError: options.OnEndpointError, Tasks: c.tasks,
	})
	for _, e := range endpoints {
		c.newSource(e).scheduleRechecks(c.trust.GetCheckpoint().UnconfirmedFrom)
	}
	return c, nil
}

// loadRoot sets c.trust from the checkpoint file and the files beside it, or else from the genesis file.
func (c *Client) loadRoot() error {
	c.trust = c.newVerifier(trust.NewGenesisCheckpoint(c.genesis))
	if c.file.path == "" {
		return nil
	}
	// An old genesis file fails only the verified reads, so that such a client can still ask for a status.
	switch stored, err := c.file.loadCheckpoint(); {
	case err == nil:
		if stored.UnconfirmedFrom != 0 {
			// Keys that have retired before the oldest usable root of trust must raise no alarm.
			stored.UnconfirmedFrom = max(stored.UnconfirmedFrom, c.genesis.RoundAt(c.now().Add(-c.options.MaxCheckpointAge).UnixMilli()))
		}
		c.trust = c.newVerifier(stored)
		c.trust.ImportTruncations(c.file.loadState().Acknowledged)
		if err := c.trust.CheckRoot(); err != nil {
			return fmt.Errorf("checkpoint file %s: %w", c.file.path, err)
		}
	case !errors.Is(err, fs.ErrNotExist):
		return err
	}
	if committee := c.file.loadCommittee(); committee != nil {
		c.trust.AddCommittee(committee)
	}
	fork, err := c.file.loadFork()
	c.trust.RestoreFork(fork)
	return err
}

// newVerifier returns a verifier whose fork alarm stops the client.
func (c *Client) newVerifier(root *Checkpoint) *trust.Verifier {
	return trust.NewVerifier(trust.Options{
		Genesis: c.genesis, Root: root, Now: c.now, MaxAge: c.options.MaxCheckpointAge, IsExpiredTrusted: c.options.TrustExpiredCheckpoint,
		Format1CheckTimeout: c.options.HedgeDelay / 2, RootName: strings.TrimSpace("the checkpoint " + c.options.CheckpointFile),
		SaveFork: func(fork *ForkError) error {
			defer c.stopAtFork(fork)
			return c.file.saveFork(fork)
		},
	})
}

func (c *Client) stopAtFork(fork *ForkError) {
	c.trust.RestoreFork(fork)
	c.markForked()
}

// Close writes the checkpoint file and closes idle connections. Subscriptions and views are closed separately.
func (c *Client) Close() error { return c.CloseContext(context.Background()) }

// CloseContext is Close, but waits for another process's lock of the checkpoint file only until ctx ends.
// It completes a write that has begun.
func (c *Client) CloseContext(ctx context.Context) error {
	c.tasks.Stop()
	err := c.saver.save(ctx)
	// The comparison with another process's checkpoint can start tasks.
	c.tasks.Stop()
	if c.options.HTTPClient == nil {
		for _, e := range c.pool.Endpoints {
			e.CloseIdleConnections()
		}
	}
	return err
}

// Checkpoint returns what the client has verified so far.
func (c *Client) Checkpoint() Checkpoint { return *c.trust.GetCheckpoint() }
