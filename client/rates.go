package client

import (
	"context"
	"fmt"
	"slices"

	"github.com/pico-markets/oracle/chain"
)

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
	return nil, fmt.Errorf("pair %s is %w in round %d, and no one or two listed pairs connect its assets", pair, ErrNotListed, s.Header.Round)
}
