package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/internal/failover"
)

const (
	// provenPageCandles need up to four proofs each, which one endpoint must serve within a RequestTimeout.
	provenPageCandles = 16
	// maxConcurrentProofs leaves most of an endpoint's connections to other reads.
	maxConcurrentProofs = 4
)

// CandlePrice is a firm price, and the round that certifies it.
type CandlePrice struct {
	Price chain.Decimal `json:"price"`
	Round uint64        `json:"round"`
}

// Candle summarizes the firm prices of the rounds whose header timestamps are in one interval. Without any, its four prices are zero.
type Candle struct {
	Pair    string      `json:"pair"`
	StartMs int64       `json:"start_ms"`
	Open    CandlePrice `json:"open,omitzero"`
	High    CandlePrice `json:"high,omitzero"`
	Low     CandlePrice `json:"low,omitzero"`
	Close   CandlePrice `json:"close,omitzero"`
	// PricedCount and Gaps count the rounds of the interval.
	PricedCount uint64            `json:"priced_count"`
	Gaps        schema.CandleGaps `json:"gaps,omitzero"`
	// IsComplete is false while the interval is open, or if every endpoint lacks some of its rounds or certificates.
	IsComplete bool `json:"complete"`
}

// CandleQuery selects the candles of one pair for each Interval from From on. The last one ends at To, or holds the newest round.
type CandleQuery struct {
	Pair     string
	From, To time.Time
	// Interval is a whole number of milliseconds, up to 31 days.
	Interval time.Duration
}

// ReadCandles yields candles in order, and ends as ReadPriceHistory does.
// It computes each candle from the verified result of every round, so it takes as long as that method. If no endpoint has all rounds of
// an interval, the candle is not complete, and is an endpoint's claim, of which only the four prices and their rounds are verified.
func (c *Client) ReadCandles(ctx context.Context, query CandleQuery) iter.Seq2[Candle, error] {
	return c.readCandles(ctx, query, true)
}

// ReadUnverifiedCandles is ReadCandles without any proof, and so needs one request for thousands of candles.
func (c *Client) ReadUnverifiedCandles(ctx context.Context, query CandleQuery) iter.Seq2[Candle, error] {
	return c.readCandles(ctx, query, false)
}

func (c *Client) readCandles(ctx context.Context, query CandleQuery, needsProofs bool) iter.Seq2[Candle, error] {
	window, err := newPairWindow(query.Pair, query.From, query.To)
	intervalMs := query.Interval.Milliseconds()
	if err == nil && (intervalMs < 1 || intervalMs > schema.MaxCandleIntervalMs || query.Interval%time.Millisecond != 0) {
		err = fmt.Errorf("the interval is %s, expected whole milliseconds from 1ms to 31 days", query.Interval)
	}
	if err != nil {
		return yieldError[Candle](err)
	}
	return readClaimedRange(ctx, c, window, func(newest *chain.Header) iter.Seq2[Candle, error] {
		if needsProofs {
			return c.iterateVerifiedCandles(ctx, candleRequest{window, intervalMs, true, newest})
		}
		cursors := pageRange{first: window.fromMs, end: window.toMs}
		return iteratePages(ctx, cursors, func(ctx context.Context, fromMs, _ int64) (page[Candle], error) {
			return c.readCandlePage(ctx, candleRequest{pairWindow{window.pair, fromMs, window.toMs}, intervalMs, false, newest})
		})
	})
}

// candleRequest selects one page. An endpoint must have the rounds up to newest.
type candleRequest struct {
	window      pairWindow
	intervalMs  int64
	needsProofs bool
	newest      *chain.Header
}

// countCompletePrefix returns the number of candles before the first that is incomplete although its interval has closed.
func (r candleRequest) countCompletePrefix(candles []Candle) int {
	for index, candle := range candles {
		if !candle.IsComplete && min(candle.StartMs+r.intervalMs, r.window.toMs) <= r.newest.TimestampMs+1 {
			return index
		}
	}
	return len(candles)
}

// mergeCandlePages takes two pages with the same start, and returns the fuller candle of each interval that both have.
func mergeCandlePages(shorter, longer page[Candle]) page[Candle] {
	if len(shorter.items) > len(longer.items) {
		shorter, longer = longer, shorter
	}
	countRounds := func(candle Candle) uint64 { return candle.PricedCount + candle.Gaps.NoPrice + candle.Gaps.NotListed }
	for index, own := range shorter.items {
		if other := longer.items[index]; !own.IsComplete && (other.IsComplete || countRounds(other) > countRounds(own)) {
			shorter.items[index] = other
		}
	}
	return shorter
}

