package feed

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// listMappingWarnings omits the warning about min_sources, which every feed with one source has.
func listMappingWarnings(f *Feed) []string {
	return slices.DeleteFunc(f.Inspect().Warnings, func(warning string) bool { return strings.HasPrefix(warning, "min_sources is 1") })
}

// requireMappedPrices samples A-USD, B-USD and 1000A-USD from one source, which lists them at 1, 2 and 1,000.
func requireMappedPrices(t *testing.T, localKeys, sharedKeys string, expectedPrices [3]float64, expectedWarning string) {
	t.Run(localKeys+"|"+sharedKeys, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			f, _ := startPolicyFeed(t, FormatSources("a\n"+localKeys), "version = 1\n[sources.a]\n"+sharedKeys,
				MockVendors{"a": serveMoving(map[string]float64{"A-USD": 1, "B-USD": 2, "1000A-USD": 1000})})
			for index, price := range SampleNextRound(f, "A-USD", "B-USD", "1000A-USD") {
				requirePrice(t, expectedPrices[index], price)
			}
			if warnings := listMappingWarnings(f); expectedWarning == "" {
				require.Empty(t, warnings)
			} else {
				require.NotEmpty(t, warnings)
				require.Contains(t, warnings[0], expectedWarning)
			}
		})
	})
}

func TestMappedSymbolPricesNoOtherMarketByDefault(t *testing.T) {
	const renamed, warning = "symbols.A-USD = {symbol = 'B-USD', market = 'A-USD'}\n", `does not price B-USD, because "B-USD" spells`
	requireMappedPrices(t, renamed, "", [3]float64{2, 0, 1000}, warning)
	requireMappedPrices(t, "exclude_pairs = ['A-USD']", renamed, [3]float64{0, 0, 1000}, warning)
	requireMappedPrices(t, "symbols.C-USD = {symbol = 'B-USD', market = 'C-USD'}", "", [3]float64{1, 0, 1000}, warning)
	requireMappedPrices(t, renamed+"symbols.B-USD = {}", "", [3]float64{2, 2, 1000}, "")
	requireMappedPrices(t, "symbols.A-USD = {symbol = '1000A-USD'}", "", [3]float64{1, 2, 1000}, "")
	requireMappedPrices(t, "symbols.A-USD = {symbol = '1000A-USD', unit_multiplier = 1}", "", [3]float64{1000, 2, 0}, "1000A-USD")
}

func TestPairsRestrictsSymbols(t *testing.T) {
	const onlyA, mappedB = "pairs = ['A-USD']\n", "symbols.B-USD = {}\n"
	requireMappedPrices(t, onlyA+mappedB, "", [3]float64{1, 0, 0}, "pairs omits B-USD")
	requireMappedPrices(t, "", onlyA+mappedB, [3]float64{1, 0, 0}, "pairs omits B-USD")
	requireMappedPrices(t, mappedB, onlyA, [3]float64{1, 0, 0}, "pairs omits B-USD")
	requireMappedPrices(t, onlyA, mappedB, [3]float64{1, 0, 0}, "")
	requireMappedPrices(t, onlyA, "symbols.B-USD = {symbol = 'BUSD'}", [3]float64{1, 0, 0}, "")
}

func TestEmptyPairsSelectsNoPair(t *testing.T) {
	requireMappedPrices(t, "pairs = []", "", [3]float64{}, "pairs is empty")
	requireMappedPrices(t, "", "pairs = []", [3]float64{}, "pairs is empty")
	requireMappedPrices(t, "pairs = []", "pairs = ['A-USD']", [3]float64{}, "pairs is empty")
}

func TestMisspelledPairIsNamed(t *testing.T) {
	f, err := New(ParseConfig(t, FormatSources("a\nexclude_pairs = ['BTC-UDS', 'ETH-USD']", "b")), Options{Period: time.Second})
	require.NoError(t, err)
	f.SetPairs([]string{"BTC-USD", "ETH-USD"})
	require.Equal(t, []string{`source "a": exclude_pairs has entries that match no current or pending pair: BTC-UDS`}, f.Inspect().Warnings)
}

func TestSymbolFormatMayOmitACurrency(t *testing.T) {
	for format, rates := range map[string]map[string]float64{"{BASE}": {"EUR": 1.25, "JPY": 0.00625}, "{quote}": {"eur": 0.8, "jpy": 160}} {
		synctest.Test(t, func(t *testing.T) {
			config := ParseConfig(t, FormatSources(fmt.Sprintf("a\nsymbol_format = %q\nimplied_currency = 'usd'", format)))
			prices := SampleNextRound(StartMockFeed(t, time.Second, config, MockVendors{"a": serveMoving(rates)}), "EUR-USD", "USD-JPY",
				"EUR-JPY")
			for index, expected := range []float64{1.25, 160, 0} {
				requirePrice(t, expected, prices[index])
			}
		})
	}
}
