package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/internal/failover"
)

var errNoProof = errors.New("no endpoint proves the answer")

// source supplies the proofs for one endpoint's answers to one verifier.
type source struct {
	*apiclient.Client
	client   *Client
	verifier *trust.Verifier
}

// proofFetches are shared, because all subscriptions of a client need the same proofs at the same instant, as at a handover.
type proofFetches struct {
	committees      failover.SharedFetches[proofKey, *chain.Committee]
	handovers       failover.SharedFetches[proofKey, []chain.CertifiedHeader]
	paths           failover.SharedFetches[proofKey, *chain.HistoryProof]
	rechecks, forks failover.SharedFetches[*apiclient.Client, struct{}]
}

type proofKey struct {
	endpoint *apiclient.Client
	hash     chain.Hash
	index    uint64
}

func (c *Client) newSource(e *apiclient.Client) source { return source{e, c, c.trust} }

func (s source) GetCommittee(ctx context.Context, hash chain.Hash) (*chain.Committee, error) {
	fetch := func(ctx context.Context) (*chain.Committee, error) { return s.Client.GetCommittee(ctx, hash) }
	return s.client.proofs.committees.ShareFetch(ctx, proofKey{s.Client, hash, 0}, fetch)
}

func (s source) GetHandovers(ctx context.Context, hash chain.Hash) ([]chain.CertifiedHeader, error) {
	fetch := func(ctx context.Context) ([]chain.CertifiedHeader, error) { return s.Client.GetHandovers(ctx, hash) }
	return s.client.proofs.handovers.ShareFetch(ctx, proofKey{s.Client, hash, 0}, fetch)
}

// FindHistoryProof also asks the other endpoints, because one that lags or is backfilling lacks some trees.
func (s source) FindHistoryProof(ctx context.Context, later *chain.Header, index uint64) (*chain.HistoryProof, error) {
	c := s.client
	fetchProof := func(ctx context.Context, e *apiclient.Client) (*chain.HistoryProof, error) {
		if e != s.Client {
			// A hung endpoint must not use up the attempt of one that answers.
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, c.options.RequestTimeout/2)
			defer cancel()
		}
		proof, err := e.GetHistoryProof(ctx, later.HistorySize(), index)
		if err != nil {
			// The refusal's own class, such as ErrNotPublished, would describe the caller's round.
			return nil, fmt.Errorf("%w: %s has no proof of leaf %d: %s", ErrUnavailable, e.Name(), index, err.Error())
		}
		return proof, trust.MarkUnverifiable(later.VerifyLeaf(index, *proof))
	}
	key := proofKey{s.Client, later.Hash(), index}
	proof, err := c.proofs.paths.ShareFetch(ctx, key, func(ctx context.Context) (*chain.HistoryProof, error) {
		return failover.Hedge(ctx, append([]*apiclient.Client{s.Client}, s.listOtherEndpoints()...), c.options.HedgeDelay, fetchProof)
	})
	if err != nil {
		return nil, fmt.Errorf("%w in the history of round %d: %w", errNoProof, later.Round, err)
	}
	return proof, nil
}

func (s source) listOtherEndpoints() []*apiclient.Client {
	endpoints, _ := s.client.pool.OrderEndpoints()
	return slices.DeleteFunc(slices.Clone(endpoints), func(e *apiclient.Client) bool { return e == s.Client })
}

// verifyHeaders is trust.Verifier.VerifyHeaders, and passes what it has proven on to the client.
func (s source) verifyHeaders(ctx context.Context, headers []*chain.CertifiedHeader, attachments trust.Attachments) ([]bool, error) {
	isCertified, err := s.verifier.VerifyHeaders(ctx, s, headers, attachments)
	if err == nil {
		s.client.recordArrival(headers[len(headers)-1].Round)
	}
	s.client.reportTruncation()
	return isCertified, err
}

// tryEndpoints is failover.TryEndpoints, and keeps the client and its files in step.
func tryEndpoints[T any](ctx context.Context, c *Client, kind failover.ReadKind, attempt failover.AttemptFunc[T]) (T, error) {
	c.loadForkIfDue(ctx)
	defer c.saver.saveIfDue(ctx)
	return failover.TryEndpoints(ctx, c.pool, kind, attempt)
}
