package feed

import (
	"maps"
	"slices"
	"time"
)

// plan resolves the settings for a set of pairs. It is immutable, except for input.history.
type plan struct {
	pairs   []*pairPlan
	indexes map[string]int
	// conversions are the convert_via pairs, from unconverted quotes only, so that they cannot form a cycle.
	conversions []*pairPlan
	// sourceInputs is indexed by source.
	sourceInputs [][]*input
	inputCount   int
	warnings     []string
}

// pairPlan lists the quotes that vote on a pair's price.
type pairPlan struct {
	pair       string
	inputs     []*input
	minSources int
	// maxRatio bounds the ratio of two quotes that agree.
	maxRatio float64
	hours    *tradingHours
}

// input is one source's way to price one pair.
type input struct {
	route
	// readingIndex is an index of snapshot.readings, and conversionIndex of plan.conversions, or -1.
	readingIndex, conversionIndex int
	sourceIndex                   int
	isStream                      bool
	vendor                        vendorSet
	// The mutex of the source's table guards quote.
	quote *quote
	// hasPeggedMarket describes the symbol's market, which for a converted pair is not the pair itself.
	hasPeggedMarket        bool
	limits                 QuoteLimits
	pairHours, sourceHours *tradingHours
	// Feed.mutex guards history.
	history voteHistory
}

func (i *input) isClosed(now time.Time) bool {
	return i.pairHours.isClosed(now) || i.sourceHours.isClosed(now)
}

// SetPairs selects the pairs, which must be normalized, and subscribes the streams to them. Sample
// adds any others that it is asked for.
func (f *Feed) SetPairs(pairs []string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !slices.Equal(pairs, f.plan.listPairs()) {
		f.planPairs(pairs)
	}
}

func (p *plan) listPairs() []string {
	pairs := make([]string, len(p.pairs))
	for index, planned := range p.pairs {
		pairs[index] = planned.pair
	}
	return pairs
}

// planPairs replaces f.plan, and requires f.mutex.
func (f *Feed) planPairs(pairs []string) {
	p := &plan{indexes: map[string]int{}, sourceInputs: make([][]*input, len(f.sources))}
	isUsed := map[string]bool{}
	for _, pair := range pairs {
		if _, isDuplicate := p.indexes[pair]; !isDuplicate {
			p.indexes[pair] = len(p.pairs)
			p.pairs = append(p.pairs, f.planPair(p, pair, true, isUsed))
		}
	}
	p.warnings = f.settings.warnings
	if len(pairs) > 0 {
		p.warnings = slices.Concat(p.warnings, f.settings.listUnusedEntries(isUsed))
	}
	for _, warning := range p.warnings {
		if f.plan == nil || !slices.Contains(f.plan.warnings, warning) {
			f.logger.Warn("price source configuration", "warning", warning)
		}
	}
	for index, planned := range f.sources {
		planned.attachInputs(p.sourceInputs[index])
	}
	f.plan = p
}

// planPair adds the names that configuration entries may refer to to isUsed.
func (f *Feed) planPair(p *plan, pair string, canConvert bool, isUsed map[string]bool) *pairPlan {
	s, policy := f.settings, f.settings.pairs[pair]
	limits := policy.inherit(s.limits)
	planned := &pairPlan{pair: pair, minSources: limits.MinSources, maxRatio: 1 + limits.MaxDisagreementBps/1e4, hours: s.schedules[policy.Schedule]}
	isUsed[pair] = true
	for index, settings := range s.sources {
		found, ok := settings.mapping.findRoute(pair)
		if !ok || found.convertVia != "" && !canConvert {
			continue
		}
		added := &input{
			route: found, conversionIndex: -1, sourceIndex: index, isStream: f.sources[index].client != nil, vendor: settings.vendor, hasPeggedMarket: s.isPegged[pair],
			limits: policy.QuoteLimits.inherit(settings.limits).inherit(s.limits.QuoteLimits), pairHours: planned.hours, sourceHours: settings.hours,
		}
		if found.convertVia != "" {
			added.conversionIndex = slices.IndexFunc(p.conversions, func(conversion *pairPlan) bool { return conversion.pair == found.convertVia })
			if added.conversionIndex < 0 {
				added.conversionIndex = len(p.conversions)
				p.conversions = append(p.conversions, f.planPair(p, found.convertVia, false, isUsed))
			}
			market, _ := findMarket(pair, found.convertVia)
			added.hasPeggedMarket = s.isPegged[market] || s.isPegged[pair] && s.isPegged[found.convertVia]
		}
		added.readingIndex = p.inputCount
		p.inputCount++
		planned.inputs, p.sourceInputs[index] = append(planned.inputs, added), append(p.sourceInputs[index], added)
	}
	return planned
}

// attachInputs binds inputs to the source's quotes, whose history outlives a change of plan.
func (s *source) attachInputs(inputs []*input) {
	symbols := make([]string, len(inputs))
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	s.table.planNumber++
	s.plannedQuotes = s.plannedQuotes[:0]
	for index, planned := range inputs {
		planned.quote, symbols[index] = s.table.getQuote(planned.symbol), planned.symbol
		if s.client != nil && planned.quote.planNumber == 0 {
			planned.quote.dropReason = StateNoMessage
		}
		if planned.quote.planNumber != s.table.planNumber {
			planned.quote.planNumber, s.plannedQuotes = s.table.planNumber, append(s.plannedQuotes, planned.quote)
		}
	}
	if s.client != nil {
		maps.DeleteFunc(s.table.quotes, func(_ string, q *quote) bool { return q.planNumber != s.table.planNumber })
		s.table.listedCount = len(s.table.quotes)
		slices.Sort(symbols)
		s.client.SetSymbols(slices.Compact(symbols))
	}
}
