package feed

import (
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
)

// pairPlan lists the quotes whose median is a pair's price.
type pairPlan struct{ inputs []input }

type input struct {
	sourceIndex int
	route       route
	// isPegged describes the symbol's market, which for a converted pair is not the pair itself.
	isPegged   bool
	conversion *pairPlan
}

// SetPairs prepares the symbol mapping of pairs, which must be normalized, so that Sample need not.
func (f *Feed) SetPairs(pairs []string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.planPairs(pairs)
}

func (f *Feed) planPairs(pairs []string) {
	for _, polled := range f.sources {
		polled.symbols = polled.symbols[:0]
	}
	f.plans = make(map[string]*pairPlan, len(pairs))
	conversions := map[string]*pairPlan{}
	for _, pair := range pairs {
		f.plans[pair] = f.planPair(pair, conversions)
	}
	for _, polled := range f.sources {
		slices.Sort(polled.symbols)
		polled.symbols = slices.Compact(polled.symbols)
	}
}

// planPair leaves out converted quotes if conversions is nil, so conversions cannot form a cycle.
func (f *Feed) planPair(pair string, conversions map[string]*pairPlan) *pairPlan {
	plan := &pairPlan{}
	for index, polled := range f.sources {
		found, ok := polled.mapping.findRoute(pair)
		if !ok || found.convertVia != "" && conversions == nil {
			continue
		}
		planned := input{sourceIndex: index, route: found, isPegged: f.settings.isPegged[pair]}
		if found.convertVia != "" {
			if conversions[found.convertVia] == nil {
				conversions[found.convertVia] = f.planPair(found.convertVia, nil)
			}
			market, _ := findMarket(pair, found.convertVia)
			planned.conversion = conversions[found.convertVia]
			planned.isPegged = f.settings.isPegged[market] || planned.isPegged && f.settings.isPegged[found.convertVia]
		}
		plan.inputs = append(plan.inputs, planned)
		polled.symbols = append(polled.symbols, found.symbol)
	}
	return plan
}

// sampler evaluates plans at one instant, while Feed.mutex is held.
type sampler struct {
	feed   *Feed
	limits changeLimits
	// sourceStates is StateLive for each source with a recent, successful last poll.
	sourceStates     [maxSourceCount]State
	conversionPrices map[*pairPlan]chain.Price
}

func (f *Feed) newSampler(pairs []string, now time.Time) *sampler {
	if slices.ContainsFunc(pairs, func(pair string) bool { return f.plans[pair] == nil }) {
		f.planPairs(pairs)
	}
	s := &sampler{feed: f, limits: newChangeLimits(now, f.schedule.maxUnchanged), conversionPrices: map[*pairPlan]chain.Price{}}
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
	for index, pair := range pairs {
		prices[index] = current.computePrice(f.plans[pair], func(planned *input, _ chain.Price, state State) {
			counts[planned.sourceIndex].add(state)
		})
	}
	f.metrics.recordSample(prices, counts)
	f.schedule.recordSample(now)
	f.rescheduleSources()
	return prices
}

// computePrice calls visit with each input's quote.
func (s *sampler) computePrice(plan *pairPlan, visit func(*input, chain.Price, State)) chain.Price {
	live := make([]chain.Price, 0, maxSourceCount)
	for index := range plan.inputs {
		price, state := s.evaluateInput(&plan.inputs[index])
		visit(&plan.inputs[index], price, state)
		if state == StateLive {
			live = append(live, price)
		}
	}
	if len(live) < s.feed.settings.minSources {
		return chain.NoPrice
	}
	slices.Sort(live)
	lower, upper := live[(len(live)-1)/2], live[len(live)/2]
	if lower != upper && upper.Float64() > lower.Float64()*s.feed.settings.maxDisagreement {
		return chain.NoPrice
	}
	// Codes are ordered, and linear within a decade, so the middle code lies between the two quotes.
	return lower + (upper-lower)/2
}

// evaluateInput returns the input's price in the pair's own currencies. Only a live one may be used.
func (s *sampler) evaluateInput(planned *input) (chain.Price, State) {
	if state := s.sourceStates[planned.sourceIndex]; state != StateLive {
		return chain.NoPrice, state
	}
	price, state := s.feed.sources[planned.sourceIndex].table.getQuote(planned.route.symbol, planned.isPegged, &s.limits)
	if price == chain.NoPrice || !planned.route.isInverted && planned.conversion == nil {
		return price, state
	}
	value := price.Float64()
	if planned.route.isInverted {
		value = 1 / value
	}
	if planned.conversion != nil {
		rate, isKnown := s.conversionPrices[planned.conversion]
		if !isKnown {
			rate = s.computePrice(planned.conversion, func(*input, chain.Price, State) {})
			s.conversionPrices[planned.conversion] = rate
		}
		if rate == chain.NoPrice {
			return chain.NoPrice, StateNoConversion
		}
		value *= rate.Float64()
	}
	price, err := chain.PriceFromFloat(value)
	if err != nil {
		return chain.NoPrice, StateOutOfRange
	}
	return price, state
}
