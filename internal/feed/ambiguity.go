package feed

import (
	"fmt"
	"slices"
	"strings"
)

// sourcePair identifies one input of a plan.
type sourcePair struct {
	sourceIndex int
	pair        string
}

// findAmbiguousInputs returns the inputs whose default symbol also spells another market in use, as ARBUSD does for ARB-USD and AR-BUSD.
func (s *settings) findAmbiguousInputs(pairs []string) (isAmbiguous map[sourcePair]bool, warnings []string) {
	for _, source := range s.sources {
		pairs = slices.Concat(pairs, source.mapping.listConversionPairs())
	}
	isAmbiguous = map[sourcePair]bool{}
	for sourceIndex, source := range s.sources {
		marketsBySymbol := source.mapping.groupMarkets(pairs)
		for _, pair := range pairs {
			found, ok := source.mapping.findRoute(pair)
			_, isExplicit := source.mapping.explicitRoutes[pair]
			if markets := marketsBySymbol[found.symbol]; ok && !isExplicit && len(markets) > 1 {
				isAmbiguous[sourcePair{sourceIndex, pair}] = true
				warnings = append(warnings, fmt.Sprintf("source %q does not price %s, because %q spells %s; list the right pair in symbols",
					source.name, pair, found.symbol, strings.Join(slices.Sorted(slices.Values(markets)), " and ")))
			}
		}
	}
	return isAmbiguous, warnings
}

// groupMarkets returns the distinct markets of pairs by their default symbols.
func (m *symbolMapping) groupMarkets(pairs []string) map[string][]string {
	marketsBySymbol := map[string][]string{}
	for _, pair := range pairs {
		found, ok := m.findRoute(pair)
		if symbol := m.formatSymbol(found.market); ok && !slices.Contains(marketsBySymbol[symbol], found.market) {
			marketsBySymbol[symbol] = append(marketsBySymbol[symbol], found.market)
		}
	}
	return marketsBySymbol
}
