package feed

import (
	"fmt"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/feed/stream"
)

// newFrozenQuietVendor has an order for X at 100 every 20 s until ambiguousFaultAt.
func newFrozenQuietVendor() scriptedVendor {
	return newTrackingVendor(newConstantPath(100), func(elapsed time.Duration) time.Duration {
		return min(elapsed, ambiguousFaultAt).Truncate(20 * time.Second)
	})
}

// SO607. Two quiet books freeze at 100. The third has an order at each of prices, 5 s apart, of which the first is right.
func TestOutlierErasesNoEarlierMoveOfItsVendor(t *testing.T) {
	for _, prices := range [][]float64{
		{20, 200}, {20, 20, 20, 200}, {80, 800}, {80, 80, 800, 800}, {80, 80, 120}, {90, 90, 108}, {80, 80, 100}, {66.7, 66.7, 100.05},
	} {
		t.Run(fmt.Sprint(prices), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const orderInterval = 5 * time.Second
				moving := newDirectVendor(func(elapsed time.Duration) bookMap {
					price := 100.0
					if orderCount := min(int((elapsed-ambiguousFaultAt)/orderInterval), len(prices)); orderCount > 0 {
						price, elapsed = prices[orderCount-1], ambiguousFaultAt+time.Duration(orderCount)*orderInterval
					}
					return bookMap{"X-USD": newStreamQuote(price, elapsed.Truncate(orderInterval))}
				})
				s := startScriptedTest(t, newFrozenQuietVendor(), newFrozenQuietVendor(), moving)
				requirePrice(t, 0, s.sampleUntil(ambiguousFaultAt+gapPeriod))
				requireBounds(t, s.feed, prices[0], 12e4)
			})
		})
	}
}

// SO602. One vendor sends outliers by the factors 1.5 and 10 in every pair, and stops. The others then freeze before a fall to 90.
func TestEarlierOutliersHideNoFall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		frozen := scriptedVendor{getBooks: func(elapsed time.Duration) bookMap {
			book := newStreamQuote(100, min(elapsed, ambiguousFaultAt).Truncate(20*time.Second))
			return bookMap{"X-USD": book}.addBusyBooks("", newStreamQuote(100, elapsed))
		}}
		moving := scriptedVendor{getBooks: func(elapsed time.Duration) bookMap {
			price := interpolate(100, 90, ambiguousFaultAt+5*time.Second, 5*time.Second, elapsed)
			if elapsed > 3*time.Minute && elapsed < 3*time.Minute+12*time.Second {
				price /= []float64{1, 1.5, 1, 10}[elapsed/time.Second%4]
			}
			return bookMap{"X-USD": newStreamQuote(price, elapsed)}.addBusyBooks("", newStreamQuote(price, elapsed))
		}}
		s := startScriptedTest(t, frozen, frozen, moving)
		requirePrice(t, 0, s.sampleUntil(ambiguousFaultAt+gapPeriod))
		requireBounds(t, s.feed, 90, 1250)
	})
}

// SO604. X and USDT both fall by 10% beside two frozen direct books. One vendor of the rate stays active at 1.
func TestOneWrongVendorOfARateHidesNoDepeg(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		newRateVendor := func(getRate pricePath) scriptedVendor {
			return newDirectVendor(func(elapsed time.Duration) bookMap {
				return bookMap{"USDT-USD": newStreamQuote(getRate(elapsed), elapsed)}
			})
		}
		right := newRateVendor(newConstantPath(1).stepTo(0.9, ambiguousFaultAt+5*time.Second))
		converted := scriptedVendor{isConverted: true, getBooks: func(elapsed time.Duration) bookMap {
			return bookMap{"X-USDT": newStreamQuote(100, elapsed)}
		}}
		wrong := newRateVendor(newConstantPath(1))
		s := startScriptedTest(t, newFrozenQuietVendor(), newFrozenQuietVendor(), converted, right, right, wrong)
		requirePrice(t, 0, s.sampleUntil(ambiguousFaultAt+gapPeriod))
		requireBounds(t, s.feed, 90, 1250)
	})
}

// SO610. A thin vendor falls by 1% with each order, beside two frozen ones.
func TestEstimateFollowsAMoveThatNoLaterOrderRefutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		thin := newDirectVendor(func(elapsed time.Duration) bookMap {
			orderedAt := (elapsed - 5*time.Second).Truncate(20 * time.Second)
			fallCount := max(0, 1+math.Floor((orderedAt-ambiguousFaultAt).Seconds()/20))
			return bookMap{"X-USD": newStreamQuote(100*math.Pow(0.99, fallCount), max(0, orderedAt))}
		})
		s := startScriptedTest(t, newFrozenQuietVendor(), newFrozenQuietVendor(), thin)
		requirePrice(t, 0, s.sampleUntil(ambiguousFaultAt+gapPeriod))
		require.InDelta(t, 98.01, s.feed.Inspect().Pairs[0].Estimate.Float64(), 0.05)
		// The certified bounds reach only the estimates of such members.
		s.sampleUntil(ambiguousFaultAt + 3*gapPeriod)
		require.InDelta(t, 95.1, s.feed.Inspect().Pairs[0].Estimate.Float64(), 0.05)
	})
}

