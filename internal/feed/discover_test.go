package feed_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/feed"
	"github.com/pico-markets/oracle/internal/market"
)

// serveListing answers in MEXC's format. Each of markets is a symbol, a bid and optionally another ask. Sizes grow with the time.
func serveListing(markets ...string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		var entries []string
		for _, listed := range markets {
			fields := strings.Fields(listed)
			entries = append(entries, fmt.Sprintf(`{"symbol":%q,"bidPrice":%q,"askPrice":%q,"bidQty":"%d","askQty":"1"}`,
				fields[0], fields[1], fields[len(fields)-1], time.Now().UnixMilli()))
		}
		fmt.Fprintf(writer, "[%s]", strings.Join(entries, ","))
	}
}

// newDiscoveryConfig returns the sources a, b, c and d. keysOfA are further settings of the first.
func newDiscoveryConfig(t testing.TB, keysOfA string) feed.Config {
	const keys = "\npreset = 'mexc'\n"
	config := feed.ParseConfig(t, feed.FormatSources("a"+keys+keysOfA, "b"+keys, "c"+keys, "d"+keys))
	config.SymbolsFile = filepath.Join(t.TempDir(), feed.SymbolsFileName)
	return config
}

// discoverStates writes the symbols file, and returns the states of each pair's matches. An exclusion is marked with "!".
func discoverStates(t *testing.T, config feed.Config, vendors http.Handler, pairs ...string) map[string]string {
	discovery, err := feed.Discover(t.Context(), config, feed.HandlerTransport{Handler: vendors}, pairs)
	require.NoError(t, err)
	require.NoError(t, discovery.WriteFile())
	states := map[string]string{}
	for _, matched := range discovery.Pairs {
		var names []string
		for _, match := range matched.Matches {
			names = append(names, string(match.State)+map[bool]string{true: "!"}[match.IsExcluded])
		}
		states[matched.Pair] = strings.Join(names, " ")
	}
	return states
}

func readSymbolsFile(t *testing.T, config feed.Config) string {
	content, err := os.ReadFile(config.SymbolsFile)
	require.NoError(t, err)
	return string(content)
}

func TestDiscoveredSymbolsPriceTheirPairsAfterAReload(t *testing.T) {
	vendors := feed.MockVendors{
		"a": serveListing("USDTUSD 0.9", "BTCUSD 90", "USDJPY 200", "ONEUSD 1", "TWOUSD 1", "PEPEUSD 0.002", "ARBUSD 1", "LONEUSD 3"),
		"b": serveListing("USDTUSD 0.9", "BTCUSDT 100", "JPYUSD 0.005", "ONEUSD 1", "TWOUSD 1", "1000PEPEUSDT 2.2", "WIDEUSD 1 2"),
		"c": serveListing("BTCUSDT 100", "ONEUSD 7", "TWOUSD 7", "PEPEUSD 0.002", "ALTUSDT 10", "WIDEUSD 0"),
		"d": serveListing("BTCUSDT 100", "BTCUSD 0", "TWOUSD 7", "PEPEUSD 2", "ALTUSDT 10"),
	}
	config := newDiscoveryConfig(t, "")
	synctest.Test(t, func(t *testing.T) {
		f := feed.StartFeed(t, config, feed.Options{Period: mockPeriod, Transport: feed.HandlerTransport{Handler: vendors}})
		require.Equal(t, map[string]string{
			"BTC-USD":  "default mapped mapped mapped",
			"ALT-USD":  "unlisted unlisted mapped mapped",
			"USD-JPY":  "default mapped unlisted unlisted",
			"ONE-USD":  "default default disagreement! unlisted",
			"TWO-USD":  "disagreement! disagreement! disagreement! disagreement!",
			"PEPE-USD": "default unit_multiple default disagreement!",
			"ARB-USD":  "ambiguous! unlisted unlisted unlisted",
			"AR-BUSD":  "ambiguous! unlisted unlisted unlisted",
			"LONE-USD": "unconfirmed unlisted unlisted unlisted",
			"WIDE-USD": "unlisted no_quote no_quote unlisted",
		}, discoverStates(t, config, vendors,
			"BTC-USD", "ALT-USD", "USD-JPY", "ONE-USD", "TWO-USD", "PEPE-USD", "ARB-USD", "AR-BUSD", "LONE-USD", "WIDE-USD"))
		require.NotContains(t, readSymbolsFile(t, config), "1000PEPE")

		require.NoError(t, f.Reload())
		pairs := []string{"BTC-USD", "ALT-USD", "USD-JPY", "ONE-USD", "TWO-USD", "PEPE-USD"}
		f.SetPairs(pairs)
		feed.SampleNextRound(f, pairs...)
		var prices []string
		for _, price := range feed.SampleNextRound(f, pairs...) {
			prices = append(prices, price.String())
		}
		require.Equal(t, []string{"90", "9", "200", "1", "no_price", "0.002"}, prices)
		require.Empty(t, f.Inspect().Warnings)
	})
}

