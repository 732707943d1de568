package feed

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// newRateVendor has a busy book of X-USD. Its book of USDT-USD has no order after rateFrozenAt.
func newRateVendor(getPrice, getRate pricePath, rateFrozenAt time.Duration) scriptedVendor {
	return newDirectVendor(func(elapsed time.Duration) bookMap {
		orderedAt := min(elapsed, rateFrozenAt)
		return bookMap{"USDT-USD": newStreamQuote(getRate(orderedAt), orderedAt), "X-USD": newStreamQuote(getPrice(elapsed), elapsed)}
	})
}

// KE7. USDT falls to 0.9. Two vendors freeze their rates at that instant, and derive X-USD from X-USDT at those rates.
func TestBusyBooksThatFollowTwoFrozenRatesOutvoteNoVendor(t *testing.T) {
	const depegAt, endAt = ambiguousFaultAt + gapStep, 10 * time.Minute
	getRate := newConstantPath(1).stepTo(0.9, depegAt)
	for _, laterPrice := range []float64{100, 95, 70} {
		for _, isRateListed := range []bool{true, false} {
			synctest.Test(t, func(t *testing.T) {
				getPrice := newConstantPath(100).stepTo(laterPrice, depegAt)
				frozen := newRateVendor(newConstantPath(100).stepTo(laterPrice/0.9, depegAt), newConstantPath(1), depegAt)
				vendors := []scriptedVendor{frozen, frozen, newRateVendor(getPrice, getRate, endAt)}
				if !isRateListed {
					vendors = append(vendors, scriptedVendor{isConverted: true, getBooks: func(time.Duration) bookMap { return nil }})
				}
				s := startScriptedTest(t, vendors...)
				if !isRateListed {
					s.pairs = s.pairs[:1]
					s.feed.SetPairs(s.pairs)
				}
				requirePrice(t, 100, s.sampleUntil(ambiguousFaultAt))
				for elapsed := ambiguousFaultAt + gapPeriod; elapsed <= endAt; elapsed += gapPeriod {
					requirePrice(t, 0, s.sampleUntil(elapsed))
					requireBounds(t, s.feed, laterPrice, 1300)
				}
			})
		}
	}
}

// The third vendor turns 10% wrong in both pairs.
func TestVendorsWithLaterOrdersForTheRateOutvoteAWrongOne(t *testing.T) {
	const faultAt = ambiguousFaultAt + gapStep
	synctest.Test(t, func(t *testing.T) {
		right := newRateVendor(newConstantPath(100), newConstantPath(1), time.Hour)
		wrong := newRateVendor(newConstantPath(100).stepTo(90, faultAt), newConstantPath(1).stepTo(0.9, faultAt), time.Hour)
		requirePrice(t, 100, startScriptedTest(t, right, right, wrong).sampleUntil(ambiguousFaultAt+gapPeriod))
	})
}

// X falls as far as USDT, so the derived books stay at 100. One vendor that turns 10% wrong beside quiet rates gives the same input.
func TestKnownAssetThatFallsWithItsFrozenRateKeepsItsPrice(t *testing.T) {
	const depegAt = ambiguousFaultAt + gapStep
	synctest.Test(t, func(t *testing.T) {
		frozen := newRateVendor(newConstantPath(100), newConstantPath(1), ambiguousFaultAt)
		right := newRateVendor(newConstantPath(100).stepTo(90, depegAt), newConstantPath(1).stepTo(0.9, depegAt), time.Hour)
		price := startScriptedTest(t, frozen, frozen, right).sampleUntil(ambiguousFaultAt + gapPeriod)
		knownbug.ExpectFailure(t, "KE7", findPriceError(price, 90))
		requirePrice(t, 100, price)
	})
}

// All vendors follow a rise of X by 1%, and one then turns 3% wrong in both pairs. The others have had no order for USDT since before both.
func TestKnownQuietRateLetsOneWrongVendorUnpriceBusyBooks(t *testing.T) {
	const quietAt, faultAt = 3 * time.Minute, ambiguousFaultAt + gapStep
	synctest.Test(t, func(t *testing.T) {
		getPrice := newConstantPath(99).stepTo(100, quietAt+10*time.Second)
		right := newRateVendor(getPrice, newConstantPath(1), quietAt)
		wrong := newRateVendor(getPrice.stepTo(103, faultAt), newConstantPath(1).stepTo(1.03, faultAt), time.Hour)
		startScriptedTest(t, right, right, wrong).expectOnlyBounds("SO1310", ambiguousFaultAt+gapPeriod, 350)
	})
}
