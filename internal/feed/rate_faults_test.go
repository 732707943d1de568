package feed

import (
	"testing"
	"testing/synctest"
	"time"
)

const (
	scriptedFreezeAt = 71 * time.Second
	scriptedFallAt   = 77 * time.Second
)

// getLastOrder returns the time of the last order of a book that has one every 10 s until scriptedFreezeAt.
func getLastOrder(elapsed time.Duration) time.Duration {
	return min(elapsed, scriptedFreezeAt).Truncate(10 * time.Second)
}

func getDepeggedRate(elapsed time.Duration) float64 {
	return interpolate(1, 0.9, scriptedFallAt, 4*time.Second, elapsed)
}

// newDirectVendor adds right busy books to those of getBooks.
func newDirectVendor(getBooks func(elapsed time.Duration) bookMap) scriptedVendor {
	return scriptedVendor{getBooks: func(elapsed time.Duration) bookMap {
		return getBooks(elapsed).addBusyBooks("", newStreamQuote(100, elapsed))
	}}
}

// newConvertedVendor quotes X at getPrice in USD, and the busy pairs at 100.
func newConvertedVendor(getPrice, getRate func(elapsed time.Duration) float64) scriptedVendor {
	return scriptedVendor{isConverted: true, getBooks: func(elapsed time.Duration) bookMap {
		books := bookMap{"X-USDT": newStreamQuote(getPrice(elapsed)/getRate(elapsed), elapsed)}
		return books.addBusyBooks("T", newStreamQuote(100/getRate(elapsed), elapsed))
	}}
}

// failAfter takes the stream of vendor down after failedAt.
func failAfter(failedAt time.Duration, vendor scriptedVendor) scriptedVendor {
	getBooks := vendor.getBooks
	vendor.getBooks = func(elapsed time.Duration) bookMap {
		if elapsed > failedAt {
			return nil
		}
		return getBooks(elapsed)
	}
	return vendor
}

// getWideRate has a book of 300 bps during the depeg.
func getWideRate(elapsed time.Duration) bookMap {
	return bookMap{"USDT-USD": newBook(getDepeggedRate(elapsed), interpolate(2, 300, scriptedFallAt, gapStep, elapsed), elapsed)}
}

// One vendor raises the rate of three converted vendors, whose books the direct ones then outvote. X has only one other book.
func TestWrongVendorOfARateCausesNoDispersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		wrong := newDirectVendor(func(elapsed time.Duration) bookMap {
			return bookMap{"X-USD": newStreamQuote(101.7, elapsed), "USDT-USD": newStreamQuote(1.007, elapsed)}
		})
		right := newDirectVendor(func(elapsed time.Duration) bookMap {
			return bookMap{"X-USD": newBook(100.85, 190, elapsed), "USDT-USD": newStreamQuote(1, elapsed)}
		})
		direct := newDirectVendor(func(time.Duration) bookMap { return bookMap{} })
		converted := scriptedVendor{isConverted: true, getBooks: func(elapsed time.Duration) bookMap {
			return bookMap{}.addBusyBooks("T", newStreamQuote(100, elapsed))
		}}
		s := startScriptedTest(t, wrong, right, direct, direct, converted, converted, converted)
		requirePrice(t, 0, s.sampleUntil(2*time.Minute))
	})
}

// X follows a depeg, so X-USDT is constant. One vendor of the rate stays at 1.
func TestWideBookOfARateEndsItsContinuation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		wrong := newDirectVendor(func(elapsed time.Duration) bookMap { return bookMap{"USDT-USD": newStreamQuote(1, elapsed)} })
		converted := newConvertedVendor(getDepeggedRate, getDepeggedRate)
		s := startScriptedTest(t, wrong, newDirectVendor(getWideRate), converted, converted)
		requirePrice(t, 1, s.sampleUntil(time.Minute))
		requirePrice(t, 0, s.sampleUntil(2*time.Minute))
	})
}

// Two vendors freeze X and the rate before a depeg, and one frozen rate has an outlier of 30 bps.
func TestOutlierOfAFrozenRateHidesNoDepeg(t *testing.T) {
	requireNoPriceAfterOutlierOfRate(t, 2)
	requireNoPriceAfterOutlierOfRate(t, 8)
}