func TestOperatorsEntriesOverrideAndGuideDiscovery(t *testing.T) {
	vendors := feed.MockVendors{
		"a": serveListing("1000TWOUSD 1000", "BTCUSD 5", "ETHUSD 10"), "b": serveListing("TWOUSD 1", "BTCUSD 100", "ETHUSD 10"),
		"c": serveListing("TWOUSD 7", "BTCUSD 100"), "d": serveListing("TWOUSD 7"),
	}
	config := newDiscoveryConfig(t, `exclude_pairs = ["ETH-USD"]
symbols = { "TWO-USD" = { symbol = "1000TWOUSD" }, "BTC-USD" = { symbol = "BTCUSD" } }`)
	require.Equal(t, map[string]string{
		"TWO-USD": "configured default disagreement! disagreement!",
		"BTC-USD": "configured disagreement! disagreement! unlisted",
		"ETH-USD": "unconfirmed unlisted unlisted",
	}, discoverStates(t, config, vendors, "TWO-USD", "BTC-USD", "ETH-USD"))
	require.Contains(t, readSymbolsFile(t, config), "[sources.\"a\"]\n\n[sources.\"b\"]", "source a has no entry")

	// An entry that the operator adds later overrides a discovered exclusion.
	config.Sources[2].Symbols = map[string]feed.SymbolConfig{"TWO-USD": {Symbol: "TWOUSD"}}
	f, err := feed.New(config, feed.Options{Period: time.Second})
	require.NoError(t, err)
	f.SetPairs([]string{"TWO-USD"})
	require.Len(t, f.Inspect().Pairs[0].Quotes, 3)
}

func TestExclusionLastsUntilOtherVendorsConfirmTheSymbol(t *testing.T) {
	agreeing, different := serveListing("XUSD 1", "YUSD 1"), serveListing("XUSD 7", "YUSD 7")
	empty := serveListing("ZUSD 1")
	config := newDiscoveryConfig(t, "")
	discoverStates(t, config, feed.MockVendors{"a": different, "b": agreeing, "c": agreeing, "d": empty}, "X-USD", "Y-USD")
	excluded := readSymbolsFile(t, config)
	require.Contains(t, excluded, "[sources.\"a\"]\nexclude_pairs = [\n  \"X-USD\",\n  \"Y-USD\",\n]")

	discoverStates(t, config, feed.MockVendors{"a": different, "b": empty, "c": empty, "d": empty}, "X-USD", "Y-USD")
	require.Equal(t, excluded, readSymbolsFile(t, config))
	discoverStates(t, config, feed.MockVendors{"a": agreeing, "b": agreeing, "c": empty, "d": empty}, "X-USD")
	require.Equal(t, strings.Replace(excluded, "  \"X-USD\",\n", "", 1), readSymbolsFile(t, config))
}

func TestDiscoveryAddsNoRateWithOneVendor(t *testing.T) {
	converted := serveListing("BTCUSDT 100")
	vendors := feed.MockVendors{"a": serveListing("USDTUSD 1"), "b": converted, "c": converted, "d": converted}
	require.Equal(t, "unlisted unlisted unlisted unlisted", discoverStates(t, newDiscoveryConfig(t, ""), vendors, "BTC-USD")["BTC-USD"])
}

func TestDiscoveryNamesEachFailedSource(t *testing.T) {
	config := newDiscoveryConfig(t, "")
	config.Sources[3] = feed.SourceConfig{Stream: "okx", URL: "ws://127.0.0.1/d"}
	_, err := feed.Discover(t.Context(), config, feed.HandlerTransport{Handler: feed.MockVendors{
		"a": serveListing("BTCUSD 1"), "b": serveListing(),
		"c": func(writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader(http.StatusUnavailableForLegalReasons)
		},
	}}, []string{"BTC-USD"})
	require.ErrorContains(t, err, `source "b": response has no entries`)
	require.ErrorContains(t, err, `source "c": HTTP status 451: the vendor does not serve this region`)
	require.ErrorContains(t, err, `source "okx": url is set, so listing_url must name`)
}

