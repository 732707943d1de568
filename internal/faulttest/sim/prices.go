package sim

import (
	"math"

	"github.com/pico-markets/oracle/chain"
)

// quote is one counted price of a pair.
type quote struct {
	price  chain.Price
	weight uint64
}

func (s *simulation) checkResults(state *heightState, round *chain.Round, reveals []*chain.Reveal) {
	quotes := make([]quote, 0, len(reveals))
	for pair, result := range round.Results {
		quotes = quotes[:0]
		honestLow, honestHigh := chain.MaxPrice, chain.MinPrice
		for _, reveal := range reveals {
			id, price := state.getMemberNode(reveal.Member), reveal.Prices[pair]
			if price == chain.NoPrice {
				continue
			}
			quotes = append(quotes, quote{price, state.weights[id]})
			if !s.nodes[id].isByzantine {
				honestLow = min(honestLow, price)
				honestHigh = max(honestHigh, price)
			}
		}

		if result.Estimate != chain.NoPrice && (result.Estimate < honestLow || result.Estimate > honestHigh) ||
			result.IsPriced() && (min(result.Low, result.Price) < honestLow || max(result.High, result.Price) > honestHigh) {
			s.failf(InvariantValidity, "round %d, pair %d: %+v is outside the honest range %s to %s",
				round.Header.Round, pair, result, honestLow, honestHigh)
		}
		median := chain.Result{Price: result.Price, Low: result.Low, High: result.High, CountedWeight: result.CountedWeight}
		if expected := state.computeResult(quotes); result.Estimate != expected.Price || result.IsPriced() && median != expected {
			s.failf(InvariantValidity, "round %d, pair %d: result is %+v, expected %+v", round.Header.Round, pair, result, expected)
		}
		if result.Estimate != chain.NoPrice && !result.IsPriced() && !hasBoundOutOfRange(result) &&
			state.isConfirmed(reveals, pair, result.Estimate) {
			s.failf(InvariantValidity, "round %d, pair %d: %+v is not firm, although a quorum reports exact prices near the estimate",
				round.Header.Round, pair, result)
		}
	}
}

// hasBoundOutOfRange reports whether result lacks a bound because one basis point from its estimate is no price.
func hasBoundOutOfRange(result chain.Result) bool {
	nearest := chain.Bounds{Lower: 1, Upper: 1}
	return result.Bounds.Lower == chain.Unbounded && nearest.LowerBound(result.Estimate) == chain.NoPrice ||
		result.Bounds.Upper == chain.Unbounded && nearest.UpperBound(result.Estimate) == chain.NoPrice
}

// isConfirmed reports whether a quorum has revealed exact prices of pair within half of its tolerance from estimate.
func (h *heightState) isConfirmed(reveals []*chain.Reveal, pair int, estimate chain.Price) bool {
	maxDistance := estimate.Float64() * float64(h.committee.ToleranceBps(pair)) / 2e4
	var weight uint64
	for _, reveal := range reveals {
		price, isExact := reveal.Prices[pair], reveal.Bounds[pair] == chain.Bounds{}
		if price != chain.NoPrice && isExact && math.Abs(price.Float64()-estimate.Float64()) <= maxDistance {
			weight += h.weights[h.getMemberNode(reveal.Member)]
		}
	}
	return h.isQuorum(weight)
}

// computeResult follows the definitions, without sorting.
func (h *heightState) computeResult(quotes []quote) chain.Result {
	sumWeights := func(low, high chain.Price) (weight uint64) {
		for _, q := range quotes {
			if low <= q.price && q.price <= high {
				weight += q.weight
			}
		}
		return weight
	}
	result := chain.Result{Price: chain.MaxPrice, Low: chain.MaxPrice, CountedWeight: sumWeights(chain.MinPrice, chain.MaxPrice)}
	if !h.isQuorum(result.CountedWeight) {
		return chain.Result{}
	}

	for _, q := range quotes {
		weightBelow := sumWeights(chain.MinPrice, q.price)
		if 2*weightBelow >= result.CountedWeight {
			result.Price = min(result.Price, q.price)
		}
		if 3*weightBelow >= h.totalWeight {
			result.Low = min(result.Low, q.price)
		}
		if 3*sumWeights(q.price, chain.MaxPrice) >= h.totalWeight {
			result.High = max(result.High, q.price)
		}
	}
	return result
}
