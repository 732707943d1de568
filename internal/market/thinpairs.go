package market

import (
	"math"
	"slices"

	"github.com/pico-markets/oracle/internal/feed"
)

const (
	// defaultMaxErrorBps is the distance from two bids and two asks within which a feed reports a price by default.
	defaultMaxErrorBps = 50
	// defaultMaxSpreadBps is the default of max_spread_bps. A larger value permits an error of half that value.
	defaultMaxSpreadBps = 200
	// boundingBookCount books leave two after the outage of one vendor.
	boundingBookCount = 3
)

// listThinPairPolicies returns a max_spread_bps for each pair whose books at vendors, less any one, may be too wide for a price.
func (m *Market) listThinPairPolicies(vendors []int) map[string]feed.PairPolicy {
	books, hasBooks := m.model.(*bookModel)
	if !hasBooks {
		return nil
	}
	spreadsBps := make([][]float64, len(m.pairs))
	for _, vendor := range vendors {
		if slices.Contains(m.config.RateVendors, vendor) {
			continue
		}
		for index, state := range books.newBookStates(vendor) {
			// Rounding moves each side by at most half a tick.
			spreadsBps[index] = append(spreadsBps[index], 1e4*(2*state.geometry.halfSpread+state.geometry.maxTickSize))
		}
	}

	policies := map[string]feed.PairPolicy{}
	for index, spreads := range spreadsBps {
		slices.Sort(spreads)
		boundingSpreads := spreads[:min(len(spreads), boundingBookCount)]
		if len(boundingSpreads) == 0 || slices.Max(boundingSpreads) < defaultMaxErrorBps {
			continue
		}
		var policy feed.PairPolicy
		policy.MaxSpreadBps = max(defaultMaxSpreadBps+1, math.Ceil(2*slices.Max(boundingSpreads)))
		policies[m.pairs[index]] = policy
	}
	return policies
}
