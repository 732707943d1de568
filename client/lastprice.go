package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/internal/failover"
)

// minScanRounds is the first page of a search in rounds of format 1. A node serves a range of that size before other history.
const minScanRounds = 16

// GetLastPrice returns the newest firm price of pair, in any of its listings, under its own round and timestamp.
// A stale one comes inside a *StaleError. If the pair has never had a price, it fails as GetPrice does.
func (c *Client) GetLastPrice(ctx context.Context, pair string) (*Price, error) {
	pair, err := chain.NormalizePair(pair)
	if err != nil {
		return nil, err
	}
	result, err := c.readLatestResult(ctx, pair)
	if err != nil {
		return nil, err
	}
	// On a clock that is behind, an older price could pass as fresh.
	if !trust.IsInFuture(c.genesis, result.header.Round, c.now().UnixMilli()) {
		priced, err := c.findLastPrice(ctx, pair, result)
		if err := cmp.Or(c.trust.GetFork(), err); err != nil {
			return nil, err
		}
		result = *cmp.Or(priced, &result)
	}
	price, err := c.getPairPrice(ctx, pair, result)
	if stale := c.checkAge(result.header.Round, c.genesis.QuoteTimeMs(result.header)); stale != nil {
		stale.Price = price
		return nil, stale
	}
	return price, err
}

// readLatestResult returns the result of pair in the latest round. It requests that result alone, unless the client
// already has the whole round, a view needs it, or only the comparison of all endpoints can tell whether it is the latest.
func (c *Client) readLatestResult(ctx context.Context, pair string) (pairResult, error) {
	if root := c.trust.GetCheckpoint(); hasHistoryProofs(root) && c.getCachedRound(root.Header.Round) == nil && c.views.isEmpty() {
		result, err := c.pairReads.ShareFetch(ctx, pairRound{pair, latestRoundKey}, func(ctx context.Context) (pairResult, error) {
			return tryEndpoints(ctx, c, failover.SmallRead, func(ctx context.Context, e *apiclient.Client) (pairResult, error) {
				return c.fetchLatestResult(ctx, e, pair)
			})
		})
		if err != nil || result.isCertified && result.header.Round >= root.Header.Round && !c.isOverdue(result.header.Round+1) {
			return result, err
		}
	}
	latest, err := c.readLatestRound(ctx)
	if err != nil {
		return pairResult{}, err
	}
	return latest.getPairResult(pair), nil
}

func (c *Client) fetchLatestResult(ctx context.Context, e *apiclient.Client, pair string) (pairResult, error) {
	round, err := apiclient.GetJSON[schema.Round](ctx, e, "/v1/rounds/latest?proof=true&pairs="+pair, schema.MaxPairRoundElements)
	if err != nil {
		return pairResult{}, c.findHiddenFork(ctx, e, err)
	}
	results, err := c.newSource(e).verifyPairRounds(ctx, pair, []schema.Round{*round}, trust.Attachments{Window: round.History})
	if err != nil {
		return pairResult{}, err
	}
	return results[0], nil
}

// findLastPrice returns the newest priced result of pair up to the round of result, or nil if there is none.
func (c *Client) findLastPrice(ctx context.Context, pair string, result pairResult) (_ *pairResult, err error) {
	for !result.result.IsPriced() {
		round := result.result.LastPricedRound
		if !result.isCertified {
			round = result.header.PreviousRound // The base of a restart proves no result.
		} else if round == 0 {
			round, err = c.findEarlierRound(ctx, pair, result)
		}
		if round == 0 {
			return nil, err
		}
		key := pairRound{pair, round}
		var isCached bool
		if result, isCached = c.getCachedResult(key); !isCached {
			result, err = c.lastPriceReads.ShareFetch(ctx, key, func(ctx context.Context) (pairResult, error) {
				return tryEndpoints(ctx, c, failover.SmallRead, c.newPairRoundAttempt(key))
			})
		}
		if err != nil {
			return nil, err
		}
		if result.header.Round != round {
			return nil, checkRound(round, result)
		}
	}
	return &result, nil
}

// unpricedRange states that a pair has no price in the rounds of format 1 after round after, up to round last.
type unpricedRange struct{ after, last uint64 }

