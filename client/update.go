package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/evm"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/internal/latevotes"
)

// GetUpdate is Snapshot.GetUpdate for the newest round, with the late votes. It also fails as GetLatestRound does.
func (c *Client) GetUpdate(ctx context.Context, pairs []string, options evm.Options) (*evm.Update, error) {
	snapshot, err := c.GetLatestRound(ctx)
	if err != nil {
		return nil, err
	}
	// An endpoint that does not answer must not make the round stale.
	remainingMs := snapshot.TimestampMs() + c.genesis.MaxPriceAgeMs() - c.now().UnixMilli()
	ctx, cancel := context.WithTimeout(ctx, convertMs(remainingMs/2))
	defer cancel()
	if snapshot, err = requireFresh(snapshot.FetchLateVotes(ctx), nil); err != nil {
		return nil, err
	}
	return snapshot.GetUpdate(pairs, options)
}

// FetchLateVotes returns the same round with the verified certificate that has the most signers, which makes GetUpdate cheaper in gas.
// It takes at most 2 s. If no endpoint has late votes, or ctx ends, the certificate stays the same.
func (s *Snapshot) FetchLateVotes(ctx context.Context) *Snapshot {
	round := *s.round
	round.Certificate = s.client.FetchCertificate(ctx, &s.Header, s.Committee, s.Certificate)
	return s.client.newSnapshot(&round, s.hash, s.Committee)
}

// FetchCertificate is Snapshot.FetchLateVotes for a verified header of committee, such as a handover, and its verified certificate.
func (c *Client) FetchCertificate(
	ctx context.Context, header *chain.Header, committee *chain.Committee, certificate chain.Certificate,
) chain.Certificate {
	endpoints, _ := c.pool.OrderEndpoints()
	request := latevotes.Request{Header: header, Committee: committee, Certificate: certificate}
	return latevotes.Fetch(ctx, request, latevotes.ClientTimeout, endpoints[:min(len(endpoints), latevotes.SourceCount)],
		func(ctx context.Context, e *apiclient.Client) (*chain.Certificate, error) {
			return e.GetCertificate(ctx, header.Round)
		})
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
