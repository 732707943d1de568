package feed

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/feed/liveness"
)

const (
	// maxMatchGap is the ratio up to which two books show one asset. It admits ordinary differences between venues.
	maxMatchGap = 1.05
	// maxMatchSpread is the ratio of ask to bid above which a book would agree with too many assets.
	maxMatchSpread = 1.2
)

// stablecoins are the quote currencies that a discovered mapping may convert, in order of preference.
var stablecoins = []string{"USDT", "USDC"}

// MatchState says what a source's listing shows of a pair.
type MatchState string

// The values of MatchState, which docs/guides/sources.md explains.
const (
	MatchDefault      MatchState = "default"
	MatchMapped       MatchState = "mapped"
	MatchConfigured   MatchState = "configured"
	MatchUnlisted     MatchState = "unlisted"
	MatchNoQuote      MatchState = "no_quote"
	MatchUnconfirmed  MatchState = "unconfirmed"
	MatchDisagreement MatchState = "disagreement"
	MatchUnitMultiple MatchState = "unit_multiple"
	MatchAmbiguous    MatchState = "ambiguous"
)

// IsUsed reports whether the symbol prices the pair, and another vendor or the operator has confirmed it.
func (s MatchState) IsUsed() bool {
	return s == MatchDefault || s == MatchMapped || s == MatchConfigured
}

// IsFlagged reports whether the symbol may mean another asset.
func (s MatchState) IsFlagged() bool {
	return s == MatchDisagreement || s == MatchUnitMultiple || s == MatchAmbiguous
}

// Match is the symbol that one source has for a pair.
type Match struct {
	Source     string     `json:"source"`
	State      MatchState `json:"state"`
	Symbol     string     `json:"symbol,omitempty"`
	Invert     bool       `json:"invert,omitempty"`
	ConvertVia string     `json:"convert_via,omitempty"`
	// Price is the midpoint as a price of the pair, or chain.NoPrice.
	Price chain.Price `json:"price"`
	// IsExcluded means that the symbols file excludes the pair from the source.
	IsExcluded bool   `json:"excluded,omitempty"`
	Detail     string `json:"detail,omitempty"`

	sourceIndex int
	market      string
	// bid and ask are prices of the pair, or 0.
	bid, ask float64
	// confirmedState is the state if other vendors agree.
	confirmedState MatchState
	// wasExcluded is true if the previous symbols file excludes the pair from the source.
	wasExcluded bool
}

func (m *Match) getSymbolConfig() SymbolConfig {
	return SymbolConfig{Symbol: m.Symbol, Invert: m.Invert, ConvertVia: m.ConvertVia}
}

// flag excludes the pair from the source, unless the operator has mapped it.
func (m *Match) flag(state MatchState, detail string) {
	m.State, m.Detail, m.IsExcluded = state, detail, m.confirmedState != MatchConfigured
}

// conversionRate is the price of a convert_via pair, and the number of vendors that agree on it. Both are 0 without a price.
type conversionRate struct {
	price       float64
	vendorCount int
}

// matcher compares the listings of the sources. Its settings are the operator's, without the symbols file.
type matcher struct {
	*settings
	configs []SourceConfig
	// listings is indexed by source, and has nil for a closed one.
	listings []listing
	// wasExcluded and previousSymbols are indexed by source, and have the entries of the previous symbols file.
	wasExcluded     []map[string]bool
	previousSymbols []map[string]SymbolConfig
	// rates caches findRate.
	rates map[string]conversionRate
}

// listRoutes returns the routes that may price pair, best first: the operator's alone, or else the default, the direct market,
// one for each of conversions, and the inverted market.
func (m *symbolMapping) listRoutes(pair string, conversions []string) (routes []route) {
	preferred, ok := m.findRoute(pair)
	if ok {
		routes = append(routes, preferred)
	}
	if _, isExplicit := m.explicitRoutes[pair]; isExplicit || !m.allowsPair(pair) {
		return routes
	}
	addRoute := func(market, convertVia string, isInverted bool) {
		if added := (route{m.formatSymbol(market), market, 1, isInverted, convertVia}); m.canSpell(market) && added != preferred {
			routes = append(routes, added)
		}
	}
	addRoute(pair, "", false)
	for _, convertVia := range conversions {
		if market, ok := findMarket(pair, convertVia); ok {
			addRoute(market, convertVia, false)
		}
	}
	addRoute(invertPair(pair), "", true)
	return slices.DeleteFunc(routes, m.isMappedToOtherMarket)
}

