package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/internal/failover"
)

// HistoryEntry is one pair's result in one published round.
type HistoryEntry struct {
	Round       uint64
	TimestampMs int64
	// Incarnation is the round number of the newest restart. The rounds since the previous entry are unknown below it, and else skipped.
	Incarnation uint64
	// Price is nil exactly if Reason is a *NoPriceError, an *UnknownError, ErrDelisted or ErrNotListed.
	Price  *Price
	Reason error
}

// pairResult is one pair's result in a round of the trusted chain.
type pairResult struct {
	header *chain.Header
	// committee is the round's own. It may be nil if isListed is true, and termWeight is then its total weight.
	committee  *chain.Committee
	termWeight uint64
	result     chain.Result
	// isCertified is false for the base of a restart without its own certificate.
	isListed, isCertified bool
}

type pairRound struct {
	pair  string
	round uint64
}

// GetPriceHistory returns the results of pair in 1 to limit consecutive published rounds from round
// from on, whatever their age, or ErrNotPublished. An endpoint may return fewer than it has.
func (c *Client) GetPriceHistory(ctx context.Context, pair string, from uint64, limit int) ([]HistoryEntry, error) {
	pair, err := chain.NormalizePair(pair)
	if err := cmp.Or(err, checkRange(from, limit)); err != nil {
		return nil, err
	}
	results, err := readOneBranch(ctx, c, func() ([]pairResult, error) { return c.readPairResults(ctx, pair, from, limit) })
	if err != nil {
		return nil, err
	}
	return c.convertPairResults(ctx, pair, results), nil
}

func (c *Client) convertPairResults(ctx context.Context, pair string, results []pairResult) []HistoryEntry {
	if slices.ContainsFunc(results, func(result pairResult) bool { return result.needsFormat1Listing(pair) }) {
		c.waitForFormat1Listing(ctx, pair)
	}
	entries := make([]HistoryEntry, len(results))
	for index, result := range results {
		price, reason := c.convertPairResult(pair, result)
		entries[index] = HistoryEntry{result.header.Round, c.genesis.QuoteTimeMs(result.header), result.header.Incarnation, price, reason}
	}
	return entries
}

// readPairResults returns 1 to limit consecutive results, from as many pages as it takes. It omits the error of a later page,
// which the caller's next read then gets.
func (c *Client) readPairResults(ctx context.Context, pair string, from uint64, limit int) (results []pairResult, _ error) {
	for pageLimit := c.computePageLimit(); len(results) < limit; from = results[len(results)-1].header.Round + 1 {
		pageLimit = min(pageLimit, limit-len(results))
		page, err := readShrinkingPage(ctx, &pageLimit, func(limit int) ([]pairResult, error) {
			return readPage(ctx, c, from, limit, func(ctx context.Context, e *apiclient.Client) ([]pairResult, bool, error) {
				page, err := c.fetchPairRange(ctx, e, pair, from, limit)
				return page, len(page) == limit, err
			})
		})
		if err != nil && (len(results) == 0 || ctx.Err() != nil || cmp.Or(c.trust.CheckRoot(), c.checkTruncation(ctx)) != nil) {
			return nil, err
		}
		if results = append(results, page...); len(page) < pageLimit {
			break
		}
	}
	return results, nil
}

// getPairResult takes a normalized pair.
func (s *Snapshot) getPairResult(pair string) pairResult {
	result := pairResult{header: &s.Header, committee: s.Committee, isCertified: true}
	if index := s.Committee.FindPair(pair); index >= 0 {
		result.result, result.isListed = s.round.Results[index], true
	}
	return result
}

// needsFormat1Listing reports whether only the committees of version 1 can tell if pair is delisted in the round of r.
func (r pairResult) needsFormat1Listing(pair string) bool {
	return r.isCertified && !r.isListed && r.committee.FindFormerPair(pair) == nil
}

// getPairPrice is convertPairResult, after any requests that tell a delisted pair from an unknown one.
func (c *Client) getPairPrice(ctx context.Context, pair string, result pairResult) (*Price, error) {
	if result.needsFormat1Listing(pair) {
		c.waitForFormat1Listing(ctx, pair)
	}
	return c.convertPairResult(pair, result)
}

// convertPairResult returns the price of result, or why it has none.
func (c *Client) convertPairResult(pair string, result pairResult) (*Price, error) {
	totalWeight := result.termWeight
	switch {
	case !result.isCertified:
		return nil, &UnknownError{Round: result.header.Round}
	case !result.isListed:
		return nil, c.newNotListedError(pair, result.header.Round, result.committee)
	case result.committee != nil:
		totalWeight = result.committee.TotalWeight()
	}
	return c.fillPrice(new(Price), result.header, pair, result.result, totalWeight)
}

func (c *Client) getCachedResult(key pairRound) (result pairResult, isCached bool) {
	if snapshot := c.getCachedRound(key.round); snapshot != nil {
		return snapshot.getPairResult(key.pair), true
	}
	c.refreshAgingRoot()
	result, isCached = c.pairResults.Get(key)
	return result, isCached && c.trust.IsVerified(result.header.Hash())
}

// newPairRoundAttempt reads the first published round from key.round on.
func (c *Client) newPairRoundAttempt(key pairRound) failover.AttemptFunc[pairResult] {
	return func(ctx context.Context, e *apiclient.Client) (pairResult, error) {
		results, err := c.fetchPairRange(ctx, e, key.pair, key.round, 1)
		if err != nil {
			return pairResult{}, err
		}
		c.pairResults.Add(key, results[0])
		return results[0], nil
	}
}

