package feed

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/pico-markets/oracle/chain"
)

// route says how one source prices one pair.
type route struct {
	// market is the pair that symbol stands for.
	symbol, market string
	unitMultiplier float64
	isInverted     bool
	convertVia     string
}

// symbolMapping translates pairs to one source's symbols.
type symbolMapping struct {
	format string
	// At most one of impliedBase and impliedQuote is set, if format omits that currency.
	impliedBase, impliedQuote string
	convertVia                string
	// isIncluded is nil if every pair is included.
	isIncluded, isExcluded map[string]bool
	// explicitRoutes also has the pairs that the source must not price, because they state what a symbol means.
	explicitRoutes map[string]route
	// isDiscovered has the pairs whose route or exclusion is from the symbols file.
	isDiscovered map[string]bool
}

// newSymbolMapping takes a policy whose Symbols has normalized keys.
func newSymbolMapping(format *ResponseFormat, policy *SourcePolicy) (*symbolMapping, error) {
	mapping := &symbolMapping{format: format.SymbolFormat, explicitRoutes: map[string]route{}}
	err := mapping.setImpliedCurrency(format.ImpliedCurrency)
	if err != nil {
		return nil, err
	}
	if policy.Pairs != nil {
		if mapping.isIncluded, err = parsePairSet("pairs", policy.Pairs); err != nil {
			return nil, err
		}
	}
	if mapping.isExcluded, err = parsePairSet("exclude_pairs", policy.ExcludePairs); err != nil {
		return nil, err
	}
	if mapping.convertVia, err = parseOptionalPair("convert_via", policy.ConvertVia); err != nil {
		return nil, err
	}
	for _, pair := range slices.Sorted(maps.Keys(policy.Symbols)) {
		// A shared entry need not fit a source that does not price its pair.
		if err := mapping.addRoute(pair, policy.Symbols[pair]); err != nil && mapping.allowsPair(pair) {
			return nil, fmt.Errorf("symbols.%q: %w", pair, err)
		}
	}
	return mapping, nil
}

func (m *symbolMapping) setImpliedCurrency(currency string) error {
	upperCaseFormat := strings.ToUpper(m.format)
	hasBase := strings.Contains(upperCaseFormat, "{BASE}")
	hasQuote := strings.Contains(upperCaseFormat, "{QUOTE}")
	currency = strings.ToUpper(strings.TrimSpace(currency))
	switch _, err := chain.NormalizePair(currency + "-X"); {
	case !hasBase && !hasQuote || strings.ContainsAny(m.formatSymbol("A-B"), "{}"):
		return fmt.Errorf("symbol_format is %.50q, expected {BASE} and {QUOTE}, or {base} and {quote}", m.format)
	case hasBase && hasQuote && currency != "":
		return fmt.Errorf("implied_currency is set, but symbol_format %.50q has both currencies", m.format)
	case hasBase && hasQuote:
	case err != nil:
		return fmt.Errorf("symbol_format is %.50q, so implied_currency must name the other currency, such as \"USD\"", m.format)
	case hasBase:
		m.impliedQuote = currency
	default:
		m.impliedBase = currency
	}
	return nil
}