// findRate returns the price of pair from the routes that the operator's settings give it without a conversion.
func (m *matcher) findRate(pair string) conversionRate {
	rate, isKnown := m.rates[pair]
	if isKnown {
		return rate
	}
	var matches []Match
	for index, source := range m.sources {
		if found, ok := source.mapping.findRoute(pair); ok && found.convertVia == "" {
			matches = append(matches, m.newMatch(index, found))
		}
	}
	if group := m.selectGroup(groupMatches(matches)); group != nil {
		rate = conversionRate{group[len(group)/2].Price.Float64(), m.countVendors(group)}
	}
	m.rates[pair] = rate
	return rate
}

// newMatch returns the state MatchUnconfirmed if found has a price, and otherwise MatchNoQuote.
func (m *matcher) newMatch(sourceIndex int, found route) Match {
	match := Match{
		Source: m.sources[sourceIndex].name, State: MatchNoQuote, Symbol: found.symbol, Invert: found.isInverted,
		ConvertVia: found.convertVia, sourceIndex: sourceIndex, market: found.market,
	}
	rate := 1.0
	if found.convertVia != "" {
		rate = m.findRate(found.convertVia).price
	}
	book := m.listings[sourceIndex][found.symbol]
	bid, ask := book.Bid/found.unitMultiplier, book.Ask/found.unitMultiplier
	switch {
	case bid == 0:
		match.Detail = "the listing has no valid bid and ask"
	case ask > bid*maxMatchSpread:
		match.Detail = "the book is too wide to compare"
	case rate == 0:
		match.Detail = "no source prices " + found.convertVia
	default:
		if found.isInverted {
			bid, ask = 1/ask, 1/bid
		}
		match.bid, match.ask = bid*rate, ask*rate
		match.State, match.Price = MatchUnconfirmed, toPrice((match.bid+match.ask)/2)
	}
	return match
}

// matchSource returns the first listed route of pair, with a price if any has one. It returns false if the source must not price pair.
func (m *matcher) matchSource(sourceIndex int, pair string, conversions []string) (Match, bool) {
	mapping, books := m.sources[sourceIndex].mapping, m.listings[sourceIndex]
	routes := mapping.listRoutes(pair, conversions)
	if books == nil || len(routes) == 0 {
		return Match{}, false
	}
	_, isExplicit := mapping.explicitRoutes[pair]
	preferred, _ := mapping.findRoute(pair)
	best := Match{Source: m.sources[sourceIndex].name, State: MatchUnlisted, sourceIndex: sourceIndex}
	if best.wasExcluded = m.wasExcluded[sourceIndex][pair]; isExplicit {
		best.confirmedState = MatchConfigured
	}
	for _, candidate := range routes {
		if _, isListed := books[candidate.symbol]; !isListed {
			continue
		}
		match := m.newMatch(sourceIndex, candidate)
		match.wasExcluded = best.wasExcluded
		switch {
		case isExplicit:
			match.confirmedState = MatchConfigured
		case candidate == preferred:
			match.confirmedState = MatchDefault
		default:
			match.confirmedState = MatchMapped
		}
		if match.State == MatchUnconfirmed {
			return match, true
		}
		if best.State == MatchUnlisted {
			best = match
		}
	}
	if best.State != MatchUnlisted || isExplicit {
		return best, true
	}

	for _, candidate := range routes {
		if symbol := books.findUnitMultiple(mapping, candidate.market); symbol != "" && !candidate.isInverted {
			best.State, best.Symbol, best.ConvertVia = MatchUnitMultiple, symbol, candidate.convertVia
			best.Detail = "if it is this asset, add " + best.getSymbolConfig().formatEntry(pair)
			return best, true
		}
	}
	m.excludeUnlistedRequest(&best, pair)
	return best, true
}