// readCandlePage returns an incomplete candle of a closed interval only if no endpoint supplies a complete one
// within half a RequestTimeout after it.
func (c *Client) readCandlePage(ctx context.Context, request candleRequest) (result page[Candle], err error) {
	var best page[Candle] // Only a bulk read writes it, whose attempts never overlap.
	searchCtx, endSearch := context.WithCancel(ctx)
	defer endSearch()
	attempt := func(ctx context.Context, e *apiclient.Client) (page[Candle], error) {
		answer, err := c.fetchCandles(ctx, e, request)
		if err != nil || len(c.pool.Endpoints) == 1 {
			return answer, err
		}
		switch count := request.countCompletePrefix(answer.items); {
		case count == len(answer.items):
			return answer, nil
		case count > 0:
			return page[Candle]{answer.items[:count], answer.items[count].StartMs}, nil
		case best.items == nil:
			best = answer
			time.AfterFunc(c.options.RequestTimeout/2, endSearch)
		default:
			best = mergeCandlePages(best, answer)
		}
		return answer, fmt.Errorf("the candle at %s is %w", formatTime(request.window.fromMs), ErrIncomplete)
	}
	if window := request.window; request.needsProofs {
		lastRound := c.genesis.RoundAt(min(window.toMs, window.fromMs+provenPageCandles*request.intervalMs))
		result, err = readHistory(searchCtx, c, failover.BulkRead, lastRound, attempt)
	} else {
		result, err = tryEndpoints(searchCtx, c, failover.BulkRead, attempt)
	}
	if err == nil || best.items == nil || errors.Is(err, ErrFork) || errors.Is(err, ErrTruncated) || ctx.Err() != nil {
		return result, err
	}
	return best, nil
}

func (c *Client) fetchCandles(ctx context.Context, e *apiclient.Client, request candleRequest) (result page[Candle], _ error) {
	window, intervalMs, needsProofs := request.window, request.intervalMs, request.needsProofs
	limit := schema.MaxCandles
	if needsProofs {
		limit = provenPageCandles
	}
	path := fmt.Sprintf("/v1/candles/%s?from_ms=%d&to_ms=%d&interval_ms=%d&limit=%d",
		window.pair, window.fromMs, window.toMs, intervalMs, limit)
	answer, err := apiclient.GetJSON[schema.CandlePage](ctx, e, path, limit)
	if err != nil {
		return result, err
	}
	endMs := window.fromMs + int64(len(answer.Candles))*intervalMs
	if answer.NextFromMs != 0 && (answer.NextFromMs != endMs || len(answer.Candles) == 0 || endMs >= window.toMs) {
		return result, trust.NewUnverifiableError("next_from_ms is %d after %d candles", answer.NextFromMs, len(answer.Candles))
	}
	result.next = answer.NextFromMs
	for index, candle := range answer.Candles {
		if err := checkCandle(&candle, window.fromMs+int64(index)*intervalMs, window.toMs); err != nil {
			return result, err
		}
		convert := func(price schema.CandlePrice) CandlePrice { return CandlePrice{price.Price.Value(), price.Round} }
		result.items = append(result.items, Candle{window.pair, candle.StartMs, convert(candle.Open), convert(candle.High),
			convert(candle.Low), convert(candle.Close), candle.PricedCount, candle.Gaps, candle.IsComplete})
	}
	// The last candle of a current endpoint holds the newest round, or the range ends before that.
	if newest := request.newest; answer.NextFromMs == 0 && newest.Round > 0 && (endMs <= min(newest.TimestampMs, window.toMs-1) ||
		window.toMs <= newest.TimestampMs+1 && !answer.ReachesEnd) {
		return result, newShortListError(newest)
	}
	if !needsProofs {
		return result, nil
	}
	return result, c.proveCandles(ctx, e, window, intervalMs, answer.Candles)
}

// checkCandle checks that candle starts at startMs, before toMs, and that its four prices can be those of one interval.
func checkCandle(candle *schema.Candle, startMs, toMs int64) error {
	if candle.StartMs != startMs || startMs >= toMs {
		return trust.NewUnverifiableError("candle has start_ms %d, expected %d and below %d", candle.StartMs, startMs, toMs)
	}
	for _, price := range candle.ListPrices() {
		isPriced := candle.PricedCount > 0
		if (price.Price != chain.NoPrice) != isPriced || (price.Round != 0) != isPriced || price.Round > chain.MaxRound ||
			price.Price < candle.Low.Price || price.Price > candle.High.Price ||
			price.Round < candle.Open.Round || price.Round > candle.Close.Round {
			return trust.NewUnverifiableError("the prices, rounds and priced_count of the candle at %s contradict each other",
				formatTime(startMs))
		}
	}
	return nil
}

// proveCandles fetches the round of each price from e, so that a forged candle counts as a failure of e.
func (c *Client) proveCandles(
	ctx context.Context, e *apiclient.Client, window pairWindow, intervalMs int64, candles []schema.Candle,
) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentProofs)
	for _, candle := range candles {
		endMs, isRequested := min(candle.StartMs+intervalMs, window.toMs), map[schema.CandlePrice]bool{{}: true}
		for _, price := range candle.ListPrices() {
			if isRequested[price] {
				continue
			}
			isRequested[price] = true
			group.Go(func() error {
				results, err := c.fetchPairRange(ctx, e, window.pair, price.Round, 1)
				if err != nil {
					return err
				}
				if proven, header := results[0], results[0].header; header.Round != price.Round || proven.result.Price != price.Price ||
					header.TimestampMs < candle.StartMs || header.TimestampMs >= endMs {
					return trust.NewUnverifiableError("round %d does not certify price %s of %s in the candle at %s",
						price.Round, price.Price, window.pair, formatTime(candle.StartMs))
				}
				return nil
			})
		}
	}
	return group.Wait()
}
