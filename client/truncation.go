package client

import (
	"cmp"
	"slices"
)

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
