package relayer

import (
	"context"
	"errors"
	"fmt"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/internal/failover"
	"github.com/pico-markets/oracle/relay/internal/contract"
)

// oracleError marks a failure of the oracle's nodes, as opposed to the EVM node's.
type oracleError struct{ error }

func (e oracleError) Unwrap() error { return e.error }

func markOracleError(err error) error {
	if err == nil {
		return nil
	}
	return oracleError{err}
}

// source returns verified headers with their proofs, which the SDK does not expose. Its errors are oracleErrors.
type source struct {
	*client.Client
	endpoints []*apiclient.Client
}

// provenHeader is a header with its proof in the history of a later one. The proof is nil if the two are the same.
type provenHeader struct {
	*chain.CertifiedHeader
	proof *chain.HistoryProof
}

func newSource(options client.Options) (s *source, err error) {
	s = new(source)
	for _, url := range options.Endpoints {
		endpoint, err := apiclient.New(url, apiclient.Options{Timeout: options.RequestTimeout, HTTPClient: options.HTTPClient})
		if err != nil {
			return nil, err
		}
		s.endpoints = append(s.endpoints, endpoint)
	}
	s.Client, err = client.New(options)
	return s, err
}

// getLatestRound returns the newest round. With a stale one it also returns that error, since its handovers still count.
func (s *source) getLatestRound(ctx context.Context) (*client.Snapshot, error) {
	snapshot, err := s.GetLatestRound(ctx)
	if stale, isStale := errors.AsType[*client.StaleError](err); isStale && !errors.Is(err, client.ErrFork) {
		snapshot = stale.Snapshot
	}
	// A truncation stays unacknowledged, because other readers may share the checkpoint. It stops no latest read.
	return snapshot, markOracleError(err)
}

func (s *source) addCommittee(ctx context.Context, header *chain.CertifiedHeader) (contract.SignedHeader, error) {
	committee, err := s.GetCommittee(ctx, header.CommitteeHash)
	return contract.SignedHeader{CertifiedHeader: header, Committee: committee}, markOracleError(err)
}

// getHandover returns the last header of a committee, in the history of the verified header latest.
func (s *source) getHandover(ctx context.Context, latest *chain.CertifiedHeader, committeeHash chain.Hash) (contract.SignedHeader, error) {
	committee, err := s.GetCommittee(ctx, committeeHash)
	if err != nil {
		return contract.SignedHeader{}, markOracleError(err)
	}
	if latest.CommitteeHash == committeeHash {
		return contract.SignedHeader{CertifiedHeader: latest, Committee: committee}, nil
	}
	handover, err := s.fetchAncestor(ctx, latest, func(ctx context.Context, endpoint *apiclient.Client) (*chain.CertifiedHeader, error) {
		handovers, err := endpoint.GetHandovers(ctx, committeeHash)
		if err != nil {
			return nil, err
		}
		if len(handovers) == 0 || !handovers[0].IsHandover() {
			return nil, fmt.Errorf("%s has no handover of committee %s", endpoint.Name(), committeeHash)
		}
		return &handovers[0], handovers[0].VerifyLink(latest.NetworkID, committee, &handovers[0].Certificate)
	})
	return contract.SignedHeader{CertifiedHeader: handover.CertifiedHeader, Committee: committee}, err
}

// getFirstHeader returns the first header from round on, in the chain of the verified header later, whose round is at least round.
func (s *source) getFirstHeader(ctx context.Context, later *chain.CertifiedHeader, round uint64) (provenHeader, error) {
	if later.PreviousRound < round {
		return provenHeader{CertifiedHeader: later}, nil
	}
	return s.fetchAncestor(ctx, later, func(ctx context.Context, endpoint *apiclient.Client) (*chain.CertifiedHeader, error) {
		header, err := endpoint.GetFirstHeader(ctx, round)
		if err != nil {
			return nil, err
		}
		return header, trust.CheckFirstRound(&header.Header, round)
	})
}

// fetchAncestor returns the first result of fetch that an endpoint proves to be in the history of later.
func (s *source) fetchAncestor(
	ctx context.Context, later *chain.CertifiedHeader, fetch failover.AttemptFunc[*chain.CertifiedHeader],
) (provenHeader, error) {
	ancestor, err := failover.Hedge(ctx, s.endpoints, client.DefaultHedgeDelay,
		func(ctx context.Context, endpoint *apiclient.Client) (ancestor provenHeader, err error) {
			if ancestor.CertifiedHeader, err = fetch(ctx, endpoint); err != nil {
				return ancestor, err
			}
			if ancestor.proof, err = endpoint.GetHistoryProof(ctx, later.HistorySize(), ancestor.HistorySize()); err != nil {
				return ancestor, err
			}
			_, err = later.VerifyAncestor(&ancestor.Header, *ancestor.proof)
			return ancestor, err
		})
	return ancestor, markOracleError(err)
}
