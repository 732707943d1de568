package client

import (
	"context"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/internal/failover"
)

// findCertifiedBases takes verified headers that the endpoint of s has served without their own certificates, as the bases of restarts.
// That endpoint may hide or lack a certificate, so it returns by hash the rounds whose certificate another endpoint supplies.
// A hung endpoint delays it by half a RequestTimeout.
func (s source) findCertifiedBases(ctx context.Context, bases []*chain.Header) (map[chain.Hash]*Snapshot, error) {
	if len(bases) == 0 {
		return nil, nil
	}
	c, found := s.client, map[chain.Hash]*Snapshot{}
	searchCtx, cancel := context.WithTimeout(ctx, c.options.RequestTimeout/2)
	defer cancel()
	others, results := s.listOtherEndpoints(), make(chan *Snapshot, len(bases))
	for _, base := range bases {
		go func() {
			snapshot, _ := failover.Hedge(searchCtx, others, 0, func(ctx context.Context, e *apiclient.Client) (*Snapshot, error) {
				return source{e, c, s.verifier}.fetchCertifiedRound(ctx, base)
			})
			results <- snapshot
		}()
	}
	for range bases {
		if snapshot := <-results; snapshot != nil {
			found[snapshot.hash] = snapshot
		}
	}
	return found, ctx.Err()
}

// fetchCertifiedRound returns the round of the verified header with its own certificate.
func (s source) fetchCertifiedRound(ctx context.Context, header *chain.Header) (*Snapshot, error) {
	rounds, err := s.GetRange(ctx, header.Round, 1)
	if err != nil {
		return nil, err
	}
	answer := chain.NewCertifiedHeader(rounds[0])
	if !rounds[0].IsCertified() || answer.HeaderHash != header.Hash() {
		return nil, &UnknownError{Round: header.Round}
	}
	committee, err := s.verifier.LoadCommittee(ctx, s, header.CommitteeHash)
	if err != nil {
		return nil, err
	}
	return s.verifySnapshot(ctx, s.client.newSnapshot(rounds[0], answer.HeaderHash, committee), &answer)
}

// verifyPastRounds is verifyRounds, and gives each base of a restart its own certificate if any endpoint has that.
func (s source) verifyPastRounds(ctx context.Context, rounds []*chain.Round) ([]*Snapshot, error) {
	snapshots, err := s.verifyRounds(ctx, rounds, nil)
	if err != nil {
		return nil, err
	}
	var bases []*chain.Header
	for _, snapshot := range snapshots {
		if !snapshot.round.IsCertified() {
			bases = append(bases, &snapshot.Header)
		}
	}
	certified, err := s.findCertifiedBases(ctx, bases)
	for index, snapshot := range snapshots {
		if found := certified[snapshot.hash]; found != nil {
			snapshots[index] = found
		}
	}
	return snapshots, err
}

// completeBaseResults gives each base of a restart in results the result of pair, if any endpoint has its certificate.
func (s source) completeBaseResults(ctx context.Context, pair string, results []pairResult) error {
	var bases []*chain.Header
	for _, result := range results {
		if !result.isCertified {
			bases = append(bases, result.header)
		}
	}
	certified, err := s.findCertifiedBases(ctx, bases)
	for index, result := range results {
		if result.isCertified {
			continue
		}
		if found := certified[result.header.Hash()]; found != nil {
			results[index] = found.getPairResult(pair)
		}
	}
	return err
}
