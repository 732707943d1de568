package gateway

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/internal/historysync"
	"github.com/pico-markets/oracle/internal/protocol/blocksync/verification"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

const (
	// bulkRoundCount is the number of rounds from which a batch, or a lag, counts as catch-up.
	bulkRoundCount = 16
	// Each round of a bulk batch extends its upstream's catch-up lease, so an upstream that sends
	// fewer than 200 rounds a second cannot keep the lease.
	leasePerRound    = 5 * time.Millisecond
	maxLeaseDuration = 1500 * time.Millisecond
	// idleCheckInterval is how often a silent stream checks whether the store has moved on.
	idleCheckInterval = 500 * time.Millisecond
	// The delay before the next stream doubles from minReconnectDelay with each one that delivers nothing.
	minReconnectDelay = 25 * time.Millisecond
	maxReconnectDelay = time.Second
	// jumpTimeout bounds the time for which a jump delays an upstream's stream.
	jumpTimeout = 30 * time.Second
	// gapTimeout lets the other upstreams deliver a round that one lacks, before the gateway jumps over it.
	gapTimeout = 2 * time.Second
)

var errSilent = fmt.Errorf("%w: the next round is overdue", trust.ErrUnavailable)

// delivery describes the last append. It is immutable.
type delivery struct {
	upstream *upstream
	storedAt time.Time
	// leaseExpiry is the time until which only upstream streams, so that history is verified once.
	leaseExpiry time.Time
}

// getLeaseWait returns how long u must leave the catch-up to another upstream. With a nil u, it
// is positive during any catch-up.
func (g *gateway) getLeaseWait(u *upstream) time.Duration {
	if last := g.lastDelivery.Load(); last.upstream != u {
		return max(0, time.Until(last.leaseExpiry))
	}
	return 0
}

// followUpstream races the other upstreams for each round. It fails only if the store does.
func (g *gateway) followUpstream(ctx context.Context, u *upstream) error {
	for delay := minReconnectDelay; ctx.Err() == nil; {
		if wait := g.getLeaseWait(u); wait > 0 {
			ctxtime.Sleep(ctx, wait)
			continue
		}

		hasDelivered, err := false, g.prepareStream(ctx, u)
		if err == nil {
			hasDelivered, err = g.followStream(ctx, u)
			if height := g.store.LatestHeight(); historysync.IsAbsent(err) && (u.gapSince.IsZero() || u.gapHeight != height) {
				u.gapHeight, u.gapSince = height, time.Now()
			}
		}
		if errors.Is(err, historysync.ErrStoreWrite) {
			return err
		}
		if hasDelivered {
			delay = minReconnectDelay
		}
		if err != nil && ctx.Err() == nil {
			g.reportUpstreamError(u, err)
			// The jitter spreads the reconnects of a restarted upstream's followers.
			ctxtime.Sleep(ctx, delay/2+rand.N(delay/2))
			delay = min(2*delay, maxReconnectDelay)
		}
	}
	return nil
}

// prepareStream gives an empty store its checkpoint's round, and the newest round of u to a store that is far behind, or whose next round
// no upstream delivers.
func (g *gateway) prepareStream(ctx context.Context, u *upstream) error {
	if err := g.root.CheckAge(); err != nil {
		return err
	}
	if err := g.syncer.Bootstrap(ctx, u); err != nil {
		return err
	}
	tip, jump := g.store.LatestHeader(), g.syncer.Jump
	if !u.gapSince.IsZero() && u.gapHeight == tip.Height && tip.Height > 0 && time.Since(u.gapSince) >= gapTimeout {
		jump = g.jumpAcrossRestart
	} else if g.genesis.RoundAt(g.now().UnixMilli()) < tip.Round+verification.MinJumpRounds {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, jumpTimeout)
	defer cancel()
	status, err := u.FetchStatus(ctx, g.genesis.NetworkID())
	if err == nil {
		err = jump(ctx, u.HTTPSource, status.LatestRound)
	}
	if err == nil || errors.Is(err, historysync.ErrStoreWrite) {
		return err
	}
	g.logger.Debug("cannot take the upstream's newest round first, fetching every round", "upstream", u.label, "error", err)
	return nil
}

