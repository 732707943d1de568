package feed

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pico-markets/oracle/chain"
)

// route says how one source prices one pair.
type route struct {
	symbol     string
	isInverted bool
	convertVia string
}

// symbolMapping translates pairs to one source's symbols.
type symbolMapping struct {
	format         string
	convertVia     string
	isIncluded     map[string]bool
	isExcluded     map[string]bool
	explicitRoutes map[string]route
}

func newSymbolMapping(config *SourceConfig) (*symbolMapping, error) {
	mapping := &symbolMapping{format: config.SymbolFormat, explicitRoutes: map[string]route{}}
	upperCaseFormat := strings.ToUpper(config.SymbolFormat)
	if !strings.Contains(upperCaseFormat, "{BASE}") || !strings.Contains(upperCaseFormat, "{QUOTE}") ||
		strings.ContainsAny(mapping.formatSymbol("A-B"), "{}") {
		return nil, fmt.Errorf("symbol_format is %.50q, expected {BASE} and {QUOTE}, or {base} and {quote}", config.SymbolFormat)
	}
	var err error
	if mapping.isIncluded, err = parsePairSet("pairs", config.Pairs); err != nil {
		return nil, err
	}
	if mapping.isExcluded, err = parsePairSet("exclude_pairs", config.ExcludePairs); err != nil {
		return nil, err
	}
	if mapping.convertVia, err = parseOptionalPair("convert_via", config.ConvertVia); err != nil {
		return nil, err
	}
	for _, pair := range slices.Sorted(maps.Keys(config.Symbols)) {
		if err := mapping.addRoute(pair, config.Symbols[pair]); err != nil {
			return nil, fmt.Errorf("symbols.%.50q: %w", pair, err)
		}
	}
	return mapping, nil
}

// addRoute accepts a mapping only if its currencies multiply out to those of the pair.
func (m *symbolMapping) addRoute(pair string, config SymbolConfig) error {
	pair, err := chain.NormalizePair(pair)
	if err != nil {
		return err
	}
	if _, isDuplicate := m.explicitRoutes[pair]; isDuplicate || m.isExcluded[pair] {
		return fmt.Errorf("%s is already in symbols or exclude_pairs", pair)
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
		base, quote := splitPair(expectedMarket)
		expectedMarket = quote + "-" + base
	}
	expectedSymbol := m.formatSymbol(expectedMarket)
	symbol := cmp.Or(config.Symbol, expectedSymbol)
	switch {
	case market != "" && market != expectedMarket:
		return fmt.Errorf("currency mismatch: market is %s, but %s needs %s; check invert and convert_via", market, pair, expectedMarket)
	case market == "" && !strings.EqualFold(symbol, expectedSymbol):
		return fmt.Errorf("currency mismatch: symbol is %.50q, but %s needs %q; check invert and convert_via, or state the symbol's currencies in market",
			symbol, pair, expectedSymbol)
	case market == "":
		symbol = expectedSymbol
	}
	m.explicitRoutes[pair] = route{symbol, config.Invert, convertVia}
	return nil
}

// findRoute returns false if the source must not price pair.
func (m *symbolMapping) findRoute(pair string) (route, bool) {
	if explicit, ok := m.explicitRoutes[pair]; ok {
		return explicit, true
	}
	if m.isExcluded[pair] || len(m.isIncluded) > 0 && !m.isIncluded[pair] {
		return route{}, false
	}
	if market, ok := findMarket(pair, m.convertVia); ok {
		return route{symbol: m.formatSymbol(market), convertVia: m.convertVia}, true
	}
	return route{symbol: m.formatSymbol(pair)}, true
}

func (m *symbolMapping) listConversionPairs() []string {
	pairs := []string{m.convertVia}
	for _, explicit := range m.explicitRoutes {
		pairs = append(pairs, explicit.convertVia)
	}
	slices.Sort(pairs)
	return slices.DeleteFunc(slices.Compact(pairs), func(pair string) bool { return pair == "" })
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