func TestSymbolsFileThatNoLongerFitsIsNamed(t *testing.T) {
	config := newDiscoveryConfig(t, "")
	require.NoError(t, os.WriteFile(config.SymbolsFile, []byte("version = 1\nsources.a.symbols.BTC-USD.symbol = 'BTC_USD'"), 0o600))
	_, err := feed.New(config, feed.Options{Period: time.Second})
	require.ErrorContains(t, err, `symbols.toml no longer fits source "a", so delete it`)
}

func TestDiscoveryReadsTheListingOfEveryAPI(t *testing.T) {
	apis := []string{"kraken", "coinbase", "binance", "okx", "bybit", "gate", "mexc", "htx", "kucoin", "oanda", "tiingo", "massive"}
	marketConfig := newAPIConfig(t, apis...)
	marketConfig.Streams, marketConfig.USDTVendors = true, []int{2, 3, 4, 5, 6, 7, 8}
	simulator := newSimulator(t, marketConfig)
	config := simulator.FeedConfig("http://127.0.0.1", 0)
	config.SymbolsFile = filepath.Join(t.TempDir(), feed.SymbolsFileName)
	for index := range config.Sources {
		if source := &config.Sources[index]; source.APIKeyEnv == market.APIKeyVariable {
			source.Pairs = []string{"JPY-USD", "NOK-USD"}
		} else {
			source.ConvertVia, source.ExcludePairs = "", []string{"JPY-USD", "NOK-USD"}
		}
	}
	states := discoverStates(t, config, simulator.NewHandler(), "BTC-USD", "JPY-USD", "NOK-USD")
	require.ElementsMatch(t, strings.Fields("default default"+strings.Repeat(" mapped", 7)), strings.Fields(states["BTC-USD"]))
	require.Equal(t, "mapped mapped mapped", states["JPY-USD"])
	require.ElementsMatch(t, []string{"unlisted!", "unlisted", "unlisted"}, strings.Fields(states["NOK-USD"]))

	// Only OANDA may price the pair, so nothing confirms its inverted symbol, and its default one would fail every poll.
	require.NoError(t, os.Remove(config.SymbolsFile))
	for index := range config.Sources {
		if source := &config.Sources[index]; source.Preset != "oanda" {
			source.ExcludePairs = append(source.ExcludePairs, "JPY-USD")
		}
	}
	require.Equal(t, "unconfirmed!", discoverStates(t, config, simulator.NewHandler(), "JPY-USD")["JPY-USD"])
}

// BenchmarkDiscover matches 4,000 pairs with four listings of 3,000 symbols.
func BenchmarkDiscover(b *testing.B) {
	vendors, pairs := feed.MockVendors{}, make([]string, 4000)
	for vendorIndex, name := range []string{"a", "b", "c", "d"} {
		markets := []string{"USDTUSD 1"}
		for index := range pairs {
			pairs[index] = "T" + strconv.Itoa(index) + "-USD"
			if index%4 != vendorIndex {
				markets = append(markets, fmt.Sprintf("T%dUSDT %d", index, 1+index))
			}
		}
		vendors[name] = serveListing(markets...)
	}
	config := newDiscoveryConfig(b, "")
	for b.Loop() {
		discovery, err := feed.Discover(b.Context(), config, feed.HandlerTransport{Handler: vendors}, pairs)
		require.NoError(b, err)
		require.Equal(b, 3, discovery.Pairs[0].VendorCount)
	}
}

// BenchmarkPlanWithDiscoveredSymbols changes the pairs of a feed with 16,000 mappings. A sample waits for that time.
func BenchmarkPlanWithDiscoveredSymbols(b *testing.B) {
	config, pairs := newDiscoveryConfig(b, ""), make([]string, 4000)
	content := []byte("version = 1\n")
	for _, source := range config.Sources {
		content = fmt.Appendf(content, "[sources.%s.symbols]\n", source.Name)
		for index := range pairs {
			pairs[index] = "T" + strconv.Itoa(index) + "-USD"
			content = fmt.Appendf(content, "%q = { symbol = 'T%dUSDT', convert_via = 'USDT-USD' }\n", pairs[index], index)
		}
	}
	require.NoError(b, os.WriteFile(config.SymbolsFile, content, 0o600))
	f, err := feed.New(config, feed.Options{Period: time.Second})
	require.NoError(b, err)
	for index := 0; b.Loop(); index++ {
		f.SetPairs(pairs[index%2:])
	}
}
