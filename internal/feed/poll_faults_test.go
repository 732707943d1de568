package feed

import (
	"testing"
	"testing/synctest"
	"time"
)

func toPolled(vendor scriptedVendor) scriptedVendor {
	vendor.isPolled = true
	return vendor
}

// The whole market has four dips of 1 s, which no poll observes. The polled vendors then freeze, and it falls as far.
func TestDipsBetweenPollsMakeNoStreamNoisy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		streamed := scriptedVendor{getBooks: func(elapsed time.Duration) bookMap {
			books := bookMap{"X-USD": newStreamQuote(getDippingPrice(elapsed), elapsed)}
			return books.addBusyBooks("", books["X-USD"])
		}}
		frozen := scriptedVendor{isPolled: true, getBooks: func(elapsed time.Duration) bookMap {
			books := bookMap{"X-USD": newStreamQuote(100, getLastOrder(elapsed)), "USDT-USD": newStreamQuote(1, elapsed)}
			return books.addBusyBooks("", books["X-USD"])
		}}
		s := startScriptedTest(t, streamed, frozen, frozen)
		// The polled orders are dated before the last dip.
		s.sampleUntil(time.Minute)
		requireBounds(t, s.feed, 100, 325)
		requirePrice(t, 0, s.sampleUntil(90*time.Second))
		requireBounds(t, s.feed, 97, 325)
	})
}

// Two vendors change their unit, and the third keeps an active book that is too wide to vote.
func TestWideBookDisputesAChangeOfUnit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		changed := toPolled(newDirectVendor(func(elapsed time.Duration) bookMap {
			return bookMap{"X-USD": newStreamQuote(interpolate(100, 200, scriptedFallAt, 1, elapsed), elapsed)}
		}))
		wide := toPolled(newDirectVendor(func(elapsed time.Duration) bookMap { return bookMap{"X-USD": newBook(100, 250, elapsed)} }))
		s := startScriptedTest(t, changed, changed, wide)
		requirePrice(t, 100, s.sampleUntil(time.Minute))
		requirePrice(t, 0, s.sampleUntil(3*time.Minute))
	})
}

// Two vendors freeze before a fall. Later their entries lose the bid and the ask, and keep the last trade.
func TestLastTradeRenewsNoFrozenBook(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		frozen := toPolled(newDirectVendor(func(elapsed time.Duration) bookMap {
			return bookMap{"X-USD": newBook(100, interpolate(2, 0, 110*time.Second, 1, elapsed), min(elapsed, scriptedFreezeAt))}
		}))
		right := toPolled(newDirectVendor(func(elapsed time.Duration) bookMap {
			return bookMap{"X-USD": newStreamQuote(interpolate(100, 80, scriptedFallAt, 4*time.Second, elapsed), elapsed)}
		}))
		s := startScriptedTest(t, frozen, frozen, right)
		requirePrice(t, 100, s.sampleUntil(time.Minute))
		requirePrice(t, 0, s.sampleUntil(2*time.Minute))
	})
}

// newFrozenPolledVendor freezes X at 100.
func newFrozenPolledVendor() scriptedVendor {
	return toPolled(newDirectVendor(func(elapsed time.Duration) bookMap {
		return bookMap{"X-USD": newStreamQuote(100, getLastOrder(elapsed))}
	}))
}

// The only live vendor dates its entries 25 s ahead until just before a fall.
func TestTimestampsThatWereAheadHideNoFall(t *testing.T) {
	requireNoPriceAfterSkippedFall(t, 100, 80)
	requireNoPriceAfterSkippedFall(t, 99.63, 99.16)
}

func requireNoPriceAfterSkippedFall(t *testing.T, firstPrice, lastPrice float64) {
	synctest.Test(t, func(t *testing.T) {
		right := scriptedVendor{isPolled: true, hasTimestamps: true, getBooks: func(elapsed time.Duration) bookMap {
			book := newStreamQuote(interpolate(firstPrice, lastPrice, scriptedFallAt, 4*time.Second, elapsed), elapsed)
			book.Timestamp = time.Now()
			if elapsed > time.Minute && elapsed < scriptedFallAt {
				book.Timestamp = time.Now().Add(25 * time.Second)
			}
			return bookMap{"X-USD": book}
		}}
		s := startScriptedTest(t, newFrozenPolledVendor(), newFrozenPolledVendor(), right)
		requirePrice(t, 100, s.sampleUntil(time.Minute))
		requirePrice(t, 0, s.sampleUntil(90*time.Second))
	})
}

// The only live book is 150 bps wide and falls by 70 bps. The flicker of its ask evicts that move.
func TestFlickerHidesNoMoveOfAWideBook(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		right := newDirectVendor(func(elapsed time.Duration) bookMap {
			book := newBook(interpolate(100, 99.3, scriptedFallAt, 4*time.Second, elapsed), 150, elapsed)
			book.Ask += 0.46 * float64(elapsed/gapStep%2)
			return bookMap{"X-USD": book}
		})
		s := startScriptedTest(t, newFrozenPolledVendor(), newFrozenPolledVendor(), right)
		requirePrice(t, 100, s.sampleUntil(time.Minute))
		requirePrice(t, 0, s.sampleUntil(90*time.Second))
	})
}