// addRoute accepts a mapping only if its currencies multiply out to those of the pair.
func (m *symbolMapping) addRoute(pair string, config SymbolConfig) error {
	if !(config.UnitMultiplier >= 0) || math.IsInf(config.UnitMultiplier, 0) {
		return fmt.Errorf("unit_multiplier is %v, expected a positive number", config.UnitMultiplier)
	}
	convertVia, err := parseOptionalPair("convert_via", config.ConvertVia)
	if err != nil {
		return err
	}
	market, err := parseOptionalPair("market", config.Market)
	if err != nil {
		return err
	}
	expectedMarket, ok := findMarket(pair, convertVia)
	if !ok {
		return fmt.Errorf("currency mismatch: convert_via %s cannot convert a third currency to the quote currency of %s", convertVia, pair)
	}
	if config.Invert {
		expectedMarket = invertPair(expectedMarket)
	}
	expectedSymbol := m.formatSymbol(expectedMarket)
	symbol := cmp.Or(config.Symbol, expectedSymbol)
	switch {
	case market != "" && market != expectedMarket:
		return fmt.Errorf("currency mismatch: market is %s, but %s needs %s; check invert and convert_via", market, pair, expectedMarket)
	case (market == "" || config.Symbol == "") && !m.canSpell(expectedMarket):
		return fmt.Errorf("currency mismatch: %s needs the market %s, which does not fit implied_currency; check invert and convert_via",
			pair, expectedMarket)
	case market != "":
	case hasUnitPrefix(symbol, expectedSymbol):
		symbol = symbol[:len(symbol)-len(expectedSymbol)] + expectedSymbol
	case !strings.EqualFold(symbol, expectedSymbol):
		return fmt.Errorf("currency mismatch: symbol is %.50q, but %s needs %q; "+
			"check invert and convert_via, or state the symbol's currencies in market",
			symbol, pair, expectedSymbol)
	default:
		symbol = expectedSymbol
	}
	unitMultiplier := config.UnitMultiplier
	if unitMultiplier == 0 && symbol != expectedSymbol {
		if unitMultiplier, err = inferUnitMultiplier(symbol, expectedMarket); err != nil {
			return err
		}
	}
	m.explicitRoutes[pair] = route{symbol, expectedMarket, cmp.Or(unitMultiplier, 1), config.Invert, convertVia}
	return nil
}

func (m *symbolMapping) allowsPair(pair string) bool {
	return !m.isExcluded[pair] && (m.isIncluded == nil || m.isIncluded[pair])
}

// listMappedPairs returns the allowed pairs of explicitRoutes, sorted.
func (m *symbolMapping) listMappedPairs() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.explicitRoutes)), func(pair string) bool { return !m.allowsPair(pair) })
}

// findRoute returns false if the source must not or cannot price pair.
func (m *symbolMapping) findRoute(pair string) (route, bool) {
	if !m.allowsPair(pair) {
		return route{}, false
	}
	if explicit, ok := m.explicitRoutes[pair]; ok {
		return explicit, true
	}
	found := route{unitMultiplier: 1}
	market := pair
	if converted, ok := findMarket(pair, m.convertVia); ok {
		found.convertVia = m.convertVia
		market = converted
	}
	if !m.canSpell(market) {
		found.isInverted = true
		market = invertPair(market)
	}
	found.market = market
	found.symbol = m.formatSymbol(market)
	return found, m.canSpell(market)
}

func (m *symbolMapping) listConversionPairs() []string {
	pairs := []string{m.convertVia}
	for _, pair := range m.listMappedPairs() {
		pairs = append(pairs, m.explicitRoutes[pair].convertVia)
	}
	slices.Sort(pairs)
	return slices.DeleteFunc(slices.Compact(pairs), func(pair string) bool { return pair == "" })
}

func (m *symbolMapping) canSpell(market string) bool {
	base, quote := splitPair(market)
	return cmp.Or(m.impliedBase, base) == base && cmp.Or(m.impliedQuote, quote) == quote
}

func (m *symbolMapping) formatSymbol(market string) string {
	base, quote := splitPair(market)
	symbol := strings.ReplaceAll(strings.ReplaceAll(m.format, "{BASE}", base), "{QUOTE}", quote)
	return strings.ReplaceAll(strings.ReplaceAll(symbol, "{base}", strings.ToLower(base)), "{quote}", strings.ToLower(quote))
}

// findMarket returns the market that gives pair when multiplied by convertVia, which may be empty.
func findMarket(pair, convertVia string) (string, bool) {
	if convertVia == "" {
		return pair, true
	}
	base, quote := splitPair(pair)
	viaBase, viaQuote := splitPair(convertVia)
	return base + "-" + viaBase, viaQuote == quote && viaBase != base && viaBase != quote
}

func splitPair(pair string) (base, quote string) {
	base, quote, _ = strings.Cut(pair, "-")
	return base, quote
}

func invertPair(pair string) string {
	base, quote := splitPair(pair)
	return quote + "-" + base
}

func parseOptionalPair(field, pair string) (string, error) {
	if pair == "" {
		return "", nil
	}
	normalized, err := chain.NormalizePair(pair)
	if err != nil {
		return "", fmt.Errorf("%s: %w", field, err)
	}
	return normalized, nil
}
