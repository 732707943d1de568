package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/signer"
	"github.com/pico-markets/oracle/internal/store/wal"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

const (
	// A probing node pings a member that is silent for probeInterval, and counts it as cut off after probeTimeout.
	// A late answer still prevents a takeover while the standby probes, which takes a round trip.
	probeInterval = 250 * time.Millisecond
	probeTimeout  = 650 * time.Millisecond
	// stalledStepDuration makes a node unhealthy, as when its disk hangs.
	stalledStepDuration = 1500 * time.Millisecond
	// reacquireDelay follows the end of a session. It lets another standby go first, and limits the rate of failing sessions.
	reacquireDelay = 500 * time.Millisecond
)

// alternateRoles runs the open standby term of current, and then active and standby terms in turn, until ctx ends or one fails.
func alternateRoles(ctx context.Context, h *home.Home, current *atomic.Pointer[driver]) error {
	logger := current.Load().logger
	getHealth := func() signer.Health { return current.Load().measureHealth() }
	for delay := time.Duration(0); ; delay = reacquireDelay {
		session, err := current.Load().runStandby(ctx, delay, getHealth)
		if session == nil {
			return err
		}
		keepSession := context.AfterFunc(ctx, session.Cancel)
		if err == nil {
			logger.Info("this node is active", "signer", h.Config.Signer.Address)
			err = openNextTerm(h, current, session)
		}
		if err == nil {
			err = current.Load().runTerm(session.Context())
		}
		keepSession()
		cause := session.Err()
		session.Close()
		if err != nil && !errors.Is(err, signer.ErrSessionEnded) {
			return err
		}
		if ctx.Err() != nil {
			return nil //nolint:nilerr // The stop has ended the session.
		}
		logger.Warn("this node is a standby", "reason", cmp.Or(cause, err))
		if err := openNextTerm(h, current, nil); err != nil {
			return err
		}
	}
}

// runStandby runs the term of d until it has a session, for which it asks after delay. It may return a session beside an error.
func (d *driver) runStandby(ctx context.Context, delay time.Duration, getHealth func() signer.Health) (session *signer.Session, err error) {
	termCtx, endTerm := context.WithCancel(ctx)
	var acquisition sync.WaitGroup
	acquisition.Go(func() {
		defer endTerm()
		if ctxtime.Sleep(termCtx, delay) {
			session = d.signer.AcquireSession(termCtx, getHealth)
		}
	})
	err = d.runTerm(termCtx)
	endTerm()
	acquisition.Wait()
	return session, err
}

// openNextTerm replaces current, whose term has ended. The new one is that of a standby if session is nil.
func openNextTerm(h *home.Home, current *atomic.Pointer[driver], session *signer.Session) (err error) {
	previous := current.Load()
	d := &driver{
		options: previous.options, genesis: previous.genesis, logger: previous.logger, store: previous.store, feed: previous.feed,
		metrics: previous.metrics, root: previous.root,
		term: term{signer: previous.signer, hasServedLatest: previous.status.get().canServeLatest},
	}
	d.useSession(session)
	d.initializeTerm()
	var recovery wal.Recovery
	if session != nil {
		if recovery, err = session.ReadLog(); err != nil {
			return err
		}
		if err := fetchDecisionFiles(session, h.Directory); err != nil {
			return err
		}
	}
	peerConfig := d.newPeerConfig(h)
	if peerConfig.Listener, err = net.Listen("tcp", h.Config.Peer.Listen); err != nil {
		return fmt.Errorf("peer.listen: %w", err)
	}
	if err := d.openTerm(h, peerConfig, recovery); err != nil {
		peerConfig.Listener.Close()
		// A failed session shows as an invalid signature of the own address.
		return cmp.Or(d.checkSession(), err)
	}
	current.Store(d)
	return nil
}

// useSession selects the key and the log. Without a session, the node follows the chain as an observer with a random key.
func (d *driver) useSession(session *signer.Session) {
	if d.session = session; session != nil {
		d.key, d.log = session, session
		return
	}
	var seed [32]byte
	rand.Read(seed[:])
	d.key, d.log = chain.NewPrivateKey(seed), discardedLog{}
}

func (d *driver) isStandby() bool { return d.signer != nil && d.session == nil }

