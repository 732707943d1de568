package feed_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/feed"
)

// serveMarkets gives each of the sources a to d one market, and a rate for USDT.
func serveMarkets(markets ...string) feed.MockVendors {
	vendors := feed.MockVendors{}
	for index, listed := range markets {
		vendors[string(rune('a'+index))] = serveListing("USDTUSD 1", listed)
	}
	return vendors
}

// The committee's asset is at 1. Two vendors list another one in USDT, which no default symbol reads.
func TestDiscoveryMapsNoTwoVendorsAgainstAThird(t *testing.T) {
	vendors := serveMarkets("XUSD 1", "XUSDT 7", "XUSDT 7", "YUSD 1")
	for keysOfA, expected := range map[string]string{
		"":                              "disagreement! disagreement! disagreement! unlisted",
		"symbols.X-USD.symbol = 'XUSD'": "configured disagreement! disagreement! unlisted",
	} {
		config := newDiscoveryConfig(t, keysOfA)
		synctest.Test(t, func(t *testing.T) {
			states := discoverStates(t, config, vendors, "X-USD")
			f := feed.StartFeed(t, config, feed.Options{Period: mockPeriod, Transport: feed.HandlerTransport{Handler: vendors}})
			f.SetPairs([]string{"X-USD"})
			for range 10 {
				require.Equal(t, chain.NoPrice.String(), feed.SampleNextRound(f, "X-USD")[0].String())
			}
			require.Equal(t, expected, states["X-USD"])
		})
	}
}

func TestGroupsOfDiscovery(t *testing.T) {
	for name, test := range map[string]struct {
		keysOfA  string
		markets  []string
		expected string
	}{
		"three outvote one": {"", []string{"XUSDT 1", "XUSDT 7", "XUSDT 7", "XUSDT 7"}, "disagreement! mapped mapped mapped"},
		"mappings outvote no default symbol": {"", []string{"XUSD 1", "XUSDT 7", "XUSDT 7", "XUSDT 7"},
			"disagreement! disagreement! disagreement! disagreement!"},
		"none outvote the operator": {"symbols.X-USD.symbol = 'XUSD'", []string{"XUSD 1", "XUSDT 7", "XUSDT 7", "XUSDT 7"},
			"configured disagreement! disagreement! disagreement!"},
		"a wide book joins no two assets": {"", []string{"XUSD 100", "XUSD 104 120", "XUSDT 125", "XUSDT 125"},
			"disagreement! disagreement! disagreement! disagreement!"},
		"two default symbols outvote a missing quote": {"", []string{"XUSD 0", "XUSD 7", "XUSD 7", "XUSDT 7"},
			"no_quote default default mapped"},
		"a missing quote may agree with the outvoted vendor": {"", []string{"XUSD 0", "XUSD 1", "XUSD 7", "XUSD 7"},
			"no_quote disagreement unconfirmed unconfirmed"},
		"an entry without a quote excludes nobody": {"symbols.X-USD.symbol = 'XUSD'", []string{"XUSD 0", "XUSD 1", "XUSD 7", "XUSD 7"},
			"no_quote disagreement unconfirmed unconfirmed"},
		"two missing quotes may agree with each other": {"", []string{"XUSD 0", "XUSD 0", "XUSD 1", "XUSD 1.1"},
			"no_quote! no_quote! disagreement! disagreement!"},
		"small gaps do not add up": {"", []string{"XUSD 100", "XUSD 104", "XUSDT 108", "XUSDT 112"},
			"disagreement! disagreement! disagreement! disagreement!"},
	} {
		states := discoverStates(t, newDiscoveryConfig(t, test.keysOfA), serveMarkets(test.markets...), "X-USD")
		require.Equal(t, test.expected, states["X-USD"], name)
	}
}

func TestMissingQuoteDoesNotDecideBetweenTwoAssets(t *testing.T) {
	config := newDiscoveryConfig(t, "")
	discoverStates(t, config, serveMarkets("XUSD 1", "XUSD 1", "XUSD 7", "XUSD 7"), "X-USD")
	excluded := readSymbolsFile(t, config)
	discoverStates(t, config, serveMarkets("XUSD 1", "XUSD 0", "XUSD 7", "XUSD 7"), "X-USD")
	require.Equal(t, excluded, readSymbolsFile(t, config))
}

// The committee's asset is at 1, and only source a lists it. Its quote is missing in the last discovery.
func TestMissingQuoteOfTheOnlyRightVendorMapsNoOtherAsset(t *testing.T) {
	const entry = "symbols.X-USD.symbol = 'XUSD'"
	for name, test := range map[string]struct {
		keysOfA, marketOfA, stateOfA string
		followsConflict              bool
	}{
		"no quote":                  {"", "XUSD 0", "no_quote", false},
		"no quote after a conflict": {"", "XUSD 0", "no_quote", true},
		"unlisted after a conflict": {"", "YUSD 1", "unlisted", true},
		"entry without a quote":     {entry, "XUSD 0", "no_quote", false},
		"unlisted entry":            {entry, "YUSD 1", "unlisted", false},
	} {
		t.Run(name, func(t *testing.T) {
			config, vendors := newDiscoveryConfig(t, test.keysOfA), serveMarkets("XUSD 1", "XUSDT 7", "XUSDT 7", "YUSD 1")
			synctest.Test(t, func(t *testing.T) {
				if test.followsConflict {
					discoverStates(t, config, vendors, "X-USD")
				}
				states := discoverStates(t, config, serveMarkets(test.marketOfA, "XUSDT 7", "XUSDT 7", "YUSD 1"), "X-USD")
				f := feed.StartFeed(t, config, feed.Options{Period: mockPeriod, Transport: feed.HandlerTransport{Handler: vendors}})
				f.SetPairs([]string{"X-USD"})
				for range 10 {
					require.Equal(t, chain.NoPrice.String(), feed.SampleNextRound(f, "X-USD")[0].String())
				}
				require.Equal(t, test.stateOfA+" unconfirmed unconfirmed unlisted", states["X-USD"])
			})
		})
	}
}

