package feed

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/feed/liveness"
	"github.com/pico-markets/oracle/internal/feed/stream"
)

// newThinBook has an order every 50 s, and none between 200 s and ambiguousFaultAt.
func newThinBook(elapsed time.Duration) stream.Quote {
	return newStreamQuote(100, elapsed.Truncate(50*time.Second))
}

// SO750. The busy pairs of every vendor are silent for 5 s between two samples.
func TestLullOfBusyPairsLeavesAQuietPairPriced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lullAt = ambiguousFaultAt - 25*time.Second
		vendor := scriptedVendor{getBooks: func(elapsed time.Duration) bookMap {
			books := bookMap{"X-USD": newThinBook(elapsed), "USDT-USD": newStreamQuote(1, elapsed)}
			if elapsed > lullAt && elapsed < lullAt+6*time.Second {
				return books
			}
			return books.addBusyBooks("", newStreamQuote(100, elapsed))
		}}
		requirePrice(t, 100, startScriptedTest(t, vendor, vendor, vendor).sampleUntil(ambiguousFaultAt))
	})
}

// SO751. The third stream sends no snapshot, and its bulk ticker shows the same book.
func TestImmediateReconnectionLeavesAQuietPairPriced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lostAt = ambiguousFaultAt - gapPeriod
		thin := newDirectVendor(func(elapsed time.Duration) bookMap { return bookMap{"X-USD": newThinBook(elapsed)} })
		reconnected := newDirectVendor(func(elapsed time.Duration) bookMap {
			if elapsed > lostAt {
				return bookMap{"USDT-USD": newStreamQuote(1, elapsed)}
			}
			return bookMap{"X-USD": newThinBook(elapsed)}
		})
		s := startScriptedTest(t, thin, thin, reconnected)
		s.sampleUntil(lostAt)
		s.feed.sources[2].table.HandleWithdrawal("X-USD", stream.ReasonDisconnected)
		time.Sleep(gapStep)
		s.feed.sources[2].table.HandleConnection(time.Now())
		time.Sleep(subscriptionDelay)
		book := newThinBook(lostAt)
		s.feed.sources[2].table.applyGapCheck([]entry{{symbol: "X-USD", Book: liveness.Book{Bid: book.Bid, Ask: book.Ask}}}, time.Now())
		requirePrice(t, 100, s.sampleUntil(ambiguousFaultAt))
	})
}

// SO755. All vendors show a dip of 70 bps in another pair, and later a gap of X with a single order.
func TestSmallDipDelaysNoPriceAfterALargeGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const gapAt = ambiguousFaultAt - 10*time.Second
		getRate := newConstantPath(1).stepTo(0.993, gapAt-gapPeriod).stepTo(1, gapAt-gapPeriod+2*time.Second)
		vendor := scriptedVendor{getBooks: func(elapsed time.Duration) bookMap {
			books := bookMap{"X-USD": newThinBook(elapsed), "USDT-USD": newStreamQuote(getRate(elapsed), elapsed)}
			if elapsed >= gapAt {
				books["X-USD"] = newStreamQuote(80, gapAt)
			}
			return books
		}}
		requirePrice(t, 80, startScriptedTest(t, vendor, vendor, vendor).sampleUntil(ambiguousFaultAt))
	})
}

// SO757. One thin vendor jumps beside quiet books.
func TestOneOutlierBarelyMovesTheEstimateOfAQuietPair(t *testing.T) {
	for _, price := range []float64{0.1, 1000} {
		synctest.Test(t, func(t *testing.T) {
			const jumpAt = ambiguousFaultAt - 10*time.Second
			thin := newDirectVendor(func(elapsed time.Duration) bookMap { return bookMap{"X-USD": newThinBook(elapsed)} })
			wrong := newDirectVendor(func(elapsed time.Duration) bookMap {
				if elapsed >= jumpAt {
					return bookMap{"X-USD": newStreamQuote(price, jumpAt)}
				}
				return bookMap{"X-USD": newThinBook(elapsed)}
			})
			s := startScriptedTest(t, thin, thin, wrong)
			requirePrice(t, 0, s.sampleUntil(ambiguousFaultAt))
			require.InDelta(t, 100, s.feed.Inspect().Pairs[0].Estimate.Float64(), 3.1)
		})
	}
}
