package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/internal/failover"
)

const (
	// seriesPageResults take at most half of schema.MaxJSONBytes.
	seriesPageResults = 10_000
	// The API takes a time below minTimeMs for one in seconds, and none above maxTimeMs. No round lies outside of them.
	minTimeMs, maxTimeMs = 1e10 + 1, 1 << 48
)

// newPairWindow normalizes pair, and clamps the end to the times that the API accepts.
func newPairWindow(pair string, from, to time.Time) (pairWindow, error) {
	pair, err := chain.NormalizePair(pair)
	window := pairWindow{pair, from.UnixMilli(), min(to.UnixMilli(), maxTimeMs)}
	if err == nil && (window.fromMs < minTimeMs || window.fromMs >= window.toMs) {
		err = fmt.Errorf("from is %s and to is %s, expected a time after 1970 and a later one",
			formatTime(window.fromMs), formatTime(to.UnixMilli()))
	}
	return window, err
}

// maxRoundDuration is the time after its sample time within which a healthy network publishes a round of any period.
const maxRoundDuration = 5 * time.Second

// rangeEnd is how far the chain is known to reach into a range that ends at some time.
type rangeEnd struct {
	// newest is the newest verified header. isFinal means that no later round can be in the range.
	newest  *chain.Header
	isFinal bool
	// err says why rounds of the range may be missing after newest, or is nil. A reader returns it after the known rounds.
	err error
}

// findRangeEnd is the one rule for the end of a range: it ends without an error only at a later round, or at a current latest round.
// That round is not current if it is stale, or if the range has ended and its next round is overdue.
func (c *Client) findRangeEnd(ctx context.Context, toMs int64) (rangeEnd, error) {
	if newest := &c.trust.GetCheckpoint().Header; toMs <= newest.TimestampMs+1 {
		return rangeEnd{newest, true, nil}, nil
	}
	if _, err := c.readLatestRound(ctx); err != nil {
		return rangeEnd{}, err
	}
	newest, nowMs := &c.trust.GetCheckpoint().Header, c.now().UnixMilli()
	end, dueMs := rangeEnd{newest: newest, isFinal: toMs <= newest.TimestampMs+1}, c.genesis.SampleTimeMs(newest.Round+1)
	switch stale := c.checkAge(newest.Round, c.genesis.QuoteTimeMs(newest)); {
	case end.isFinal:
	case stale != nil:
		end.err = fmt.Errorf("the range may lack rounds after %s: %w", formatTime(newest.TimestampMs), stale)
	case dueMs < toMs && toMs <= nowMs && nowMs-dueMs > maxRoundDuration.Milliseconds():
		end.err = newUnprovenError(newest, toMs-1)
	}
	return end, nil
}

// FindRoundAfter returns the number r for which exactly the published rounds from r on have a header timestamp of at least at.
// If no round has reached at yet, r follows the latest round, and isFinal is false. If that round is also stale, or its successor
// is overdue and at has passed, r comes with an error that matches ErrStale or ErrNotPublished. With any other error, r is 0.
func (c *Client) FindRoundAfter(ctx context.Context, at time.Time) (round uint64, isFinal bool, err error) {
	if at.UnixMilli() < minTimeMs {
		return 1, true, nil
	}
	end, err := c.findRangeEnd(ctx, at.UnixMilli())
	if err != nil {
		return 0, false, err
	}
	if at.UnixMilli() > end.newest.TimestampMs {
		return end.newest.Round + 1, end.isFinal, end.err
	}
	timeMs := at.UnixMilli() - 1
	fetchRange := func(ctx context.Context, e *apiclient.Client, query string) ([]pairResult, error) {
		return c.fetchLinkedPairResults(ctx, e, c.genesis.Committee.Pairs[0], query, 2)
	}
	rounds, err := readRoundsAround(ctx, c, timeMs, fetchRange)
	if errors.Is(err, ErrPruned) {
		// Timestamps increase, so a round at exactly that time needs no predecessor.
		if exact, _ := readRoundsAround(ctx, c, timeMs+1, fetchRange); len(exact) > 0 && exact[0].header.TimestampMs == timeMs+1 {
			return exact[0].header.Round, true, nil
		}
	}
	switch {
	case err != nil:
		return 0, false, err
	case rounds[0].header.TimestampMs > timeMs:
		return 1, true, nil
	}
	return rounds[0].header.Round + 1, true, nil
}

