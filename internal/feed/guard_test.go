package feed

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/feed/stream"
)

// Two quiet books freeze at 100, and the third falls to 80. Both then show errors, and return to the frozen book.
func TestErrorsThatEndNearAFrozenBookDoNotRenewIt(t *testing.T) {
	const frozenAt, errorsAt = 5 * time.Minute, 5*time.Minute + 20*time.Second
	for _, errors := range [][]float64{{100.3}, {110, 100.3}, {110, 111, 112, 113, 113.1, 113.2, 113.3, 113.4, 100.3}} {
		t.Run(fmt.Sprint(errors), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g := startGapTest(t, func(vendorIndex int, elapsed time.Duration) stream.Quote {
					errorIndex := int((elapsed - errorsAt) / gapStep)
					switch {
					case vendorIndex == 2 && elapsed > frozenAt+10*time.Second:
						return newStreamQuote(80, elapsed)
					case vendorIndex < 2 && errorIndex >= 0 && errorIndex < len(errors):
						return newStreamQuote(errors[errorIndex], frozenAt)
					}
					return newStreamQuote(100, min(elapsed, frozenAt).Truncate(20*time.Second))
				})
				requirePrice(t, 100, g.sampleAt(frozenAt))
				requirePrice(t, 0, g.sampleAt(frozenAt+gapPeriod))
			})
		})
	}
}

// serveNarrowBooks serves books whose sizes grow at each multiple of orderInterval. Each price is a function of the elapsed time.
func serveNarrowBooks(orderInterval time.Duration, prices map[string]func(time.Duration) float64) http.HandlerFunc {
	return serveQuotes(func() map[string]any {
		elapsed := time.Since(virtualStart)
		books := map[string]any{"OTHER-USD": map[string]any{"price": 5, "size": elapsed.Seconds()}}
		for symbol, getPrice := range prices {
			orderedAt := elapsed
			if symbol == "USDT-USD" {
				orderedAt = (elapsed + orderInterval/2).Truncate(orderInterval)
			}
			books[symbol] = map[string]any{"price": getPrice(elapsed), "size": 1 + orderedAt.Seconds()}
		}
		return books
	})
}

// ETH-USDT rises by 11% at movedAt, after the last order on the rate. BTC shows whether that is a depeg.
func TestDirectQuoteOfAnotherPairConfirmsARate(t *testing.T) {
	const movedAt = 5*time.Minute + 20*time.Second
	stepFrom100 := func(after float64) func(time.Duration) float64 {
		return func(elapsed time.Duration) float64 {
			return map[bool]float64{false: 100, true: after}[elapsed > movedAt]
		}
	}
	for name, test := range map[string]struct {
		directBitcoin, convertedBitcoin float64
		// Vendors x and y quote the rate. directVendor also quotes BTC-USD.
		directVendor, failedVendor string
		expected                   float64
	}{
		"the asset moves":                    {100, 100, "x", "", 111},
		"both assets move":                   {111, 111, "x", "", 111},
		"depeg":                              {100, 111, "x", "", 0},
		"one rate vendor and a third":        {100, 100, "z", "y", 111},
		"one rate vendor and its own quotes": {111, 111, "x", "y", 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				vendors := MockVendors{}
				for _, vendor := range []string{"a", "b", "x", "y", "z"} {
					prices := map[string]func(time.Duration) float64{}
					switch vendor {
					case "a", "b":
						prices["ETH-USDT"], prices["BTC-USDT"] = stepFrom100(111), stepFrom100(test.convertedBitcoin)
					case "x", "y":
						prices["USDT-USD"] = func(time.Duration) float64 { return 1 }
					}
					if vendor == test.directVendor {
						prices["BTC-USD"] = stepFrom100(test.directBitcoin)
					}
					vendors[vendor] = serveNarrowBooks(2*gapPeriod+time.Second, prices)
					if vendor == test.failedVendor {
						vendors[vendor] = switchAfter(4*time.Minute, vendors[vendor], serveOutage)
					}
				}

				const paths = "\nprice_path = 'price'\nactivity_paths = ['size']"
				config := ParseConfig(t, FormatSources("a"+paths+convertedKeys, "b"+paths+convertedKeys, "x"+paths, "y"+paths, "z"+paths))
				f := StartMockFeed(t, gapPeriod, config, vendors)
				for range 9 {
					SampleNextRound(f, "ETH-USD", "BTC-USD")
				}
				requirePrice(t, 100, SampleNextRound(f, "ETH-USD", "BTC-USD")[0])
				requirePrice(t, test.expected, SampleNextRound(f, "ETH-USD", "BTC-USD")[0])
			})
		})
	}
}

