package client

import (
	"context"
	"fmt"
	"time"

	"github.com/pico-markets/oracle/chain"
)

// GetRoundAtTime returns the newest round whose header's timestamp is at most at, which its
// successor proves. It fails with ErrBeforeFirstRound, with ErrNotPublished until that successor
// exists, and with a *StaleError that carries the round if that was already stale at that time.
func (c *Client) GetRoundAtTime(ctx context.Context, at time.Time) (*Snapshot, error) {
	snapshot, err := c.findRoundAtTime(ctx, at.UnixMilli())
	if err != nil {
		return nil, err
	}
	c.waitForDelistings(ctx)
	if stale := c.checkAgeAt(snapshot, at); stale != nil {
		return nil, stale
	}
	return snapshot, nil
}

// GetPriceAtTime returns the price of pair in the round of GetRoundAtTime. It fails as that method
// and Snapshot.GetHistoricalPrice do.
func (c *Client) GetPriceAtTime(ctx context.Context, pair string, at time.Time) (*Price, error) {
	pair, err := chain.NormalizePair(pair)
	if err != nil {
		return nil, err
	}
	snapshot, err := c.findRoundAtTime(ctx, at.UnixMilli())
	if err != nil {
		return nil, err
	}
	c.findDelisting(ctx, snapshot.Committee, snapshot.Header.Round, pair)
	price, err := snapshot.GetHistoricalPrice(pair)
	if stale := c.checkAgeAt(snapshot, at); stale != nil {
		stale.Price = price
		return nil, stale
	}
	return price, err
}

func (c *Client) checkAgeAt(snapshot *Snapshot, at time.Time) *StaleError {
	if !c.genesis.IsStale(snapshot.TimestampMs(), at.UnixMilli()) {
		return nil
	}
	return &StaleError{Round: snapshot.Header.Round, Age: convertMs(at.UnixMilli() - snapshot.TimestampMs()), Snapshot: snapshot}
}

func (c *Client) findRoundAtTime(ctx context.Context, timeMs int64) (*Snapshot, error) {
	snapshot, err := readHistory(ctx, c, smallRead, func(ctx context.Context, e *endpoint) (*Snapshot, error) {
		return c.fetchRoundAtTime(ctx, e, timeMs)
	})
	if err == nil && snapshot.Header.TimestampMs > timeMs {
		return nil, fmt.Errorf("%s is %w, whose timestamp is %s",
			formatTime(timeMs), ErrBeforeFirstRound, formatTime(snapshot.Header.TimestampMs))
	}
	return snapshot, err
}

// fetchRoundAtTime returns the newest round up to timeMs, or the chain's first round if that is later.
func (c *Client) fetchRoundAtTime(ctx context.Context, e *endpoint, timeMs int64) (*Snapshot, error) {
	rounds, err := e.getRounds(ctx, fmt.Sprintf("/v1/rounds?format=binary&limit=2&from_ms=%d&to_ms=%[1]d", max(timeMs, 1)), 2)
	if err != nil {
		return nil, err
	}
	snapshots, err := c.verifyPastRange(ctx, e, 0, rounds)
	if err != nil {
		return nil, err
	}
	for _, snapshot := range snapshots {
		if err := c.checkTimestamp(&snapshot.Header); err != nil {
			return nil, err
		}
	}

	first := &snapshots[0].Header
	last := &snapshots[len(snapshots)-1].Header
	switch {
	case first.TimestampMs > timeMs:
		return snapshots[0], checkStart(first, timeMs)
	case last.TimestampMs > timeMs || last == first && first.TimestampMs == timeMs:
		return snapshots[0], nil
	case last != first:
		return nil, newNotNewestError(first, timeMs)
	}
	return nil, newUnprovenError(last, timeMs)
}

// checkTimestamp applies to each verified header that a read selects by its time.
func (c *Client) checkTimestamp(header *chain.Header) error {
	return markUnverifiable(c.trust.current.Load().checkTimestamp(c.genesis, header))
}

// checkStart checks that no round before first can have been the newest at timeMs.
func checkStart(first *chain.Header, timeMs int64) error {
	if first.TimestampMs > timeMs && first.PreviousRound != 0 {
		return fmt.Errorf("the round at %s is %w: the answer starts with round %d", formatTime(timeMs), ErrPruned, first.Round)
	}
	return nil
}

func newNotNewestError(header *chain.Header, timeMs int64) error {
	return newUnverifiableError("round %d is not the newest at %s", header.Round, formatTime(timeMs))
}

func newUnprovenError(last *chain.Header, timeMs int64) error {
	return fmt.Errorf("the first round after %s is %w, so the answer is not final; the newest is round %d at %s",
		formatTime(timeMs), ErrNotPublished, last.Round, formatTime(last.TimestampMs))
}

func formatTime(timeMs int64) string { return time.UnixMilli(timeMs).UTC().Format(time.RFC3339Nano) }
