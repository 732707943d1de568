package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/historysync"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/home/admin"
	"github.com/pico-markets/oracle/internal/p2p"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

// The least times between two bootstrap attempts. Non-members have their own, so any number of them delays no request to the mesh.
// They are asked because the members that dial a node with a lost home are unknown to it; all 256 take 3.2 s.
const (
	meshAttemptInterval      = 100 * time.Millisecond
	nonMemberAttemptInterval = 12500 * time.Microsecond
)

// bootstrapper implements p2p.Handler while there is no replica. It calls attempt for each connected peer, until one call succeeds.
type bootstrapper struct {
	sources *peerSources
	mesh    []chain.MemberKey
	attempt func(context.Context, historysync.Source) error

	// Attempts wait for started. The cause of ctx is context.Canceled after a success.
	started                   chan struct{}
	ctx                       context.Context
	finish                    context.CancelCauseFunc
	meshTicks, nonMemberTicks <-chan time.Time
	attempts                  sync.WaitGroup
	lastError                 atomic.Pointer[error]
}

func newBootstrapper(ctx context.Context, sources *peerSources, attempt func(context.Context, historysync.Source) error) *bootstrapper {
	b := &bootstrapper{
		sources: sources, attempt: attempt, started: make(chan struct{}),
		meshTicks: time.Tick(meshAttemptInterval), nonMemberTicks: time.Tick(nonMemberAttemptInterval),
	}
	b.ctx, b.finish = context.WithCancelCause(ctx)
	return b
}

// startAttempts releases the attempts. mesh holds the peers that are members.
func (b *bootstrapper) startAttempts(mesh []chain.MemberKey) {
	b.mesh = mesh
	close(b.started)
}

func (b *bootstrapper) Connect(peer chain.MemberKey) {
	source := b.sources.addPeer(peer)
	b.attempts.Go(func() {
		defer context.AfterFunc(b.ctx, source.disconnect)()
		<-b.started
		ticks := b.nonMemberTicks
		if slices.Contains(b.mesh, peer) {
			ticks = b.meshTicks
		}
		b.repeatAttempts(source, ticks)
	})
}

// repeatAttempts waits for a tick before each attempt. Ticks go to the peers in the order of their arrival.
func (b *bootstrapper) repeatAttempts(source *peerSource, ticks <-chan time.Time) {
	for {
		select {
		case <-source.connected.Done():
			return
		case <-ticks:
		}
		nextAttemptAt := time.Now().Add(historysync.PeerTimeout)
		err := b.attempt(source.connected, source)
		if err == nil || errors.Is(err, historysync.ErrStoreWrite) {
			b.finish(err)
			return
		}
		b.lastError.Store(&err)
		ctxtime.Sleep(source.connected, time.Until(nextAttemptAt))
	}
}

func (b *bootstrapper) Disconnect(peer chain.MemberKey) { b.sources.removePeer(peer) }

func (*bootstrapper) SetRoundTrip(chain.MemberKey, time.Duration) {}

func (b *bootstrapper) Receive(peer chain.MemberKey, payload []byte) {
	if message, err := decodeMessage(payload); err == nil && message.GetSyncResponse().GetIsRepair() {
		b.sources.offerResponse(peer, message.GetSyncResponse())
	}
}

// bootstrapStore fetches what the replica cannot start without: the checkpoint's round for an empty store,
// or the lost committees of the newest round. It returns nil if ctx ends first.
// It sets peerConfig.DuplicateReports, because a refusal holds for the process and not only for one p2p.Network.
func (d *driver) bootstrapStore(ctx context.Context, h *home.Home, peerConfig *p2p.Config) error {
	if err := d.storeApprovedCommittees(h); err != nil || !d.syncer.NeedsBootstrap() {
		return err
	}
	listener, err := net.Listen("tcp", h.Config.Peer.Listen)
	if err != nil {
		return fmt.Errorf("peer.listen: %w", err)
	}
	defer listener.Close()
	b := newBootstrapper(ctx, &d.sources, d.syncer.Bootstrap)
	defer b.finish(nil)
	peerConfig.Listener, peerConfig.Handler = listener, b
	network, err := p2p.Start(*peerConfig)
	if err != nil {
		return err
	}
	defer func() {
		network.Close()
		b.attempts.Wait()
		peerConfig.DuplicateReports = network.GetDuplicateReports()
	}()
	d.sources.network.Store(network)
	mesh := network.ListKnownPeers()
	for _, member := range h.Genesis.Committee.Members {
		mesh = append(mesh, member.PublicKey)
	}
	network.SetMesh(mesh)
	b.startAttempts(mesh)

	for d.logBootstrapProgress(network, b); ctxtime.Sleep(b.ctx, progressInterval); {
		d.logBootstrapProgress(network, b)
	}
	if err := context.Cause(b.ctx); errors.Is(err, historysync.ErrStoreWrite) {
		return err
	}
	return nil
}

func (d *driver) logBootstrapProgress(network *p2p.Network, b *bootstrapper) {
	peerCount := len(network.ListConnectedMembers()) + network.GetStats().ConnectedNonMembers
	attributes := []any{"round", d.root.GetTrustedHeader().Round, "peer_count", peerCount}
	if err := b.lastError.Load(); err != nil {
		attributes = append(attributes, "last_error", *err)
	}
	d.logger.Info("fetching the checkpoint's round or lost committees from the known members and peer.seeds", attributes...)
	if reason := explainRefusals(network.GetDuplicateReports()); reason != "" {
		d.logger.Error(reason)
	}
}

// storeApprovedCommittees supplies the committee that a backup lacks if it overlapped a handover. No peer may have that document.
func (d *driver) storeApprovedCommittees(h *home.Home) error {
	documents, err := admin.ReadApprovals(h.Directory)
	for _, document := range documents {
		err = errors.Join(err, d.store.PutCommittee(document))
	}
	return err
}