// excludeUnlistedRequest excludes pair from a vendor that refuses a poll with an unlisted symbol, if the source would request one.
func (m *matcher) excludeUnlistedRequest(match *Match, pair string) {
	currencies := m.configs[match.sourceIndex].getCurrencyVendor()
	if currencies == nil || currencies.instrumentsPath == "" || match.State.IsUsed() || match.confirmedState == MatchConfigured {
		return
	}
	preferred, ok := m.sources[match.sourceIndex].mapping.findRoute(pair)
	symbol := cmp.Or(m.previousSymbols[match.sourceIndex][pair].Symbol, preferred.symbol)
	if _, isListed := m.listings[match.sourceIndex][symbol]; ok && !isListed && !match.IsExcluded {
		match.IsExcluded, match.Detail = true, "the unlisted symbol "+symbol+" would fail every poll"
	}
}

// matchPairs returns the matches of each of pairs.
func (m *matcher) matchPairs(pairs []string) []PairMatches {
	results := make([]PairMatches, len(pairs))
	for index, pair := range pairs {
		_, quote := splitPair(pair)
		var conversions []string
		for _, stablecoin := range stablecoins {
			// A rate with one vendor would make all that it converts count as that vendor.
			if convertVia := stablecoin + "-" + quote; m.findRate(convertVia).vendorCount >= 2 {
				conversions = append(conversions, convertVia)
			}
		}
		results[index] = PairMatches{Pair: pair, Matches: []Match{}}
		for sourceIndex := range m.sources {
			if match, ok := m.matchSource(sourceIndex, pair, conversions); ok {
				results[index].Matches = append(results[index].Matches, match)
			}
		}
	}
	flagSharedSymbols(results)
	for index := range results {
		results[index].VendorCount = m.compareMatches(results[index].Matches, m.findClosedSource(pairs[index]))
		for matchIndex := range results[index].Matches {
			m.excludeUnlistedRequest(&results[index].Matches[matchIndex], pairs[index])
		}
	}
	return results
}

// findClosedSource returns the name of a closed source that may price pair, or "". It may mean another asset than the open ones.
func (m *matcher) findClosedSource(pair string) string {
	for index, source := range m.sources {
		if _, ok := source.mapping.findRoute(pair); ok && m.listings[index] == nil {
			return source.name
		}
	}
	return ""
}

// flagSharedSymbols flags a symbol that spells the markets of two pairs, as ARBUSD does for ARB-USD and AR-BUSD.
func flagSharedSymbols(results []PairMatches) {
	type sourceSymbol struct{ source, symbol string }
	firstMatches := map[sourceSymbol]*Match{}
	for _, result := range results {
		for index := range result.Matches {
			match := &result.Matches[index]
			key := sourceSymbol{match.Source, match.Symbol}
			switch first := firstMatches[key]; {
			case match.market == "" || match.confirmedState == MatchConfigured:
			case first == nil:
				firstMatches[key] = match
			case first.market != match.market:
				first.flag(MatchAmbiguous, "it also spells "+match.market)
				match.flag(MatchAmbiguous, "it also spells "+first.market)
			}
		}
	}
}

// groupMatches returns the matches in the state MatchUnconfirmed, sorted by price. Any two books of a group are within maxMatchGap.
func groupMatches(matches []Match) (groups [][]*Match) {
	var priced []*Match
	for index := range matches {
		if matches[index].State == MatchUnconfirmed {
			priced = append(priced, &matches[index])
		}
	}
	slices.SortStableFunc(priced, func(first, second *Match) int { return cmp.Compare(first.bid, second.bid) })
	var lowestAsk float64
	for _, match := range priced {
		if match.bid > lowestAsk*maxMatchGap {
			groups, lowestAsk = append(groups, nil), match.ask
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], match)
		lowestAsk = min(lowestAsk, match.ask)
	}
	return groups
}

func (m *matcher) countVendors(group []*Match) int {
	var vendors liveness.VendorSet
	for _, match := range group {
		vendors |= m.sources[match.sourceIndex].vendor
	}
	return bits.OnesCount32(uint32(vendors))
}

func hasConfiguredMatch(group []*Match) bool {
	return slices.ContainsFunc(group, func(match *Match) bool { return match.confirmedState == MatchConfigured })
}

// selectGroup returns the only group, the only one with an entry of the operator, or one that outvotes all others.
// Otherwise it returns nil, because a majority does not show which asset the committee means.
func (m *matcher) selectGroup(groups [][]*Match) []*Match {
	candidates := slices.Clone(groups)
	switch {
	case slices.ContainsFunc(groups, hasConfiguredMatch):
		candidates = slices.DeleteFunc(candidates, func(group []*Match) bool { return !hasConfiguredMatch(group) })
	case len(groups) > 1:
		candidates = slices.DeleteFunc(candidates, func(group []*Match) bool {
			return slices.ContainsFunc(groups, func(other []*Match) bool {
				return other[0] != group[0] && !m.outvotesGroup(listVoters(group), other)
			})
		})
	}
	if len(candidates) != 1 {
		return nil
	}
	return candidates[0]
}

