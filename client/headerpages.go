package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
)

const (
	// minHeaderPageRounds is about 55 KB.
	minHeaderPageRounds = 32
	maxHeaderPageGrowth = 4
	// canceledHeaderPageGrowth scales the page size after a cancellation.
	canceledHeaderPageGrowth = 0.5
	// headerPageTimeoutShare is the fraction of the request timeout that a page should take.
	headerPageTimeoutShare = 0.6
)

// rangeSelector returns a range of at most roundCount rounds.
type rangeSelector func(roundCount uint64) (from, to uint64)

func (v *verifier) fetchHeaderPage(ctx context.Context, e *endpoint, selectRange rangeSelector) ([]*chain.CertifiedHeader, error) {
	// Any one pair keeps the answer small.
	rounds, err := e.fetchAdaptivePage(ctx, v.genesis.Committee.Pairs[0], selectRange)
	headers := make([]*chain.CertifiedHeader, len(rounds))
	for index := range rounds {
		headers[index] = &rounds[index].CertifiedHeader
	}
	return headers, err
}

// fetchAdaptivePage calls fetchWholeRange for the range that selectRange returns.
// It adapts roundCount to the throughput of e, because an incomplete page is discarded.
func (e *endpoint) fetchAdaptivePage(ctx context.Context, pair string, selectRange rangeSelector) ([]schema.Round, error) {
	if err := e.headerPageSlot.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer e.headerPageSlot.Release(1)
	for {
		from, to := selectRange(e.headerPageRounds)
		start := time.Now()
		rounds, err := e.fetchWholeRange(ctx, pair, from, to)
		elapsed, roundCount := max(time.Since(start), 1), to-from+1
		if errors.Is(err, ErrUnavailable) && elapsed >= e.timeout && roundCount > minHeaderPageRounds {
			e.headerPageRounds = minHeaderPageRounds
			continue
		}
		growth := min(headerPageTimeoutShare*float64(e.timeout)/float64(elapsed), maxHeaderPageGrowth)
		if err != nil && ctx.Err() != nil {
			// The caller's deadline may be shorter than the request timeout.
			growth = min(growth, canceledHeaderPageGrowth)
		}
		if growth < 1 || err == nil && roundCount == e.headerPageRounds {
			e.headerPageRounds = min(max(uint64(growth*float64(roundCount)), minHeaderPageRounds), MaxRangeRounds)
		}
		return rounds, err
	}
}

// fetchWholeRange returns 1 to MaxRangeRounds unverified rounds from round from on. Only the first can exceed round to.
func (e *endpoint) fetchWholeRange(ctx context.Context, pair string, from, to uint64) ([]schema.Round, error) {
	rounds, err := e.getPairRounds(ctx, pair, fmt.Sprintf("from=%d", from), int(min(to-from, MaxRangeRounds-1)+1))
	if err != nil {
		return nil, err
	}
	roundCount := 1
	for roundCount < len(rounds) && rounds[roundCount].Round <= to {
		roundCount++
	}
	// Short pages would let an endpoint stretch a read by a timeout per round.
	if last := rounds[len(rounds)-1].Round; last < to && len(rounds) < MaxRangeRounds {
		return nil, fmt.Errorf("%w: the range ends with round %d, expected the rounds up to %d", ErrUnavailable, last, to)
	}
	return rounds[:roundCount], checkFirstRound(&rounds[0].Header, from)
}
