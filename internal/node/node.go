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
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/api"
	"github.com/pico-markets/oracle/internal/api/telemetry"
	"github.com/pico-markets/oracle/internal/feed"
	"github.com/pico-markets/oracle/internal/historysync"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/home/admin"
	"github.com/pico-markets/oracle/internal/latevotes"
	"github.com/pico-markets/oracle/internal/p2p"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/store/wal"
	"github.com/pico-markets/oracle/internal/support/version"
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
	registry := telemetry.NewRegistry()
	registry.MustRegister(options.Collectors...)
	d := &driver{
		options: options, genesis: h.Genesis, logger: options.Logger, store: rounds,
		metrics: newMetrics(registry, h.Genesis, rounds, h.GetMemberKey()),
	}
	var recovery wal.Recovery
	if h.HasSeparateSigner() {
		if d.signer, err = h.NewSignerClient(d.logger); err != nil {
			return err
		}
		defer d.signer.Close()
		d.useSession(nil)
	} else {
		var log *wal.Log
		if log, recovery, err = h.OpenLog(); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, log.Close()) }()
		d.key, d.log = h.Key, log
	}
	d.root, err = historysync.LoadRoot(options.CheckpointFile, h.Genesis, rounds, options.Now, options.TrustExpiredCheckpoint)
	if err != nil {
		return err
	}
	d.initializeTerm()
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
		StateOwner: h.GetMemberKey().String(),
	})
	if err != nil {
		return err
	}
	peerConfig.Listener = listeners.peer
	if err := d.openTerm(h, peerConfig, recovery); err != nil {
		return err
	}
	defer d.closeNetwork()
	return serve(ctx, h, d, listeners, registry)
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

// serve runs the open term of d, its successors and everything around them, until ctx ends or one of them fails.
func serve(ctx context.Context, h *home.Home, d *driver, listeners *listeners, registry *prometheus.Registry) error {
	var current atomic.Pointer[driver]
	current.Store(d)
	apiServer, err := api.New(api.Options{
		Genesis: h.Genesis, Store: d.store, Now: d.options.Now, Registry: registry, Logger: d.logger, Limits: h.Config.NewAPILimits(),
		Status:        func() api.Status { return current.Load().getAPIStatus() },
		Describe:      func() api.Description { return current.Load().monitor.describeNode() },
		ListProposals: func() *schema.ProposalList { return current.Load().proposals.List() },
		FetchCertificate: func(request latevotes.Request) chain.Certificate {
			return current.Load().lateVotes.FetchCertificate(request)
		},
	})
	if err != nil {
		return err
	}
	var apiHandler http.Handler = apiServer
	if d.options.WrapHandler != nil {
		apiHandler = d.options.WrapHandler(apiHandler)
	}
	registry.MustRegister(&stateCollector{current.Load}, telemetry.NewStoreCollector(d.store, d.options.Now))
	registry.MustRegister(telemetry.NewOpenPairsCollector(d.store, d.feed.CountOpenPairs))

	d.logger.Info("validator started", "public_key", h.GetMemberKey(), "network_id", h.Genesis.NetworkID(), "latest_round",
		d.store.LatestHeader().Round,
		"peer", listeners.peer.Addr(), "api", listeners.api.Addr(), "metrics", listeners.metrics.Addr())
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { d.feed.Run(ctx); return nil })
	group.Go(func() error { d.reloadFeed(ctx); return nil })
	group.Go(func() error { return apiServer.Serve(ctx, listeners.api, apiHandler) })
	group.Go(func() error { return telemetry.Serve(ctx, listeners.metrics, registry) })
	if d.signer == nil {
		group.Go(func() error { return d.runTerm(ctx) })
	} else {
		group.Go(func() error { return alternateRoles(ctx, h, &current) })
	}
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
	config := p2p.Config{
		Key: d.key, IsKeyTemporary: d.isStandby(),
		NetworkID: h.Genesis.NetworkID(), Release: version.GetRelease(), Period: h.Genesis.Period(),
		AdvertisedAddress: h.Config.Peer.AdvertisedAddress, Addresses: h.Genesis.Addresses, Seeds: h.Seeds,
		AddressFile:     filepath.Join(h.DataDirectory, p2p.AddressFileName),
		AddressCopyFile: filepath.Join(admin.GetDirectory(h.Directory), p2p.AddressFileName),
		Logger:          d.logger, Dial: d.options.Dial, WrapConn: d.options.WrapConn,
	}
	if d.session != nil {
		config.Session = d.session.GetID()
	}
	return config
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
