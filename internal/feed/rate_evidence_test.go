package feed

import (
	"math/rand/v2"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pico-markets/oracle/chain"
)

const (
	booksFrozenAt = 5 * time.Minute
	bookPaths     = "\nprice_path = 'price'\nactivity_paths = ['size']"
)

// bookFunction returns a single price and the time of its last order.
type bookFunction func(elapsed time.Duration) (price float64, orderedAt time.Duration)

// serveBooks adds a busy symbol, so that the source itself is not frozen.
func serveBooks(books map[string]bookFunction) http.HandlerFunc {
	return serveQuotes(func() map[string]any {
		elapsed := time.Since(virtualStart)
		entries := map[string]any{"OTHER-USD": map[string]any{"price": 5, "size": elapsed.Seconds()}}
		for symbol, getBook := range books {
			price, orderedAt := getBook(elapsed)
			entries[symbol] = map[string]any{"price": price, "size": 1 + orderedAt.Seconds()}
		}
		return entries
	})
}

// newFrozenBook has an order every 70 s until booksFrozenAt.
func newFrozenBook(price float64) bookFunction {
	return func(elapsed time.Duration) (float64, time.Duration) {
		return price, min(elapsed, booksFrozenAt).Truncate(70 * time.Second)
	}
}

// newBusyBook changes its price 10 s after booksFrozenAt.
func newBusyBook(before, after float64) bookFunction {
	return func(elapsed time.Duration) (float64, time.Duration) {
		if elapsed > booksFrozenAt+10*time.Second {
			return after, elapsed
		}
		return before, elapsed
	}
}

// requireNoPriceAfterFreeze requires price at booksFrozenAt, and none in the next round.
func requireNoPriceAfterFreeze(t *testing.T, config Config, vendors MockVendors, pair string, price float64) {
	f := StartMockFeed(t, gapPeriod, config, vendors)
	for range booksFrozenAt/gapPeriod - 1 {
		SampleNextRound(f, pair)
	}
	requirePrice(t, price, SampleNextRound(f, pair)[0])
	requirePrice(t, 0, SampleNextRound(f, pair)[0])
}

// DAI and USDT fall together, so DAI-USDT is constant. Two vendors have frozen DAI-USD and the rate.
func TestMoveOfARateWithoutAPriceSupersedesFrozenBooks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		frozen := serveBooks(map[string]bookFunction{"DAI-USD": newFrozenBook(1), "USDT-USD": newFrozenBook(1)})
		vendors := MockVendors{
			"a": frozen, "b": frozen,
			"c": serveBooks(map[string]bookFunction{"USDT-USD": newBusyBook(1, 0.9)}),
			"d": serveBooks(map[string]bookFunction{"DAI-USDT": newBusyBook(1, 1)}),
		}
		config := ParseConfig(t, FormatSources("a"+bookPaths, "b"+bookPaths, "c"+bookPaths, "d"+bookPaths+convertedKeys))
		requireNoPriceAfterFreeze(t, config, vendors, "DAI-USD", 1)
	})
}

// As above, but a frozen book of the rate still has cancellations.
func TestHaltedBookOfARateHidesNoDepeg(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		halted := func(elapsed time.Duration) (float64, time.Duration) {
			return 1, min(elapsed, booksFrozenAt).Truncate(70*time.Second) - max(0, elapsed-booksFrozenAt)
		}
		vendors := MockVendors{
			"a": serveBooks(map[string]bookFunction{"USDT-USD": newBusyBook(1, 0.9)}),
			"b": serveBooks(map[string]bookFunction{"DAI-USD": newFrozenBook(1), "USDT-USD": newFrozenBook(1)}),
			"c": serveBooks(map[string]bookFunction{"DAI-USD": newFrozenBook(1), "USDT-USD": halted}),
			"d": serveBooks(map[string]bookFunction{"DAI-USDT": newBusyBook(1, 1)}),
		}
		config := ParseConfig(t, FormatSources("a"+bookPaths, "b"+bookPaths, "c"+bookPaths, "d"+bookPaths+convertedKeys))
		requireNoPriceAfterFreeze(t, config, vendors, "DAI-USD", 1)
	})
}

// countAbstentionsBesideANoisyRate has two vendors of the rate. One serves getRate, and the other is 2 to 6% high, with a new error
// in each response.
func countAbstentionsBesideANoisyRate(t *testing.T, getRate bookFunction) (abstentionCount int) {
	synctest.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 1))
		quiet := serveBooks(map[string]bookFunction{"ETH-USD": func(elapsed time.Duration) (float64, time.Duration) {
			return 100, elapsed.Truncate(20 * time.Second)
		}})
		vendors := MockVendors{
			"a": quiet, "b": quiet,
			"c": serveBooks(map[string]bookFunction{"USDT-USD": getRate}),
			"d": serveBooks(map[string]bookFunction{"USDT-USD": func(elapsed time.Duration) (float64, time.Duration) {
				return 1.02 + 0.04*random.Float64(), elapsed
			}}),
			"e": serveBooks(map[string]bookFunction{"ETH-USDT": newBusyBook(100, 100)}),
		}
		config := ParseConfig(t, FormatSources("a"+bookPaths, "b"+bookPaths, "c"+bookPaths, "d"+bookPaths, "e"+bookPaths+convertedKeys))
		f := StartMockFeed(t, gapPeriod, config, vendors)
		SampleNextRound(f, "ETH-USD")
		SampleNextRound(f, "ETH-USD")
		for range 15 {
			if price := SampleNextRound(f, "ETH-USD")[0]; price == chain.NoPrice {
				abstentionCount++
				requireBounds(t, f, 100, 620)
			} else {
				requirePrice(t, 100, price)
			}
		}
	})
	return abstentionCount
}

