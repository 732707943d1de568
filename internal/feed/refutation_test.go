package feed

import (
	"testing"
	"testing/synctest"
	"time"
)

// The right vendor follows a rise from 97 to 100 with a delay of 1 s. The others later freeze, just before a fall to 98.
func TestDelayInACommonMoveRefutesNoLaterFall(t *testing.T) {
	const frozenAt = 119500 * time.Millisecond
	getPrice := func(elapsed time.Duration) float64 {
		if elapsed > frozenAt {
			return 98
		}
		return interpolate(97, 100, 80*time.Second, time.Second, elapsed)
	}
	synctest.Test(t, func(t *testing.T) {
		frozen := newDirectVendor(func(elapsed time.Duration) bookMap {
			return bookMap{"X-USD": newStreamQuote(getPrice(min(elapsed, frozenAt)), min(elapsed, frozenAt))}
		})
		right := newDirectVendor(func(elapsed time.Duration) bookMap {
			return bookMap{"X-USD": newStreamQuote(min(getPrice(elapsed), getPrice(elapsed-time.Second)), elapsed)}
		})
		s := startScriptedTest(t, frozen, frozen, right)
		requirePrice(t, 100, s.sampleUntil(90*time.Second))
		requirePrice(t, 0, s.sampleUntil(2*time.Minute))
	})
}

// Every pair dips at the end of each of the first six periods. Two vendors miss the dips, and freeze before the last fall.
func TestDipsThatOthersMissMakeNoVendorNoisy(t *testing.T) {
	const dipsEnd, frozenAt, fallAt = 185 * time.Second, 230 * time.Second, 232 * time.Second
	getBooks := func(elapsed time.Duration) bookMap {
		book := newStreamQuote(100, elapsed)
		if elapsed > fallAt {
			book = newStreamQuote(97, elapsed)
		} else if elapsed < dipsEnd && elapsed%gapPeriod > gapPeriod-time.Second {
			book = newStreamQuote(96.5+float64(elapsed/gapPeriod%2), elapsed)
		}
		book.Timestamp = virtualStart.Add(elapsed)
		return bookMap{"X-USD": book}.addBusyBooks("", book)
	}
	getRefreshTime := func(elapsed time.Duration) time.Duration { return elapsed.Truncate(6 * time.Second) }
	for name, test := range map[string]struct {
		isPolled, hasLivePair bool
		getBookTime           func(elapsed time.Duration) time.Duration
	}{
		"freeze": {false, true, func(elapsed time.Duration) time.Duration {
			if elapsed < dipsEnd {
				return min(elapsed, 20*time.Second)
			}
			return elapsed
		}},
		"cache":               {true, false, getRefreshTime},
		"cache of some pairs": {true, true, getRefreshTime},
		"delay":               {true, false, func(elapsed time.Duration) time.Duration { return max(0, elapsed-2*time.Second) }},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				right := scriptedVendor{isPolled: test.isPolled, hasTimestamps: test.isPolled, getBooks: getBooks}
				frozen := right
				frozen.getBooks = func(elapsed time.Duration) bookMap {
					books := getBooks(test.getBookTime(min(elapsed, frozenAt)))
					if test.hasLivePair {
						books["USDT-USD"] = newBackdatedBook(1, 0)
					}
					return books
				}
				s := startScriptedTest(t, frozen, frozen, right)
				requirePrice(t, 100, s.sampleUntil(210*time.Second))
				requirePrice(t, 0, s.sampleUntil(4*time.Minute))
			})
		})
	}
}
