package feed

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
)

// The inputs in this file once produced a wrong price under default settings.

func TestOneTradeDoesNotOutvoteQuietVenues(t *testing.T) {
	for name, test := range map[string]struct {
		settings   string
		quietAfter int
	}{
		"quiet from the start": {"", 0},
		"quiet after trading":  {"", 3},
		"min_sources of 1":     {"[feed]\nmin_sources = 1\n", 0},
	} {
		t.Run(name, func(t *testing.T) {
			runAtEachPeriod(t, func(t *testing.T, period time.Duration) {
				delay, trading := period*time.Duration(test.quietAfter), serveMoving(map[string]float64{"UMEE-USD": 1.05, "OTHER-USD": 5})
				quiet := switchAfter(delay, trading, serveConstant("UMEE-USD", 1.05))
				f := StartMockFeed(t, period, ParseConfig(t, test.settings+FormatSources("a", "b", "c")), MockVendors{
					"a": quiet, "b": quiet, "c": switchAfter(delay, trading, serveMoving(map[string]float64{"UMEE-USD": 105})),
				})
				for range 15 {
					if price := SampleNextRound(f, "UMEE-USD")[0]; price != chain.NoPrice {
						requirePrice(t, 1.05, price)
					}
				}
			})
		})
	}
}

func TestLastVendorLeftSetsNoPrice(t *testing.T) {
	for _, lastPrice := range []float64{100, 100_000} {
		runAtEachPeriod(t, func(t *testing.T, period time.Duration) {
			f := StartMockFeed(t, period, Config{}, MockVendors{
				"a": switchAfter(period, serveBitcoin(100), serveStatus(http.StatusServiceUnavailable)),
				"b": switchAfter(period, serveBitcoin(100), serveConstant("ETH-USD", 1)),
				"c": switchAfter(period, serveBitcoin(100), serveBitcoin(lastPrice)),
			})
			requireRounds(t, f, "BTC-USD", 100)
			// At short periods the last response of the failed vendor is still usable.
			if price := SampleNextRound(f, "BTC-USD")[0]; price != chain.NoPrice {
				requirePrice(t, 100, price)
			}
			SampleNextRound(f)
			requireRounds(t, f, "BTC-USD", 0, 0, 0)
		})
	}
}

func TestSingleSourceOfARateHasOneVote(t *testing.T) {
	const converted = "\nconvert_via = 'USDT-USD'\nexclude_pairs = ['USDT-USD']"
	for name, test := range map[string]struct {
		// The true rate is 0.9, and BTC is at 60,000.
		reportedRate  float64
		directSources []string
		expected      float64
	}{
		"stuck rate and its vendor's own direct quote":  {1, []string{"rate"}, 0},
		"right rate and its vendor's own direct quote":  {0.9, []string{"rate"}, 0},
		"stuck rate and another vendor's direct quote":  {1, []string{"rate\npairs = ['USDT-USD']", "x"}, 0},
		"right rate and another vendor's direct quote":  {0.9, []string{"rate\npairs = ['USDT-USD']", "x"}, 60000},
		"stuck rate and two other vendors' direct ones": {1, []string{"rate\npairs = ['USDT-USD']", "x", "y"}, 60000},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				tether := serveMoving(map[string]float64{"BTC-USDT": 60000 / 0.9})
				config := "[feed]\npegged_pairs = ['USDT-USD']\n" + FormatSources("a"+converted,
					"b"+converted) + FormatSources(test.directSources...)
				f := StartMockFeed(t, 4*time.Second, ParseConfig(t, config), MockVendors{
					"a": tether, "b": tether, "x": serveBitcoin(60000), "y": serveBitcoin(60000),
					"rate": serveQuotes(func() map[string]any {
						return map[string]any{"USDT-USD": addJitter(test.reportedRate), "BTC-USD": addJitter(60000)}
					}),
				})
				if test.reportedRate == 1 {
					// Until their ninth book, the direct vendors may be frozen replicas.
					requireRounds(t, f, "BTC-USD", 0)
				}
				requireRounds(t, f, "BTC-USD", test.expected, test.expected)
				require.Contains(t, strings.Join(f.Inspect().Warnings, "\n"), "convert_via USDT-USD depends on rate")
			})
		})
	}
}

func TestAlternatingCachesAreNoEvidence(t *testing.T) {
	for _, cacheCount := range []int{2, 7} {
		runAtEachPeriod(t, func(t *testing.T, period time.Duration) {
			newVendor := func() http.HandlerFunc {
				pollCount := 0
				return switchAfter(period, serveBitcoin(60000), serveWithMovingPair(func() map[string]any {
					pollCount++
					return map[string]any{"BTC-USD": 60000 + pollCount%cacheCount}
				}))
			}
			f := StartMockFeed(t, period, Config{}, MockVendors{
				"a": newVendor(), "b": newVendor(), "c": switchAfter(6*period, serveBitcoin(60000), serveBitcoin(48000)),
			})
			for range 6 {
				SampleNextRound(f, "BTC-USD")
			}
			requireRounds(t, f, "BTC-USD", 0, 0, 0, 0)
		})
	}
}

