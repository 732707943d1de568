package client

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/failover"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

const (
	// crossCheckAgeDivisor scales the wait for the other endpoints with the checkpoint's age: an idle client has no open connections.
	crossCheckAgeDivisor = 200
	recheckInterval      = time.Second
	// rootRefreshInterval spaces the attempts of history reads to advance a stale checkpoint.
	rootRefreshInterval = time.Minute
)

// unconfirmedAdvance exists until the endpoint of source has confirmed the handovers from firstRound on.
type unconfirmedAdvance struct {
	source     source
	firstRound uint64
}

// CrossCheck asks every endpoint for the handovers that the answer's origin may have hidden. A hung endpoint must not stall
// the read, so the wait is bounded, and an endpoint without an answer is asked again in the background.
func (s source) CrossCheck(ctx context.Context, advance *trust.Advance) error {
	c := s.client
	rootAge := convertMs(c.now().UnixMilli() - c.genesis.SampleTimeMs(advance.From.Header.Round))
	requests, requestCtx := errgroup.WithContext(ctx)
	for e, state := range c.endpoints {
		requests.Go(func() error {
			other := s.replaceEndpoint(e)
			err := other.runCrossCheck(requestCtx, rootAge/crossCheckAgeDivisor, func(ctx context.Context) error {
				if e == s.Client && !s.isExternal && advance.To != advance.From {
					return nil // Its answer confirms the advance.
				}
				return s.verifier.CompareAdvance(ctx, other, advance)
			})
			switch owed := state.unconfirmed.Load(); {
			case errors.Is(err, trust.ErrRetired):
				return err
			case err != nil && requestCtx.Err() == nil:
				other.scheduleRechecks(advance.GetFirstRound())
			case err == nil && owed != nil && owed.firstRound >= advance.GetFirstRound():
				state.unconfirmed.CompareAndSwap(owed, nil)
			}
			return nil
		})
	}
	err := requests.Wait()
	if ctx.Err() != nil && c.trust.IsStale(c.trust.GetCheckpoint()) {
		// Callers whose deadlines are shorter than the wait would otherwise never pass it.
		c.rootRefreshes.StartIfDue(c.tasks, c.now(), 0, c.refreshRoot)
	}
	return cmp.Or(err, ctx.Err())
}

// runCrossCheck runs compare for timeout, within HedgeDelay and half a RequestTimeout. After a timeout, the next run has only the former.
func (s source) runCrossCheck(ctx context.Context, timeout time.Duration, compare func(context.Context) error) error {
	options, state := &s.client.options, s.client.endpoints[s.Client]
	if state.timedOutAtNs.Load() != 0 {
		timeout = 0
	}
	compareCtx, cancel := context.WithTimeout(ctx, min(max(timeout, options.HedgeDelay), options.RequestTimeout/2))
	defer cancel()
	err := compare(compareCtx)
	if state.timedOutAtNs.Store(0); compareCtx.Err() != nil && ctx.Err() == nil {
		state.timedOutAtNs.Store(time.Now().UnixNano())
	}
	return err
}

// scheduleRechecks repeats the comparison from firstRound on, unless that is 0, until the endpoint has answered or those keys have expired.
// The requests overlap, so that one that hangs since an outage does not hide the end of that outage.
func (s source) scheduleRechecks(firstRound uint64) {
	c, state, a := s.client, s.client.endpoints[s.Client], &unconfirmedAdvance{s, firstRound}
	if firstRound == 0 || !state.unconfirmed.CompareAndSwap(nil, a) {
		return
	}
	c.tasks.Start(func(ctx context.Context) {
		var requests sync.WaitGroup
		defer requests.Wait()
		defer time.AfterFunc(c.options.MaxCheckpointAge, func() { state.unconfirmed.CompareAndSwap(a, nil) }).Stop()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		for ctxtime.Sleep(ctx, recheckInterval) && state.unconfirmed.Load() == a && c.trust.GetFork() == nil {
			requests.Go(func() { a.recordAnswer(ctx, a.compareHandovers(ctx)) })
		}
	})
}

// compareHandovers compares the checkpoint's terms from a.firstRound on with those of the endpoint.
func (a *unconfirmedAdvance) compareHandovers(ctx context.Context) error {
	advance := &trust.Advance{From: &Checkpoint{UnconfirmedFrom: a.firstRound}, To: a.source.verifier.GetCheckpoint()}
	return a.source.verifier.CompareHandovers(ctx, unsharedSource{a.source}, advance)
}

// recordAnswer takes the result of compareHandovers. After a handover that the checkpoint lacks, it reads the endpoint's latest round,
// which raises the fork alarm if retired keys have misled the client.
func (a *unconfirmedAdvance) recordAnswer(ctx context.Context, err error) {
	c, e := a.source.client, a.source.Client
	if errors.Is(err, trust.ErrRetired) {
		ctx, cancel := context.WithTimeout(ctx, c.options.RequestTimeout)
		defer cancel()
		_, _, err = c.fetchLatestRound(ctx, e)
	}
	if err == nil {
		c.endpoints[e].unconfirmed.CompareAndSwap(a, nil)
		c.endpoints[e].timedOutAtNs.Store(0)
	}
}

