package feed

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// USDT falls to 0.9 while X stays at 100. Two vendors have frozen their rates, and derive X-USD from X-USDT at those rates.
func TestKnownBusyBooksThatFollowTwoFrozenRatesOutvoteTheRightVendor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		getRate := func(elapsed time.Duration) float64 { return interpolate(1, 0.9, ambiguousFaultAt, gapStep, elapsed) }
		frozen := newDirectVendor(func(elapsed time.Duration) bookMap {
			rate := newStreamQuote(1, min(elapsed, ambiguousFaultAt))
			return bookMap{"USDT-USD": rate, "X-USD": newStreamQuote(100/getRate(elapsed), elapsed)}
		})
		right := newDirectVendor(func(elapsed time.Duration) bookMap {
			return bookMap{"USDT-USD": newStreamQuote(getRate(elapsed), elapsed), "X-USD": newStreamQuote(100, elapsed)}
		})
		s := startScriptedTest(t, frozen, frozen, right)
		requirePrice(t, 100, s.sampleUntil(ambiguousFaultAt))
		price := s.sampleUntil(ambiguousFaultAt + gapPeriod)
		knownbug.ExpectFailure(t, "KE7", findPriceError(price, 100))
		knownbug.ExpectAtMost(t, "KE7", "the price", price.Float64(), 100/0.9+0.01)
	})
}
