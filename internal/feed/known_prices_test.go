package feed

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pico-markets/oracle/internal/feed/stream"
)

// sampleUntil discards the samples of BTC-USD until elapsed.
func sampleUntil(f *Feed, elapsed time.Duration) {
	for time.Since(virtualStart) < elapsed {
		SampleNextRound(f, "BTC-USD")
	}
}

// Vendor a holds 100 and is active. The quote of b froze before the start.
func TestQuoteWithoutANewOrderIsNoSecondVendor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := StartMockFeed(t, gapPeriod, Config{}, MockVendors{"a": serveBitcoin(100), "b": serveConstant("BTC-USD", 100)})
		requireRounds(t, f, "BTC-USD", 0, 0, 0)
	})
}

// Vendor a holds 100 and is active. Vendor b has an order every 200 s until lastOrderAt.
func TestQuietQuoteIsNoSecondVendorAfterFourMinutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lastOrderAt = 20 * time.Minute
		f := StartMockFeed(t, gapPeriod, Config{},
			MockVendors{"a": serveBitcoin(100), "b": serveUntilLastOrder(lastOrderAt, 200*time.Second)})
		requirePricedAt(t, f, lastOrderAt+time.Minute)
		sampleUntil(f, lastOrderAt+4*time.Minute)
		requireRounds(t, f, "BTC-USD", 0, 0, 0)
	})
}

// The prices of all vendors freeze at frozenAt, and their sizes still grow. The validator restarts in between.
func TestConstantPriceWithGrowingSizesExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const frozenAt = 5 * time.Minute
		g := startGapTest(t, func(_ int, elapsed time.Duration) stream.Quote {
			quote := newStreamQuote(100+min(elapsed, frozenAt).Seconds()*1e-5, 0)
			quote.BidSize += elapsed.Seconds()
			return quote
		})
		g.peggedPairs = nil
		g.startFeed()
		requirePrice(t, 100, g.sampleAt(frozenAt+5*time.Minute))
		g.restartAt(frozenAt + 6*time.Minute)
		requirePrice(t, 0, g.sampleAt(frozenAt+10*time.Minute+time.Second))
	})
}

// The local clock is 10 s slow. Two streams are 10 s late in their first minute, recover, and are then 8 s late.
func TestRecoveryOfALateStreamHidesNoLaterLag(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clockError, lagsAt, crashAt = 10 * time.Second, 3 * time.Minute, 5 * time.Minute
		g := startGapTest(t, func(vendorIndex int, elapsed time.Duration) stream.Quote {
			if vendorIndex < 2 && elapsed > lagsAt {
				elapsed -= 8 * time.Second
			} else if vendorIndex < 2 && elapsed <= time.Minute {
				elapsed -= clockError
			}
			quote := newStreamQuote(map[bool]float64{false: 100, true: 80}[elapsed > crashAt], elapsed+time.Minute)
			quote.Timestamp = virtualStart.Add(elapsed + clockError)
			return quote
		})
		requirePrice(t, 100, g.sampleAt(lagsAt))
		requirePrice(t, 0, g.sampleAt(crashAt+5*time.Second))
	})
}

// Vendor y of the rate fails. USDT then falls to 0.9 while x holds it at 1, so BTC-USDT rises to 111.1.
func TestContinuedRateConvertsNoPriceWithoutADirectQuote(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rateOnly, depegAt = "\npairs = ['USDT-USD']", 3 * time.Minute
		tether := switchAfter(depegAt, serveTether(100), serveTether(111.1))
		rate := serveMoving(map[string]float64{"USDT-USD": 1})
		f := StartMockFeed(t, gapPeriod, ParseConfig(t, FormatSources("a"+convertedKeys, "b"+convertedKeys, "x"+rateOnly, "y"+rateOnly)),
			MockVendors{"a": tether, "b": tether, "x": rate, "y": switchAfter(time.Minute, rate, serveOutage)})
		requirePricedAt(t, f, time.Minute)
		sampleUntil(f, depegAt)
		requireRounds(t, f, "BTC-USD", 0, 0, 0)
	})
}

// Two busy streams freeze 1 s before the sample, and the third falls to 80 half a second later.
func TestBooksThatFreezeJustBeforeASampleDoNotOutvoteAFall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const frozenAt = 5 * time.Minute
		g := startGapTest(t, func(vendorIndex int, elapsed time.Duration) stream.Quote {
			if vendorIndex == 2 && elapsed > frozenAt {
				return newStreamQuote(80, elapsed)
			}
			return newStreamQuote(100, min(elapsed, frozenAt))
		})
		requirePrice(t, 100, g.sampleAt(frozenAt))
		requirePrice(t, 0, g.sampleAt(frozenAt+time.Second))
	})
}

// Between two polls, the price falls to 90 and returns to truePrice. Two quiet books freeze at 90.
func TestBooksThatFrozeAtATransientPriceDoNotOutvoteABusyOne(t *testing.T) {
	for _, truePrice := range []float64{95, 100} {
		t.Run(fmt.Sprint(truePrice), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				quiet := switchAfter(fallAt, serveEachMinute(time.Hour), serveConstant("BTC-USD", 90))
				busy := switchAfter(fallAt, serveBitcoin(100), serveBitcoin(truePrice))
				requireRounds(t, startBeforeFall(t, MockVendors{"a": quiet, "b": quiet, "c": busy}), "BTC-USD", 0, 0, 0)
			})
		})
	}
}

