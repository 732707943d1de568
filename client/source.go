package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/pico-markets/oracle/api/schema"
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
	// isExternal is set if the answer has come from a file or the caller, and not from this endpoint.
	isExternal bool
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

func (c *Client) newSource(e *apiclient.Client) source { return source{e, c, c.trust, false} }

func (s source) replaceEndpoint(e *apiclient.Client) source {
	return source{e, s.client, s.verifier, false}
}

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
	s.client.reportTruncations()
	return isCertified, err
}

// tryEndpoints is failover.TryEndpoints, and keeps the client and its files in step.
func tryEndpoints[T any](ctx context.Context, c *Client, kind failover.ReadKind, attempt failover.AttemptFunc[T]) (T, error) {
	c.loadSharedStateIfDue(ctx)
	defer c.saver.saveIfDue(ctx)
	return failover.TryEndpoints(ctx, c.pool, kind, attempt)
}

// maxSharedBatchRounds is the largest batch that is verified round by round, through the cache that
// all subscriptions of a client share. A larger one is catch-up, for which a batched pairing is faster.
const maxSharedBatchRounds = 8

// verifiedRound is a *Snapshot or a pairResult.
type verifiedRound interface {
	getHeader() *chain.Header
	// hasCertificate is false for the base of a restart without its own certificate.
	hasCertificate() bool
}

func (s *Snapshot) getHeader() *chain.Header  { return &s.Header }
func (s *Snapshot) hasCertificate() bool      { return s.round.IsCertified() }
func (r pairResult) getHeader() *chain.Header { return r.header }
func (r pairResult) hasCertificate() bool     { return r.isCertified }

// verifyRounds checks that the one or more rounds are consecutive rounds of the trusted chain, with valid results and certificates.
// The result includes any base of a restart that has no certificate of its own, which the caller must not expose.
func (s source) verifyRounds(ctx context.Context, rounds []*chain.Round, window *chain.HistoryWindow) ([]*Snapshot, error) {
	headers := make([]*chain.CertifiedHeader, len(rounds))
	for index, round := range rounds {
		headers[index] = new(chain.NewCertifiedHeader(round))
	}
	if _, err := s.verifyHeaders(ctx, headers, trust.Attachments{Window: window}); err != nil {
		return nil, err
	}

	snapshots, committees := make([]*Snapshot, len(rounds)), map[chain.Hash]*chain.Committee{}
	isBatched := len(rounds) > maxSharedBatchRounds
	for index, header := range headers {
		committee, err := s.verifier.LoadCommittee(ctx, s, header.CommitteeHash)
		if err != nil {
			return nil, err
		}
		committees[header.CommitteeHash] = committee
		snapshots[index] = s.client.newSnapshot(rounds[index], header.HeaderHash, committee)
		if index == 0 || !isBatched {
			if snapshots[index], err = s.verifySnapshot(ctx, snapshots[index], header); err != nil {
				return nil, err
			}
		}
	}
	if !isBatched {
		return snapshots, nil
	}
	getCommittee := func(hash chain.Hash) (*chain.Committee, error) { return committees[hash], nil }
	return snapshots, trust.MarkUnverifiable(chain.VerifyChain(chain.StandardVerifier{}, &rounds[0].Header, rounds[1:], getCommittee))
}

// verifySnapshot checks the results and the certificate of a round whose header is verified.
// It may return an earlier snapshot of that round, with another valid certificate.
func (s source) verifySnapshot(ctx context.Context, snapshot *Snapshot, header *chain.CertifiedHeader) (*Snapshot, error) {
	c := s.client
	if err := s.verifier.VerifyCertificate(ctx, s, header); err != nil {
		return nil, err
	}
	mutex := &c.roundMutexes[header.Round%cachedRoundCount]
	mutex.Lock()
	defer mutex.Unlock()
	cached, isCached := c.snapshots.Get(header.Round)
	if isCached && cached.hash == snapshot.hash && slices.Equal(cached.round.Results, snapshot.round.Results) {
		return cached, nil
	}
	if err := snapshot.round.CheckResults(snapshot.Committee); err != nil {
		return nil, trust.MarkUnverifiable(err)
	}
	if snapshot.round.IsCertified() {
		c.snapshots.Add(header.Round, snapshot)
	}
	return snapshot, nil
}

// decodeRound returns the unverified round of a JSON document, with the committee that it names.
func (c *Client) decodeRound(ctx context.Context, source trust.Source, decoded *schema.Round) (*chain.Round, *chain.Committee, error) {
	if err := decoded.CheckHash(); err != nil {
		return nil, nil, trust.MarkUnverifiable(err)
	}
	committee, err := c.trust.LoadCommittee(ctx, source, decoded.CommitteeHash)
	if err != nil {
		return nil, nil, err
	}
	round, err := decoded.ToRound(committee.Pairs)
	return round, committee, trust.MarkUnverifiable(err)
}

// certifyBases replaces each base of a restart in rounds, whose own certificate the endpoint of s hides or lacks,
// if another endpoint supplies that within half a RequestTimeout. It fails only if ctx ends.
func certifyBases[T verifiedRound](ctx context.Context, s source, rounds []T, convert func(*Snapshot) T) ([]T, error) {
	var searches errgroup.Group
	for index, base := range rounds {
		if base.hasCertificate() {
			continue
		}
		searches.Go(func() error {
			searchCtx, cancel := context.WithTimeout(ctx, s.client.options.RequestTimeout/2)
			defer cancel()
			fetch := func(ctx context.Context, e *apiclient.Client) ([]*Snapshot, error) {
				answer, err := e.GetRange(ctx, base.getHeader().Round, 1)
				if err != nil || !answer[0].IsCertified() || answer[0].Header.Hash() != base.getHeader().Hash() {
					return nil, ErrUnknown
				}
				return s.replaceEndpoint(e).verifyRounds(ctx, answer, nil)
			}
			if found, _ := failover.Hedge(searchCtx, s.listOtherEndpoints(), 0, fetch); found != nil {
				rounds[index] = convert(found[0])
			}
			return ctx.Err()
		})
	}
	return rounds, searches.Wait()
}

// verifyPastRounds is verifyRounds with certifyBases.
func (s source) verifyPastRounds(ctx context.Context, rounds []*chain.Round) ([]*Snapshot, error) {
	snapshots, err := s.verifyRounds(ctx, rounds, nil)
	if err != nil {
		return nil, err
	}
	return certifyBases(ctx, s, snapshots, func(found *Snapshot) *Snapshot { return found })
}
