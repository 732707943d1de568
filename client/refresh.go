package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
)

// rootRefreshInterval spaces the attempts of history reads to advance a stale checkpoint.
const rootRefreshInterval = time.Minute

// refreshTask is the last refresh in the background.
type refreshTask struct {
	mutex sync.Mutex
	start time.Time
	// done is nil unless the refresh is running.
	done <-chan struct{}
}

// prepareHistoryRead advances a stale root of trust to the latest round. Otherwise a client that
// reads only history would keep an old checkpoint, which then expires.
func (c *Client) prepareHistoryRead(ctx context.Context) error {
	if err := c.trust.checkRoot(nil); err != nil {
		return err
	}
	if c.isRootRefreshDue(c.refreshedAt.Load()) {
		if err := c.refreshRoot(ctx); ctx.Err() != nil {
			// Otherwise callers with short deadlines would never complete a refresh.
			c.startBackgroundRefresh()
			return err
		}
	} else if c.isRefreshIncomplete.Load() && c.isStale(&c.trust.current.Load().Header) {
		// A slow endpoint may have recovered. One that still hangs must not cost each read a timeout.
		done, start := c.startBackgroundRefresh()
		waitForTask(ctx, done, c.options.HedgeDelay-time.Since(start))
	}
	// The read of history may succeed where the refresh fails.
	return c.trust.getFork()
}

// refreshRoot reads the latest round. An endpoint without an answer may know of a handover, so the next refresh
// stays due if all are unavailable and none is merely behind, or if one has failed within HedgeDelay.
func (c *Client) refreshRoot(ctx context.Context) error {
	now, start := c.now(), time.Now()
	_, err := c.readLatestRound(ctx)
	if ctx.Err() != nil {
		return err
	}
	lacksAnswer := func(e *endpoint) bool {
		answer := e.latest.Load()
		return answer == nil || answer.receivedAt.Before(start)
	}
	isIncomplete := !c.options.TrustExpiredCheckpoint && c.isStale(&c.trust.current.Load().Header) &&
		slices.ContainsFunc(c.pool.endpoints, lacksAnswer)
	c.isRefreshIncomplete.Store(isIncomplete)
	isUnanswered := errors.Is(err, ErrUnavailable) && getErrorCode(err) != schema.CodeBehind && !isBehindError(err)
	if isUnanswered || isIncomplete && time.Since(start) < c.options.HedgeDelay {
		c.refreshedAt.Store(nil)
	} else {
		c.refreshedAt.Store(&now)
	}
	return err
}

// prepareAncestryCheck calls prepareHistoryRead if round is stale, because its committee may have retired since the checkpoint.
func (c *Client) prepareAncestryCheck(ctx context.Context, round uint64) error {
	if c.options.TrustExpiredCheckpoint || !c.genesis.IsStale(c.genesis.SampleTimeMs(min(round, chain.MaxRound)), c.now().UnixMilli()) {
		return nil
	}
	return c.prepareHistoryRead(ctx)
}

func (c *Client) isRootRefreshDue(refreshedAt *time.Time) bool {
	isRecent := refreshedAt != nil && c.now().Sub(*refreshedAt) < min(rootRefreshInterval, c.trust.maxAge/4)
	return !isRecent && c.isStale(&c.trust.current.Load().Header)
}

// startRootRefresh advances an aging root of trust in the background, because replayed or cached rounds do not.
func (c *Client) startRootRefresh() {
	rootAge := c.now().Sub(time.UnixMilli(c.genesis.SampleTimeMs(c.trust.current.Load().Header.Round)))
	if c.options.TrustExpiredCheckpoint || rootAge < c.trust.maxAge/4 {
		return
	}
	last := c.backgroundRefreshAt.Load()
	if c.isRootRefreshDue(c.refreshedAt.Load()) && c.isRootRefreshDue(last) && c.backgroundRefreshAt.CompareAndSwap(last, new(c.now())) {
		c.startBackgroundRefresh()
	}
}

// startBackgroundRefresh starts a refresh unless one is running, and describes the running one.
func (c *Client) startBackgroundRefresh() (done <-chan struct{}, start time.Time) {
	task := &c.refreshTask
	task.mutex.Lock()
	defer task.mutex.Unlock()
	if task.done == nil {
		task.start = time.Now()
		task.done = c.tasks.start(func(ctx context.Context) {
			_ = c.refreshRoot(ctx)
			task.mutex.Lock()
			defer task.mutex.Unlock()
			task.done = nil
		})
	}
	return task.done, task.start
}