func (c *Client) fetchPairRange(ctx context.Context, e *apiclient.Client, pair string, from uint64, limit int) ([]pairResult, error) {
	results, err := c.fetchPairResults(ctx, e, pair, fmt.Sprintf("from=%d", from), limit)
	if err != nil {
		return nil, fmt.Errorf("round %d: %w", from, err)
	}
	return results, trust.CheckFirstRound(results[0].header, from)
}

// fetchPairResults returns 1 to limit consecutive results. The caller checks that they start where query says.
func (c *Client) fetchPairResults(ctx context.Context, e *apiclient.Client, pair, query string, limit int) ([]pairResult, error) {
	results, err := c.fetchLinkedPairResults(ctx, e, pair, query, limit)
	if err != nil {
		return nil, err
	}
	return certifyBases(ctx, c.newSource(e), results, func(found *Snapshot) pairResult { return found.getPairResult(pair) })
}

// fetchLinkedPairResults is fetchPairResults without the search for the certificates of bases, which their headers do not need.
func (c *Client) fetchLinkedPairResults(ctx context.Context, e *apiclient.Client, pair, query string, limit int) ([]pairResult, error) {
	anchor := c.trust.GetCheckpoint()
	if hasHistoryProofs(anchor) {
		query += fmt.Sprintf("&proof=true&tree_size=%d", max(anchor.Header.HistorySize(), 1))
	}
	rounds, err := e.GetPairRounds(ctx, pair, query, limit)
	hasFormat2 := func(round schema.Round) bool { return round.FormatVersion != chain.Format1 }
	if !hasHistoryProofs(anchor) && slices.ContainsFunc(rounds, hasFormat2) {
		// The endpoint has format 2, and omits an uncertified base unless it is asked for proofs.
		rounds, err = e.GetPairRounds(ctx, pair, query+"&proof=true", limit)
	}
	if err != nil {
		return nil, err
	}
	return c.newSource(e).verifyPairRounds(ctx, pair, rounds, trust.Attachments{Anchor: anchor, Proof: rounds[len(rounds)-1].HistoryProof})
}

// hasHistoryProofs reports whether the network has reached format 2. Nodes of earlier releases refuse a request for proofs.
func hasHistoryProofs(root *Checkpoint) bool { return root.Header.FormatVersion != chain.Format1 }

// verifyPairRounds checks that rounds are consecutive rounds of the trusted chain, and hold the results of pair.
func (s source) verifyPairRounds(
	ctx context.Context, pair string, rounds []schema.Round, attachments trust.Attachments,
) ([]pairResult, error) {
	headers := make([]*chain.CertifiedHeader, len(rounds))
	for index := range rounds {
		headers[index] = &rounds[index].CertifiedHeader
	}
	isCertified, err := s.verifyHeaders(ctx, headers, attachments)
	if err != nil {
		return nil, err
	}
	results := make([]pairResult, len(rounds))
	for index := range rounds {
		// A pointer into rounds would retain the whole response.
		results[index] = pairResult{header: new(rounds[index].Header), isCertified: isCertified[index]}
		if !isCertified[index] {
			continue
		}
		if err := s.verifyPairResult(ctx, pair, rounds[index].Prices, &results[index]); err != nil {
			return nil, err
		}
	}
	return results, nil
}

// verifyPairResult completes verified, whose header is set, from the prices of an answer.
// It fetches the round's own committee only if the answer has no path, or the checkpoint lacks that committee's total weight.
func (s source) verifyPairResult(ctx context.Context, pair string, prices []schema.PairResult, verified *pairResult) (err error) {
	header, committeeHash := verified.header, verified.header.CommitteeHash
	if len(prices) != 1 || prices[0].Pair != pair {
		return trust.NewUnverifiableError("round %d has %d prices, expected only the result of %s", header.Round, len(prices), pair)
	}
	answer, isFormat1 := &prices[0], header.FormatVersion == chain.Format1
	result, formErr := answer.ToResult()
	checkpoint := s.verifier.GetCheckpoint()
	verified.termWeight = checkpoint.FindTerm(header.Round).TotalWeight
	if formErr == nil && verified.termWeight > 0 && s.verifier.GetLoadedCommittee(committeeHash) == nil {
		if isFormat1 && answer.PairCount > 0 {
			verified.result, verified.isListed = result, true
			return trust.MarkUnverifiable(header.VerifyResultByIndex(pair, answer.PairIndex, answer.PairCount, result, answer.MerklePath))
		}
		if !isFormat1 && result != (chain.Result{}) {
			committeeHash = checkpoint.Header.CommitteeHash
		}
	}

	committee, err := s.verifier.LoadCommittee(ctx, s, committeeHash)
	switch {
	case err != nil:
		return err
	case committeeHash != header.CommitteeHash && committee.FindPairID(pair) < 0:
		return trust.NewUnverifiableError("round %d has a result of %s, which has no pair ID", header.Round, pair)
	case committeeHash != header.CommitteeHash:
		verified.result, verified.isListed = result, true
		return trust.MarkUnverifiable(header.VerifyResultByID(committee.FindPairID(pair), result, answer.MerklePath))
	case committee.FindPair(pair) < 0:
		verified.committee = committee
		return nil
	}
	verified.committee, verified.result, verified.isListed = committee, result, true
	return trust.MarkUnverifiable(cmp.Or(formErr, header.VerifyResult(committee, pair, result, answer.MerklePath)))
}
