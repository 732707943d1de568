package feed

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// Vendor y of the rate fails. USDT then falls to 0.8 at x, and BTC-USD stays at 100.
func TestKnownDepegWithOneVendorOfTheRateHasNoPrice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const converted, rateOnly = "\nconvert_via = 'USDT-USD'\nexclude_pairs = ['USDT-USD']", "\npairs = ['USDT-USD']"
		pegged := serveMoving(map[string]float64{"BTC-USDT": 100})
		tether := switchAfter(time.Minute, pegged, serveMoving(map[string]float64{"BTC-USDT": 125}))
		rate := serveMoving(map[string]float64{"USDT-USD": 1})
		config := ParseConfig(t, FormatSources("a"+converted, "b"+converted, "x"+rateOnly, "y"+rateOnly))
		f := StartMockFeed(t, 10*time.Second, config, MockVendors{
			"a": tether, "b": tether,
			"x": switchAfter(time.Minute, rate, serveMoving(map[string]float64{"USDT-USD": 0.8})),
			"y": switchAfter(30*time.Second, rate, serveStatus(500)),
		})
		requireRounds(t, f, "BTC-USD", 100, 100, 100, 100, 100)
		time.Sleep(time.Minute)

		var violation error
		if price := SampleNextRound(f, "BTC-USD")[0]; price == chain.NoPrice {
			violation = errors.New("BTC-USD has no price, although every vendor that responds is right")
		} else {
			requirePrice(t, 100, price)
		}
		knownbug.ExpectFailure(t, "KE24", violation)
	})
}

// One of two vendors of the rate fails, and USDT falls to 0.9 while X stays at 100. The other holds the rate at 1, and derives its
// direct quote from the converted books. A rise of X to 111.1 at a constant rate is the same input.
func TestLastVendorOfARateDoesNotConfirmItWithItsDirectQuote(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		getRate := func(elapsed time.Duration) float64 { return interpolate(1, 0.9, 2*time.Minute, gapStep, elapsed) }
		direct := newDirectVendor(func(elapsed time.Duration) bookMap {
			return bookMap{"USDT-USD": newStreamQuote(1, elapsed), "X-USD": newStreamQuote(100/getRate(elapsed), elapsed)}
		})
		converted := scriptedVendor{isConverted: true, getBooks: func(elapsed time.Duration) bookMap {
			return bookMap{"X-USDT": newStreamQuote(100/getRate(elapsed), elapsed)}
		}}
		s := startScriptedTest(t, direct, failAfter(time.Minute, direct), converted, converted)
		requirePrice(t, 0, s.sampleUntil(3*time.Minute))
		requireBounds(t, s.feed, 100, 1300)
		requirePrice(t, 0, s.sampleUntil(time.Hour))
	})
}

// One of two vendors of the rate fails after a minute, and all prices are constant.
func TestContinuedRateAgesAndExpiresWithItsLastAgreement(t *testing.T) {
	direct := newDirectVendor(func(elapsed time.Duration) bookMap { return bookMap{"USDT-USD": newStreamQuote(1, elapsed)} })
	converted := newConvertedVendor(func(time.Duration) float64 { return 100 }, func(time.Duration) float64 { return 1 })
	vendors := []scriptedVendor{direct, failAfter(time.Minute, direct), converted, converted}
	synctest.Test(t, func(t *testing.T) {
		s := startScriptedTest(t, vendors...)
		requirePrice(t, 100, s.sampleUntil(4*time.Minute))
		require.GreaterOrEqual(t, *s.feed.Inspect().Pairs[0].EvidenceAgeMs, (2 * time.Minute).Milliseconds())
		requirePrice(t, 0, s.sampleUntil(7*time.Minute))
		require.Equal(t, chain.NoPrice, s.feed.Inspect().Pairs[0].Estimate)
	})
	// The direct book of a further vendor is the second vote.
	synctest.Test(t, func(t *testing.T) {
		independent := newDirectVendor(func(elapsed time.Duration) bookMap { return bookMap{"X-USD": newStreamQuote(100, elapsed)} })
		requirePrice(t, 100, startScriptedTest(t, append(vendors, independent)...).sampleUntil(7*time.Minute))
	})
}

// One of two vendors freezes the rate after a minute, so the rate agrees for as long as that book is evidence.
func TestContinuedRateIsAsOldAsItsSecondVendor(t *testing.T) {
	const frozenAt = time.Minute
	synctest.Test(t, func(t *testing.T) {
		direct := newDirectVendor(func(elapsed time.Duration) bookMap { return bookMap{"USDT-USD": newStreamQuote(1, elapsed)} })
		frozen := newDirectVendor(func(elapsed time.Duration) bookMap {
			return bookMap{"USDT-USD": newStreamQuote(1, min(elapsed, frozenAt))}
		})
		converted := newConvertedVendor(func(time.Duration) float64 { return 100 }, func(time.Duration) float64 { return 1 })
		s := startScriptedTest(t, direct, frozen, converted, converted)
		for elapsed := frozenAt; elapsed < 10*time.Minute; elapsed += gapPeriod {
			price, silence := s.sampleUntil(elapsed), elapsed-frozenAt
			if price != chain.NoPrice {
				assert.LessOrEqual(t, silence, chain.MaxFirmEvidenceAge)
				assert.GreaterOrEqual(t, *s.feed.Inspect().Pairs[0].EvidenceAgeMs, silence.Milliseconds(), elapsed)
			}
			assert.False(t, price == chain.NoPrice && silence < chain.MaxFirmEvidenceAge, elapsed)
		}
	})
}

// The other vendor holds the rate at 1 while USDT falls to 0.9, and derives its direct quote from the converted books.
func TestContinuedRateCoversADepegSinceItsSecondVendorFroze(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		getRate := func(elapsed time.Duration) float64 { return interpolate(1, 0.9, 70*time.Second, gapStep, elapsed) }
		direct := newDirectVendor(func(elapsed time.Duration) bookMap {
			return bookMap{"USDT-USD": newStreamQuote(1, elapsed), "X-USD": newStreamQuote(100/getRate(elapsed), elapsed)}
		})
		frozen := newDirectVendor(func(elapsed time.Duration) bookMap {
			return bookMap{"USDT-USD": newStreamQuote(1, min(elapsed, time.Minute))}
		})
		converted := scriptedVendor{isConverted: true, getBooks: func(elapsed time.Duration) bookMap {
			return bookMap{"X-USDT": newStreamQuote(100/getRate(elapsed), elapsed)}
		}}
		s := startScriptedTest(t, direct, frozen, converted, converted)
		requirePrice(t, 0, s.sampleUntil(4*time.Minute))
		requireBounds(t, s.feed, 100, 1300)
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
