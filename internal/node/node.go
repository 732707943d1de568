package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/api"
	"github.com/pico-markets/oracle/internal/api/telemetry"
	"github.com/pico-markets/oracle/internal/feed"
	"github.com/pico-markets/oracle/internal/historysync"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/home/admin"
	"github.com/pico-markets/oracle/internal/p2p"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/support/version"
	"github.com/pico-markets/oracle/internal/support/wakeup"
)

// Run runs the validator of h. It returns nil once ctx has ended and everything is closed, and an
// error if the node cannot start, a write that the protocol depends on fails, or a round extends an expired root of trust.
func Run(ctx context.Context, h *home.Home, options Options) (err error) {
	if err := h.RequireRole(home.RoleValidator); err != nil {
		return err
	}
	options.applyDefaults(h)
	startGCTuning()
	// The store's lock covers the log, the address file and the admin socket, so it comes first.
	rounds, err := store.Open(h.DataDirectory, h.NewStoreOptions(options.Logger, options.Now))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, rounds.Close()) }()
	log, recovery, err := h.OpenLog()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }()

	registry := telemetry.NewRegistry()
	registry.MustRegister(options.Collectors...)
	d := &driver{
		options: options, genesis: h.Genesis, logger: options.Logger, origin: time.Now(), store: rounds, log: log,
		inbox: newInbox(), syncJobs: newSyncQueue(),
		metrics: newMetrics(registry, h.Genesis, rounds, h.Key.PublicKey()),
	}
	d.root, err = historysync.LoadRoot(options.CheckpointFile, h.Genesis, rounds, options.Now, options.TrustExpiredCheckpoint)
	if err != nil {
		return err
	}
	d.syncer = historysync.New(historysync.Options{
		Store: rounds, Root: d.root, Logger: d.logger, ListSources: d.sources.listMembers, IsValidator: true,
	})
	peerConfig := d.newPeerConfig(h)
	if err := d.bootstrapStore(ctx, h, &peerConfig); err != nil || ctx.Err() != nil {
		return err
	}
	listeners, err := openListeners(h.Config)
	defer listeners.close()
	if err != nil {
		return err
	}
	d.feed, err = feed.New(h.Config.Feed, feed.Options{
		Period: h.Genesis.Period(), Logger: options.Logger, Registry: registry, StateDirectory: h.DataDirectory,
		StateOwner: h.Key.PublicKey().String(),
	})
	if err != nil {
		return err
	}
	if err := d.restoreMachine(h, recovery); err != nil {
		return err
	}
	return serve(ctx, h, d, peerConfig, listeners, registry)
}

func (o *Options) applyDefaults(h *home.Home) {
	if o.Logger == nil {
		o.Logger = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: h.Config.LogLevel.Level}))
	}
	o.CheckpointFile = cmp.Or(o.CheckpointFile, h.CheckpointFile)
	if o.Now == nil {
		o.Now = time.Now
	}
	if o.NewMachine == nil {
		o.NewMachine = func(config replica.Config, now replica.Instant) (replica.Machine, error) {
			return replica.New(config, now)
		}
	}
}

