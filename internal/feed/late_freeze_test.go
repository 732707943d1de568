package feed

import (
	"cmp"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pico-markets/oracle/internal/feed/stream"
)

// serveEtherAmongBusyBooks adds so many books that a step of ETH-USD causes no further poll.
func serveEtherAmongBusyBooks(getEther bookFunction) http.HandlerFunc {
	books := map[string]bookFunction{"ETH-USD": getEther}
	for index := range 30 {
		books[fmt.Sprintf("T%d-USD", index)] = newBusyBook(1, 1)
	}
	return serveBooks(books)
}

// Two books, which lag by 1 s, freeze just before they show a fall to 90. The backup poll gets an outlier or a live replica, so the final
// poll is the first to show the frozen books.
func TestFrozenBookThatFollowsAnOutlierOutvotesNoFall(t *testing.T) {
	const sampleAt = booksFrozenAt + gapPeriod
	const frozenAt = sampleAt - 5200*time.Millisecond
	for _, interimPrice := range []float64{700, 90} {
		t.Run(fmt.Sprint(interimPrice), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				frozen := serveEtherAmongBusyBooks(func(elapsed time.Duration) (float64, time.Duration) {
					if elapsed > sampleAt-3*time.Second && elapsed < sampleAt-700*time.Millisecond {
						return interimPrice, elapsed
					}
					return 100 + min(elapsed, frozenAt).Minutes()/1000, min(elapsed, frozenAt)
				})
				right := serveEtherAmongBusyBooks(func(elapsed time.Duration) (float64, time.Duration) {
					return map[bool]float64{false: 100, true: 90}[elapsed > frozenAt-time.Second], elapsed
				})
				config := ParseConfig(t, FormatSources("a"+bookPaths, "b"+bookPaths, "c"+bookPaths))
				delayed := addLatency(20*time.Millisecond, frozen)
				requireNoPriceAfterFreeze(t, config, MockVendors{"a": delayed, "b": delayed, "c": right}, "ETH-USD", 100)
			})
		})
	}
}

// The third vendor has sent one outlier. A minute later, the others have their last orders and one cancellation, and it falls to 80.
func TestEarlierOutlierOfTheRightVendorLetsNoHaltedBooksWin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const haltedAt = 3 * time.Minute
		g := startGapTest(t, func(vendorIndex int, elapsed time.Duration) stream.Quote {
			switch {
			case vendorIndex < 2:
				quote := newStreamQuote(100, min(elapsed, haltedAt))
				quote.BidSize -= max(0, elapsed-haltedAt).Truncate(time.Second).Seconds()
				return quote
			case elapsed == haltedAt-time.Minute:
				return newStreamQuote(700, elapsed)
			}
			return newStreamQuote(map[bool]float64{false: 100, true: 80}[elapsed > haltedAt], elapsed)
		})
		requirePrice(t, 100, g.sampleAt(haltedAt))
		requirePrice(t, 0, g.sampleAt(haltedAt+2*time.Second))
	})
}

// The third vendor has had outliers of 1%, or is a last trade that bounces by 60 bps. The others freeze, and it falls to 80.
func TestSmallEarlierErrorsExemptNoLargeMove(t *testing.T) {
	for _, earlierPrices := range [][2]float64{{100, 101}, {99.7, 100.3}, {101, 102}} {
		t.Run(fmt.Sprint(earlierPrices), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g := startGapTest(t, func(vendorIndex int, elapsed time.Duration) stream.Quote {
					switch {
					case vendorIndex < 2:
						return newStreamQuote(100, min(elapsed, booksFrozenAt).Truncate(20*time.Second))
					case elapsed > booksFrozenAt:
						return newStreamQuote(80, elapsed)
					}
					return newStreamQuote(earlierPrices[elapsed/(7*time.Second)%2], elapsed)
				})
				requirePrice(t, 100, g.sampleAt(booksFrozenAt))
				requirePrice(t, 0, g.sampleAt(booksFrozenAt+10*time.Second))
			})
		})
	}
}

// The third vendor has had outliers of 1 to 24% upward. The others freeze, and it falls to 81.
func TestUnequalOutliersExemptNoFall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		outliers := map[time.Duration]float64{2 * time.Minute: 101, 3 * time.Minute: 101, 200 * time.Second: 102, 4 * time.Minute: 124}
		g := startGapTest(t, func(vendorIndex int, elapsed time.Duration) stream.Quote {
			switch {
			case vendorIndex < 2:
				return newStreamQuote(100, min(elapsed, booksFrozenAt).Truncate(20*time.Second))
			case elapsed > booksFrozenAt:
				return newStreamQuote(81, elapsed)
			}
			return newStreamQuote(cmp.Or(outliers[elapsed], 100), elapsed)
		})
		requirePrice(t, 100, g.sampleAt(booksFrozenAt))
		requirePrice(t, 0, g.sampleAt(booksFrozenAt+10*time.Second))
	})
}
