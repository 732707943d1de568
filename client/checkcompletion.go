package client

import (
	"context"
	"sync"

	"github.com/pico-markets/oracle/chain"
)

// CompleteForkChecks sends the unanswered fork checks to the endpoints that have shown the newest header. After their answers
// or HedgeDelay it also asks the others, and one confirmation of each check suffices. It waits for at most RequestTimeout,
// or until ctx ends, and returns the *ForkError that has stopped the client, or nil.
// A short-lived process calls it before it uses a price, because Close cancels the checks, and then Snapshot.CheckAge.
func (c *Client) CompleteForkChecks(ctx context.Context) error {
	newest := c.trust.current.Load().getCertifiedHeader()
	if fork := c.trust.getFork(); fork != nil || newest.Height == 0 {
		return fork
	}
	ctx, cancel := context.WithTimeout(ctx, c.options.RequestTimeout)
	defer cancel()
	defer context.AfterFunc(c.trust.forked, cancel)()

	var passes, hedges sync.WaitGroup
	passesDone := make(chan struct{})
	for _, e := range c.pool.endpoints {
		if e.shownHeight.Load() >= newest.Height {
			passes.Go(func() { c.completePostponedChecks(ctx, e) })
		}
		hedges.Go(func() {
			waitForTask(ctx, passesDone, c.options.HedgeDelay)
			if ctx.Err() == nil && c.confirmPostponedChecks(ctx, e, newest) {
				cancel()
			}
		})
	}
	passes.Wait()
	close(passesDone)
	hedges.Wait()
	return c.trust.getFork()
}

func (v *verifier) completePostponedChecks(ctx context.Context, e *endpoint) {
	// The first call may join a pass that began before the last check was postponed.
	v.runPostponedChecks(ctx, e)
	v.runPostponedChecks(ctx, e)
}

// confirmPostponedChecks reports whether every check is confirmed, after it has asked e if necessary.
func (v *verifier) confirmPostponedChecks(ctx context.Context, e *endpoint, newest *chain.CertifiedHeader) bool {
	isConfirmed := func() bool { return len(v.trust.postponedChecks.listUnconfirmed(0)) == 0 }
	if isConfirmed() {
		return true
	}
	if e.shownHeight.Load() < newest.Height {
		if v.compareRound(ctx, e, newest) != nil {
			return false
		}
		e.recordShown(newest.Height)
	}
	v.completePostponedChecks(ctx, e)
	return isConfirmed()
}