// SO608. Both remaining vendors have the same outlier, for two orders. A small one follows an outlier in another pair.
func TestSimultaneousOutliersSetNoFirmPrice(t *testing.T) {
	for _, factor := range []float64{10, 0.1, 1.5, 0.98} {
		synctest.Test(t, func(t *testing.T) {
			vendor := scriptedVendor{getBooks: func(elapsed time.Duration) bookMap {
				books := bookMap{"X-USD": newStreamQuote(100, elapsed), "USDT-USD": newStreamQuote(1, elapsed)}
				if elapsed == gapPeriod && math.Abs(math.Log(factor)) < 1 {
					books["USDT-USD"] = newStreamQuote(factor, elapsed)
				}
				if elapsed >= 2*gapPeriod-gapStep {
					books["X-USD"] = newStreamQuote(100*factor, elapsed)
				}
				return books
			}}
			s := startScriptedTest(t, vendor, vendor)
			requirePrice(t, 0, s.sampleUntil(2*gapPeriod))
			requireStatusBounds(t, s.feed.Inspect().Pairs[0], 11e4, 100, 100*factor)
			requirePrice(t, 100*factor, s.sampleUntil(3*gapPeriod))
		})
	}
}

// SO603. One of five vendors allows only cancellations, or freezes, 10 s before a gap.
func TestStoppedVendorDisputesNoGapForOverAMinute(t *testing.T) {
	for _, price := range []float64{70, 15} {
		for _, cancellationsPerSecond := range []float64{0, 0.1} {
			synctest.Test(t, func(t *testing.T) {
				right := newTrackingVendor(newConstantPath(100).stepTo(price, ambiguousFaultAt), getBusyOrderTime)
				stopped := scriptedVendor{getBooks: func(elapsed time.Duration) bookMap {
					stoppedAt := min(elapsed, ambiguousFaultAt-10*time.Second)
					book := newStreamQuote(100, stoppedAt)
					book.BidSize -= cancellationsPerSecond * (elapsed - stoppedAt).Seconds()
					return bookMap{"X-USD": book, "USDT-USD": newStreamQuote(1, elapsed)}
				}}
				s := startScriptedTest(t, stopped, right, right, right, right)
				requirePrice(t, price, s.sampleUntil(ambiguousFaultAt+time.Minute))
				requirePrice(t, price, s.sampleUntil(ambiguousFaultAt+6*time.Minute))
			})
		}
	}
}

// sampleAfterGap has two quiet books freeze at 100, and the market fall while the third stream is not observed.
// That stream sends no snapshot.
func sampleAfterGap(t *testing.T, startGap func(s *scriptedTest)) (price chain.Price) {
	synctest.Test(t, func(t *testing.T) {
		right := scriptedVendor{getBooks: func(elapsed time.Duration) bookMap {
			if elapsed > ambiguousFaultAt {
				return bookMap{"USDT-USD": newStreamQuote(1, elapsed)}
			}
			return bookMap{"X-USD": newStreamQuote(100, elapsed)}
		}}
		s := startScriptedTest(t, newFrozenQuietVendor(), newFrozenQuietVendor(), right)
		requirePrice(t, 100, s.sampleUntil(ambiguousFaultAt))
		startGap(s)
		price = s.sampleUntil(ambiguousFaultAt + gapPeriod)
	})
	return price
}

func newReconnection(gap time.Duration) func(s *scriptedTest) {
	return func(s *scriptedTest) {
		s.feed.sources[2].table.HandleWithdrawal("X-USD", stream.ReasonDisconnected)
		time.Sleep(gap)
		s.feed.sources[2].table.HandleConnection(time.Now())
	}
}

// SO605.
func TestFrozenBooksSetNoPriceAfterAGapInTheRightStream(t *testing.T) {
	for name, startGap := range map[string]func(s *scriptedTest){
		"graceful restart": func(s *scriptedTest) { s.restartAfter(10 * time.Second) },
		"short restart":    func(s *scriptedTest) { s.restartAfter(time.Second) },
		"reconnection":     newReconnection(4 * time.Second),
		"gap of 1 s":       newReconnection(time.Second),
		"gap of 1 ms":      newReconnection(time.Millisecond),
	} {
		t.Run(name, func(t *testing.T) { requirePrice(t, 0, sampleAfterGap(t, startGap)) })
	}
}

// SO609. All vendors freeze the same 12 of 13 busy pairs.
func TestStreamsShowASharedFreezeWithinSecondsAtALongPeriod(t *testing.T) {
	for _, freezeAge := range []time.Duration{4 * time.Second, 20 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			vendor := scriptedVendor{getBooks: func(elapsed time.Duration) bookMap {
				frozen := newStreamQuote(100, min(elapsed, 2*gapPeriod-freezeAge))
				return bookMap{"X-USD": frozen, "USDT-USD": newStreamQuote(1, elapsed)}.addBusyBooks("", frozen)
			}}
			s := startScriptedTest(t, vendor, vendor, vendor)
			requirePrice(t, 100, s.sampleUntil(gapPeriod))
			requirePrice(t, 0, s.sampleUntil(2*gapPeriod))
		})
	}
}
