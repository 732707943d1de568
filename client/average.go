package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/internal/failover"
)

// MaxAverageRounds bounds the window of an average, in periods.
const MaxAverageRounds = 100_000

// maxWindowMoves bounds a recent average on a link that is slower than the chain.
const maxWindowMoves = 3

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
	results, err := c.readWindow(ctx, window, nil)
	if err != nil {
		return nil, err
	}
	return c.computeAverage(ctx, window, results)
}

// GetRecentAverage is GetAverage over the window that ends at the latest round's timestamp. If newer rounds appear during a
// long download, the window moves on. It fails with a *StaleError if its last round is stale when the call returns.
func (c *Client) GetRecentAverage(ctx context.Context, pair string, duration time.Duration) (*chain.Average, error) {
	pair, err := chain.NormalizePair(pair)
	if err := cmp.Or(err, c.checkWindow(duration)); err != nil {
		return nil, err
	}
	var results []pairResult
	for moveCount := 0; ; moveCount++ {
		latest, err := c.GetLatestRound(ctx)
		if err != nil {
			return nil, err
		}
		window := averageWindow{pair, latest.Header.TimestampMs - duration.Milliseconds(), latest.Header.TimestampMs}
		if results, err = c.readWindow(ctx, window, results); err != nil {
			return nil, err
		}
		average, err := c.computeAverage(ctx, window, results)
		if stale := latest.CheckAge(); stale == nil {
			return average, err
		} else if moveCount == maxWindowMoves {
			return nil, stale
		}
	}
}

// readWindow extends results, which may be empty or start before window, to the first round at or after its end.
func (c *Client) readWindow(ctx context.Context, window averageWindow, results []pairResult) ([]pairResult, error) {
	for {
		var parent *chain.Header
		if len(results) > 0 {
			if parent = results[len(results)-1].header; parent.TimestampMs >= window.toMs {
				return results, nil
			}
			window.fromMs = min(window.fromMs, parent.TimestampMs)
		}
		attempt := func(ctx context.Context, e *apiclient.Client) ([]pairResult, error) {
			return c.fetchWindowPart(ctx, e, window, parent)
		}
		part, err := readHistory(ctx, c, failover.BulkRead, c.genesis.RoundAt(window.toMs)+1, attempt)
		if err != nil {
			return nil, err
		}
		results = append(results, part...)
	}
}

// computeAverage takes the results of readWindow.
func (c *Client) computeAverage(ctx context.Context, window averageWindow, results []pairResult) (*chain.Average, error) {
	averager := chain.NewAverager(c.genesis, window.pair, window.fromMs, window.toMs)
	for _, result := range results {
		if result.isCertified {
			averager.AddRound(result.header, result.result.Price, result.isListed)
		} else {
			averager.AddUncertifiedRound(result.header)
		}
	}
	average := averager.ComputeAverage()
	if len(average.Gaps) == 0 {
		return average, nil
	}
	if !slices.ContainsFunc(results, func(result pairResult) bool { return result.isListed }) {
		_, reason := c.getPairPrice(ctx, window.pair, results[len(results)-1])
		return nil, fmt.Errorf("%w; %w", &GapError{average}, reason)
	}
	return nil, &GapError{average}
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
func (c *Client) fetchWindowPart(
	ctx context.Context, e *apiclient.Client, window averageWindow, parent *chain.Header,
) ([]pairResult, error) {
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
			if err := checkWindowRound(window, parent, result.header); err != nil {
				return nil, err
			}
			parent = result.header
		}
		results = append(results, page...)
	}
	return results, nil
}

func (c *Client) fetchWindowPage(
	ctx context.Context, e *apiclient.Client, window averageWindow, parent *chain.Header,
) ([]pairResult, error) {
	endMs := max(window.toMs-1, 1)
	if parent == nil {
		return c.fetchPairResults(ctx, e, window.pair, fmt.Sprintf("from_ms=%d&to_ms=%d", max(window.fromMs, 1), endMs), MaxRangeRounds)
	}
	page, err := c.fetchPairResults(ctx, e, window.pair, fmt.Sprintf("from=%d&to_ms=%d", parent.Round+1, endMs), MaxRangeRounds)
	switch {
	case errors.Is(err, apiclient.ErrEmptyRange):
		return nil, newUnprovenError(parent, window.toMs)
	case err != nil:
		return nil, err
	}
	return page, trust.MarkUnverifiable(page[0].header.CheckParent(parent))
}

// checkWindowRound checks that header starts window if parent is nil, and else that it lies after that start.
func checkWindowRound(window averageWindow, parent, header *chain.Header) error {
	switch {
	case parent == nil:
		return checkStart(header, window.fromMs)
	case header.TimestampMs <= window.fromMs:
		return newNotNewestError(parent, window.fromMs)
	}
	return nil
}
