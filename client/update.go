package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/pico-markets/oracle/evm"
)

// GetUpdate is Snapshot.GetUpdate for the newest round. It also fails as GetLatestRound does.
func (c *Client) GetUpdate(ctx context.Context, pairs []string, options evm.Options) (*evm.Update, error) {
	snapshot, err := c.GetLatestRound(ctx)
	if err != nil {
		return nil, err
	}
	return snapshot.GetUpdate(pairs, options)
}

// GetUpdate returns the calldata that proves pairs, listed or delisted, to a contract, whatever the round's age.
// It fails with ErrNotListed for a pair that was never listed, and with evm.ErrFormat1.
func (s *Snapshot) GetUpdate(pairs []string, options evm.Options) (*evm.Update, error) {
	update, err := evm.NewUpdate(s.round, s.Committee, pairs, options)
	if errors.Is(err, evm.ErrUnknownPair) {
		return nil, fmt.Errorf("%w: %w", ErrNotListed, err)
	}
	return update, err
}
