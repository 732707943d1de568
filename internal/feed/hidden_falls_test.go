package feed

import (
	"testing"
	"testing/synctest"
	"time"
)

// newStoppedVendor has its last new order at 1 minute.
func newStoppedVendor(spreadBps float64) scriptedVendor {
	return newDirectVendor(func(elapsed time.Duration) bookMap {
		return bookMap{"X-USD": newBook(100, spreadBps, min(elapsed, time.Minute).Truncate(time.Minute))}
	})
}

// newSlowingVendor has an order every 15 s from 45 s on, and freezes before the fall.
func newSlowingVendor() scriptedVendor {
	return newDirectVendor(func(elapsed time.Duration) bookMap {
		if elapsed > 45*time.Second {
			elapsed = min(elapsed, scriptedFallAt).Truncate(15 * time.Second)
		}
		return bookMap{"X-USD": newStreamQuote(100, elapsed)}
	})
}

func TestEarlierWideBookHidesNoFall(t *testing.T) {
	for bid, price := range map[float64]float64{60: 85, 98.1: 98.9} {
		synctest.Test(t, func(t *testing.T) {
			right := newPhasedVendor("X-USD", sidesPhase{0, bid, 100.01}, sidesPhase{scriptedFallAt, price - 0.01, price + 0.01})
			requirePrice(t, 0, startScriptedTest(t, newSlowingVendor(), newSlowingVendor(), right).sampleUntil(90*time.Second))
		})
	}
}

func TestFlickeringSpreadEvictsNoNarrowDissent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		right := newDirectVendor(func(elapsed time.Duration) bookMap {
			switch {
			case elapsed < 65*time.Second:
				return bookMap{"X-USD": newBook(99.53, 120, elapsed)}
			case elapsed < 69*time.Second:
				return bookMap{"X-USD": newBook(99.35, 2, elapsed)}
			}
			return bookMap{"X-USD": newBook(99.715, 120+60*float64(elapsed/gapStep%2), elapsed)}
		})
		requirePrice(t, 0, startScriptedTest(t, newStoppedVendor(20), newStoppedVendor(20), right).sampleUntil(2*time.Minute))
	})
}

// Two streams step from 95 to 100 and freeze. The wide third book is seen to follow just after them, and later falls to 98.2.
func TestLateStepOfAWideBookHidesNoLaterFall(t *testing.T) {
	frozen := newDirectVendor(func(elapsed time.Duration) bookMap {
		if elapsed < scriptedFreezeAt {
			return bookMap{"X-USD": newStreamQuote(95, elapsed.Truncate(13*time.Second))}
		}
		return bookMap{"X-USD": newStreamQuote(100, scriptedFreezeAt)}
	})
	wide := newPhasedVendor("X-USD", []sidesPhase{{0, 93, 97}, {scriptedFreezeAt + gapStep, 98, 102}, {scriptedFallAt, 96.2, 100.2}}...)
	for _, right := range []scriptedVendor{wide, toPolled(wide)} {
		synctest.Test(t, func(t *testing.T) {
			requirePrice(t, 0, startScriptedTest(t, frozen, frozen, right).sampleUntil(90*time.Second))
		})
	}
}

func TestFlickerAfterAFallDoesNotHideIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		right := newDirectVendor(func(elapsed time.Duration) bookMap {
			if elapsed < scriptedFallAt {
				return bookMap{"X-USD": newBook(99.055, 193, elapsed)}
			}
			return bookMap{"X-USD": newBook(98.9, 2+50*float64(min(elapsed, 88*time.Second)/gapStep%2), elapsed)}
		})
		frozen := newSlowingVendor()
		sample := startScriptedTest(t, frozen, frozen, right).sampleUntil(90 * time.Second)
		requirePrice(t, 0, sample)
	})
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