// ReadPriceHistory yields the verified result of pair in every published round whose header timestamp is in [from, to), up to the
// latest round. If rounds may be missing after that one, it ends with the error of FindRoundAfter(to).
// It ends after an error, such as a *TruncatedError of any truncation after its first entry. Its memory does not depend on the range.
func (c *Client) ReadPriceHistory(ctx context.Context, pair string, from, to time.Time) iter.Seq2[HistoryEntry, error] {
	return iterateOneBranch(c, func(yield func(HistoryEntry, error) bool) {
		if _, err := newPairWindow(pair, from, to); err != nil {
			yield(HistoryEntry{}, err)
			return
		}
		end, _, endErr := c.FindRoundAfter(ctx, to)
		first, err := end, endErr
		if end > 0 {
			first, _, err = c.FindRoundAfter(ctx, from)
		}
		if first == 0 {
			yield(HistoryEntry{}, err)
			return
		}
		for entry, err := range c.ReadPriceHistoryByRound(ctx, pair, first, end-1) {
			if err == nil && entry.Round >= end {
				break
			} else if !yield(entry, err) || err != nil {
				return
			}
		}
		if endErr != nil {
			yield(HistoryEntry{}, endErr)
		}
	})
}

// readClaimedRange yields the list that readPages builds from the claims of endpoints, which must reach the given header.
// It ends as findRangeEnd says. With an expired root of trust, which only an unverified list tolerates, that header is the genesis.
func readClaimedRange[T any](
	ctx context.Context, c *Client, window pairWindow, readPages func(newest *chain.Header) iter.Seq2[T, error],
) iter.Seq2[T, error] {
	return iterateOneBranch(c, func(yield func(T, error) bool) {
		end, err := c.findRangeEnd(ctx, window.toMs)
		if errors.Is(err, ErrCheckpointExpired) {
			end, err = rangeEnd{newest: c.genesis.Header()}, nil
		}
		if err != nil {
			yieldError[T](err)(yield)
			return
		}
		for item, err := range readPages(end.newest) {
			if !yield(item, c.explainUnknownPair(ctx, window.pair, err)) || err != nil {
				return
			}
		}
		if end.err != nil {
			yieldError[T](end.err)(yield)
		}
	})
}

// explainUnknownPair replaces an endpoint's unsigned refusal of pair by ErrNotListed, if the committees confirm it.
func (c *Client) explainUnknownPair(ctx context.Context, pair string, refusal error) error {
	if apiclient.GetErrorCode(refusal) != schema.CodeUnknownPair {
		return refusal
	}
	return cmp.Or(c.findNeverListedError(ctx, pair), refusal)
}

// findNeverListedError returns ErrNotListed if the committees show that pair has never been listed, and else nil.
func (c *Client) findNeverListedError(ctx context.Context, pair string) error {
	latest, err := c.readLatestRound(ctx)
	if err == nil {
		_, err = c.getPairPrice(ctx, pair, latest.getPairResult(pair))
	}
	if errors.Is(err, ErrNotListed) && !errors.Is(err, ErrDelisted) {
		return err
	}
	return nil
}

// newShortListError rejects the last page of an endpoint that lags, so that the next one is asked.
func newShortListError(newest *chain.Header) error {
	return fmt.Errorf("the list ends before the verified round %d, which is %w at this endpoint", newest.Round, ErrNotPublished)
}

// ReadPriceHistoryByRound yields the verified results of pair from round first on, up to the first published round that is at least
// last. So the final entry proves any gap at the end. It ends after an error, such as ErrNotPublished.
func (c *Client) ReadPriceHistoryByRound(ctx context.Context, pair string, first, last uint64) iter.Seq2[HistoryEntry, error] {
	if first > last {
		return func(func(HistoryEntry, error) bool) {}
	}
	if err := checkRoundNumber(first); err != nil {
		return yieldError[HistoryEntry](err)
	}
	pair, err := chain.NormalizePair(pair)
	if err != nil {
		return yieldError[HistoryEntry](err)
	}
	return iterateOneBranch(c, iteratePairResults(ctx, c, pair, first, last, c.convertPairResults))
}

