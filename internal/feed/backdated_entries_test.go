package feed

import (
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/feed/stream"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// newBackdatedBook returns a book with a new order, and a timestamp that is age old.
func newBackdatedBook(price float64, age time.Duration) stream.Quote {
	book := newStreamQuote(price, time.Since(virtualStart))
	book.Timestamp = time.Now().Add(-age)
	return book
}

// newBackdatingVendor is polled. It quotes every pair at 100, except for those in the result of getReplacements.
func newBackdatingVendor(getReplacements func(elapsed time.Duration) bookMap) scriptedVendor {
	return scriptedVendor{isPolled: true, hasTimestamps: true, getBooks: func(elapsed time.Duration) bookMap {
		book := newBackdatedBook(100, 0)
		books := bookMap{"X-USD": book}.addBusyBooks("", book)
		maps.Copy(books, getReplacements(elapsed))
		return books
	}}
}

// newBrokenReplicaVendor answers each final poll with price for every pair, dated 10 s back.
func newBrokenReplicaVendor(price float64) scriptedVendor {
	return newBackdatingVendor(func(time.Duration) bookMap {
		if !isFinalPoll() {
			return nil
		}
		book := newBackdatedBook(price, 10*time.Second)
		return bookMap{"X-USD": book}.addBusyBooks("", book)
	})
}

// The entry may be a real gap, after a step of the vendor's clock.
func TestKnownBackdatedOutliersUnpriceQuietBooks(t *testing.T) {
	for _, price := range []float64{0.1, 100_000} {
		synctest.Test(t, func(t *testing.T) {
			s := startScriptedTest(t, newQuietVendor(), newQuietVendor(), newBrokenReplicaVendor(price))
			knownbug.ExpectFailure(t, "SO142", findAbstention(s.sampleUntil(2*time.Minute)))
			require.Equal(t, chain.NoPrice, s.feed.Inspect().Pairs[0].Estimate)
		})
	}
}

func TestKnownBackdatedErrorInTheFinalPollUnpricesQuietBooks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const repairedAt = 2 * time.Minute
		broken, repaired := newBrokenReplicaVendor(97), newBrokenReplicaVendor(100)
		vendor := broken
		vendor.getBooks = func(elapsed time.Duration) bookMap {
			return map[bool]scriptedVendor{false: broken, true: repaired}[elapsed > repairedAt].getBooks(elapsed)
		}
		s := startScriptedTest(t, newQuietVendor(), newQuietVendor(), vendor)
		knownbug.ExpectFailure(t, "SO142", findAbstention(s.sampleUntil(repairedAt)))
		requirePrice(t, 100, s.feed.Inspect().Pairs[2].Price)
		requirePrice(t, 100, s.sampleUntil(repairedAt+gapPeriod))
	})
}

// Only the backup poll before the last sample is backdated.
func TestLaterOrderAtThePriceRefutesABackdatedMove(t *testing.T) {
	for finalSpreadBps, expected := range map[float64]float64{2: 100, 5000: 0} {
		synctest.Test(t, func(t *testing.T) {
			vendor := newBackdatingVendor(func(elapsed time.Duration) bookMap {
				switch {
				case elapsed < 114*time.Second:
					return nil
				case isFinalPoll():
					book := newBook(100, finalSpreadBps, elapsed)
					book.Timestamp = time.Now()
					return bookMap{"X-USD": book}
				}
				return bookMap{"X-USD": newBackdatedBook(97, 40*time.Second)}
			})
			requirePrice(t, expected, startScriptedTest(t, newQuietVendor(), newQuietVendor(), vendor).sampleUntil(2*time.Minute))
		})
	}
}