func requireNoPriceAfterOutlierOfRate(t *testing.T, spreadBps float64) {
	synctest.Test(t, func(t *testing.T) {
		newFrozenVendor := func(outlier float64) scriptedVendor {
			return newDirectVendor(func(elapsed time.Duration) bookMap {
				orderedAt := getLastOrder(elapsed)
				books := bookMap{"X-USD": newStreamQuote(1, orderedAt), "USDT-USD": newBook(1, spreadBps, orderedAt)}
				if elapsed == 95*time.Second {
					books["USDT-USD"] = newBook(outlier, spreadBps, orderedAt)
				}
				return books
			})
		}
		converted := newConvertedVendor(getDepeggedRate, getDepeggedRate)
		s := startScriptedTest(t, newFrozenVendor(1.003), newFrozenVendor(1), newDirectVendor(getWideRate), converted)
		requirePrice(t, 1, s.sampleUntil(time.Minute))
		requirePrice(t, 0, s.sampleUntil(2*time.Minute))
	})
}

// Two vendors freeze the rate. The third shows a depeg and fails, and then the validator crashes.
func TestCrashRestoresNoFrozenRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		frozen := newDirectVendor(func(elapsed time.Duration) bookMap {
			return bookMap{"USDT-USD": newStreamQuote(1, getLastOrder(elapsed))}
		})
		right := newDirectVendor(func(elapsed time.Duration) bookMap {
			return bookMap{"USDT-USD": newStreamQuote(getDepeggedRate(elapsed), elapsed)}
		})
		converted := newConvertedVendor(getDepeggedRate, getDepeggedRate)
		s := startScriptedTest(t, frozen, frozen, failAfter(90*time.Second, right), converted, converted)
		requirePrice(t, 1, s.sampleUntil(time.Minute))
		SaveState(s.feed, false)
		requirePrice(t, 0, s.sampleUntil(90*time.Second))
		s.startFeed()
		requirePrice(t, 0, s.sampleUntil(2*time.Minute))
	})
}

// The last vendor of a rate raises it by 37 bps, and its own book of X by 84 bps. The bid of the converted book is 1 bp below 100.
func TestErrorsOfAContinuedRateAndItsVendorDoNotAddUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		wrong := newDirectVendor(func(elapsed time.Duration) bookMap {
			share := interpolate(0, 1, 40*time.Second, gapStep, elapsed)
			return bookMap{"X-USD": newStreamQuote(100+0.84*share, elapsed), "USDT-USD": newStreamQuote(1+0.0037*share, elapsed)}
		})
		right := newDirectVendor(func(elapsed time.Duration) bookMap { return bookMap{"USDT-USD": newStreamQuote(1, elapsed)} })
		converted := scriptedVendor{isConverted: true, getBooks: func(elapsed time.Duration) bookMap {
			return bookMap{"X-USDT": newBook(100.45, 92, elapsed)}
		}}
		requirePrice(t, 0, startScriptedTest(t, wrong, failAfter(35*time.Second, right), converted).sampleUntil(2*time.Minute))
	})
}

// requireFallUnprices has two direct books of X that freeze at 100, and a converted one that shows getPrice.
func requireFallUnprices(t *testing.T, getPrice, getRate func(time.Duration) float64, rateVendors ...scriptedVendor) {
	frozen := newDirectVendor(func(elapsed time.Duration) bookMap {
		return bookMap{"X-USD": newStreamQuote(100, getLastOrder(elapsed))}
	})
	s := startScriptedTest(t, append(rateVendors, frozen, frozen, newConvertedVendor(getPrice, getRate))...)
	requirePrice(t, 100, s.sampleUntil(time.Minute))
	requirePrice(t, 0, s.sampleUntil(90*time.Second))
}

func TestSpreadOfARateHidesNoFallOfAConvertedQuote(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		wide := newDirectVendor(func(elapsed time.Duration) bookMap {
			return bookMap{"USDT-USD": newBook(1+0.004*float64(elapsed/gapStep%2), 900, elapsed)}
		})
		getPrice := func(elapsed time.Duration) float64 {
			return interpolate(100, 97, scriptedFallAt, 4*time.Second, elapsed)
		}
		requireFallUnprices(t, getPrice, func(time.Duration) float64 { return 1 }, wide, wide)
	})
}

