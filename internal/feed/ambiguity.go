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

// findAmbiguousInputs returns the inputs whose default or discovered symbol also spells another market in use,
// as ARBUSD does for ARB-USD and AR-BUSD, or that symbols maps to another market.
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
			isOperatorsEntry := isExplicit && !source.mapping.isDiscovered[pair]
			if markets := marketsBySymbol[found.symbol]; ok && !isOperatorsEntry && len(markets) > 1 {
				isAmbiguous[sourcePair{sourceIndex, pair}] = true
				warnings = append(warnings, fmt.Sprintf("source %q does not price %s, because %q spells %s; list the right pair in symbols",
					source.name, pair, found.symbol, strings.Join(slices.Sorted(slices.Values(markets)), " and ")))
			}
		}
	}
	return isAmbiguous, warnings
}

// groupMarkets returns the distinct markets of pairs by their default symbols, and those of m.explicitRoutes by their stated ones.
func (m *symbolMapping) groupMarkets(pairs []string) map[string][]string {
	marketsBySymbol := map[string][]string{}
	addMarket := func(symbol, market string) {
		if !slices.Contains(marketsBySymbol[symbol], market) {
			marketsBySymbol[symbol] = append(marketsBySymbol[symbol], market)
		}
	}
	for _, pair := range pairs {
		if found, ok := m.findRoute(pair); ok {
			addMarket(m.formatSymbol(found.market), found.market)
		}
	}
	for _, explicit := range m.explicitRoutes {
		if !m.hasLiteralUnit(explicit) {
			addMarket(explicit.symbol, explicit.market)
		}
	}
	return marketsBySymbol
}

// isMappedToOtherMarket reports whether an entry of symbols states that the symbol of candidate is another market.
func (m *symbolMapping) isMappedToOtherMarket(candidate route) bool {
	for _, explicit := range m.explicitRoutes {
		if explicit.symbol == candidate.symbol && explicit.market != candidate.market && !m.hasLiteralUnit(explicit) {
			return true
		}
	}
	return false
}

// hasLiteralUnit reports whether explicit reads a symbol such as 1000SATSUSDT as 1,000 SATS. The pair 1000SATS-USDT agrees with that.
func (m *symbolMapping) hasLiteralUnit(explicit route) bool {
	if !hasUnitPrefix(explicit.symbol, m.formatSymbol(explicit.market)) {
		return false
	}
	multiplier, err := inferUnitMultiplier(explicit.symbol, explicit.market)
	return err == nil && multiplier == explicit.unitMultiplier
}