// serve runs the protocol loop and everything around it, until ctx ends or one of them fails.
func serve(ctx context.Context, h *home.Home, d *driver, peerConfig p2p.Config, listeners *listeners, registry *prometheus.Registry) error {
	monitor := &peerMonitor{self: h.Key.PublicKey(), status: d.status, accepted: wakeup.New()}
	apiServer, err := api.New(api.Options{
		Genesis: h.Genesis, Store: d.store, Status: d.getAPIStatus, Now: d.options.Now, Registry: registry, Logger: d.logger,
		Limits: h.Config.NewAPILimits(), Describe: monitor.describeNode,
	})
	if err != nil {
		return err
	}
	var apiHandler http.Handler = apiServer
	if d.options.WrapHandler != nil {
		apiHandler = d.options.WrapHandler(apiHandler)
	}
	forks := &forkSearcher{store: d.store, syncer: d.syncer, sources: &d.sources, logger: d.logger}
	peerConfig.Listener, peerConfig.Handler = listeners.peer, &receiver{d.inbox, &d.sources, forks, monitor, d.metrics}
	d.network, err = p2p.Start(peerConfig)
	if err != nil {
		return err
	}
	defer d.network.Close()
	monitor.network = d.network
	d.sources.network.Store(d.network)
	defer d.inbox.close()
	registry.MustRegister(&stateCollector{monitor}, telemetry.NewStoreCollector(d.store, d.options.Now))
	registry.MustRegister(telemetry.NewOpenPairsCollector(d.store, d.feed.CountOpenPairs))
	adminServer, err := admin.Open(admin.Options{
		HomeDirectory: h.Directory, Genesis: h.Genesis, Store: d.store, InspectFeed: d.feed.Inspect,
		Checkpoint: d.root.Checkpoint, GetReplicaStatus: d.inbox.requestStatus,
		FindDuplicate:  func() string { return monitor.measureConnectivity().duplicateAddress },
		SetApprovals:   func(documents []*chain.Committee) { d.inbox.put(input{kind: inputApprovals, approvals: documents}, 0) },
		AcceptDataLoss: func(hash chain.Hash) { d.inbox.put(input{kind: inputDataLossAcceptance, committeeHash: hash}, 0) },
		PredictStopImpact: func(ctx context.Context, otherNames []string) (*admin.StopImpact, error) {
			return d.predictStopImpact(ctx, monitor.self, otherNames)
		},
	})
	if err != nil {
		return err
	}

	d.logger.Info("validator started", "public_key", h.Key.PublicKey(), "network_id", h.Genesis.NetworkID(), "latest_round",
		d.store.LatestHeader().Round,
		"peer", listeners.peer.Addr(), "api", listeners.api.Addr(), "metrics", listeners.metrics.Addr())
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { d.feed.Run(ctx); return nil })
	group.Go(func() error { d.reloadFeed(ctx); return nil })
	group.Go(func() error { monitor.run(ctx); return nil })
	group.Go(func() error { forks.run(ctx, d.network); return nil })
	group.Go(func() error { d.syncer.RunBackfill(ctx); return nil })
	group.Go(func() error { return serveSyncJobs(ctx, d.syncJobs, d.store, d.network) })
	group.Go(func() error { return adminServer.Serve(ctx) })
	group.Go(func() error { return apiServer.Serve(ctx, listeners.api, apiHandler) })
	group.Go(func() error { return telemetry.Serve(ctx, listeners.metrics, registry) })
	group.Go(func() error { return d.run(ctx) })
	if err := group.Wait(); err != nil {
		return err
	}
	d.logger.Info("validator stopped", "latest_round", d.store.LatestHeader().Round)
	return nil
}

func (d *driver) reloadFeed(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-d.options.Reloads:
			_ = d.feed.Reload() // The feed logs the outcome, and keeps its policy after an error.
		}
	}
}

// newPeerConfig leaves Listener and Handler to the caller.
func (d *driver) newPeerConfig(h *home.Home) p2p.Config {
	return p2p.Config{
		Key: h.Key, NetworkID: h.Genesis.NetworkID(), Release: version.GetRelease(), Period: h.Genesis.Period(),
		AdvertisedAddress: h.Config.Peer.AdvertisedAddress, Addresses: h.Genesis.Addresses, Seeds: h.Seeds,
		AddressFile:     filepath.Join(h.DataDirectory, p2p.AddressFileName),
		AddressCopyFile: filepath.Join(admin.GetDirectory(h.Directory), p2p.AddressFileName),
		Logger:          d.logger, Dial: d.options.Dial, WrapConn: d.options.WrapConn,
	}
}

type listeners struct{ peer, api, metrics net.Listener }

// openListeners returns the listeners that it has opened, also with an error.
func openListeners(config *home.Config) (l *listeners, err error) {
	l = new(listeners)
	if l.peer, err = net.Listen("tcp", config.Peer.Listen); err != nil {
		return l, fmt.Errorf("peer.listen: %w", err)
	}
	if l.api, err = net.Listen("tcp", config.API.Listen); err != nil {
		return l, fmt.Errorf("api.listen: %w", err)
	}
	if l.metrics, err = net.Listen("tcp", config.Metrics.Listen); err != nil {
		return l, fmt.Errorf("metrics.listen: %w", err)
	}
	return l, nil
}

func (l *listeners) close() {
	for _, listener := range []net.Listener{l.peer, l.api, l.metrics} {
		if listener != nil {
			listener.Close()
		}
	}
}
