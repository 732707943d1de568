package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pico-markets/oracle/chain"
)

// MaxAverageRounds bounds the window of an average, in periods.
const MaxAverageRounds = 100_000

// GetRoundAtTime returns the newest round whose header's timestamp is at most at, which its
// successor proves. It fails with ErrBeforeFirstRound, with ErrNotPublished until that successor
// exists, and with a *StaleError that carries the round if that was already stale at that time.
func (c *Client) GetRoundAtTime(ctx context.Context, at time.Time) (*Snapshot, error) {
	snapshot, err := c.findRoundAtTime(ctx, at.UnixMilli())
	if err != nil {
		return nil, err
	}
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
	c.findDelisting(ctx, snapshot, pair)
	price, err := snapshot.GetHistoricalPrice(pair)
	if stale := c.checkAgeAt(snapshot, at); err == nil && stale != nil {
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
	snapshot, err := readHistory(ctx, c, func(e *endpoint) (*Snapshot, error) {
		rounds, err := e.getRounds(ctx, fmt.Sprintf("/v1/rounds?format=binary&limit=2&from_ms=%d&to_ms=%[1]d", max(timeMs, 1)), 2)
		if err != nil {
			return nil, err
		}
		snapshots, err := c.verifyRange(ctx, e, 0, rounds)
		if err != nil {
			return nil, err
		}
		first, last := &snapshots[0].Header, &snapshots[len(snapshots)-1].Header
		switch {
		case first.TimestampMs > timeMs:
			return snapshots[0], checkStart(first, timeMs)
		case last.TimestampMs > timeMs || last == first && first.TimestampMs == timeMs:
			return snapshots[0], nil
		case last != first:
			return nil, newNotNewestError(first, timeMs)
		}
		return nil, newUnprovenError(last, timeMs)
	})
	if err == nil && snapshot.Header.TimestampMs > timeMs {
		return nil, fmt.Errorf("%s is %w, whose timestamp is %s", formatTime(timeMs), ErrBeforeFirstRound, formatTime(snapshot.Header.TimestampMs))
	}
	return snapshot, err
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

// GetAverage returns the time-weighted average of pair over [from, to), as chain.Averager defines
// it, from the verified result of every round in the window. If prices do not cover all of the
// window, a *GapError carries the average of the covered part and the gaps. It fails with
// ErrNotPublished until a round at or after to exists.
func (c *Client) GetAverage(ctx context.Context, pair string, from, to time.Time) (*chain.Average, error) {
	fromMs, toMs := from.UnixMilli(), to.UnixMilli()
	pair, err := chain.NormalizePair(pair)
	if err := cmp.Or(err, c.checkWindow(to.Sub(from))); err != nil {
		return nil, err
	}
	averager, results := chain.NewAverager(c.genesis, pair, fromMs, toMs), []pairResult(nil)
	for isListed := false; ; {
		previous := results
		if results, err = readHistory(ctx, c, func(e *endpoint) ([]pairResult, error) {
			return c.fetchWindowPage(ctx, e, pair, previous, fromMs, toMs)
		}); err != nil {
			return nil, err
		}
		for _, result := range results {
			isListedInRound := result.committee.FindPair(pair) >= 0
			averager.AddRound(result.header, result.result.Price, isListedInRound)
			isListed = isListed || isListedInRound
		}
		switch {
		case !averager.IsComplete():
			continue
		case !isListed:
			return nil, c.newNotListedError(pair, results[len(results)-1].header.Round)
		}
		average := averager.ComputeAverage()
		if len(average.Gaps) > 0 {
			return nil, &GapError{average}
		}
		return average, nil
	}
}

// GetRecentAverage is GetAverage over the window that ends at the latest round's timestamp. It fails
// with a *StaleError if that round is stale.
func (c *Client) GetRecentAverage(ctx context.Context, pair string, window time.Duration) (*chain.Average, error) {
	if err := c.checkWindow(window); err != nil {
		return nil, err
	}
	latest, err := c.GetLatestRound(ctx)
	if err != nil {
		return nil, err
	}
	end := time.UnixMilli(latest.Header.TimestampMs)
	return c.GetAverage(ctx, pair, end.Add(-window), end)
}

func (c *Client) checkWindow(window time.Duration) error {
	if window < time.Millisecond || window/c.genesis.Period() > MaxAverageRounds {
		return fmt.Errorf("the window is %s, expected 1ms to %d periods of %s", window, MaxAverageRounds, c.genesis.Period())
	}
	return nil
}

// fetchWindowPage returns the results that follow previous, or the first ones of the window.
func (c *Client) fetchWindowPage(ctx context.Context, e *endpoint, pair string, previous []pairResult, fromMs, toMs int64) ([]pairResult, error) {
	end := fmt.Sprintf("&to_ms=%d", max(toMs-1, 1))
	if previous == nil {
		results, err := c.fetchPairResults(ctx, e, pair, fmt.Sprintf("from_ms=%d", max(fromMs, 1))+end, MaxRangeRounds)
		if err != nil {
			return nil, err
		}
		if len(results) > 1 && results[1].header.TimestampMs <= fromMs {
			return nil, newNotNewestError(results[0].header, fromMs)
		}
		return results, checkStart(results[0].header, fromMs)
	}
	parent := previous[len(previous)-1].header
	results, err := c.fetchPairResults(ctx, e, pair, fmt.Sprintf("from=%d", parent.Round+1)+end, MaxRangeRounds)
	switch {
	case errors.Is(err, errEmptyRange):
		return nil, newUnprovenError(parent, toMs)
	case err != nil:
		return nil, err
	case results[0].header.TimestampMs <= fromMs:
		return nil, newNotNewestError(parent, fromMs)
	}
	return results, markUnverifiable(results[0].header.CheckParent(parent))
}