func TestCachesThatBeginToAlternateDuringAFallLoseTheirVote(t *testing.T) {
	for _, healthyRoundCount := range []time.Duration{0, 5} {
		runAtEachPeriod(t, func(t *testing.T, period time.Duration) {
			newVendor := func() http.HandlerFunc {
				pollCount := 0
				return switchAfter(healthyRoundCount*period, serveBitcoin(60000), serveWithMovingPair(func() map[string]any {
					pollCount++
					return map[string]any{"BTC-USD": 60000 + pollCount%2}
				}))
			}
			f := StartMockFeed(t, period, Config{}, MockVendors{
				"a": newVendor(), "b": newVendor(), "c": switchAfter(healthyRoundCount*period, serveBitcoin(60000), serveBitcoin(48000)),
			})
			// For one round both cached values are new, so the two vendors look healthy.
			for range healthyRoundCount + 1 {
				SampleNextRound(f, "BTC-USD")
			}
			requireRounds(t, f, "BTC-USD", 0, 0, 0, 0)
		})
	}
}

// isFinalPoll tells whether a poll is the last one before a sample of SampleNextRound, after the first round.
func isFinalPoll() bool {
	elapsed := time.Since(virtualStart)
	return elapsed > gapPeriod && elapsed%gapPeriod > gapPeriod-250*time.Millisecond
}

func TestOlderCacheDoesNotReplaceANewerQuote(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const period = gapPeriod
		config := ParseConfig(t, FormatSources("a\nquotes_path = 'rates'\nresponse_timestamp_path = 'time'"))
		f := StartMockFeed(t, period, config, MockVendors{"a": serveQuotes(func() map[string]any {
			if isFinalPoll() {
				return map[string]any{"time": time.Now().Add(-10 * time.Minute), "rates": map[string]any{"BTC-USD": addJitter(50)}}
			}
			return map[string]any{"time": time.Now(), "rates": map[string]any{"BTC-USD": addJitter(100)}}
		})})
		requireRounds(t, f, "BTC-USD", 100, 100, 100)
	})
}

func TestLongMaxUnchangedDoesNotHideAFreeze(t *testing.T) {
	for expected, otherVendors := range map[float64][]string{80: {"c", "slow"}, 0: {"slow"}} {
		runAtEachPeriod(t, func(t *testing.T, period time.Duration) {
			frozen := switchAfter(5*period, serveBitcoin(100), serveText(`{"BTC-USD": 100}`))
			falling := switchAfter(5*period, serveBitcoin(100), serveBitcoin(80))
			config := ParseConfig(t, "[feed]\nmax_unchanged = '1h'\n"+FormatSources("a", "b")+FormatSources(otherVendors...))
			f := StartMockFeed(t, period, config, MockVendors{"a": frozen, "b": frozen, "c": falling, "slow": falling})
			requireRounds(t, f, "BTC-USD", 100, 100, 100, 100, 100, expected, expected)
		})
	}
}

func TestVendorListedTwiceCountsOnce(t *testing.T) {
	for _, duplicateURL := range []string{"http://127.0.0.1/a?x=1", "http://127.0.0.1/a/", "HTTP://127.0.0.1/a", "http://localhost:80//a"} {
		synctest.Test(t, func(t *testing.T) {
			config := ParseConfig(t, FormatSources("a", "again", "b", "c"))
			config.Sources[1].URL = duplicateURL
			f := StartMockFeed(t, time.Second, config, MockVendors{
				"a": serveBitcoin(200), "b": serveBitcoin(100),
				"c": switchAfter(4*time.Second, serveBitcoin(100), serveConstant("ETH-USD", 1)),
			})
			// Until their ninth book, b and c may be frozen replicas.
			requireRounds(t, f, "BTC-USD", 0, 0, 100, 100, 0)
			require.Contains(t, f.Inspect().Warnings[0], `"a" and "again" are one vendor`)
		})
	}
}

func TestVendorFollowsFromTheDomain(t *testing.T) {
	config := ParseConfig(t, `feed.sources = [
		{preset = "binance"}, {name = "b", stream = "binance"}, {name = "c", url = "https://data.example.co.uk/a"},
		{name = "d", url = "https://PRO.example.co.uk./b"}, {name = "e", url = "https://proxy.example.co.uk/c", vendor = "Other"}]`)
	sources, err := config.compileSources()
	require.NoError(t, err)
	for index, expected := range []string{"binance", "binance", "example", "example", "other"} {
		require.Equal(t, expected, sources[index].Vendor)
	}
}

