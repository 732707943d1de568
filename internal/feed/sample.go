package feed

import (
	"cmp"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
)

var minValue, maxValue = chain.MinPrice.Float64(), chain.MaxPrice.Float64()

// sampler evaluates plans at one instant, while Feed.mutex is held.
type sampler struct {
	feed *Feed
	now  time.Time
	// sourceStates is StateLive for each source with a recent, successful last poll.
	sourceStates     [maxSourceCount]State
	conversionPrices map[*pairPlan]chain.Price
}

func (f *Feed) newSampler(pairs []string, now time.Time) *sampler {
	f.planPairs(pairs)
	s := &sampler{feed: f, now: now, conversionPrices: map[*pairPlan]chain.Price{}}
	for index, polled := range f.sources {
		switch {
		case polled.failure != nil:
			s.sourceStates[index] = StateFailed
		case now.Sub(polled.table.polledAt) > f.schedule.getMaxAge(&polled.history):
			s.sourceStates[index] = StateExpired
		default:
			s.sourceStates[index] = StateLive
		}
	}
	return s
}

// Sample returns the median of the live sources of each pair, or chain.NoPrice for an abstention.
// It reads memory only.
func (f *Feed) Sample(pairs []string) []chain.Price {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := time.Now()
	f.detectSuspension(now)
	current := f.newSampler(pairs, now)
	prices := make([]chain.Price, len(pairs))
	counts := make([]stateCounts, len(f.sources))
	for index := range pairs {
		prices[index] = current.computePrice(&f.plans[index], func(planned *input, _ pairQuote, state State) {
			counts[planned.sourceIndex].add(state)
		})
	}
	f.metrics.recordSample(prices, counts)
	f.schedule.recordSample(now)
	f.rescheduleSources()
	return prices
}

// pairQuote is a quote in its pair's own currencies. The zero value is no quote.
type pairQuote struct {
	value float64
	// exact is chain.NoPrice after arithmetic. Rounding is deferred because it would be most of a sample's cost.
	exact chain.Price
}

func (q pairQuote) toPrice() chain.Price {
	if q.exact != chain.NoPrice {
		return q.exact
	}
	// The only value out of range is the 0 of no quote, for which the result is chain.NoPrice.
	price, _ := chain.PriceFromFloat(q.value)
	return price
}

// computePrice calls visit with each input's quote.
func (s *sampler) computePrice(plan *pairPlan, visit func(*input, pairQuote, State)) chain.Price {
	live := make([]pairQuote, 0, 8)
	for index := range plan.inputs {
		evaluated, state := s.evaluateInput(&plan.inputs[index])
		visit(&plan.inputs[index], evaluated, state)
		if state == StateLive {
			live = append(live, evaluated)
		}
	}
	if len(live) < s.feed.settings.minSources {
		return chain.NoPrice
	}
	slices.SortFunc(live, func(first, second pairQuote) int { return cmp.Compare(first.value, second.value) })
	switch lower, upper := live[(len(live)-1)/2], live[len(live)/2]; {
	case lower == upper:
		return lower.toPrice()
	case upper.value > lower.value*s.feed.settings.maxDisagreement:
		return chain.NoPrice
	default:
		return pairQuote{value: (lower.value + upper.value) / 2}.toPrice()
	}
}

// evaluateInput also returns a stale quote, for display. Only a live one may be used.
func (s *sampler) evaluateInput(planned *input) (pairQuote, State) {
	if state := s.sourceStates[planned.sourceIndex]; state != StateLive {
		return pairQuote{}, state
	}
	current := &s.feed.sources[planned.sourceIndex].readings[planned.symbolIndex]
	price, state := current.price, current.getState(s.now)
	if price == chain.NoPrice {
		return pairQuote{}, state
	}
	value := price.Float64()
	if planned.isInverted {
		value, price = 1/value, chain.NoPrice
	}
	if planned.conversion != nil {
		rate, isKnown := s.conversionPrices[planned.conversion]
		if !isKnown {
			rate = s.computePrice(planned.conversion, func(*input, pairQuote, State) {})
			s.conversionPrices[planned.conversion] = rate
		}
		if rate == chain.NoPrice {
			return pairQuote{}, StateNoConversion
		}
		value, price = value*rate.Float64(), chain.NoPrice
	}
	if value < minValue || value > maxValue {
		return pairQuote{}, StateOutOfRange
	}
	return pairQuote{value, price}, state
}
