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

// averageWindow is the interval [fromMs, toMs) of one pair.
type averageWindow struct {
	pair         string
	fromMs, toMs int64
}

// GetAverage returns the time-weighted average of pair over [from, to), as chain.Averager defines
// it, from the verified result of every round in the window. If prices do not cover all of the
// window, a *GapError carries the average of the covered part and the gaps. It fails with
// ErrNotPublished until a round at or after to exists.
func (c *Client) GetAverage(ctx context.Context, pair string, from, to time.Time) (*chain.Average, error) {
	pair, err := chain.NormalizePair(pair)
	if err := cmp.Or(err, c.checkWindow(to.Sub(from))); err != nil {
		return nil, err
	}

	window := averageWindow{pair, from.UnixMilli(), to.UnixMilli()}
	averager := chain.NewAverager(c.genesis, pair, window.fromMs, window.toMs)
	var last pairResult
	isListed := false
	for !averager.IsComplete() {
		results, err := readHistory(ctx, c, bulkRead, func(ctx context.Context, e *endpoint) ([]pairResult, error) {
			return c.fetchWindowPart(ctx, e, window, last.header)
		})
		if err != nil {
			return nil, err
		}
		for _, result := range results {
			isListedInRound := result.committee.FindPair(pair) >= 0
			averager.AddRound(result.header, result.result.Price, isListedInRound)
			isListed = isListed || isListedInRound
			last = result
		}
	}

	average := averager.ComputeAverage()
	if len(average.Gaps) == 0 {
		return average, nil
	}
	if !isListed {
		c.findDelisting(ctx, last.committee, last.header.Round, pair)
		return nil, fmt.Errorf("%w; %w", &GapError{average}, c.newNotListedError(pair, last.header.Round))
	}
	return nil, &GapError{average}
}

// GetRecentAverage is GetAverage over the window that ends at the latest round's timestamp. It fails
// with a *StaleError if that round is stale when the call returns.
func (c *Client) GetRecentAverage(ctx context.Context, pair string, window time.Duration) (*chain.Average, error) {
	if err := c.checkWindow(window); err != nil {
		return nil, err
	}
	latest, err := c.GetLatestRound(ctx)
	if err != nil {
		return nil, err
	}
	end := time.UnixMilli(latest.Header.TimestampMs)
	average, err := c.GetAverage(ctx, pair, end.Add(-window), end)
	if err != nil && !errors.Is(err, ErrIncomplete) {
		return nil, err
	}
	if err := latest.CheckAge(); err != nil {
		return nil, err
	}
	return average, err
}

func (c *Client) checkWindow(window time.Duration) error {
	if window < time.Millisecond || window/c.genesis.Period() > MaxAverageRounds {
		return fmt.Errorf("the window is %s, expected 1ms to %d periods of %s", window, MaxAverageRounds, c.genesis.Period())
	}
	return nil
}

// fetchWindowPart returns the results after parent, or the first ones if parent is nil, up to the end of
// window or at least MaxRangeRounds. Short pages therefore gain no time, and the next endpoint never
// continues from a first round that no successor has proven to be the window's.
func (c *Client) fetchWindowPart(ctx context.Context, e *endpoint, window averageWindow, parent *chain.Header) ([]pairResult, error) {
	var results []pairResult
	for len(results) < MaxRangeRounds && (parent == nil || parent.TimestampMs < window.toMs) {
		page, err := c.fetchWindowPage(ctx, e, window, parent)
		switch isAfterShortPage := len(results) > 0; {
		// A timeout would earn a longer attempt. An endpoint that catches up may have stored rounds before the window since its last page.
		case isAfterShortPage && (ctx.Err() != nil || err == nil && page[0].header.TimestampMs <= window.fromMs):
			return nil, newUnprovenError(parent, window.toMs)
		case err != nil:
			return nil, err
		}
		for _, result := range page {
			if err := c.checkWindowRound(window, parent, result.header); err != nil {
				return nil, err
			}
			parent = result.header
		}
		results = append(results, page...)
	}
	return results, nil
}

func (c *Client) fetchWindowPage(ctx context.Context, e *endpoint, window averageWindow, parent *chain.Header) ([]pairResult, error) {
	endMs := max(window.toMs-1, 1)
	if parent == nil {
		return c.fetchPairResults(ctx, e, window.pair, fmt.Sprintf("from_ms=%d&to_ms=%d", max(window.fromMs, 1), endMs), MaxRangeRounds)
	}
	page, err := c.fetchPairResults(ctx, e, window.pair, fmt.Sprintf("from=%d&to_ms=%d", parent.Round+1, endMs), MaxRangeRounds)
	switch {
	case errors.Is(err, errEmptyRange):
		return nil, newUnprovenError(parent, window.toMs)
	case err != nil:
		return nil, err
	}
	return page, markUnverifiable(page[0].header.CheckParent(parent))
}

// checkWindowRound checks that header starts window if parent is nil, and else that it lies after that start.
func (c *Client) checkWindowRound(window averageWindow, parent, header *chain.Header) error {
	if err := c.checkTimestamp(header); err != nil {
		return err
	}
	switch {
	case parent == nil:
		return checkStart(header, window.fromMs)
	case header.TimestampMs <= window.fromMs:
		return newNotNewestError(parent, window.fromMs)
	}
	return nil
}
