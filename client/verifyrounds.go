package client

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/internal/failover"
)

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
				return source{e, s.client, s.verifier}.verifyRounds(ctx, answer, nil)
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