func TestBidAndAskGiveTheMidpointWithinTheSpreadLimit(t *testing.T) {
	for name, test := range map[string]struct {
		keys               string
		bid, ask, expected float64
	}{
		"narrow":           {"", 620.9, 622.9, 621.9},
		"wide":             {"", 620.9, 692.9, 656.9},
		"wide, permitted":  {"max_spread_bps = 1200", 620.9, 692.9, 656.9},
		"wide, excluded":   {"max_spread_bps = 1000", 620.9, 692.9, 0},
		"slightly crossed": {"", 621, 620.8, 620.9},
		"far crossed":      {"", 692.9, 620.9, 0},
		"empty side":       {"", 620.9, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				config := ParseConfig(t, FormatSources("a\nbid_path = 'b'\nask_path = 'a'\nactivity_paths = ['size']\n"+test.keys))
				f := StartMockFeed(t, time.Second, config, MockVendors{"a": serveQuotes(func() map[string]any {
					return map[string]any{"X-USD": map[string]any{"b": test.bid, "a": test.ask, "size": time.Now().UnixMilli()}}
				})})
				for range 2 {
					report := SampleNextReport(f, "X-USD")
					requirePrice(t, test.expected, report.Prices[0])
					isFirm := test.expected != 0 && test.ask/test.bid < 1.01
					require.Equal(t, isFirm, ListFirmPrices(report)[0] != chain.NoPrice)
				}
			})
		})
	}
}

func TestHaltedPeggedMarketDoesNotVetoADepeg(t *testing.T) {
	const period = 4 * time.Second
	for name, halted := range map[string]http.HandlerFunc{
		"last trade, filtered by status": func(writer http.ResponseWriter, request *http.Request) {
			market := fmt.Sprintf(`,{"symbol":"USDCUSD","price":"%f"}`, addJitter(1))
			if request.FormValue("symbolStatus") == "TRADING" && time.Since(virtualStart) > 2*period {
				market = ""
			}
			fmt.Fprintf(writer, `[{"symbol":"OTHERUSD","price":"%f"}%s]`, addJitter(5000), market)
		},
		"book that stops": func(writer http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(writer,
				`[{"symbol":"OTHERUSD","price":"%f"},{"symbol":"USDCUSD","bidPrice":"0.9999","askPrice":"1.0001","bidQty":"%d"}]`,
				addJitter(5000), min(time.Since(virtualStart), 2*period))
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				config := ParseConfig(t,
					"[feed]\npegged_pairs = ['USDC-USD']\nmin_sources = 1\n"+FormatSources("binance\npreset = 'binance'", "b"))
				f := StartMockFeed(t, period, config, MockVendors{
					"binance": halted,
					"b":       switchAfter(2*period, serveConstant("USDC-USD", 1), serveMoving(map[string]float64{"USDC-USD": 0.87})),
				})
				requireRounds(t, f, "USDC-USD", 1, 1, 0.87, 0.87)
				require.NotEqual(t, StateLive, listStates(f)[0])
			})
		})
	}
}

func TestUnitMultiplierDividesTheQuote(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := StartMockFeed(t, time.Second, ParseConfig(t, FormatSources(`a
			symbol_format = "{BASE}{QUOTE}"
			symbols.SATS-USDT = { symbol = "1000satsUSDT" }
			symbols.PEPE-USDT = { symbol = "1000PEPEUSDT", market = "PEPE-USDT" }
			symbols.BABY-USDT = { symbol = "1MBABYUSDT" }
			symbols.USD-JPY = { symbol = "yen", market = "JPY-USD", invert = true, unit_multiplier = 100 }`)),
			MockVendors{
				"a": serveMoving(map[string]float64{
					"1000SATSUSDT": 0.2, "1000PEPEUSDT": 0.01, "1MBABYUSDT": 3, "yen": 0.625, "1INCHUSDT": 0.4,
				}),
			})
		prices := SampleNextRound(f, "SATS-USDT", "PEPE-USDT", "BABY-USDT", "USD-JPY", "1INCH-USDT")
		for index, expected := range []float64{2e-4, 1e-5, 3e-6, 160, 0.4} {
			requirePrice(t, expected, prices[index])
		}
	})
}

func TestMisspelledPairIsNamed(t *testing.T) {
	f, err := New(ParseConfig(t, FormatSources("a\nexclude_pairs = ['BTC-UDS', 'ETH-USD']", "b")), Options{Period: time.Second})
	require.NoError(t, err)
	f.SetPairs([]string{"BTC-USD", "ETH-USD"})
	require.Equal(t, []string{`source "a": exclude_pairs has entries that match no current or pending pair: BTC-UDS`}, f.Inspect().Warnings)
}

func TestVendorsBehindOneProxyAreNotTrustedAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := ParseConfig(t, FormatSources("a", "b", "c"))
		for index := range config.Sources {
			config.Sources[index].URL = "http://proxy.example.com/" + config.Sources[index].Name
		}
		quiet := serveConstant("UMEE-USD", 1.05)
		f := StartMockFeed(t, time.Second, config, MockVendors{
			"a": quiet, "b": quiet, "c": serveMoving(map[string]float64{"UMEE-USD": 105}),
		})
		requireRounds(t, f, "UMEE-USD", 0, 0)
		require.Contains(t, strings.Join(f.Inspect().Warnings, "\n"), "min_sources is 2, but the number of vendors is 1")
	})
}
