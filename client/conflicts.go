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
	maxForkClaims       = 4
	sharedStateInterval = time.Second
	// maxSharedStateWait suffices for a healthy disk. After it, the alarm reaches the next read.
	maxSharedStateWait = 50 * time.Millisecond
)

// CompleteForkChecks returns the *ForkError that has stopped the client, or nil. Every read completes its own checks.
func (c *Client) CompleteForkChecks(ctx context.Context) error {
	c.loadSharedStateIfDue(ctx)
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

// loadSharedStateIfDue takes over the fork alarm, the truncation and the acknowledgements of other processes that share
// the checkpoint file, at most once per sharedStateInterval. An unreadable fork file stops only the next process.
func (c *Client) loadSharedStateIfDue(ctx context.Context) {
	if c.file.path == "" {
		return
	}
	done, isStarted := c.fileLoads.StartIfDue(c.tasks, time.Now(), sharedStateInterval, func(context.Context) {
		if fork, _ := c.file.loadFork(); fork != nil {
			c.stopAtFork(fork)
		}
		truncation := c.file.loadTruncation()
		c.trust.ImportTruncations(c.file.loadState().Acknowledged, truncation)
	})
	if isStarted {
		failover.WaitForTask(ctx, done, maxSharedStateWait)
	}
}

// GetTruncation returns the restart that has dropped verified rounds and is not acknowledged, or nil.
// Until AcknowledgeTruncation, subscriptions and reads of history fail with it, also in later processes with the same checkpoint file.
func (c *Client) GetTruncation() *TruncatedError { return c.loadTruncation(context.Background()) }

// loadTruncation first looks for the acknowledgement of another process, if there is a truncation.
func (c *Client) loadTruncation(ctx context.Context) *TruncatedError {
	if c.trust.GetCheckpoint().Truncation != nil {
		c.loadSharedStateIfDue(ctx)
	}
	return c.trust.GetCheckpoint().Truncation
}

// AcknowledgeTruncation confirms that the caller has dealt with the rounds that the given restart has dropped.
// It holds for every process that shares the checkpoint file. It fails if GetTruncation names another restart.
func (c *Client) AcknowledgeTruncation(restart uint64) error {
	c.reportTruncations()
	defer c.saver.saveIfDue(context.Background())
	return c.trust.AcknowledgeTruncation(restart)
}

// checkTruncation returns the *ForkError or the *TruncatedError that stops reads of history, or nil.
func (c *Client) checkTruncation(ctx context.Context) error {
	if truncation := c.loadTruncation(ctx); truncation != nil {
		return cmp.Or[error](c.trust.GetFork(), truncation)
	}
	return c.trust.GetFork()
}

// reportTruncations passes each range of dropped rounds to OnTruncation once, also one that another process has acknowledged.
func (c *Client) reportTruncations() {
	c.reportTruncation(c.trust.GetCheckpoint().Truncation)
	for _, proven := range c.trust.GetTruncationLog().Proven {
		c.reportTruncation(&proven)
	}
}

func (c *Client) reportTruncation(truncation *TruncatedError) {
	for truncation != nil {
		reported := c.reportedTruncations.Load()
		if reported.Covers(truncation) {
			return
		}
		if c.reportedTruncations.CompareAndSwap(reported, new(reported.Add(*truncation))) {
			c.options.OnTruncation(truncation)
		}
	}
}

// deleteUndeliverable deletes the verified rounds that lack their own certificate, or that a restart has dropped since.
func (c *Client) deleteUndeliverable(snapshots []*Snapshot) []*Snapshot {
	truncations := c.trust.GetTruncationLog()
	return slices.DeleteFunc(snapshots, func(snapshot *Snapshot) bool {
		return !snapshot.round.IsCertified() || truncations.IsDropped(snapshot.Header.Round) && !c.trust.IsVerified(snapshot.hash)
	})
}
