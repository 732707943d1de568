package feed

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

// SO600. The market stays at 40 X per USD, and one side of each book moves away from it.
func TestBoundsOfInvertedWideBooksContainTheMarket(t *testing.T) {
	for _, sides := range [][2]float64{{39.999, 60}, {20, 40.001}} {
		t.Run(fmt.Sprint(sides), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				vendor := scriptedVendor{isInverted: true, getBooks: func(elapsed time.Duration) bookMap {
					book := newStreamQuote(40, elapsed)
					if elapsed > gapPeriod {
						book.Bid, book.Ask = sides[0], sides[1]
					}
					return bookMap{"USD-X": book}
				}}
				s := startScriptedTest(t, vendor, vendor, vendor)
				s.sampleUntil(2 * gapPeriod)
				requireBounds(t, s.feed, 1.0/40, 1.3e4*(sides[1]/sides[0]-1))
			})
		})
	}
}