// Two vendors have been frozen at 100 since before the first start, each behind two replicas. The true price is 80.
func TestFrozenReplicasSetNoPriceAfterAStartWithoutHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		frozen := toPolled(newDirectVendor(func(elapsed time.Duration) bookMap {
			return bookMap{"X-USD": newStreamQuote(100, elapsed/(20*time.Second)%2*time.Second)}
		}))
		right := toPolled(newDirectVendor(func(elapsed time.Duration) bookMap { return bookMap{"X-USD": newStreamQuote(80, elapsed)} }))
		s := startScriptedTest(t, frozen, frozen, right)
		for round := range time.Duration(12) {
			requirePrice(t, 0, s.sampleUntil((round+1)*gapPeriod))
		}
	})
}

// newLaggingReplicaVendor serves getPrice until laggingAt, and then replicaPrice with timestamps that are 300 s old.
func newLaggingReplicaVendor(getPrice func(time.Duration) float64, laggingAt time.Duration, replicaPrice float64) scriptedVendor {
	return scriptedVendor{isPolled: true, hasTimestamps: true, getBooks: func(elapsed time.Duration) bookMap {
		book := newStreamQuote(getPrice(elapsed), elapsed)
		book.Timestamp = time.Now()
		if elapsed > laggingAt {
			book = newStreamQuote(replicaPrice, elapsed)
			book.Timestamp = time.Now().Add(-300 * time.Second)
		}
		return bookMap{"X-USD": book}
	}}
}

func TestLaggingReplicaErasesNoFall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		getPrice := func(elapsed time.Duration) float64 { return interpolate(100, 80, scriptedFallAt, gapStep, elapsed) }
		frozen := toPolled(newDirectVendor(func(elapsed time.Duration) bookMap {
			return bookMap{"X-USD": newStreamQuote(100, min(elapsed, scriptedFreezeAt).Truncate(35*time.Second))}
		}))
		s := startScriptedTest(t, frozen, frozen, newLaggingReplicaVendor(getPrice, 92*time.Second, 100))
		requirePrice(t, 100, s.sampleUntil(time.Minute))
		requirePrice(t, 0, s.sampleUntil(2*time.Minute))
	})
}

func TestLaggingReplicaLeavesQuietBooksPriced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lagging := newLaggingReplicaVendor(func(time.Duration) float64 { return 100 }, 114*time.Second, 98)
		requirePrice(t, 100, startScriptedTest(t, newQuietVendor(), newQuietVendor(), lagging).sampleUntil(2*time.Minute))
	})
}

// The market dips during the reference polls of one vendor, which two others omit. Those then freeze, and it falls as far.
func TestDipsBetweenSlowPollsMakeNoVendorNoisy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const frozenAt = 3*time.Minute + 5*time.Second
		right := scriptedVendor{isPolled: true, getBooks: func(elapsed time.Duration) bookMap {
			book := newStreamQuote(100, elapsed)
			if offset := elapsed % gapPeriod; elapsed > frozenAt || offset > 15*time.Second && offset < 18*time.Second {
				book = newStreamQuote(97, elapsed)
			}
			return bookMap{"X-USD": book}.addBusyBooks("", book)
		}}
		frozen := scriptedVendor{isPolled: true, minInterval: 20 * time.Second, getBooks: func(elapsed time.Duration) bookMap {
			book := newStreamQuote(100, min(elapsed, frozenAt))
			return bookMap{"X-USD": book, "USDT-USD": newStreamQuote(1, elapsed)}.addBusyBooks("", book)
		}}
		s := startScriptedTest(t, right, frozen, frozen)
		requirePrice(t, 100, s.sampleUntil(3*time.Minute))
		requirePrice(t, 0, s.sampleUntil(3*time.Minute+gapPeriod))
	})
}

// The only live book is 150 bps wide. Its bid falls by 60 bps, and its ask by 14.
func TestSlowerAskHidesNoFallOfAWideBook(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		right := newDirectVendor(func(elapsed time.Duration) bookMap {
			share := interpolate(0, 1, scriptedFallAt, gapStep, elapsed)
			book := newBook(100-0.6*share, 150, elapsed)
			book.Ask += 0.46 * share
			return bookMap{"X-USD": book}
		})
		s := startScriptedTest(t, newFrozenPolledVendor(), newFrozenPolledVendor(), right)
		requirePrice(t, 100, s.sampleUntil(time.Minute))
		requirePrice(t, 0, s.sampleUntil(90*time.Second))
	})
}

// A stream is noisy in the busy pairs, and right in X, whose real dips no poll observes.
func TestNoiseInOtherPairsExplainsNoUnobservedDip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		streamed := scriptedVendor{getBooks: func(elapsed time.Duration) bookMap {
			books := bookMap{"X-USD": newStreamQuote(getDippingPrice(elapsed), elapsed)}
			return books.addBusyBooks("", newStreamQuote(102+float64(elapsed/gapStep%3), elapsed))
		}}
		busy := newDirectVendor(func(time.Duration) bookMap { return bookMap{} })
		s := startScriptedTest(t, streamed, busy, newFrozenPolledVendor(), newFrozenPolledVendor())
		// The polled orders are dated before the last dip.
		s.sampleUntil(time.Minute)
		requireBounds(t, s.feed, 100, 325)
		requirePrice(t, 0, s.sampleUntil(90*time.Second))
		requireBounds(t, s.feed, 97, 325)
	})
}

// getDippingPrice has four dips of 1 s from 100 to 97, and later falls as far.
func getDippingPrice(elapsed time.Duration) float64 {
	if seconds := elapsed / time.Second; seconds >= 15 && seconds <= 42 && seconds%9 == 6 {
		return 97
	}
	return interpolate(100, 97, scriptedFallAt, 5*time.Second, elapsed)
}
