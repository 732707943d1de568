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

// verifyPastRounds is verifyRounds, and gives each base of a restart its own certificate if any endpoint has that.
func (s source) verifyPastRounds(ctx context.Context, rounds []*chain.Round) ([]*Snapshot, error) {
	snapshots, err := s.verifyRounds(ctx, rounds, nil)
	if err != nil {
		return nil, err
	}
	var searches errgroup.Group
	for index, snapshot := range snapshots {
		if !snapshot.round.IsCertified() {
			searches.Go(func() error {
				return s.findCertifiedBase(ctx, &snapshot.Header, func(found *Snapshot) { snapshots[index] = found })
			})
		}
	}
	return snapshots, searches.Wait()
}

// findCertifiedBase takes the verified header of a restart's base, whose own certificate the endpoint of s hides or lacks.
// It calls onFound if another endpoint supplies that within half a RequestTimeout, and fails only if ctx ends.
func (s source) findCertifiedBase(ctx context.Context, base *chain.Header, onFound func(*Snapshot)) error {
	searchCtx, cancel := context.WithTimeout(ctx, s.client.options.RequestTimeout/2)
	defer cancel()
	found, _ := failover.Hedge(searchCtx, s.listOtherEndpoints(), 0, func(ctx context.Context, e *apiclient.Client) (*Snapshot, error) {
		rounds, err := e.GetRange(ctx, base.Round, 1)
		if err != nil || !rounds[0].IsCertified() || rounds[0].Header.Hash() != base.Hash() {
			return nil, ErrUnknown
		}
		snapshots, err := source{e, s.client, s.verifier}.verifyRounds(ctx, rounds, nil)
		if err != nil {
			return nil, err
		}
		return snapshots[0], nil
	})
	if found != nil {
		onFound(found)
	}
	return ctx.Err()
}
