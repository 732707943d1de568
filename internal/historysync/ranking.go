package historysync

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/failover"
)

const (
	// hedgeDelay without a result starts the same fetch at the next source.
	hedgeDelay = time.Second
	// After costLifetime, a source that was slow or has failed is tried first again.
	costLifetime = 10 * time.Minute
)

var errNoSource = fmt.Errorf("%w: there is no node to ask", trust.ErrUnavailable)

// Ranking orders sources for one kind of fetch: first those not tried recently, and then by their last time per item.
// So a source that is hung, lacks the data or sends a little at a time delays one fetch, and not each. The zero value is ready.
type Ranking[S Source] struct {
	// OnFailure, if set, receives the error of each call that was not canceled.
	OnFailure func(Source, error)

	mutex sync.Mutex
	costs map[string]fetchCost
}

type fetchCost struct {
	perItem time.Duration
	endedAt time.Time
}

// FetchFromAny calls fetch for sources, as failover.Hedge does, until one call succeeds. Calls can overlap.
func (r *Ranking[S]) FetchFromAny(ctx context.Context, sources []S, fetch func(context.Context, S) (itemCount int, err error)) error {
	if len(sources) == 0 {
		return errNoSource
	}
	_, err := failover.Hedge(ctx, r.sortSources(sources), hedgeDelay, func(ctx context.Context, source S) (int, error) {
		startedAt := time.Now()
		itemCount, err := fetch(ctx, source)
		cost := time.Since(startedAt) / time.Duration(max(itemCount, 1))
		if err != nil && ctx.Err() == nil && r.OnFailure != nil {
			r.OnFailure(source, err)
		}
		if err != nil {
			cost, err = cost+hedgeDelay, fmt.Errorf("%s: %w", source.Name(), err)
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.costs[source.Name()] = fetchCost{cost, time.Now()}
		return itemCount, err
	})
	return err
}

func (r *Ranking[S]) sortSources(sources []S) []S {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.costs == nil {
		r.costs = map[string]fetchCost{}
	}
	maps.DeleteFunc(r.costs, func(_ string, cost fetchCost) bool { return time.Since(cost.endedAt) > costLifetime })
	return slices.SortedStableFunc(slices.Values(sources), func(a, b S) int {
		return cmp.Compare(r.costs[a.Name()].perItem, r.costs[b.Name()].perItem)
	})
}
