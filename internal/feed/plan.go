package feed

import "slices"

// pairPlan lists the quotes whose median is a pair's price.
type pairPlan struct{ inputs []input }

type input struct {
	sourceIndex int
	// symbolIndex is an index of the source's symbols and readings.
	symbolIndex int
	isInverted  bool
	conversion  *pairPlan
}

type plannedSymbol struct {
	name string
	// isPegged describes the symbol's market, which for a converted pair is not the pair itself.
	isPegged bool
}

// SetPairs prepares the symbol mapping of pairs, which must be normalized. Sample does the same,
// on the caller's time, whenever its pairs differ from the last ones.
func (f *Feed) SetPairs(pairs []string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.planPairs(pairs)
}

func (f *Feed) planPairs(pairs []string) {
	if slices.Equal(pairs, f.pairs) {
		return
	}
	for _, polled := range f.sources {
		polled.symbols = polled.symbols[:0]
	}
	f.pairs, f.plans = slices.Clone(pairs), make([]pairPlan, len(pairs))
	conversions := map[string]*pairPlan{}
	for index, pair := range pairs {
		f.plans[index] = f.planPair(pair, conversions)
	}
	for _, polled := range f.sources {
		polled.updateReadings()
	}
}

// planPair leaves out converted quotes if conversions is nil, so conversions cannot form a cycle.
func (f *Feed) planPair(pair string, conversions map[string]*pairPlan) pairPlan {
	inputs := make([]input, 0, len(f.sources))
	for index, polled := range f.sources {
		found, ok := polled.mapping.findRoute(pair)
		if !ok || found.convertVia != "" && conversions == nil {
			continue
		}
		isPegged := f.settings.isPegged[pair]
		if found.convertVia != "" {
			if conversions[found.convertVia] == nil {
				conversions[found.convertVia] = new(f.planPair(found.convertVia, nil))
			}
			market, _ := findMarket(pair, found.convertVia)
			isPegged = f.settings.isPegged[market] || isPegged && f.settings.isPegged[found.convertVia]
		}
		inputs = append(inputs, input{index, len(polled.symbols), found.isInverted, conversions[found.convertVia]})
		polled.symbols = append(polled.symbols, plannedSymbol{found.symbol, isPegged})
	}
	return pairPlan{inputs}
}