// confirmStaleRoot asks the unconfirmed endpoints again before a stale checkpoint proves history, which retired keys may have forged.
func (c *Client) confirmStaleRoot(ctx context.Context) {
	var requests sync.WaitGroup
	for e, state := range c.endpoints {
		if a := state.unconfirmed.Load(); a != nil && c.trust.IsStale(c.trust.GetCheckpoint()) {
			requests.Go(func() {
				_, _ = c.proofs.rechecks.ShareFetch(ctx, e, func(ctx context.Context) (struct{}, error) {
					a.recordAnswer(ctx, a.source.runCrossCheck(ctx, c.options.RequestTimeout, a.compareHandovers))
					return struct{}{}, nil
				})
			})
		}
	}
	requests.Wait()
}

// findUnconfirmedRound returns the first round from which on an endpoint has not confirmed the handovers, or 0.
func (c *Client) findUnconfirmedRound() (round uint64) {
	for _, state := range c.endpoints {
		if a := state.unconfirmed.Load(); a != nil {
			round = min(cmp.Or(round, a.firstRound), a.firstRound)
		}
	}
	return round
}

// unsharedSource keeps reads from joining a request that may hang since an outage.
type unsharedSource struct{ source }

func (s unsharedSource) GetHandovers(ctx context.Context, hash chain.Hash) ([]chain.CertifiedHeader, error) {
	return s.Client.GetHandovers(ctx, hash)
}

// checkHistoryAccess returns why the checkpoint can prove no past round, or nil.
func (c *Client) checkHistoryAccess(ctx context.Context) error {
	c.confirmStaleRoot(ctx)
	return cmp.Or(c.trust.CheckRoot(), c.checkTruncation(ctx))
}

// readHistory is tryEndpoints for past rounds up to lastRound.
func readHistory[T any](
	ctx context.Context, c *Client, kind failover.ReadKind, lastRound uint64, attempt failover.AttemptFunc[T],
) (zero T, _ error) {
	if err := c.checkHistoryAccess(ctx); err != nil {
		return zero, err
	}
	c.prepareRoot(ctx, lastRound)
	root := c.trust.GetCheckpoint()
	value, err := tryEndpoints(ctx, c, kind, attempt)
	if c.advanceRootAfter(ctx, root, err) {
		value, err = tryEndpoints(ctx, c, kind, attempt)
	}
	if err := cmp.Or(c.checkTruncation(ctx), err); err != nil {
		return zero, err
	}
	return value, nil
}

// advanceRootAfter reads the latest round if err shows that root could not prove an answer. That finds a handover,
// a truncation or a fork behind the failure. It reports whether the checkpoint has advanced.
func (c *Client) advanceRootAfter(ctx context.Context, root *Checkpoint, err error) (hasAdvanced bool) {
	if !errors.Is(err, trust.ErrRetired) && !errors.Is(err, errNoProof) {
		return false
	}
	c.refreshRoot(ctx)
	return c.getNewestRound() > root.Header.Round
}

// prepareRoot advances a stale checkpoint that cannot prove the rounds up to lastRound. Each read would otherwise need a cross-check.
func (c *Client) prepareRoot(ctx context.Context, lastRound uint64) {
	c.refreshAgingRoot()
	root := c.trust.GetCheckpoint()
	if c.trust.IsStale(root) && (lastRound > root.Header.Round || !hasHistoryProofs(root)) {
		failover.WaitForTask(ctx, c.startRootRefresh(), c.options.RequestTimeout)
	}
}

// refreshAgingRoot keeps the checkpoint of a client that reads only old rounds from expiring.
func (c *Client) refreshAgingRoot() {
	rootAge := convertMs(c.now().UnixMilli() - c.genesis.SampleTimeMs(c.getNewestRound()))
	if !c.options.TrustExpiredCheckpoint && rootAge >= c.options.MaxCheckpointAge/4 {
		c.startRootRefresh()
	}
}

// startRootRefresh reads the latest round in the background, so that callers with short deadlines complete it too.
// done is closed at the end of that read, or of a recent one.
func (c *Client) startRootRefresh() (done <-chan struct{}) {
	done, _ = c.rootRefreshes.StartIfDue(c.tasks, c.now(), min(rootRefreshInterval, c.options.MaxCheckpointAge/4), c.refreshRoot)
	return done
}

// refreshRoot reports no error, because the caller's own read may succeed where this one fails.
func (c *Client) refreshRoot(ctx context.Context) { _, _ = c.readLatestRound(ctx) }