// Source a quotes the currency RON on weekdays, and the others quote a token.
func TestClosedSourceLeavesItsPairsUnconfirmed(t *testing.T) {
	config := newDiscoveryConfig(t, "pairs = ['RON-USD']\nschedule = 'fx'")
	config.Schedules = map[string]feed.ScheduleConfig{"fx": {TimeZone: "UTC", Open: []string{"Mon 00:00-Fri 22:00"}}}
	token := serveListing("USDTUSD 1", "RONUSDT 2", "XUSDT 3")
	vendors := feed.MockVendors{"a": serveListing("RONUSD 0.2"), "b": token, "c": token, "d": token}
	synctest.Test(t, func(t *testing.T) {
		require.Equal(t, time.Saturday, time.Now().UTC().Weekday())
		require.Equal(t, map[string]string{"RON-USD": "unconfirmed unconfirmed unconfirmed", "X-USD": "mapped mapped mapped"},
			discoverStates(t, config, vendors, "RON-USD", "X-USD"))
		time.Sleep(72 * time.Hour)
		require.Equal(t, "disagreement! disagreement! disagreement! disagreement!",
			discoverStates(t, config, vendors, "RON-USD")["RON-USD"])
	})
}

func TestClosedSourceWithoutPairsLeavesEveryPairUnconfirmed(t *testing.T) {
	config := newDiscoveryConfig(t, "schedule = 'fx'")
	config.Schedules = map[string]feed.ScheduleConfig{"fx": {TimeZone: "UTC", Open: []string{"Mon 00:00-Fri 22:00"}}}
	synctest.Test(t, func(t *testing.T) {
		states := discoverStates(t, config, serveMarkets("RONUSD 0.2", "RONUSDT 2", "RONUSDT 2", "RONUSDT 2"), "RON-USD")
		require.Equal(t, "unconfirmed unconfirmed unconfirmed", states["RON-USD"])
		states = discoverStates(t, config, serveMarkets("YUSD 1", "XUSD 7", "XUSDT 1", "XUSDT 1"), "X-USD")
		require.Equal(t, "disagreement! disagreement! disagreement!", states["X-USD"], "a conflict without a winner")
	})
}

func TestSourceThatTookNoSideKeepsNoExclusion(t *testing.T) {
	config := newDiscoveryConfig(t, "")
	require.Equal(t, "no_quote disagreement! disagreement! disagreement!",
		discoverStates(t, config, serveMarkets("XUSD 0", "XUSD 1", "XUSD 2", "XUSD 3"), "X-USD")["X-USD"])
	require.Equal(t, "no_quote default default default",
		discoverStates(t, config, serveMarkets("XUSD 0", "XUSD 1", "XUSD 1", "XUSD 1"), "X-USD")["X-USD"])
}

// listQuotedSources returns the names of the sources that a new feed reads for pair.
func listQuotedSources(t *testing.T, config feed.Config, pair string) (names []string) {
	f, err := feed.New(config, feed.Options{Period: time.Second})
	require.NoError(t, err)
	f.SetPairs([]string{pair})
	for _, quote := range f.Inspect().Pairs[0].Quotes {
		names = append(names, quote.Source)
	}
	return names
}

// Sources a and b call the committee's Y by the ticker X.
func TestSymbolThatTheOperatorMapsToAnotherAssetIsNotDiscovered(t *testing.T) {
	config, vendors := newDiscoveryConfig(t, ""), serveMarkets("XUSDT 7", "XUSDT 7", "ZUSD 1", "ZUSD 1")
	require.Equal(t, "mapped mapped unlisted unlisted", discoverStates(t, config, vendors, "X-USD")["X-USD"])
	for index := range 2 {
		config.Sources[index].Symbols = map[string]feed.SymbolConfig{"Y-USD": {Symbol: "XUSDT", Market: "Y-USDT", ConvertVia: "USDT-USD"}}
	}
	require.Equal(t, []string{"c", "d"}, listQuotedSources(t, config, "X-USD"), "the entries override the earlier discovery")
	require.Equal(t, "unlisted unlisted unlisted unlisted", discoverStates(t, config, vendors, "X-USD")["X-USD"])
}

func TestExclusionsOutlastAChangeOfTheSources(t *testing.T) {
	config := newDiscoveryConfig(t, "symbols.X-USD.symbol = 'XUSD'")
	discoverStates(t, config, serveMarkets("XUSD 1", "XUSD 1", "XUSD 7", "XUSD 7"), "X-USD")
	sources := config.Sources
	renamed := sources[3]
	renamed.Name, renamed.URL, renamed.Vendor = "d-poll", "http://127.0.0.1/d-poll", "d"
	sources[3].Vendor = "d"
	for name, changed := range map[string][]feed.SourceConfig{
		"a renamed source":          {sources[0], sources[1], sources[2], renamed},
		"a vendor's second source":  {sources[0], sources[1], sources[2], sources[3], renamed},
		"a source that was removed": sources[:3],
	} {
		config.Sources = changed
		require.Equal(t, []string{"a", "b"}, listQuotedSources(t, config, "X-USD"), name)
	}
}