// Two USDT books have their last order 2 s before a depeg, whose timestamp is 5 s behind the local clock.
func TestDepegIsNotDatedBeforeEarlierOrdersBesideAFastClock(t *testing.T) {
	const clockLead, lastOrderAt, depegAt = 5 * time.Second, 10*time.Minute + 12*time.Second, 10*time.Minute + 14*time.Second
	synctest.Test(t, func(t *testing.T) {
		serveDated := func(symbol string, before, after float64, changedAt, timestampLag time.Duration) http.HandlerFunc {
			formatEntry := func(price float64, orderedAt time.Duration) map[string]any {
				return map[string]any{"price": price * (1 + orderedAt.Seconds()*1e-7), "time": virtualStart.Add(orderedAt - timestampLag)}
			}
			return serveQuotes(func() map[string]any {
				elapsed := time.Since(virtualStart)
				findOrder := func(interval time.Duration) time.Duration {
					return (elapsed + interval - 22*time.Second).Truncate(interval) - interval + 22*time.Second
				}
				entry := formatEntry(before, findOrder(2*time.Minute))
				if elapsed >= changedAt {
					entry = formatEntry(after, changedAt)
				}
				return map[string]any{symbol: entry, "OTHER-USD": formatEntry(5, findOrder(gapPeriod))}
			})
		}

		const paths, rateOnly = "\nprice_path = 'price'\ntimestamp_path = 'time'", "\npairs = ['USDT-USD']"
		tether := serveDated("BTC-USDT", 100, 100, lastOrderAt, 0)
		rate := serveDated("USDT-USD", 1, 0.9, depegAt, clockLead)
		config := ParseConfig(t, FormatSources("a"+paths+convertedKeys, "b"+paths+convertedKeys, "x"+paths+rateOnly, "y"+paths+rateOnly))
		f := StartMockFeed(t, gapPeriod, config, MockVendors{"a": tether, "b": tether, "x": rate, "y": rate})
		requirePricedAt(t, f, 10*time.Minute)
		requireRounds(t, f, "BTC-USD", 0, 0, 0)
	})
}

// The true price is 100, at the ask of two wide books. The third vendor quotes a narrow book near their bid.
func TestNarrowBookAtTheEdgeOfWideOnesMovesNoPriceBy50Bps(t *testing.T) {
	for wideBid, expected := range map[float64]float64{99.6: 99.65, 99.2: 0, 98.8: 0} {
		synctest.Test(t, func(t *testing.T) {
			g := startGapTest(t, func(vendorIndex int, elapsed time.Duration) stream.Quote {
				quote := newStreamQuote(wideBid+0.05, elapsed)
				if vendorIndex < 2 {
					quote.Bid, quote.Ask = wideBid, 100
				}
				return quote
			})
			requirePrice(t, expected, g.sampleAt(gapPeriod))
		})
	}
}

// Both vendors freeze a quiet rate. USDT then falls to 0.9, so BTC-USDT rises to 111.1.
func TestFrozenRateConvertsNoLaterMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rateOnly, frozenAt = "\npairs = ['USDT-USD']", 8 * time.Minute
		tether := switchAfter(frozenAt+10*time.Second, serveTether(100), serveTether(111.1))
		rate := serveWithMovingPair(func() map[string]any {
			return map[string]any{"USDT-USD": 1 + min(time.Since(virtualStart), frozenAt).Truncate(40*time.Second).Seconds()*1e-7}
		})
		f := StartMockFeed(t, gapPeriod, ParseConfig(t, FormatSources("a"+convertedKeys, "b"+convertedKeys, "x"+rateOnly, "y"+rateOnly)),
			MockVendors{"a": tether, "b": tether, "x": rate, "y": rate})
		requirePricedAt(t, f, frozenAt)
		requireRounds(t, f, "BTC-USD", 0, 0, 0)
	})
}

// Both vendors quote a constant price with a growing size.
func TestConstantPriceOfAPeggedPairDoesNotExpire(t *testing.T) {
	for _, test := range []struct {
		settings        string
		price, expected float64
	}{{"", 3.75, 0}, {"", 1, 1}, {"[feed]\npegged_pairs = ['BTC-USD']\n", 3.75, 3.75}} {
		synctest.Test(t, func(t *testing.T) {
			const paths = "\nprice_path = 'price'\nactivity_paths = ['size']"
			vendor := serveQuotes(func() map[string]any {
				return map[string]any{"BTC-USD": map[string]any{"price": test.price, "size": time.Now().UnixMilli()}}
			})
			config := ParseConfig(t, test.settings+FormatSources("a"+paths, "b"+paths))
			f := StartMockFeed(t, gapPeriod, config, MockVendors{"a": vendor, "b": vendor})
			sampleUntil(f, 11*time.Minute)
			requireRounds(t, f, "BTC-USD", test.expected)
		})
	}
}
