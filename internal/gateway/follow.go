package gateway

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/store/checkpoint"
	"github.com/pico-markets/oracle/internal/store/ingest"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

const (
	// bulkRoundCount is the number of rounds from which a batch, or a lag, counts as catch-up.
	bulkRoundCount = 16
	// Each round of a bulk batch extends its upstream's catch-up lease, so an upstream that sends
	// fewer than 200 rounds a second cannot keep the lease.
	leasePerRound    = 5 * time.Millisecond
	maxLeaseDuration = 1500 * time.Millisecond
	// idleCheckInterval is how often a silent subscription checks whether the store has moved on.
	idleCheckInterval = 2 * time.Second
	// resubscribeDelay follows a verified round that the gateway had to reject. The client retries all other failures.
	resubscribeDelay = time.Second
)

// errStoreWrite stops the gateway: it must not serve a round that is not durable.
var errStoreWrite = errors.New("write to the store")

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
	for ctx.Err() == nil {
		if wait := g.getLeaseWait(u); wait > 0 {
			ctxtime.Sleep(ctx, wait)
			continue
		}

		err := g.followSubscription(ctx, u)
		if errors.Is(err, errStoreWrite) {
			return err
		}
		if err != nil && ctx.Err() == nil {
			g.reportUpstreamError(u, err)
			ctxtime.Sleep(ctx, resubscribeDelay)
			if err := u.resetClients(); err != nil {
				return err
			}
		}
	}
	return nil
}

// followSubscription returns nil once the subscription is redundant or far behind the store.
func (g *gateway) followSubscription(ctx context.Context, u *upstream) error {
	if err := g.checkRootAge(); err != nil {
		return err
	}

	if err := g.startAtCheckpoint(ctx, u); err != nil {
		return err
	}

	position := g.store.LatestHeader()
	subscription := u.streamClient.Load().SubscribeAfter(ctx, position)
	defer subscription.Close()
	for g.getLeaseWait(u) == 0 && position.Height+2*bulkRoundCount > g.store.LatestHeight() {
		waitCtx, cancel := context.WithTimeout(ctx, idleCheckInterval)
		snapshots, err := subscription.NextBatch(waitCtx)
		cancel()
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if errors.Is(err, context.DeadlineExceeded) {
			continue
		} else if err != nil {
			return err
		}
		if err := g.storeBatch(ctx, u, snapshots); err != nil {
			return err
		}
		position = &snapshots[len(snapshots)-1].Header
		if err := g.prefetchCommittee(ctx, u, position.PendingCommitteeHash); err != nil {
			return err
		}
	}
	return nil
}

// startAtCheckpoint gives an empty store the checkpoint's own round. It is the last value during a halt,
// and the parent that an audit of the next round needs.
func (g *gateway) startAtCheckpoint(ctx context.Context, u *upstream) error {
	if g.store.LatestHeight() > 0 || g.checkpoint == nil || g.checkpoint.Header.Height == 0 {
		return nil
	}
	first, err := ingest.FetchCheckpointRound(ctx, u.source, u.getClient(), &g.checkpoint.Header)
	if err != nil {
		return err
	}
	committees, err := ingest.FetchMissingCommittees(ctx, u.getClient(), g.store, []*chain.Round{first})
	if err != nil {
		return err
	}
	if first.Header.Height > g.checkpoint.Header.Height && len(g.upstreams) > 1 {
		// This upstream has only the successor, so the others go first.
		ctxtime.Sleep(ctx, resubscribeDelay)
	}

	g.appendMutex.Lock()
	defer g.appendMutex.Unlock()
	if g.store.LatestHeight() > 0 {
		return nil
	}
	g.recordDelivery(u, 1)
	if err := errors.Join(ingest.StoreCommittees(g.store, committees), g.store.StartAt(first)); err != nil {
		return fmt.Errorf("%w: %w", errStoreWrite, err)
	}
	return nil
}

