package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/failover"
)

// GetPrice returns the firm price of pair in the newest round, never one older than the client had seen
// before the call. It fails with a *StaleError, or else a *NoPriceError, ErrDelisted or ErrNotListed.
func (c *Client) GetPrice(ctx context.Context, pair string) (*Price, error) {
	return readLatestValue(ctx, c, pair, (*Snapshot).GetPrice)
}

// GetPriceWithin is Snapshot.GetPriceWithin for the newest round.
func (c *Client) GetPriceWithin(ctx context.Context, pair string, toleranceBps int, maxEvidenceAge time.Duration) (*Price, error) {
	return readLatestValue(ctx, c, pair, func(s *Snapshot, pair string) (*Price, error) {
		return s.GetPriceWithin(pair, toleranceBps, maxEvidenceAge)
	})
}

// GetResult is Snapshot.GetResult for the newest round.
func (c *Client) GetResult(ctx context.Context, pair string) (*Result, error) {
	return readLatestValue(ctx, c, pair, (*Snapshot).GetResult)
}

// readLatestValue calls getValue with the latest round, which then tells whether pair is delisted.
func readLatestValue[T any](ctx context.Context, c *Client, pair string, getValue func(*Snapshot, string) (*T, error)) (*T, error) {
	pair, err := chain.NormalizePair(pair)
	if err != nil {
		return nil, err
	}
	snapshot, err := c.readLatestRound(ctx)
	if err != nil {
		return nil, err
	}
	value, err := getValue(snapshot, pair)
	if errors.Is(err, ErrNotListed) && !errors.Is(err, ErrDelisted) {
		c.waitForFormat1Listing(ctx, pair)
		return getValue(snapshot, pair)
	}
	return value, err
}

// GetPriceAt returns the price of pair in a past round, whatever its age. It fails with a
// *NoPriceError, a *SkippedError, an *UnknownError, ErrNotPublished, ErrDelisted or ErrNotListed.
func (c *Client) GetPriceAt(ctx context.Context, pair string, round uint64) (*Price, error) {
	pair, err := chain.NormalizePair(pair)
	if err := cmp.Or(err, checkRoundNumber(round)); err != nil {
		return nil, err
	}
	key := pairRound{pair, round}
	result, isCached := c.getCachedResult(key)
	if isCached {
		err = c.checkHistoryAccess(ctx)
	} else {
		result, err = c.pairReads.ShareOrRepeatFetch(ctx, key, isFinalAnswer, func(ctx context.Context) (pairResult, error) {
			return readHistory(ctx, c, failover.SmallRead, round, c.newPairRoundAttempt(key))
		})
	}
	if err == nil {
		err = checkRound(round, result)
	}
	if err != nil {
		return nil, err
	}
	return c.getPairPrice(ctx, pair, result)
}

// Rate is a price that is derived from one or two pairs of one round.
type Rate struct {
	chain.Rate
	Round       uint64 `json:"round"`
	TimestampMs int64  `json:"timestamp_ms"`
}

// GetRate returns the rate of pair in the newest round. It fails as Snapshot.GetRate does.
func (c *Client) GetRate(ctx context.Context, pair string) (*Rate, error) {
	return readLatestValue(ctx, c, pair, (*Snapshot).GetRate)
}

// GetRate returns the current rate of pair. It fails as CheckAge does, or else as GetHistoricalRate.
func (s *Snapshot) GetRate(pair string) (*Rate, error) {
	rate, err := s.GetHistoricalRate(pair)
	if err := s.checkFreshRead(err); err != nil {
		return nil, err
	}
	return rate, nil
}

// GetHistoricalRate returns the rate of pair, such as ETH-BTC from ETH-USD and BTC-USD, whatever the
// round's age. It fails with the *NoPriceError of a leg, or ErrNotListed if there is no route.
func (s *Snapshot) GetHistoricalRate(pair string) (rate *Rate, err error) {
	rate, isCached := s.rates.get(pair)
	if !isCached {
		rate, err = s.computeRate(pair)
		if err != nil {
			return nil, err
		}
		s.rates.add(pair, rate)
	}
	rate = new(*rate)
	rate.Legs = slices.Clone(rate.Legs)
	return rate, nil
}

func (s *Snapshot) computeRate(spelling string) (*Rate, error) {
	pair, err := chain.NormalizePair(spelling)
	if err != nil {
		return nil, err
	}
	switch rate, unpricedPair := s.Committee.ComputeRate(s.round.Results, pair); {
	case rate != nil:
		return &Rate{*rate, s.Header.Round, s.TimestampMs()}, nil
	case unpricedPair != "":
		_, err := s.GetHistoricalPrice(unpricedPair)
		return nil, err
	}
	return nil, fmt.Errorf("pair %s is %w in round %d, and no one or two listed pairs connect its assets", pair, ErrNotListed,
		s.Header.Round)
}
