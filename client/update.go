package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/evm"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/internal/failover"
)

// GetUpdate is Snapshot.GetUpdate for the newest round. It also fails as GetLatestRound does.
func (c *Client) GetUpdate(ctx context.Context, pairs []string, options evm.Options) (*evm.Update, error) {
	snapshot, err := c.GetLatestRound(ctx)
	if err != nil {
		return nil, err
	}
	return snapshot.GetUpdate(ctx, pairs, options)
}

// GetUpdate returns the calldata that proves pairs, listed or delisted, to a contract, whatever the round's age.
// It fails with ErrNotListed for a pair that was never listed, and with evm.ErrFormat1.
func (s *Snapshot) GetUpdate(ctx context.Context, pairs []string, options evm.Options) (*evm.Update, error) {
	round, err := s.getCertifiedRound(ctx)
	if err != nil {
		return nil, err
	}
	update, err := evm.NewUpdate(round, s.Committee, pairs, options)
	if errors.Is(err, evm.ErrUnknownPair) {
		return nil, fmt.Errorf("%w: %w", ErrNotListed, err)
	}
	return update, err
}

// getCertifiedRound returns the round with a valid certificate. That of a snapshot is unchecked if a later header has proven it.
func (s *Snapshot) getCertifiedRound(ctx context.Context) (*chain.Round, error) {
	checkCertificate := func(certificate *chain.Certificate) error {
		return trust.MarkUnverifiable(s.Header.Verify(s.Header.NetworkID, s.Committee, certificate))
	}
	if checkCertificate(&s.round.Certificate) == nil {
		return s.round, nil
	}
	return failover.TryEndpoints(ctx, s.client.pool, failover.SmallRead, func(ctx context.Context, e *apiclient.Client) (*chain.Round, error) {
		header, err := e.GetFirstHeader(ctx, s.Header.Round)
		if err != nil {
			return nil, err
		}
		round := *s.round
		round.Certificate = header.Certificate
		return &round, checkCertificate(&round.Certificate)
	})
}
