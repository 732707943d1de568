package feed

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/feed/stream"
)

// Two busy vendors freeze a second before the sample, and the price then falls to 30. An outlier of the third vendor is the same input.
func TestBooksThatHaveJustFrozenCoverAThreefoldFall(t *testing.T) {
	const frozenAt = ambiguousFaultAt - time.Second
	for name, busyPrice := range map[string]float64{"one pair": 100, "all pairs": 30} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				frozen := scriptedVendor{getBooks: func(elapsed time.Duration) bookMap {
					book := newStreamQuote(100, min(elapsed, frozenAt))
					return bookMap{"X-USD": book}.addBusyBooks("", book)
				}}
				right := scriptedVendor{getBooks: func(elapsed time.Duration) bookMap {
					books := bookMap{"X-USD": newStreamQuote(interpolate(100, 30, frozenAt, 1, elapsed), elapsed)}
					return books.addBusyBooks("", newStreamQuote(interpolate(100, busyPrice, frozenAt, 1, elapsed), elapsed))
				}}
				s := startScriptedTest(t, frozen, frozen, right)
				requirePrice(t, 0, s.sampleUntil(ambiguousFaultAt))
				requireBounds(t, s.feed, 30, 31_000)
			})
		})
	}
}

// The third book is 200 bps wide, and alternates by 60 bps around the true price until that falls to 85.
func TestReversalsOfARightWideBookHideNoFallAfterAFreeze(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const frozenAt = ambiguousFaultAt - time.Second
		g := startGapTest(t, func(vendorIndex int, elapsed time.Duration) stream.Quote {
			switch {
			case vendorIndex < 2:
				return newStreamQuote(100, min(elapsed, frozenAt))
			case elapsed > frozenAt:
				return newBook(85, 200, elapsed)
			}
			return newBook(99.7+0.6*float64(elapsed/(5*time.Second)%2), 200, elapsed)
		})
		requirePrice(t, 0, g.sampleAt(ambiguousFaultAt))
		requireBounds(t, g.feed, 85, 2000)
	})
}

// An outlier starts lead before each sample. The last orders of the other vendors are 750 ms before it.
func TestWildOutlierInOnePairUnpricesBusyBooksOnlyUntilTheirNextOrders(t *testing.T) {
	for lead, firstPrice := range map[time.Duration]float64{500 * time.Millisecond: 0, time.Second: 100} {
		t.Run(fmt.Sprint(lead), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				busy := newDirectVendor(func(elapsed time.Duration) bookMap {
					return bookMap{"X-USD": newStreamQuote(100, (elapsed + 750*time.Millisecond).Truncate(time.Second))}
				})
				wild := newDirectVendor(func(elapsed time.Duration) bookMap {
					if elapsed > time.Second && (elapsed+lead)%gapPeriod < 2*lead {
						return bookMap{"X-USD": newStreamQuote(map[bool]float64{false: 0.1, true: 1e5}[elapsed > 100*time.Second], elapsed)}
					}
					return bookMap{"X-USD": newStreamQuote(100, elapsed)}
				})
				s := startScriptedTest(t, busy, busy, wild)
				// From the second outlier on, current quotes ignore them.
				for roundIndex, expected := range []float64{firstPrice, 100, 100, 100, 100} {
					requirePrice(t, expected, s.sampleUntil(time.Duration(roundIndex+1)*gapPeriod))
					require.InDelta(t, 100, s.feed.Inspect().Pairs[0].Estimate.Float64(), 0.03)
				}
			})
		})
	}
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
