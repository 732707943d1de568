package client

import (
	"context"
	"errors"
	"fmt"
	"time"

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

// fetchHeaderPage calls fetchHeaders for the range that selectRange returns, of at most roundCount rounds.
// It adapts roundCount to the throughput of e, because an incomplete page is discarded.
func (v *verifier) fetchHeaderPage(
	ctx context.Context, e *endpoint, selectRange func(roundCount uint64) (from, to uint64),
) ([]*chain.CertifiedHeader, error) {
	if err := e.headerPageSlot.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer e.headerPageSlot.Release(1)
	for {
		from, to := selectRange(e.headerPageRounds)
		start := time.Now()
		headers, err := v.fetchHeaders(ctx, e, from, to)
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
		return headers, err
	}
}

// fetchHeaders returns 1 to MaxRangeRounds unverified headers from round from on. Only the first can exceed round to.
func (v *verifier) fetchHeaders(ctx context.Context, e *endpoint, from, to uint64) ([]*chain.CertifiedHeader, error) {
	// Any one pair keeps the answer small.
	rounds, err := e.getPairRounds(ctx, v.genesis.Committee.Pairs[0], fmt.Sprintf("from=%d", from), int(min(to-from, MaxRangeRounds-1)+1))
	if err != nil {
		return nil, err
	}
	headers := []*chain.CertifiedHeader{&rounds[0].CertifiedHeader}
	for index := 1; index < len(rounds) && rounds[index].Round <= to; index++ {
		headers = append(headers, &rounds[index].CertifiedHeader)
	}
	// Short pages would let an endpoint stretch a read by a timeout per round.
	if last := rounds[len(rounds)-1].Round; last < to && len(rounds) < MaxRangeRounds {
		return nil, fmt.Errorf("%w: the range ends with round %d, expected the rounds up to %d", ErrUnavailable, last, to)
	}
	return headers, checkFirstRound(&headers[0].Header, from)
}
