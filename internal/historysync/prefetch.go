package historysync

import (
	"context"
	"sync/atomic"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/store"
)

// prefetcher fetches the next page of a gap while the caller verifies and stores the current one. It holds one page at most.
// It is safe for concurrent use.
type prefetcher struct {
	pageSize uint64
	next     atomic.Pointer[pageFetch]
}

type pageRequest struct {
	sourceName string
	last       Position
	limit      int
}

// pageFetch has its rounds and err once done is closed.
type pageFetch struct {
	pageRequest
	cancel context.CancelFunc
	done   chan struct{}
	rounds []*chain.Round
	err    error
}

func (p *prefetcher) newPageRequest(source Source, gap store.Gap) pageRequest {
	return pageRequest{source.Name(), Position{gap.LastHeight, gap.LastRound}, int(min(countRounds(gap), p.pageSize))}
}

// fetchLastPage returns unverified rounds at the end of gap, and starts to fetch those before them from the same source.
// That fetch outlives ctx, until a later call takes or replaces it, or until cancelFetch.
func (p *prefetcher) fetchLastPage(ctx context.Context, source Source, gap store.Gap) ([]*chain.Round, error) {
	request, fetch := p.newPageRequest(source, gap), p.next.Load()
	if fetch == nil || fetch.pageRequest != request || !p.next.CompareAndSwap(fetch, nil) {
		fetch = startPageFetch(ctx, source, request)
	}
	defer fetch.cancel()
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-fetch.done:
	}
	if fetch.err != nil || len(fetch.rounds) == 0 {
		return nil, fetch.err
	}

	if first := &fetch.rounds[0].Header; first.Height >= gap.FirstHeight+2 && first.Height <= gap.LastHeight {
		gap.LastHeight, gap.LastRound = first.Height-2, first.PreviousRound
		p.replaceFetch(startPageFetch(ctx, source, p.newPageRequest(source, gap)))
	}
	return fetch.rounds, nil
}

// cancelFetch drops the page that no call has taken.
func (p *prefetcher) cancelFetch() { p.replaceFetch(nil) }

func (p *prefetcher) replaceFetch(next *pageFetch) {
	if previous := p.next.Swap(next); previous != nil {
		previous.cancel()
	}
}

func startPageFetch(ctx context.Context, source Source, request pageRequest) *pageFetch {
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	fetch := &pageFetch{pageRequest: request, cancel: cancel, done: make(chan struct{})}
	go func() {
		defer close(fetch.done)
		fetch.rounds, fetch.err = source.FetchRoundsUpTo(ctx, request.last, request.limit)
	}()
	return fetch
}