// iteratePairResults yields the converted results of a normalized pair, up to the first published round that is at least last.
func iteratePairResults[T any](
	ctx context.Context, c *Client, pair string, first, last uint64, convert func(context.Context, string, []pairResult) []T,
) iter.Seq2[T, error] {
	cursors := pageRange{int64(first), int64(min(last, chain.MaxRound)) + 1, int64(first), MaxRangeRounds}
	return iteratePages(ctx, cursors, func(ctx context.Context, from, to int64) (page[T], error) {
		results, err := c.readPairResults(ctx, pair, uint64(from), int(to-from))
		if err != nil {
			return page[T]{}, err
		}
		if index := slices.IndexFunc(results, func(result pairResult) bool { return int64(result.header.Round) >= to-1 }); index >= 0 {
			results = results[:index+1]
		}
		return page[T]{convert(ctx, pair, results), int64(results[len(results)-1].header.Round) + 1}, nil
	})
}

// ReadUnverifiedPriceHistory is ReadPriceHistory without any proof, so every entry is only the endpoint's claim.
// It omits the rounds that do not list pair.
func (c *Client) ReadUnverifiedPriceHistory(ctx context.Context, pair string, from, to time.Time) iter.Seq2[HistoryEntry, error] {
	window, err := newPairWindow(pair, from, to)
	if err != nil {
		return yieldError[HistoryEntry](err)
	}
	return readClaimedRange(ctx, c, window, func(newest *chain.Header) iter.Seq2[HistoryEntry, error] {
		// A span has slightly fewer periods than a page has results, because timestamps vary.
		cursors := pageRange{window.fromMs, window.toMs, max(window.fromMs, c.genesis.GenesisTimeMs),
			seriesPageResults * c.genesis.PeriodMs * 99 / 100}
		if newest.Round > 0 {
			cursors.end = min(cursors.end, newest.TimestampMs+1)
		}
		return iteratePages(ctx, cursors, func(ctx context.Context, fromMs, toMs int64) (page[HistoryEntry], error) {
			return tryEndpoints(ctx, c, failover.BulkRead, func(ctx context.Context, e *apiclient.Client) (page[HistoryEntry], error) {
				result, err := c.fetchSeries(ctx, e, pairWindow{window.pair, fromMs, toMs})
				if err == nil && result.next == 0 && newest.Round > 0 {
					err = newShortListError(newest)
				}
				return result, err
			})
		})
	})
}

func (c *Client) fetchSeries(ctx context.Context, e *apiclient.Client, window pairWindow) (result page[HistoryEntry], _ error) {
	path := fmt.Sprintf("/v1/series/%s?from_ms=%d&to_ms=%d&limit=%d", window.pair, window.fromMs, window.toMs, seriesPageResults)
	answer, err := apiclient.GetJSON[schema.SeriesPage](ctx, e, path, seriesPageResults)
	if err != nil {
		return result, err
	}
	result.items = make([]HistoryEntry, len(answer.Results))
	nextMs := window.fromMs
	for index := range answer.Results {
		row := &answer.Results[index]
		if row.TimestampMs < nextMs || row.TimestampMs >= window.toMs || row.Round > chain.MaxRound {
			return result, trust.NewUnverifiableError("round %d has timestamp_ms %d, expected %d to %d", row.Round, row.TimestampMs,
				nextMs, window.toMs-1)
		}
		nextMs = row.TimestampMs + 1
		header := &chain.Header{Round: row.Round, TimestampMs: row.TimestampMs}
		claimed := pairResult{header: header, isListed: true, isCertified: row.Status != schema.CodeUnknown}
		if claimed.isCertified {
			if claimed.result, err = row.ToResult(); err != nil {
				return result, trust.MarkUnverifiable(err)
			}
		}
		price, reason := c.convertPairResult(window.pair, claimed)
		result.items[index] = HistoryEntry{row.Round, c.genesis.QuoteTimeMs(header), row.Incarnation, price, reason}
	}
	if result.next = answer.NextFromMs; result.next != 0 && (result.next != nextMs || len(result.items) == 0 || nextMs >= window.toMs) {
		return result, trust.NewUnverifiableError("next_from_ms is %d after %d results", result.next, len(result.items))
	}
	if result.next == 0 && answer.ReachesEnd {
		result.next = window.toMs
	}
	return result, nil
}
