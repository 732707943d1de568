package client

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/internal/candles"
)

// minCandleBatchRounds are read at a time beyond the rounds that were due in a range, whose timestamps can still lie in it.
const minCandleBatchRounds = 32

// iterateVerifiedCandles computes the candles from every round. Where no endpoint has a round, it yields the endpoints' claims
// as incomplete candles, up to the next one that is claimed to be complete.
func (c *Client) iterateVerifiedCandles(ctx context.Context, request candleRequest) iter.Seq2[Candle, error] {
	return func(yield func(Candle, error) bool) {
		rest, isStopped := request, false
		visit := func(candle Candle) bool {
			rest.window.fromMs, isStopped = candle.StartMs+rest.intervalMs, !yield(candle, nil)
			return !isStopped
		}
		err := c.checkHistoryAccess(ctx)
		if err == nil && rest.window.fromMs > rest.newest.TimestampMs {
			err = c.findNeverListedError(ctx, rest.window.pair)
		}
		for err == nil && !isStopped && rest.window.fromMs < min(rest.window.toMs, rest.newest.TimestampMs+1) {
			if err = c.computeCandles(ctx, rest, false, visit); isMissingRound(err) {
				// A page fails as a whole, so the missing round may follow the current candle.
				current := rest
				current.window.toMs = min(rest.window.toMs, rest.window.fromMs+rest.intervalMs)
				err = c.computeCandles(ctx, current, true, visit)
			}
			if isMissingRound(err) {
				err = c.visitIncompleteCandles(ctx, rest, visit)
			}
		}
		if err != nil {
			yield(Candle{}, err)
		}
	}
}

func isMissingRound(err error) bool {
	code := apiclient.GetErrorCode(err)
	return errors.Is(err, ErrPruned) || code == schema.CodeUnavailable || code == schema.CodeSyncing
}

// computeCandles visits the candles of request, whose window must start no later than its newest round.
// With an error, it has visited those that the rounds before the failed read have ended.
// With halvesPages, it halves a page that lacks a round, down to one round, because a page can extend beyond the window.
func (c *Client) computeCandles(ctx context.Context, request candleRequest, halvesPages bool, visit func(Candle) bool) error {
	window, newest := request.window, request.newest
	next, _, err := c.FindRoundAfter(ctx, time.UnixMilli(window.fromMs))
	if err != nil {
		return err
	}
	builder := candles.NewBuilder(c.genesis, window.fromMs, window.toMs, request.intervalMs, func(candle candles.Candle) bool {
		return visit(convertCandle(window.pair, candle))
	})
	keepResults := func(_ context.Context, _ string, results []pairResult) []pairResult { return results }
	for first, maxRoundCount := next, newest.Round; next <= newest.Round; {
		last := min(max(c.genesis.RoundAt(window.toMs)+1, next), newest.Round)
		if next > first {
			last = min(next+minCandleBatchRounds, newest.Round)
		}
		last = min(last, next+maxRoundCount-1)
		for result, err := range iteratePairResults(ctx, c, window.pair, next, last, keepResults) {
			// A hung endpoint would cost a timeout for each half.
			if halvesPages && isMissingRound(err) && !errors.Is(err, context.DeadlineExceeded) && last > next {
				maxRoundCount = min(last-next+1, MaxRangeRounds) / 2
				break
			}
			if err == nil && next == first && result.isCertified && !result.isListed {
				err = c.findNeverListedError(ctx, window.pair)
			}
			if err != nil {
				return err
			}
			header := result.header
			if header.TimestampMs >= window.toMs {
				builder.FinishBefore(header)
				return nil
			}
			builder.AddRound(candles.Round{Round: header.Round, PreviousRound: header.PreviousRound, Incarnation: header.Incarnation,
				TimestampMs: header.TimestampMs, Price: result.result.Price, IsCertified: result.isCertified, IsListed: result.isListed})
			if next = header.Round + 1; builder.IsStopped() {
				return nil
			}
		}
	}
	builder.FinishAtNewest(newest.TimestampMs)
	return nil
}

// visitIncompleteCandles visits the first claimed candle of request, and the incomplete ones that follow it in the same page.
func (c *Client) visitIncompleteCandles(ctx context.Context, request candleRequest, visit func(Candle) bool) error {
	claims, err := c.readCandlePage(ctx, request)
	for index, candle := range claims.items {
		if index > 0 && (candle.IsComplete || candle.StartMs+request.intervalMs > request.newest.TimestampMs) {
			break
		}
		if candle.IsComplete = false; !visit(candle) {
			break
		}
	}
	return err
}

func convertCandle(pair string, candle candles.Candle) Candle {
	convert := func(price candles.RoundPrice) CandlePrice { return CandlePrice{price.Price.Value(), price.Round} }
	return Candle{pair, candle.StartMs, convert(candle.Open), convert(candle.High), convert(candle.Low), convert(candle.Close),
		candle.PricedCount, schema.CandleGaps{NoPrice: candle.UnpricedCount, NotListed: candle.UnlistedCount,
			Skipped: candle.SkippedCount, HasUnknown: candle.HasUnknownRounds}, candle.IsComplete}
}
