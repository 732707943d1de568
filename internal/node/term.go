package node

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/historysync"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/home/admin"
	"github.com/pico-markets/oracle/internal/latevotes/exchange"
	"github.com/pico-markets/oracle/internal/p2p"
	"github.com/pico-markets/oracle/internal/proposals"
	"github.com/pico-markets/oracle/internal/signer"
	"github.com/pico-markets/oracle/internal/store/wal"
	"github.com/pico-markets/oracle/internal/support/wakeup"
)

// term is one run of a machine and its peer network under one key. A node with its own key has one term. With a separate signer,
// each change of its role starts another, with a new driver. To the protocol, that is a new process.
type term struct {
	key chain.Signer
	// signer is nil unless it is separate. session is nil unless this node is its active one.
	signer  *signer.Client
	session *signer.Session
	// hasServedLatest is the canServeLatest of the previous term.
	hasServedLatest bool

	discovery discovery
	monitor   *peerMonitor
	forks     *forkSearcher
	evidence  *evidenceWriter
	admin     *admin.Server
	proposals *proposals.Service
	lateVotes *exchange.Exchange
	// stepStartedAt is the time since driver.origin at which the step in progress has started, or 0.
	stepStartedAt atomic.Int64
	// probeStartedAt belongs to measureHealth.
	probeStartedAt time.Time
}

// initializeTerm creates what a bootstrap needs too.
func (d *driver) initializeTerm() {
	d.origin, d.inbox, d.syncJobs = time.Now(), newInbox(), newSyncQueue()
	d.evidence = &evidenceWriter{store: d.store, networkID: d.genesis.NetworkID(), logger: d.logger, added: wakeup.New()}
	d.syncer = historysync.New(historysync.Options{
		Store: d.store, Root: d.root, Logger: d.logger, ListSources: d.listHistorySources, IsValidator: true,
	})
}

// openTerm creates the machine, and starts the peer network on peerConfig.Listener. After a success, runTerm or closeNetwork must follow.
func (d *driver) openTerm(h *home.Home, peerConfig p2p.Config, recovery wal.Recovery) (err error) {
	if err := d.restoreMachine(h, recovery); err != nil {
		return err
	}
	monitor := &peerMonitor{self: h.GetMemberKey(), status: d.status, accepted: wakeup.New()}
	d.monitor, d.forks = monitor, &forkSearcher{store: d.store, syncer: d.syncer, sources: &d.sources, logger: d.logger}
	if d.proposals, err = d.openProposals(h); err != nil {
		return d.mentionSignerCopy(err)
	}
	d.lateVotes = d.newLateVoteExchange()
	peerConfig.Handler = &receiver{d.inbox, &d.sources, d.forks, monitor, d.metrics, d.proposals, d.lateVotes}
	peerConfig.NeedsFormerPeer = d.needsFormerPeer
	if d.network, err = p2p.Start(peerConfig); err != nil {
		return err
	}
	monitor.network = d.network
	d.sources.network.Store(d.network)
	d.admin, err = admin.Open(admin.Options{
		HomeDirectory: h.Directory, Genesis: h.Genesis, Store: d.store, InspectFeed: d.feed.Inspect,
		Checkpoint: d.root.Checkpoint, GetReplicaStatus: d.inbox.requestStatus, Proposals: d.proposals, WriteFile: d.writeDecisionFile,
		FindDuplicate:  func() string { return monitor.measureConnectivity().duplicateAddress },
		SetApprovals:   d.proposals.SetFileDocuments,
		AcceptDataLoss: func(hash chain.Hash) { d.inbox.put(input{kind: inputDataLossAcceptance, committeeHash: hash}, 0) },
		PredictStopImpact: func(ctx context.Context, otherNames []string) (*admin.StopImpact, error) {
			return d.predictStopImpact(ctx, monitor.self, otherNames)
		},
	})
	if err != nil {
		d.closeNetwork()
	}
	return d.mentionSignerCopy(err)
}

// runTerm runs the protocol loop and its helpers until ctx ends or one of them fails, and then closes the network.
func (d *driver) runTerm(ctx context.Context) error {
	defer d.closeNetwork()
	defer d.evidence.storeRemaining()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { d.monitor.run(ctx); return nil })
	group.Go(func() error { d.proposals.Run(ctx); return nil })
	group.Go(func() error { d.forks.run(ctx, d.network); return nil })
	group.Go(func() error { d.askGateways(ctx); return nil })
	group.Go(func() error { d.syncer.RunBackfill(ctx); return nil })
	group.Go(func() error { return serveSyncJobs(ctx, d.syncJobs, d.store, d.network) })
	group.Go(func() error { return d.admin.Serve(ctx) })
	group.Go(func() error { d.evidence.run(ctx); return nil })
	group.Go(func() error { return d.run(ctx) })
	if d.isStandby() {
		group.Go(func() error { d.sampleAsStandby(ctx); return nil })
	}
	return group.Wait()
}

// closeNetwork may be repeated.
func (d *driver) closeNetwork() {
	d.inbox.close()
	d.network.Close()
	d.lateVotes.Close()
}