// Two quiet books have their last order before a restart, after which the third vendor is down.
func TestOnlyACrashMakesQuietBooksAwaitAnOrder(t *testing.T) {
	for name, test := range map[string]struct {
		// betweenStarts receives the path of the file that the first stop has saved, and a function that starts a feed.
		betweenStarts func(t *testing.T, path string, start func() (*Feed, func()))
		expected      float64
	}{
		"stop": {func(*testing.T, string, func() (*Feed, func())) {}, 100},
		"stop, start and crash": {func(t *testing.T, path string, start func() (*Feed, func())) {
			_, stop := start()
			synctest.Wait()
			saved, err := os.ReadFile(path)
			require.NoError(t, err)
			stop()
			require.NoError(t, os.WriteFile(path, saved, 0o600))
		}, 0},
		"stop, failed save and crash": {func(t *testing.T, path string, start func() (*Feed, func())) {
			require.NoError(t, os.Mkdir(path+".tmp", 0o700))
			_, stop := start()
			stop()
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const stopAt = 10*time.Minute + gapPeriod
				quiet := serveUntilLastOrder(stopAt-gapPeriod, 100*time.Second)
				vendors := MockVendors{"a": quiet, "b": quiet, "c": switchAfter(stopAt, serveBitcoin(100), serveOutage)}
				options := Options{Period: gapPeriod, Transport: HandlerTransport{vendors}, StateDirectory: t.TempDir()}
				start := func() (*Feed, func()) {
					return StartStoppableFeed(t, ParseConfig(t, FormatSources("a", "b", "c")), options)
				}

				f, stop := start()
				requirePricedAt(t, f, stopAt)
				stop()
				test.betweenStarts(t, filepath.Join(options.StateDirectory, stateFileName), start)
				f, _ = start()
				requireRounds(t, f, "BTC-USD", test.expected)
			})
		})
	}
}

// Two quiet books freeze at 100. The third shows 80 for 16 s in the middle of a period, and then omits the symbol.
func TestMoveThatOnlyAStandbyPollSawSupersedesFrozenBooks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		frozen := serveBooks(map[string]bookFunction{"ETH-USD": newFrozenBook(100)})
		moving := serveBooks(map[string]bookFunction{"ETH-USD": newBusyBook(100, 80)})
		vendors := MockVendors{"a": frozen, "b": frozen, "c": switchAfter(booksFrozenAt+26*time.Second, moving, serveBooks(nil))}
		requireNoPriceAfterFreeze(t, ParseConfig(t, FormatSources("a"+bookPaths, "b"+bookPaths, "c"+bookPaths)), vendors, "ETH-USD", 100)
	})
}

// Two books freeze at 100, and the third falls to 80. Both then show 100.3 once, and return with equal or smaller sizes.
func TestSmallOutliersDoNotRenewAFrozenQuote(t *testing.T) {
	const frozenAt, outlierAt = 5 * time.Minute, 5*time.Minute + 20*time.Second
	for _, hasSizes := range []bool{false, true} {
		t.Run(fmt.Sprint("hasSizes=", hasSizes), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g := startGapTest(t, func(vendorIndex int, elapsed time.Duration) stream.Quote {
					if vendorIndex == 2 {
						return newStreamQuote(map[bool]float64{false: 100, true: 80}[elapsed > frozenAt+10*time.Second], elapsed)
					}
					quote := newStreamQuote(100+min(elapsed, frozenAt).Truncate(20*time.Second).Minutes()/1000, 0)
					if elapsed == outlierAt {
						quote = newStreamQuote(100.3, 0)
					}
					quote.BidSize, quote.AskSize = 0, 0
					if hasSizes {
						quote.BidSize = 1000 - max(frozenAt, elapsed).Truncate(10*time.Second).Seconds()
					}
					return quote
				})
				require.NotZero(t, g.sampleAt(frozenAt))
				requirePrice(t, 0, g.sampleAt(frozenAt+gapPeriod))
			})
		})
	}
}