// followPendingCommittee retries what prefetchCommittee has missed, without waiting for the next round.
func (g *gateway) followPendingCommittee(ctx context.Context) {
	runWithRetries(ctx, g.store.Changed, func() bool {
		hash := g.store.LatestHeader().PendingCommitteeHash
		if hash.IsZero() {
			return true
		}
		if _, err := g.store.Committee(hash); err == nil {
			return true
		}
		return g.fetchFromUpstreams(ctx, resubscribeDelay, func(ctx context.Context, u *upstream) error {
			committee, err := u.getClient().GetCommittee(ctx, hash)
			if err != nil {
				return err
			}
			return g.store.PutCommittee(committee)
		}) == nil
	})
}

// prefetchCommittee puts a pending committee in the store and in the cache of u.streamClient, which
// keeps the fetch off the path of the handover. The upstream may not have it yet.
func (g *gateway) prefetchCommittee(ctx context.Context, u *upstream, hash chain.Hash) error {
	if hash.IsZero() {
		return nil
	}
	if committee, err := u.streamClient.Load().GetCommittee(ctx, hash); err == nil {
		if err := g.store.PutCommittee(committee); err != nil {
			return fmt.Errorf("%w: %w", errStoreWrite, err)
		}
	}
	return nil
}

// getTrustedHeader returns the header whose successor the store needs next.
func (g *gateway) getTrustedHeader() *chain.Header {
	header := g.store.LatestHeader()
	if header.Height == 0 && g.checkpoint != nil {
		return &g.checkpoint.Header
	}
	return header
}

// checkRootAge repeats the check of Run. During a long suspension or partition, the committee of the tip may have retired.
func (g *gateway) checkRootAge() error {
	if g.isExpiredTrusted.Load() {
		return nil
	}
	return checkpoint.CheckAge(g.genesis, g.store.LatestHeader(), g.checkpoint, g.now())
}

func (g *gateway) storeBatch(ctx context.Context, u *upstream, snapshots []*client.Snapshot) error {
	if err := g.checkRootAge(); err != nil {
		return err
	}

	rounds := ingest.ExtractRounds(snapshots)
	if err := checkpoint.CheckRounds(g.checkpoint, rounds...); err != nil {
		return err
	}
	committees, err := ingest.FetchMissingCommittees(ctx, u.streamClient.Load(), g.store, rounds)
	if err != nil {
		return err
	}
	err = g.appendRounds(u, rounds, committees)
	if errors.Is(err, store.ErrConflict) {
		headers := make([]chain.CertifiedHeader, len(rounds))
		for index, round := range rounds {
			headers[index] = chain.NewCertifiedHeader(round)
		}
		_ = ingest.RecordForks(g.store, headers...) // The store logs a fork.
		return fmt.Errorf("%w: %w", client.ErrUnverifiable, err)
	} else if err != nil {
		return fmt.Errorf("%w: %w", errStoreWrite, err)
	}
	if checkpoint.CheckAge(g.genesis, g.store.LatestHeader(), nil, g.now()) == nil {
		// The operator has vouched for one expired root of trust, not for those of later outages.
		g.isExpiredTrusted.Store(false)
	}
	return nil
}

// appendRounds stores the rounds that no other upstream has delivered first.
func (g *gateway) appendRounds(u *upstream, rounds []*chain.Round, committees []*chain.Committee) error {
	g.appendMutex.Lock()
	defer g.appendMutex.Unlock()
	if err := ingest.StoreCommittees(g.store, committees); err != nil {
		return err
	}
	// A subscription starts at a stored header, so its batches leave no gap.
	if duplicateCount := min(len(rounds), int(g.store.LatestHeight()+2-rounds[0].Header.Height)/2); duplicateCount > 0 {
		if err := g.store.Append(rounds[duplicateCount-1]); errors.Is(err, store.ErrConflict) {
			return err
		}
		rounds = rounds[duplicateCount:]
	}
	if len(rounds) > 0 {
		// Readers that the append wakes must already see the delivery.
		g.recordDelivery(u, len(rounds))
	}
	if len(rounds) > 1 {
		defer g.historyChanged.Notify()
	}
	return g.store.Append(rounds...)
}

// recordDelivery requires appendMutex.
func (g *gateway) recordDelivery(u *upstream, roundCount int) {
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