// The vendor's clock steps back, and X falls after the last orders of the other vendors.
func TestBackdatedOutliersHideNoFall(t *testing.T) {
	const fallAt, age = 114 * time.Second, 40 * time.Second
	frozen := scriptedVendor{getBooks: func(elapsed time.Duration) bookMap {
		book := newStreamQuote(100, min(elapsed, fallAt).Truncate(10*time.Second))
		return bookMap{"X-USD": book}.addBusyBooks("", book)
	}}
	for name, test := range map[string]struct {
		other                              scriptedVendor
		backupPrice, finalPrice, busyPrice float64
	}{
		"one pair falls by 90%":     {newQuietVendor(), 10, 10, 100},
		"every pair falls by 90%":   {frozen, 10, 10, 10},
		"outliers follow the fall":  {newQuietVendor(), 80, 100_000, 100_000},
		"other pairs have outliers": {newQuietVendor(), 80, 80, 100_000},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				vendor := newBackdatingVendor(func(elapsed time.Duration) bookMap {
					if elapsed < fallAt {
						return nil
					}
					price := map[bool]float64{false: test.backupPrice, true: test.finalPrice}[isFinalPoll()]
					return bookMap{"X-USD": newBackdatedBook(price, age)}.addBusyBooks("", newBackdatedBook(test.busyPrice, age))
				})
				s := startScriptedTest(t, test.other, test.other, vendor)
				requirePrice(t, 100, s.sampleUntil(90*time.Second))
				requirePrice(t, 0, s.sampleUntil(2*time.Minute))
			})
		})
	}
}

// The vendor's clock is 25 s ahead until X falls. The final poll reaches a replica that lags behind both.
func TestLaggingReplicaRefutesNoBackdatedFall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		vendor := newBackdatingVendor(func(elapsed time.Duration) bookMap {
			switch {
			case elapsed < 114*time.Second:
				return bookMap{"X-USD": newBackdatedBook(100, -25*time.Second)}
			case isFinalPoll():
				return bookMap{"X-USD": newBackdatedBook(100, -15*time.Second)}
			}
			return bookMap{"X-USD": newBackdatedBook(80, 15*time.Second)}
		})
		s := startScriptedTest(t, newQuietVendor(), newQuietVendor(), vendor)
		requirePrice(t, 100, s.sampleUntil(90*time.Second))
		requirePrice(t, 0, s.sampleUntil(2*time.Minute))
	})
}

// The only right vendor shows a fall in backdated entries, and then fails.
func TestBackdatedFallOutlivesARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		frozen := newDirectVendor(func(elapsed time.Duration) bookMap {
			return bookMap{"X-USD": newStreamQuote(100, min(elapsed, scriptedFreezeAt).Truncate(35*time.Second))}
		})
		right := newBackdatingVendor(func(elapsed time.Duration) bookMap {
			if elapsed < scriptedFallAt {
				return nil
			}
			return bookMap{"X-USD": newBackdatedBook(90, 40*time.Second)}
		})
		s := startScriptedTest(t, frozen, frozen, failAfter(90*time.Second-1, right))
		requirePrice(t, 100, s.sampleUntil(time.Minute))
		requirePrice(t, 0, s.sampleUntil(90*time.Second))
		SaveState(s.feed, true)
		s.startFeed()
		requirePrice(t, 0, s.sampleUntil(2*time.Minute))
	})
}

// All books stop after a minute. The third vendor shows a backdated fall, then an outlier in order, and then its stopped book again.
func TestReturnToAStoppedBookRefutesNoBackdatedFall(t *testing.T) {
	for _, outlierPrice := range []float64{100.1, 110} {
		synctest.Test(t, func(t *testing.T) {
			getStoppedBooks := func(elapsed time.Duration) bookMap {
				book := newStreamQuote(100, min(elapsed, time.Minute).Truncate(50*time.Second))
				book.Timestamp = time.Now()
				return bookMap{"X-USD": book}
			}
			vendor := newBackdatingVendor(func(elapsed time.Duration) bookMap {
				switch {
				case elapsed < 61*time.Second || elapsed > 90*time.Second:
					return getStoppedBooks(elapsed)
				case isFinalPoll():
					return bookMap{"X-USD": newBackdatedBook(outlierPrice, 0)}
				}
				return bookMap{"X-USD": newBackdatedBook(80, 50*time.Second)}
			})
			frozen := newDirectVendor(getStoppedBooks)
			s := startScriptedTest(t, frozen, frozen, vendor)
			requirePrice(t, 100, s.sampleUntil(time.Minute))
			requirePrice(t, 0, s.sampleUntil(2*time.Minute))
		})
	}
}
