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

// GetRoundAtTime returns the newest round whose header's timestamp is at most at, which its
// successor proves. It fails with ErrBeforeFirstRound, with ErrNotPublished until that successor exists, with an *UnknownError
// if a restart may have dropped that round, and with a *StaleError that carries the round if that was already stale at that time.
func (c *Client) GetRoundAtTime(ctx context.Context, at time.Time) (*Snapshot, error) {
	snapshot, err := readAtTime(ctx, c, at, func(ctx context.Context, e *apiclient.Client, query string) ([]*Snapshot, error) {
		rounds, err := e.GetRounds(ctx, "/v1/rounds?format=binary&limit=2&"+query, 2)
		if err != nil {
			return nil, err
		}
		return c.newSource(e).verifyPastRounds(ctx, rounds)
	})
	if err != nil {
		return nil, err
	}
	if stale := c.checkAgeAt(&snapshot.Header, at); stale != nil {
		stale.Snapshot = snapshot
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
	result, err := readAtTime(ctx, c, at, func(ctx context.Context, e *apiclient.Client, query string) ([]pairResult, error) {
		return c.fetchPairResults(ctx, e, pair, query, 2)
	})
	if err != nil {
		return nil, err
	}
	price, err := c.getPairPrice(ctx, pair, result)
	if stale := c.checkAgeAt(result.header, at); stale != nil {
		stale.Price = price
		return nil, stale
	}
	return price, err
}

func (c *Client) checkAgeAt(header *chain.Header, at time.Time) *StaleError {
	quoteTimeMs := c.genesis.QuoteTimeMs(header)
	if !c.genesis.IsStale(quoteTimeMs, at.UnixMilli()) {
		return nil
	}
	return &StaleError{Round: header.Round, Age: convertMs(at.UnixMilli() - quoteTimeMs)}
}

// rangeFetcher returns the one or two verified rounds that query selects.
type rangeFetcher[T any] = func(ctx context.Context, e *apiclient.Client, query string) ([]T, error)

// readRoundsAround returns the newest round up to timeMs and any successor, or else the first round of the chain.
func readRoundsAround[T verifiedRound](ctx context.Context, c *Client, timeMs int64, fetchRange rangeFetcher[T]) ([]T, error) {
	attempt := func(ctx context.Context, e *apiclient.Client) ([]T, error) {
		rounds, err := fetchRange(ctx, e, fmt.Sprintf("from_ms=%d&to_ms=%[1]d", max(timeMs, 1)))
		if err != nil {
			return nil, err
		}
		switch first, last := rounds[0].getHeader(), rounds[len(rounds)-1].getHeader(); {
		case first.TimestampMs > timeMs:
			return rounds, checkStart(first, timeMs)
		case last.TimestampMs <= timeMs && last != first:
			return nil, newNotNewestError(first, timeMs)
		case last.TimestampMs < timeMs:
			return nil, newUnprovenError(last, timeMs)
		}
		return rounds, nil
	}
	return readHistory(ctx, c, failover.SmallRead, c.genesis.RoundAt(timeMs)+1, attempt)
}

// readAtTime returns the newest round up to at.
func readAtTime[T verifiedRound](ctx context.Context, c *Client, at time.Time, fetchRange rangeFetcher[T]) (zero T, _ error) {
	timeMs := at.UnixMilli()
	rounds, err := readRoundsAround(ctx, c, timeMs, fetchRange)
	if err != nil {
		return zero, err
	}

	first, last := rounds[0].getHeader(), rounds[len(rounds)-1].getHeader()
	gapErr := checkRound(first.Round+1, rounds[len(rounds)-1])
	switch {
	case first.TimestampMs > timeMs:
		return zero, fmt.Errorf("%s is %w, whose timestamp is %s", formatTime(timeMs), ErrBeforeFirstRound, formatTime(first.TimestampMs))
	case !rounds[0].hasCertificate():
		return zero, &UnknownError{Round: first.Round}
	case last.Round > first.Round+1 && timeMs >= first.TimestampMs+c.genesis.PeriodMs && errors.Is(gapErr, ErrUnknown):
		return zero, gapErr
	}
	return rounds[0], nil
}

// checkStart checks that no round before first can have been the newest at timeMs.
func checkStart(first *chain.Header, timeMs int64) error {
	if first.TimestampMs > timeMs && first.PreviousRound != 0 {
		return fmt.Errorf("the round at %s is %w: the answer starts with round %d", formatTime(timeMs), ErrPruned, first.Round)
	}
	return nil
}

func newNotNewestError(header *chain.Header, timeMs int64) error {
	return trust.NewUnverifiableError("round %d is not the newest at %s", header.Round, formatTime(timeMs))
}

func newUnprovenError(last *chain.Header, timeMs int64) error {
	return fmt.Errorf("the first round after %s is %w, so the answer is not final; the newest is round %d at %s",
		formatTime(timeMs), ErrNotPublished, last.Round, formatTime(last.TimestampMs))
}

func formatTime(timeMs int64) string { return time.UnixMilli(timeMs).UTC().Format(time.RFC3339Nano) }

// MaxAverageRounds bounds the window of an average, in periods.
const MaxAverageRounds = 100_000

// maxWindowMoves bounds a recent average on a link that is slower than the chain.
const maxWindowMoves = 3

// pairWindow is the interval [fromMs, toMs) of one pair.
type pairWindow struct {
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

	window := pairWindow{pair, from.UnixMilli(), to.UnixMilli()}
	results, err := readOneBranch(ctx, c, func() ([]pairResult, error) { return c.readWindow(ctx, window, nil) })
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
	return readOneBranch(ctx, c, func() (*chain.Average, error) { return c.readRecentAverage(ctx, pair, duration) })
}

func (c *Client) readRecentAverage(ctx context.Context, pair string, duration time.Duration) (*chain.Average, error) {
	var results []pairResult
	for moveCount := 0; ; moveCount++ {
		latest, err := c.GetLatestRound(ctx)
		if err != nil {
			return nil, err
		}
		window := pairWindow{pair, latest.Header.TimestampMs - duration.Milliseconds(), latest.Header.TimestampMs}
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
func (c *Client) readWindow(ctx context.Context, window pairWindow, results []pairResult) ([]pairResult, error) {
	for pageLimit := c.computePageLimit(); ; {
		var parent *chain.Header
		if len(results) > 0 {
			if parent = results[len(results)-1].header; parent.TimestampMs >= window.toMs {
				return results, nil
			}
			window.fromMs = min(window.fromMs, parent.TimestampMs)
		}
		part, err := readShrinkingPage(ctx, &pageLimit, func(limit int) ([]pairResult, error) {
			attempt := func(ctx context.Context, e *apiclient.Client) ([]pairResult, error) {
				return c.fetchWindowPart(ctx, e, window, parent, limit)
			}
			return readHistory(ctx, c, failover.BulkRead, c.genesis.RoundAt(window.toMs)+1, attempt)
		})
		if err != nil {
			return nil, err
		}
		results = append(results, part...)
	}
}

// computeAverage takes the results of readWindow.
func (c *Client) computeAverage(ctx context.Context, window pairWindow, results []pairResult) (*chain.Average, error) {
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
// window or at least limit. Short pages therefore gain no time, and the next endpoint never
// continues from a first round that no successor has proven to be the window's.
func (c *Client) fetchWindowPart(
	ctx context.Context, e *apiclient.Client, window pairWindow, parent *chain.Header, limit int,
) ([]pairResult, error) {
	var results []pairResult
	for len(results) < limit && (parent == nil || parent.TimestampMs < window.toMs) {
		page, err := c.fetchWindowPage(ctx, e, window, parent, limit)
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
	ctx context.Context, e *apiclient.Client, window pairWindow, parent *chain.Header, limit int,
) ([]pairResult, error) {
	endMs := max(window.toMs-1, 1)
	if parent == nil {
		return c.fetchPairResults(ctx, e, window.pair, fmt.Sprintf("from_ms=%d&to_ms=%d", max(window.fromMs, 1), endMs), limit)
	}
	page, err := c.fetchPairResults(ctx, e, window.pair, fmt.Sprintf("from=%d&to_ms=%d", parent.Round+1, endMs), limit)
	switch {
	case errors.Is(err, apiclient.ErrEmptyRange):
		return nil, newUnprovenError(parent, window.toMs)
	case err != nil:
		return nil, err
	}
	return page, trust.MarkUnverifiable(page[0].header.CheckParent(parent))
}

// checkWindowRound checks that header starts window if parent is nil, and else that it lies after that start.
func checkWindowRound(window pairWindow, parent, header *chain.Header) error {
	switch {
	case parent == nil:
		return checkStart(header, window.fromMs)
	case header.TimestampMs <= window.fromMs:
		return newNotNewestError(parent, window.fromMs)
	}
	return nil
}
