package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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
	if err := cmp.Or(err, checkRoundNumber(round), c.checkHistoryAccess(ctx)); err != nil {
		return nil, err
	}
	if snapshot := c.getCachedRound(round); snapshot != nil && snapshot.Committee.FindPair(pair) >= 0 {
		return snapshot.GetHistoricalPrice(pair)
	}
	key := pairRound{pair, round}
	result, isCached := c.getCachedResult(key)
	if !isCached {
		result, err = c.pairReads.ShareOrRepeatFetch(ctx, key, isFinalAnswer, func(ctx context.Context) (pairResult, error) {
			return fetchHistory(ctx, c, failover.SmallRead, round, c.newPairRoundAttempt(key))
		})
	}
	if err != nil {
		return nil, err
	}
	if result.header.Round != round {
		return nil, newGapError(round, result.header, result.isCertified)
	}
	return c.getPairPrice(ctx, pair, result)
}

// GetTotalWeight returns the total weight of the committee that certified price, which the client has returned.
// If price.TotalWeight is 0, it downloads that committee.
func (c *Client) GetTotalWeight(ctx context.Context, price *Price) (uint64, error) {
	checkpoint := c.trust.GetCheckpoint()
	if price.Round > checkpoint.Header.Round {
		return 0, fmt.Errorf("price.Round is %d, expected at most the newest verified round %d", price.Round, checkpoint.Header.Round)
	}
	committee, err := c.GetCommittee(ctx, checkpoint.FindTerm(price.Round).CommitteeHash)
	if err != nil {
		return 0, err
	}
	return committee.TotalWeight(), nil
}
