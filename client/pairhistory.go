package client

import (
	"cmp"
	"context"
	"fmt"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
)

// HistoryEntry is one pair's result in one published round.
type HistoryEntry struct {
	Round       uint64
	TimestampMs int64
	// Price is nil exactly if Reason is a *NoPriceError, ErrDelisted or ErrNotListed.
	Price  *Price
	Reason error
}

// pairResult is one pair's verified result. It is zero if the committee does not list the pair.
type pairResult struct {
	header    *chain.Header
	committee *chain.Committee
	result    chain.Result
}

// GetPriceHistory returns the results of pair in 1 to limit consecutive published rounds from round
// from on, whatever their age, or ErrNotPublished. An endpoint may return fewer than it has.
func (c *Client) GetPriceHistory(ctx context.Context, pair string, from uint64, limit int) ([]HistoryEntry, error) {
	pair, err := chain.NormalizePair(pair)
	if err := cmp.Or(err, checkRange(from, limit)); err != nil {
		return nil, err
	}
	getHeader := func(result pairResult) *chain.Header { return result.header }
	results, err := readPage(ctx, c, limit, getHeader, func(ctx context.Context, e *endpoint) ([]pairResult, bool, error) {
		results, err := c.fetchPairRange(ctx, e, pair, from, limit)
		return results, len(results) == limit, err
	})
	if err != nil {
		return nil, err
	}
	// A later round can be delisted only if the first is, or if a committee of this range lists the pair.
	c.findDelisting(ctx, results[0].committee, results[0].header.Round, pair)
	entries := make([]HistoryEntry, len(results))
	for index, result := range results {
		price, reason := c.getPairPrice(pair, result)
		entries[index] = HistoryEntry{result.header.Round, c.genesis.QuoteTimeMs(result.header), price, reason}
	}
	return entries, nil
}

func (v *verifier) getPairPrice(pair string, result pairResult) (*Price, error) {
	index := result.committee.FindPair(pair)
	if index < 0 {
		return nil, v.newNotListedError(pair, result.header.Round)
	}
	return v.fillPrice(new(Price), result.header, result.committee, index, result.result)
}

func (c *Client) fetchPairRange(ctx context.Context, e *endpoint, pair string, from uint64, limit int) ([]pairResult, error) {
	results, err := c.fetchPairResults(ctx, e, pair, fmt.Sprintf("from=%d", from), limit)
	if err != nil {
		return nil, fmt.Errorf("round %d: %w", from, err)
	}
	return results, checkFirstRound(results[0].header, from)
}

// fetchPairResults returns 1 to limit consecutive results. The caller checks that they start where query says.
func (c *Client) fetchPairResults(ctx context.Context, e *endpoint, pair, query string, limit int) ([]pairResult, error) {
	rounds, err := e.getPairRounds(ctx, pair, query, limit)
	if err != nil {
		return nil, err
	}
	return c.verifyPairRange(ctx, e, pair, rounds)
}

// verifyPairRange checks that rounds are consecutive and hold the results of pair. It verifies one
// certificate per committee, the last, because each header authenticates its parent by hash.
func (v *verifier) verifyPairRange(ctx context.Context, source proofSource, pair string, rounds []schema.Round) ([]pairResult, error) {
	for index := range rounds {
		if err := v.checkAncestry(ctx, source, &rounds[index].CertifiedHeader); err != nil {
			return nil, err
		}
	}
	if err := v.checkLinks(ctx, source, rounds); err != nil {
		return nil, err
	}

	results := make([]pairResult, 0, len(rounds))
	for index := range rounds {
		last := &rounds[index].CertifiedHeader
		if index < len(rounds)-1 && !last.IsHandover() {
			continue
		}
		committee, err := v.findCommittee(ctx, source, last)
		if err == nil {
			err = v.verifyHeader(source, committee, last)
		}
		if err != nil {
			return nil, err
		}
		for len(results) <= index {
			round := &rounds[len(results)]
			result, err := verifyPairResult(committee, pair, round)
			if err != nil {
				return nil, markUnverifiable(err)
			}
			// A pointer into rounds would retain the whole response.
			results = append(results, pairResult{new(round.Header), committee, result})
		}
	}
	return results, nil
}

// checkLinks checks that rounds are consecutive and contradict no verified header. If not, it looks for a fork.
func (v *verifier) checkLinks(ctx context.Context, source proofSource, rounds []schema.Round) error {
	for index := range rounds {
		header := &rounds[index].CertifiedHeader
		if v.trust.isContradicted(&header.Header) {
			if fork := v.findFork(ctx, source, header); fork != nil {
				return fork
			}
			// A valid certificate displaces a header that expired keys have signed.
			if v.trust.isContradicted(&header.Header) {
				return newUnverifiableError("round %d contradicts a verified round", header.Round)
			}
		}
		if index == 0 {
			continue
		}
		parent := &rounds[index-1].CertifiedHeader
		if err := header.CheckParent(&parent.Header); err != nil {
			return cmp.Or(v.findFork(ctx, source, parent, header), markUnverifiable(err))
		}
	}
	return nil
}

// verifyPairResult takes from the committee, not from the answer, whether pair is listed.
func verifyPairResult(committee *chain.Committee, pair string, round *schema.Round) (result chain.Result, err error) {
	if committee.FindPair(pair) < 0 {
		return result, nil
	}
	if len(round.Prices) != 1 {
		return result, fmt.Errorf("round %d has %d prices, expected 1", round.Round, len(round.Prices))
	}
	result, err = round.Prices[0].ToResult()
	if err != nil {
		return result, err
	}
	if err := round.VerifyResult(committee, pair, result, round.Prices[0].MerklePath); err != nil {
		return result, err
	}
	if name := round.Prices[0].Pair; name != pair {
		return result, fmt.Errorf("round %d has a result of pair %.50q, expected %s", round.Round, name, pair)
	}
	return result, nil
}