// checkSession returns an error once the session of an active node has ended.
func (d *driver) checkSession() error {
	if d.session == nil {
		return nil
	}
	return d.session.Err()
}

// sampleAsStandby samples in every round, and discards the reports. The feed then has the schedule and the history of an active node's.
func (d *driver) sampleAsStandby(ctx context.Context) {
	for {
		now := d.options.Now()
		delay := time.UnixMilli(d.genesis.SampleTimeMs(d.genesis.RoundAt(now.UnixMilli()) + 1)).Sub(now)
		d.feed.ExpectSample(time.Now().Add(delay))
		if !ctxtime.Sleep(ctx, delay) {
			return
		}
		d.feed.WaitUntilRefreshed()
		d.feed.Sample(d.status.get().Committee.Pairs)
	}
}

// measureHealth precedes each heartbeat. The transport needs seconds to report a silent member, so an active node with a standby
// probes the members itself, as does a standby of an unhealthy one. An outage of the whole network then changes no role.
// Each node also tells the peers where the other one is.
func (d *driver) measureHealth() (health signer.Health) {
	now, status, lease := time.Now(), d.status.get(), d.signer.GetStatus()
	stepStartedAt := time.Duration(d.stepStartedAt.Load())
	isStalled := stepStartedAt != 0 && now.Sub(d.origin)-stepStartedAt > stalledStepDuration
	health.IsHealthy = !isStalled && !status.IsBehind && d.monitor.measureConnectivity().neededWeight == 0
	isProbing := lease.StandbyNode != ""
	if d.isStandby() {
		// A standby that starts while the quorum needs its member cannot recover, because that takes the answers of a quorum.
		health.IsHealthy = health.IsHealthy && (status.IsRecovered || !status.IsFetching && now.Sub(d.origin) >= recoveryTimeout)
		isProbing = lease.ActiveNode != "" && !lease.IsActiveHealthy
		d.network.AnnounceActiveNode(lease.ActiveNode)
	} else {
		d.network.AnnounceStandby(lease.StandbyNode)
	}
	if !isProbing {
		d.probeStartedAt = time.Time{}
		return health
	}

	d.probeStartedAt = cmp.Or(d.probeStartedAt, now)
	isProbeRecent := now.Sub(d.probeStartedAt) < probeTimeout
	switch {
	case !d.isStandby():
		d.network.PingIdleMembers(probeInterval)
		health.IsHealthy = health.IsHealthy && (isProbeRecent || d.hasQuorumAnsweredSince(now.Add(-probeTimeout), status.Committee))
	case isProbeRecent:
		d.network.PingIdleMembers(now.Sub(d.probeStartedAt))
		health.CanTakeOver = health.IsHealthy && d.hasQuorumAnsweredSince(d.probeStartedAt, status.Committee)
	default:
		// Older answers prove nothing, so the next heartbeat starts another probe.
		d.probeStartedAt = time.Time{}
	}
	return health
}

// hasQuorumAnsweredSince counts this member too.
func (d *driver) hasQuorumAnsweredSince(since time.Time, committee *chain.Committee) bool {
	peers := d.network.GetPeers()
	for key, peer := range peers {
		peer.IsAnswering = peer.IsAnswering && peer.LastAnswerAt.After(since)
		peers[key] = peer
	}
	return measureConnectivity(committee, d.monitor.self, peers).neededWeight == 0
}

// describeSigner returns nil without a separate signer.
func (d *driver) describeSigner() *schema.SignerStatus {
	if d.signer == nil {
		return nil
	}
	lease := d.signer.GetStatus()
	status := &schema.SignerStatus{
		Role: schema.SignerRoleActive, IsReachable: lease.Err == nil, IsActiveHealthy: lease.IsActiveHealthy,
		HasStandby: lease.StandbyNode != "",
	}
	if d.isStandby() {
		status.Role = schema.SignerRoleStandby
	}
	return status
}

// explainSignerWait returns "" unless a standby knows of no active node. The API is public, so it names no address.
func (d *driver) explainSignerWait() string {
	if !d.isStandby() {
		return ""
	}
	switch lease := d.signer.GetStatus(); {
	case lease.Err != nil:
		return "the signer does not answer, or refuses this node"
	case lease.ActiveNode == "":
		return "the signer has no active node"
	default:
		return ""
	}
}
