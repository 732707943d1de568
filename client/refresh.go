package client

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/failover"
)

// rootRefreshInterval spaces the attempts of history reads to advance a stale checkpoint.
const rootRefreshInterval = time.Minute

// checkHistoryAccess returns why the checkpoint can prove no past round, or nil.
func (c *Client) checkHistoryAccess(ctx context.Context) error {
	c.confirmStaleRoot(ctx)
	return cmp.Or(c.trust.CheckRoot(), c.checkTruncation())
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
	if err := cmp.Or(c.checkTruncation(), err); err != nil {
		return zero, err
	}
	return value, nil
}

// advanceRootAfter reads the latest round if err shows that root could not prove an answer. That finds a handover,
// a truncation or a fork behind the failure. It reports whether the checkpoint has advanced.
func (c *Client) advanceRootAfter(ctx context.Context, root *Checkpoint, err error) (hasAdvanced bool) {
	needsLaterCommittee := errors.Is(err, trust.ErrRetired) && c.trust.IsStale(root)
	if !needsLaterCommittee && !errors.Is(err, errNoProof) {
		return false
	}
	_, _ = c.readLatestRound(ctx) // The caller has the error of its own read.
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
	interval := min(rootRefreshInterval, c.options.MaxCheckpointAge/4)
	// The read of history may succeed where this one fails.
	done, _ = c.rootRefreshes.StartIfDue(c.tasks, c.now(), interval, func(ctx context.Context) { _, _ = c.readLatestRound(ctx) })
	return done
}