// findEarlierRound takes an unpriced result that names no last priced round. It returns an earlier round whose successors
// up to that result have no price, or 0 if no earlier round has one.
func (c *Client) findEarlierRound(ctx context.Context, pair string, result pairResult) (uint64, error) {
	switch {
	case result.needsFormat1Listing(pair):
		lastRounds, err := c.listLastListedRounds(ctx, result.committee)
		// The round is 0 for a pair that the next committee lists again.
		if round, wasListed := lastRounds[pair]; round > 0 || !wasListed {
			return round, err
		}
	case !result.isListed:
		return c.trust.GetCheckpoint().FindHandoverRound(result.committee.FindFormerPair(pair).CommitteeHash), nil
	}
	needsScan := result.isListed && result.header.FormatVersion == chain.Format1
	// Without a scan, the denial is only a shortcut.
	if isDenied, err := c.isLastPriceDenied(ctx, pair); isDenied || err != nil && needsScan {
		return 0, err
	}
	if needsScan {
		return c.scanFormat1Rounds(ctx, pair, result.header)
	}
	return c.findEarlierListing(ctx, pair, result)
}

// findEarlierListing returns the last round of the listing of pair before that of result, or 0.
func (c *Client) findEarlierListing(ctx context.Context, pair string, result pairResult) (uint64, error) {
	checkpoint, isSameListing := c.trust.GetCheckpoint(), result.isListed
	for _, term := range slices.Backward(checkpoint.Terms[:checkpoint.FindTermIndex(result.header.Round)]) {
		committee, err := c.GetCommittee(ctx, term.CommitteeHash)
		if err != nil {
			return 0, err
		}
		if former := committee.FindFormerPair(pair); former != nil {
			return checkpoint.FindHandoverRound(former.CommitteeHash), nil
		}
		if committee.FindPair(pair) < 0 {
			isSameListing = false
		} else if !isSameListing {
			return checkpoint.FindHandoverRound(term.CommitteeHash), nil
		}
	}
	return 0, nil
}

// isLastPriceDenied reports whether an endpoint denies that pair has had a price, and no other claims one.
// Without that denial, the search for a pair that has never had a price would read its whole history.
func (c *Client) isLastPriceDenied(ctx context.Context, pair string) (bool, error) {
	if _, isScanned := c.unpricedRanges.Load(pair); isScanned {
		return false, nil
	}
	var isDenied atomic.Bool
	endpoints, _ := c.pool.OrderEndpoints()
	_, err := failover.Hedge(ctx, endpoints, c.options.HedgeDelay, func(ctx context.Context, e *apiclient.Client) (*schema.Price, error) {
		claim, err := apiclient.GetJSON[schema.Price](ctx, e, "/v1/prices/"+pair+"?last_priced=true", schema.MaxPairRoundElements)
		if slices.Contains([]string{schema.CodeDelisted, schema.CodeUnknownPair, schema.CodeNeverPriced}, apiclient.GetErrorCode(err)) {
			isDenied.Store(true)
		}
		return claim, err
	})
	if err != nil && isDenied.Load() {
		return true, ctx.Err()
	}
	return false, err
}

// scanFormat1Rounds reads the results before the unpriced header, newest first, and returns the round of the first price, or 0.
// The client keeps the progress, so that a later search reads only new rounds.
func (c *Client) scanFormat1Rounds(ctx context.Context, pair string, header *chain.Header) (round uint64, _ error) {
	stored, _ := c.unpricedRanges.Load(pair)
	scanned, _ := stored.(unpricedRange)
	round = header.PreviousRound
	for count, kind := uint64(minScanRounds), failover.SmallRead; ; count, kind = min(4*count, MaxRangeRounds), failover.BulkRead {
		if round <= scanned.last {
			round = min(round, scanned.after)
		}
		if round == 0 {
			return 0, nil
		}
		results, err := tryEndpoints(ctx, c, kind, func(ctx context.Context, e *apiclient.Client) ([]pairResult, error) {
			results, err := c.fetchPairRange(ctx, e, pair, max(round, count)-count+1, int(min(round, count)))
			if err == nil && results[len(results)-1].header.Round < round {
				return nil, fmt.Errorf("%w: the range ends before the verified round %d", ErrUnavailable, round)
			}
			return results, err
		})
		if err != nil {
			return 0, err
		}
		for _, result := range slices.Backward(results) {
			if result.header.Round != round {
				continue
			}
			c.unpricedRanges.Store(pair, unpricedRange{round, header.Round})
			if result.result.IsPriced() {
				return round, nil
			}
			round = result.header.PreviousRound
		}
	}
}