func TestKnownNoisyVendorOfARateUnpricesDirectBooks(t *testing.T) {
	ExpectExcessAbstentions(t, "SO92", countAbstentionsBesideANoisyRate(t, newBusyBook(1, 1)), 0, 9)
}

func TestKnownNoisyAndFrozenVendorsOfARateUnpriceDirectBooks(t *testing.T) {
	ExpectExcessAbstentions(t, "SO92", countAbstentionsBesideANoisyRate(t, newFrozenBook(1)), 0, 9)
}

// Two of three vendors freeze the rate, and two of three freeze the converted books. The others fall by 38 bps each.
func TestErrorsOfAFrozenRateAndFrozenBooksDoNotAddUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		frozenRate := serveBooks(map[string]bookFunction{"USDT-USD": newFrozenBook(1)})
		frozenBook := serveBooks(map[string]bookFunction{"ETH-USDT": newFrozenBook(100)})
		vendors := MockVendors{
			"a": frozenRate, "b": frozenRate, "c": serveBooks(map[string]bookFunction{"USDT-USD": newBusyBook(1, 0.9962)}),
			"x": frozenBook, "y": frozenBook, "z": serveBooks(map[string]bookFunction{"ETH-USDT": newBusyBook(100, 99.62)}),
		}
		const converted = bookPaths + convertedKeys
		config := ParseConfig(t, FormatSources("a"+bookPaths, "b"+bookPaths, "c"+bookPaths, "x"+converted, "y"+converted, "z"+converted))
		requireNoPriceAfterFreeze(t, config, vendors, "ETH-USD", 100)
	})
}

// USDT swings between 0.9 and 1.1 while ETH-USD is constant. The direct books then freeze, and ETH-USD falls to 90.
func TestVolatileRateMakesNoHealthyQuoteNoisy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		getRate := func(elapsed time.Duration) float64 {
			if elapsed > 4*time.Minute {
				return 1
			}
			return 0.9 + 0.2*float64(elapsed/(20*time.Second)%2)
		}
		rate := serveBooks(map[string]bookFunction{"USDT-USD": func(elapsed time.Duration) (float64, time.Duration) {
			return getRate(elapsed), elapsed
		}})
		frozen := serveBooks(map[string]bookFunction{"ETH-USD": newFrozenBook(100)})
		converted := serveBooks(map[string]bookFunction{"ETH-USDT": func(elapsed time.Duration) (float64, time.Duration) {
			price, _ := newBusyBook(100, 90)(elapsed)
			return price / getRate(elapsed), elapsed
		}})
		config := ParseConfig(t, FormatSources("a"+bookPaths, "b"+bookPaths, "c"+bookPaths, "d"+bookPaths, "e"+bookPaths+convertedKeys))
		requireNoPriceAfterFreeze(t, config, MockVendors{"a": frozen, "b": frozen, "c": rate, "d": rate, "e": converted}, "ETH-USD", 100)
	})
}

// Both books of the rate are too wide for a price, and contain 1. Their bids alternate.
func TestWideBooksOfARateLeaveDirectBooksPriced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		quiet := serveBooks(map[string]bookFunction{"ETH-USD": func(elapsed time.Duration) (float64, time.Duration) {
			return 100, elapsed.Truncate(20 * time.Second)
		}})
		rate := serveQuotes(func() map[string]any {
			elapsed := time.Since(virtualStart)
			bid := 0.985 - 0.03*float64(elapsed/(7*time.Second)%2)
			return map[string]any{"USDT-USD": map[string]any{"bid": bid, "ask": 1.015, "size": elapsed.Seconds()}}
		})
		converted := serveBooks(map[string]bookFunction{"ETH-USDT": newBusyBook(100, 100)})
		const ratePaths = "\nbid_path = 'bid'\nask_path = 'ask'\nactivity_paths = ['size']"
		config := ParseConfig(t, FormatSources("a"+bookPaths, "b"+bookPaths, "c"+ratePaths, "d"+ratePaths, "e"+bookPaths+convertedKeys))
		f := StartMockFeed(t, gapPeriod, config, MockVendors{"a": quiet, "b": quiet, "c": rate, "d": rate, "e": converted})
		SampleNextRound(f, "ETH-USD")
		SampleNextRound(f, "ETH-USD")
		for range 15 {
			requirePrice(t, 100, SampleNextRound(f, "ETH-USD")[0])
		}
	})
}

// USDT falls to 0.9, and one of its two vendors stays at 1. Later the direct books freeze, and ETH-USD falls to 92.
func TestWrongVendorOfARateHidesNoMoveOfAConvertedQuote(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		getRate := func(elapsed time.Duration) (float64, time.Duration) {
			return map[bool]float64{false: 1, true: 0.9}[elapsed > time.Minute], elapsed
		}
		frozen := serveBooks(map[string]bookFunction{"ETH-USD": newFrozenBook(100)})
		vendors := MockVendors{
			"a": frozen, "b": frozen,
			"c": serveBooks(map[string]bookFunction{"USDT-USD": getRate}),
			"d": serveBooks(map[string]bookFunction{"USDT-USD": newBusyBook(1, 1)}),
			"e": serveBooks(map[string]bookFunction{"ETH-USDT": func(elapsed time.Duration) (float64, time.Duration) {
				price, _ := newBusyBook(100, 92)(elapsed)
				rate, _ := getRate(elapsed)
				return price / rate, elapsed
			}}),
		}
		config := ParseConfig(t, FormatSources("a"+bookPaths, "b"+bookPaths, "c"+bookPaths, "d"+bookPaths, "e"+bookPaths+convertedKeys))
		requireNoPriceAfterFreeze(t, config, vendors, "ETH-USD", 100)
	})
}
