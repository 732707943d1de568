// Package gateway runs a read server without keys. It follows validators or other gateways,
// verifies and stores what they send, and serves the HTTP API.
package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/api"
	"github.com/pico-markets/oracle/internal/api/telemetry"
	"github.com/pico-markets/oracle/internal/historysync"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/latevotes"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/support/wakeup"
)

// Options configure Run. The zero value is the production gateway.
type Options struct {
	// CheckpointFile is a checkpoint of the client SDK, which is only read. An empty store starts
	// at its round instead of genesis, and no round may contradict it. The default is the home's.
	CheckpointFile string
	// TrustExpiredCheckpoint lets the gateway extend a genesis file, checkpoint or stored chain of any age,
	// until it has stored a round within the age limit.
	TrustExpiredCheckpoint bool
	// Logger defaults to text on standard error.
	Logger *slog.Logger
	// Now replaces the wall clock. Timers stay on the monotonic clock.
	Now func() time.Time
	// Dial replaces the TCP dialer for upstream connections, for fault injection.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// WrapHandler wraps the handler of the API listener, for fault injection.
	WrapHandler func(http.Handler) http.Handler

	// startTimeOffset lets a test whose clock stops at the newest round date the start earlier.
	startTimeOffset time.Duration
	// getUptime replaces the monotonic clock in a test, whose Now has no monotonic reading.
	getUptime func() time.Duration
}

type gateway struct {
	genesis *chain.Genesis
	root    *historysync.Root
	syncer  *historysync.Syncer
	store   *store.Store
	now     func() time.Time
	// getStartTime dates the start by the present wall clock and the monotonic clock, so it follows a correction of the former.
	getStartTime func() time.Time
	logger       *slog.Logger
	metrics      *metrics

	upstreams []*upstream
	// historyChanged wakes fillTranscripts, and hasNewHistory makes it search all rounds again.
	historyChanged              wakeup.Signal
	hasNewHistory               atomic.Bool
	transcriptRanking           historysync.Ranking[*upstream]
	transcriptMutex             sync.Mutex
	storeWarning, expiryWarning rate.Sometimes

	lastDelivery atomic.Pointer[delivery]
	// canServeLatest never returns to false.
	canServeLatest atomic.Bool
	// firstFreshRound is nil until the gateway has caught up, and only waits for that round.
	firstFreshRound atomic.Pointer[uint64]
}

// Run runs the gateway of h. It returns nil once ctx has ended and everything is closed, and an
// error if the gateway cannot start or cannot store a round.
func Run(ctx context.Context, h *home.Home, options Options) (err error) {
	if err := h.RequireRole(home.RoleGateway); err != nil {
		return err
	}
	g := &gateway{genesis: h.Genesis, now: options.Now, logger: options.Logger, historyChanged: wakeup.New()}
	g.storeWarning.Interval, g.expiryWarning.Interval = warningInterval, warningInterval
	g.lastDelivery.Store(new(delivery))
	if g.now == nil {
		g.now = time.Now
	}
	if g.logger == nil {
		g.logger = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: h.Config.LogLevel.Level}))
	}
	g.store, err = store.Open(h.DataDirectory, h.NewStoreOptions(g.logger, g.now))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, g.store.Close()) }()
	checkpointFile := cmp.Or(options.CheckpointFile, h.CheckpointFile)
	g.root, err = historysync.LoadRoot(checkpointFile, h.Genesis, g.store, g.now, options.TrustExpiredCheckpoint)
	if err != nil {
		return err
	}
	startTime := g.now().Add(options.startTimeOffset)
	g.getStartTime = func() time.Time {
		now := g.now()
		if options.getUptime != nil {
			return now.Add(-options.getUptime())
		}
		return now.Add(-now.Sub(startTime))
	}
	httpClient := newHTTPClient(options.Dial)
	defer httpClient.CloseIdleConnections()
	if err := g.createUpstreams(h.Config.Gateway.Upstreams, httpClient); err != nil {
		return err
	}
	g.syncer = historysync.New(historysync.Options{
		Store: g.store, Root: g.root, Logger: g.logger, ListSources: g.listSources,
		OnDelivery: g.recordDelivery, OnHistoryChange: g.observeHistoryChange, OnFailure: g.reportFetchError,
	})
	g.transcriptRanking.OnFailure = g.reportFetchError
	return g.serve(ctx, h.Config, options.WrapHandler)
}

func (g *gateway) serve(ctx context.Context, config *home.Config, wrapHandler func(http.Handler) http.Handler) error {
	apiListener, err := net.Listen("tcp", config.API.Listen)
	if err != nil {
		return fmt.Errorf("api.listen: %w", err)
	}
	defer apiListener.Close()
	metricsListener, err := net.Listen("tcp", config.Metrics.Listen)
	if err != nil {
		return fmt.Errorf("metrics.listen: %w", err)
	}
	defer metricsListener.Close()
	registry := telemetry.NewRegistry()
	g.metrics = newMetrics(registry, g.store, g.now)
	server, err := api.New(api.Options{
		Genesis: g.genesis, Store: g.store, Status: g.getStatus, Describe: g.describeNode, AwaitTranscript: g.awaitTranscript,
		Now: g.now, Registry: registry, IsRegistryPublic: true, Limits: config.NewAPILimits(), Logger: g.logger,
		FetchCertificate: func(request latevotes.Request) chain.Certificate { return g.fetchCertificate(ctx, request) },
	})
	if err != nil {
		return err
	}
	var handler http.Handler = server
	if wrapHandler != nil {
		handler = wrapHandler(handler)
	}

	g.logger.Info("gateway started", "network_id", g.genesis.NetworkID(), "latest_round", g.store.LatestHeader().Round,
		"upstream_count", len(g.upstreams), "api", apiListener.Addr(), "metrics", metricsListener.Addr())
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return server.Serve(ctx, apiListener, handler) })
	group.Go(func() error { return telemetry.Serve(ctx, metricsListener, registry) })
	for _, u := range g.upstreams {
		group.Go(func() error { return g.followUpstream(ctx, u) })
		group.Go(func() error { return g.monitorUpstream(ctx, u) })
	}
	for _, task := range []func(context.Context){
		g.recoverFromUpstreams, g.logProgress, g.followTranscripts, g.fillTranscripts, g.syncer.RunBackfill, g.followPendingCommittee,
	} {
		group.Go(func() error { task(ctx); return nil })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	g.logger.Info("gateway stopped", "latest_round", g.store.LatestHeader().Round)
	return nil
}
