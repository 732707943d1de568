package client

import (
	"context"

	"github.com/pico-markets/oracle/chain"
)

// GetPrice returns the price of pair in the newest round, never one older than the client had seen
// before the call. It fails with a *StaleError, or else a *NoPriceError, ErrDelisted or ErrNotListed.
func (c *Client) GetPrice(ctx context.Context, pair string) (*Price, error) {
	pair, err := chain.NormalizePair(pair)
	if err != nil {
		return nil, err
	}
	snapshot, err := c.readLatestRound(ctx)
	if err != nil {
		return nil, err
	}
	c.findDelisting(ctx, snapshot.Committee, snapshot.Header.Round, pair)
	return snapshot.GetPrice(pair)
}

// GetPriceAt returns the price of pair in a past round, whatever its age. It fails with a
// *NoPriceError, a *SkippedError, ErrNotPublished, ErrDelisted or ErrNotListed.
func (c *Client) GetPriceAt(ctx context.Context, pair string, round uint64) (*Price, error) {
	pair, err := chain.NormalizePair(pair)
	if err != nil {
		return nil, err
	}
	snapshot, err := c.GetRound(ctx, round)
	if err != nil {
		return nil, err
	}
	c.findDelisting(ctx, snapshot.Committee, snapshot.Header.Round, pair)
	return snapshot.GetHistoricalPrice(pair)
}