// jumpAcrossRestart gives the other upstreams a second gapTimeout, because the first can pass during the halt before a restart.
func (g *gateway) jumpAcrossRestart(ctx context.Context, source historysync.HTTPSource, number uint64) error {
	return g.syncer.JumpAcrossRestart(ctx, source, number, func() { ctxtime.Sleep(ctx, gapTimeout) })
}

// followStream returns no error once the stream is redundant or far behind the store.
func (g *gateway) followStream(ctx context.Context, u *upstream) (hasDelivered bool, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	position := g.store.LatestHeader()
	stream, deadline := openStream(ctx, u.HTTPSource, position.Round+1), g.computeSilenceDeadline(u, position)
	for g.getLeaseWait(u) == 0 && position.Height+2*bulkRoundCount > g.store.LatestHeight() {
		rounds, err := stream.receiveBatch(min(idleCheckInterval, time.Until(deadline)))
		switch {
		case err != nil:
			return hasDelivered, err
		case len(rounds) > 0:
			if first := rounds[0].Header.Round; first <= position.Round {
				return hasDelivered, trust.NewUnverifiableError("the stream has round %d after round %d", first, position.Round)
			}
			if err := g.syncer.Extend(ctx, u, rounds); err != nil {
				return hasDelivered, err
			}
			u.extraSilence -= u.extraSilence / 8
			position, hasDelivered = &rounds[len(rounds)-1].Header, true
			deadline = g.computeSilenceDeadline(u, position)
		case time.Now().After(deadline):
			u.extraSilence = min(2*u.extraSilence+time.Second, apiclient.DefaultTimeout)
			// Silence before round 1 is overdue is no failure.
			if g.genesis.RoundAt(g.now().Add(-overdueDelay).UnixMilli()) == 0 {
				return hasDelivered, nil
			}
			return true, errSilent
		}
	}
	return hasDelivered, nil
}

// computeSilenceDeadline returns when to replace a stream that has not delivered the successor of position, because its
// connection may be dead. The bound of one period limits the effect of a slow local clock.
func (g *gateway) computeSilenceDeadline(u *upstream, position *chain.Header) time.Time {
	period := g.genesis.Period()
	untilSampleTime := time.UnixMilli(g.genesis.SampleTimeMs(min(position.Round, chain.MaxRound) + 1)).Sub(g.now())
	return time.Now().Add(min(max(untilSampleTime, 0), period) + min(max(period/2, time.Second), overdueDelay) + u.extraSilence)
}

// followPendingCommittee keeps the fetch of a pending committee off the path of its handover.
func (g *gateway) followPendingCommittee(ctx context.Context) {
	historysync.RunWithRetries(ctx, g.store.Changed, func() bool { return g.syncer.FetchPendingCommittee(ctx) == nil })
}

// recordDelivery implements historysync.Options.OnDelivery. Readers that the write wakes thus already see the delivery.
func (g *gateway) recordDelivery(source historysync.Source, roundCount int) {
	u := g.findUpstream(source)
	last := g.lastDelivery.Load()
	now := time.Now()
	next := &delivery{upstream: u, storedAt: now}
	if wait := last.leaseExpiry.Sub(now); wait > 0 && last.upstream != u {
		next.upstream = last.upstream
		next.leaseExpiry = last.leaseExpiry
	} else if wait > 0 || roundCount >= bulkRoundCount {
		next.leaseExpiry = now.Add(min(max(wait, 0)+time.Duration(roundCount)*leasePerRound, maxLeaseDuration))
	}
	g.lastDelivery.Store(next)
	g.metrics.rounds.WithLabelValues(u.label).Add(float64(roundCount))
}