// The rate is 0.9, and one of its vendors stays at 1. X then falls in more moves than a quote keeps.
func TestLongFallOfAQuoteWithoutARateSupersedesFrozenBooks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		getRate := func(elapsed time.Duration) float64 {
			return interpolate(1, 0.9, 20*time.Second, 10*time.Second, elapsed)
		}
		getPrice := func(elapsed time.Duration) float64 {
			return interpolate(100, 90, scriptedFallAt, 12*time.Second, elapsed)
		}
		right := newDirectVendor(func(elapsed time.Duration) bookMap {
			return bookMap{"USDT-USD": newStreamQuote(getRate(elapsed), elapsed)}
		})
		wrong := newDirectVendor(func(elapsed time.Duration) bookMap {
			return bookMap{"USDT-USD": newStreamQuote(1, elapsed.Truncate(3*time.Second))}
		})
		requireFallUnprices(t, getPrice, getRate, right, wrong)
	})
}

func TestMissingRateHidesNoFallOfAConvertedQuote(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		getPrice := func(elapsed time.Duration) float64 {
			return interpolate(100, 97, scriptedFallAt, 4*time.Second, elapsed)
		}
		requireFallUnprices(t, getPrice, func(time.Duration) float64 { return 1 })
	})
}

// The asks of the rate widen from 1.04 to 1.10 around a true rate of 1, and X falls by 3%.
func TestWideningOfARateCancelsNoFall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		wide := newDirectVendor(func(elapsed time.Duration) bookMap {
			book := newBook(1, 800, elapsed)
			book.Ask = interpolate(1.04, 1.1, scriptedFallAt-time.Second, gapStep, elapsed)
			return bookMap{"USDT-USD": book}
		})
		getPrice := func(elapsed time.Duration) float64 { return interpolate(100, 97, scriptedFallAt, gapStep, elapsed) }
		requireFallUnprices(t, getPrice, func(time.Duration) float64 { return 1 }, wide, wide)
	})
}

// The books of the rate are 30 bps wide, and a converted vendor turns 60 bps wrong 4 s before the sample.
func TestWrongConvertedVendorWidensQuietBooksOnlyByItsError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rate := newDirectVendor(func(elapsed time.Duration) bookMap { return bookMap{"USDT-USD": newBook(1, 30, elapsed)} })
		getRate := func(elapsed time.Duration) float64 { return interpolate(1, 0.994, 116*time.Second, 1, elapsed) }
		wrong := newConvertedVendor(func(time.Duration) float64 { return 100 }, getRate)
		s := startScriptedTest(t, rate, rate, wrong, newQuietVendor(), newQuietVendor())
		s.sampleUntil(2 * time.Minute)
		requireBounds(t, s.feed, 100, 80)
	})
}

// The rate falls by 15 bps a second, with books that are 300 bps wide. X is constant in USD.
func TestKnownDepegOfAWideRateWidensQuietDirectBooks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		getRate := func(elapsed time.Duration) float64 {
			return interpolate(1, 0.85, time.Minute, 100*time.Second, elapsed)
		}
		rate := newDirectVendor(func(elapsed time.Duration) bookMap {
			return bookMap{"USDT-USD": newBook(getRate(elapsed), 300, elapsed)}
		})
		converted := newConvertedVendor(func(time.Duration) float64 { return 100 }, getRate)
		startScriptedTest(t, rate, rate, converted, newQuietVendor(), newQuietVendor()).expectOnlyBounds("SO137", 2*time.Minute, 275)
	})
}

func TestRateContinuesAfterTheFailureOfItsWideBook(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		newRateVendor := func(spreadBps float64) scriptedVendor {
			return newDirectVendor(func(elapsed time.Duration) bookMap { return bookMap{"USDT-USD": newBook(1, spreadBps, elapsed)} })
		}
		converted := newConvertedVendor(func(time.Duration) float64 { return 100 }, func(time.Duration) float64 { return 1 })
		s := startScriptedTest(t, newRateVendor(2), failAfter(35*time.Second, newRateVendor(86)), converted, converted)
		requirePrice(t, 100, s.sampleUntil(2*time.Minute))
	})
}
