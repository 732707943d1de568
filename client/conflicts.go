package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/internal/failover"
)

const (
	// maxForkClaims bounds the pairing checks that an endpoint causes by claiming forks.
	maxForkClaims    = 4
	forkFileInterval = time.Second
	// maxForkFileWait suffices for a healthy disk. After it, the alarm reaches the next read.
	maxForkFileWait = 50 * time.Millisecond
)

// CompleteForkChecks returns the *ForkError that has stopped the client, or nil. Every read completes its own checks.
func (c *Client) CompleteForkChecks(ctx context.Context) error {
	c.loadForkIfDue(ctx)
	return c.trust.GetFork()
}

// findHiddenFork returns the *ForkError behind the unsigned refusal of an endpoint that has seen a fork, if its certificates
// prove one promptly, and else refusal. A fork that they prove later still stops the client.
func (c *Client) findHiddenFork(ctx context.Context, e *apiclient.Client, refusal error) error {
	if apiclient.GetErrorCode(refusal) != schema.CodeFork {
		return refusal
	}
	verifyClaims := func(ctx context.Context) (struct{}, error) {
		ctx, cancel := context.WithTimeout(ctx, c.options.RequestTimeout)
		defer cancel()
		list, err := apiclient.GetJSON[schema.ForkList](ctx, e, "/v1/forks", schema.MaxForkElements)
		for _, claim := range list.Forks[:min(len(list.Forks), maxForkClaims)] {
			err = cmp.Or(err, c.trust.FindFork(ctx, c.newSource(e), &claim.Stored, &claim.Conflicting))
		}
		return struct{}{}, err
	}
	done := c.tasks.Start(func(ctx context.Context) { _, _ = c.proofs.forks.ShareFetch(ctx, e, verifyClaims) })
	failover.WaitForTask(ctx, done, min(maxBackgroundWait, c.options.RequestTimeout/2))
	return cmp.Or(c.trust.GetFork(), refusal)
}

// loadForkIfDue takes over the alarm of another process that shares the checkpoint file, at most once per forkFileInterval.
// An unreadable fork file stops only the next process.
func (c *Client) loadForkIfDue(ctx context.Context) {
	if c.file.path == "" {
		return
	}
	done, isStarted := c.forkLoads.StartIfDue(c.tasks, time.Now(), forkFileInterval, func(context.Context) {
		if fork, _ := c.file.loadFork(); fork != nil {
			c.stopAtFork(fork)
		}
	})
	if isStarted {
		failover.WaitForTask(ctx, done, maxForkFileWait)
	}
}

// GetTruncation returns the restart that has dropped verified rounds and is not acknowledged, or nil.
// Until AcknowledgeTruncation, subscriptions and reads of history fail with it, also in later processes with the same checkpoint file.
func (c *Client) GetTruncation() *TruncatedError { return c.trust.GetCheckpoint().Truncation }

// AcknowledgeTruncation confirms that the caller has dealt with the rounds that the given restart has dropped.
// It fails if GetTruncation names another restart.
func (c *Client) AcknowledgeTruncation(restart uint64) error {
	c.reportTruncation()
	return c.trust.AcknowledgeTruncation(restart)
}

// checkTruncation returns the *ForkError or the *TruncatedError that stops reads of history, or nil.
func (c *Client) checkTruncation() error {
	if truncation := c.GetTruncation(); truncation != nil {
		return cmp.Or[error](c.trust.GetFork(), truncation)
	}
	return c.trust.GetFork()
}

// reportTruncation passes each truncation to OnTruncation once.
func (c *Client) reportTruncation() {
	truncation, reported := c.GetTruncation(), c.lastTruncation.Load()
	isNew := truncation != nil && (reported == nil || truncation.Restart > reported.Restart)
	if isNew && c.lastTruncation.CompareAndSwap(reported, truncation) {
		c.options.OnTruncation(truncation)
	}
}

// deleteUndeliverable deletes the verified rounds that lack their own certificate, or that a restart has dropped since.
func (c *Client) deleteUndeliverable(snapshots []*Snapshot) []*Snapshot {
	truncation := cmp.Or(c.lastTruncation.Load(), &TruncatedError{})
	return slices.DeleteFunc(snapshots, func(snapshot *Snapshot) bool {
		mayBeDropped := truncation.BaseRound < snapshot.Header.Round && snapshot.Header.Round < truncation.Restart
		return !snapshot.round.IsCertified() || mayBeDropped && !c.trust.IsVerified(snapshot.hash)
	})
}
