package feed

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
)

// maxDispersedWidthBps is the range of venues that are 300 bps apart, with their spreads and the rounding of the bounds.
const maxDispersedWidthBps = 315

// sampleBesideDispersedPairs returns the report of X-USD, whose five books are offsetsBps from 100. In the other pairs, the
// vendors are dispersionBps apart.
func sampleBesideDispersedPairs(t *testing.T, dispersionBps float64, offsetsBps [5][2]float64) PairStatus {
	return sampleAtPriceBesideDispersedPairs(t, 100, dispersionBps, offsetsBps)
}

func sampleAtPriceBesideDispersedPairs(t *testing.T, price, dispersionBps float64, offsetsBps [5][2]float64) (status PairStatus) {
	synctest.Test(t, func(t *testing.T) {
		var vendors []scriptedVendor
		for index, offsets := range offsetsBps {
			vendors = append(vendors, scriptedVendor{getBooks: func(elapsed time.Duration) bookMap {
				books := bookMap{"X-USD": newBook(price*(1+(offsets[0]+offsets[1])/2e4), offsets[1]-offsets[0], elapsed)}
				return books.addBusyBooks("", newBook(100+dispersionBps*float64(index-2)/400, 2, elapsed))
			}})
		}
		s := startScriptedTest(t, vendors...)
		s.sampleUntil(time.Minute)
		status = s.feed.Inspect().Pairs[0]
	})
	return status
}

// SO281. The true price is 100, and every venue is below it.
func TestDispersedVenuesOnOneSideOfTheMarketGiveNoFirmPrice(t *testing.T) {
	for index, offsetsBps := range [][5][2]float64{
		{{-21, -12}, {-60, 30}, {-136, -72}, {-149, -63}, {-197, -11}},
		{{-61, -59}, {-66, -64}, {-71, -69}, {-76, -74}, {-81, -79}},
		{{-82, -81}, {-81, -80}, {-81, -79}, {-80, -79}, {-79, -78}},
	} {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			status := sampleBesideDispersedPairs(t, 300, offsetsBps)
			require.Equal(t, chain.NoPrice, status.Price)
			requireStatusBounds(t, status, maxDispersedWidthBps, 100)
			require.NotEqual(t, chain.NoPrice, sampleBesideDispersedPairs(t, 0, offsetsBps).Price, "without a dispersion in other pairs")
		})
	}
}

// SO541. The true price is 100. All books overlap below it, but only because most are wide.
func TestWideBooksThatOverlapOnOneSideOfADispersedMarketGiveWideBounds(t *testing.T) {
	status := sampleBesideDispersedPairs(t, 300, [5][2]float64{{-117, -109}, {-182, -94}, {-235, -51}, {-113, -24}, {-145, 41}})
	requireStatusBounds(t, status, maxDispersedWidthBps, 100)

	status = sampleBesideDispersedPairs(t, 300, [5][2]float64{{-84, -76}, {-150, -70}, {-160, -20}, {-90, -20}, {-100, -10}})
	require.Equal(t, chain.NoPrice, status.Price)
	requireStatusBounds(t, status, maxDispersedWidthBps, 100)
}

func TestAgreeingBooksAtAPegStayFirmBesideDispersedPairs(t *testing.T) {
	price := sampleAtPriceBesideDispersedPairs(t, 1, 300, [5][2]float64{{-2, -1}, {-1, 0}, {-1, 1}, {0, 1}, {1, 2}}).Price
	require.InEpsilon(t, 1, price.Float64(), 1e-4)
}

// SO281. A clock that is 15 s fast dates every order before the last steps of the other books, which widen it until they overlap.
func TestFastClockHidesNoDispersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var vendors []scriptedVendor
		for index := range 5 {
			vendors = append(vendors, scriptedVendor{getBooks: func(elapsed time.Duration) bookMap {
				books := bookMap{"X-USD": newBook(99.4-0.05*float64(index), 2, elapsed)}
				fall := 0.3 * float64(elapsed/(5*time.Second))
				books.addBusyBooks("", newBook(100+0.75*float64(index-2)-fall, 2, elapsed))
				for symbol, book := range books {
					book.Timestamp = time.Now().Add(-15 * time.Second)
					books[symbol] = book
				}
				return books
			}})
		}
		test := startScriptedTest(t, vendors...)
		require.Equal(t, chain.NoPrice, test.sampleUntil(2*time.Minute))
		requireBounds(t, test.feed, 100, maxDispersedWidthBps)
	})
}

// SO281. The true price is 100. The second of three vendors is in the middle of every other pair.
func TestTwoOfThreeVendorsShowADispersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var vendors []scriptedVendor
		for index := range 3 {
			vendors = append(vendors, scriptedVendor{getBooks: func(elapsed time.Duration) bookMap {
				return bookMap{"X-USD": newBook(99.2, 2, elapsed)}.addBusyBooks("", newBook(99+float64(index), 2, elapsed))
			}})
		}
		s := startScriptedTest(t, vendors...)
		requirePrice(t, 0, s.sampleUntil(time.Minute))
		requireBounds(t, s.feed, 100, 210)
	})
}

// SO931. Each of two vendors is 1.5% off in 8 pairs, in which the other two agree. So can a dispersion begin, as in the sixth minute.
func TestTwoVendorsThatStayWrongInDifferentPairsShowNoDispersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const wrongPairCount = 8
		var pairs []string
		for index := range 4 * wrongPairCount {
			pairs = append(pairs, fmt.Sprintf("W%02d-USD", index))
		}
		var vendors []scriptedVendor
		for vendorIndex := range 3 {
			vendors = append(vendors, scriptedVendor{getBooks: func(elapsed time.Duration) bookMap {
				books := bookMap{"X-USD": newBook(100, 2, elapsed)}
				for index, pair := range pairs {
					books[pair] = books["X-USD"]
					if index/wrongPairCount%2 == vendorIndex && (index < 2*wrongPairCount || elapsed > 5*time.Minute) {
						books[pair] = newBook(101.5, 2, elapsed)
					}
				}
				return books
			}})
		}
		s := startScriptedTest(t, vendors...)
		s.pairs = append(s.pairs, pairs...)
		s.feed.SetPairs(s.pairs)
		requirePrice(t, 0, s.sampleUntil(3*time.Minute))
		requireBounds(t, s.feed, 100, 205)
		requirePrice(t, 100, s.sampleUntil(3*time.Minute+gapPeriod))
		requirePrice(t, 100, s.sampleUntil(5*time.Minute))
		requirePrice(t, 0, s.sampleUntil(5*time.Minute+gapPeriod))
	})
}

// SO281. The true price is 100. The venues are up to 150 bps from the market in other pairs, and all three are near that limit in X-USD.
func TestBoundsReachTheMarketFromTheEdgeOfADispersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var vendors []scriptedVendor
		for index := range 3 {
			vendors = append(vendors, scriptedVendor{getBooks: func(elapsed time.Duration) bookMap {
				books := bookMap{"X-USD": newBook(101.5-0.1*float64(index), 2, elapsed)}
				return books.addBusyBooks("", newBook(98.5+1.5*float64(index), 2, elapsed))
			}})
		}
		s := startScriptedTest(t, vendors...)
		requirePrice(t, 0, s.sampleUntil(time.Minute))
		requireBounds(t, s.feed, 100, maxDispersedWidthBps)
	})
}