// outvotesGroup reports whether other has one vendor, and voters have two that the operator's settings already read. If those do not
// read other either, any three vendors suffice.
func (m *matcher) outvotesGroup(voters, other []*Match) bool {
	isMapped := func(match *Match) bool { return match.confirmedState == MatchMapped }
	listUnmapped := func(matches []*Match) []*Match { return slices.DeleteFunc(slices.Clone(matches), isMapped) }
	return m.countVendors(other) == 1 &&
		(m.countVendors(listUnmapped(voters)) >= 2 || m.countVendors(voters) >= 3 && len(listUnmapped(other)) == 0)
}

func isPreviouslyExcluded(match *Match) bool { return match.wasExcluded }

// listVoters omits the excluded sources, so that a missing quote ends no earlier conflict.
func listVoters(group []*Match) []*Match {
	return slices.DeleteFunc(slices.Clone(group), isPreviouslyExcluded)
}

// listMissingMatches returns the matches without a price. An unlisted symbol counts only if the operator has mapped it,
// or an earlier conflict has excluded it.
func listMissingMatches(matches []Match) (missing []*Match) {
	for index := range matches {
		match := &matches[index]
		isExpected := match.confirmedState == MatchConfigured || match.wasExcluded && !match.IsExcluded
		if match.State == MatchNoQuote || match.State == MatchUnlisted && isExpected {
			missing = append(missing, match)
		}
	}
	return missing
}

// outvotesMissing reports whether selected would also win if all of missing agreed with each other, and with any other group.
func (m *matcher) outvotesMissing(selected []*Match, groups [][]*Match, missing []*Match) bool {
	switch {
	case len(missing) == 0:
		return true
	case hasConfiguredMatch(missing):
		return false
	// Then missing took no side in an earlier conflict, and all that did now agree.
	case len(groups) == 1 && !slices.ContainsFunc(missing, isPreviouslyExcluded):
		return m.outvotesGroup(selected, missing)
	}
	return m.outvotesGroup(listVoters(selected), missing) && !slices.ContainsFunc(groups, func(other []*Match) bool {
		return other[0] != selected[0] && !m.outvotesGroup(listVoters(selected), slices.Concat(other, missing))
	})
}

// compareMatches confirms or flags the priced matches of one pair, and returns the number of vendors that it has confirmed.
// closedSource is the result of findClosedSource.
func (m *matcher) compareMatches(matches []Match, closedSource string) int {
	groups, missing := groupMatches(matches), listMissingMatches(matches)
	selected := m.selectGroup(groups)
	isUndecided := closedSource != "" || selected != nil && !m.outvotesMissing(selected, groups, missing)
	isConfirmed := m.countVendors(selected) >= 2 && !isUndecided || hasConfiguredMatch(selected)
	// An exclusion must not leave the pair to two vendors that may mean another asset.
	canExclude := isConfirmed || selected == nil
	if selected == nil && len(groups) > 0 && m.countVendors(missing) >= 2 {
		for _, match := range missing {
			match.flag(match.State, "the other vendors disagree")
		}
	}
	for index, group := range groups {
		// The reference is a vendor of the selected group, or else of another one.
		reference := groups[(index+1)%len(groups)][0]
		if selected != nil {
			reference = selected[0]
		}
		for _, match := range group {
			switch {
			case selected == nil || group[0] != selected[0]:
				ratio := (match.bid + match.ask) / (reference.bid + reference.ask)
				match.flag(MatchDisagreement, fmt.Sprintf("%.4g times the price at %s", ratio, reference.Source))
				match.IsExcluded = match.IsExcluded && canExclude
			case isConfirmed:
				match.State = match.confirmedState
			case closedSource != "":
				match.Detail = closedSource + " is closed, and may mean another asset"
			case isUndecided:
				match.Detail = missing[0].Source + " has no price, and may mean another asset"
			default:
				match.Detail = "no second vendor has a price"
			}
		}
	}
	if !isConfirmed {
		return 0
	}
	return m.countVendors(selected)
}
