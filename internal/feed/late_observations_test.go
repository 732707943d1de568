package feed

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// newFallingPath falls by 50 bps a second for 30 s from start.
func newFallingPath(start time.Duration) pricePath {
	return func(elapsed time.Duration) float64 { return interpolate(100, 85, start, 30*time.Second, elapsed) }
}

func newSlowPolledVendor(getPrice pricePath) scriptedVendor {
	vendor := toPolled(newTrackingVendor(getPrice, getBusyOrderTime))
	vendor.latency = 1500 * time.Millisecond
	return vendor
}

// SC1. The responses take 1.5 s, or the messages of the streams wait for 2 s from the start of the fall.
func TestBoundsOfLateObservationsContainAFallingMarket(t *testing.T) {
	const fallAt, sampleAt = 2*time.Minute + 10*time.Second, 2*time.Minute + gapPeriod
	getPrice := newFallingPath(fallAt)
	for name, vendor := range map[string]scriptedVendor{
		"polls": newSlowPolledVendor(getPrice),
		"streams": {getBooks: func(elapsed time.Duration) bookMap {
			sentAt := max(min(elapsed, fallAt), elapsed-2*time.Second)
			book := newStreamQuote(getPrice(sentAt), sentAt)
			book.Timestamp = virtualStart.Add(sentAt)
			return bookMap{"X-USD": book}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := startScriptedTest(t, vendor, vendor, vendor)
				requirePrice(t, 100, s.sampleUntil(2*time.Minute))
				requirePrice(t, 0, s.sampleUntil(sampleAt))
				requireBounds(t, s.feed, getPrice(sampleAt), 300)
				requirePrice(t, 85, s.sampleUntil(sampleAt+gapPeriod))
			})
		})
	}
}

// SO754. Only one slow vendor shows the fall.
func TestBoundsContinueTheFallOfTheOnlyVendorThatIsNotFrozen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		getPrice := newFallingPath(ambiguousFaultAt + 10*time.Second)
		s := startScriptedTest(t, newFrozenQuietVendor(), newFrozenQuietVendor(), newSlowPolledVendor(getPrice))
		s.sampleUntil(ambiguousFaultAt + gapPeriod)
		requireBounds(t, s.feed, getPrice(ambiguousFaultAt+gapPeriod), 1300)
	})
}

// The fall begins after the start of the last poll.
func TestKnownSlowPollsMissTheStartOfAFall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sampleAt = 2 * time.Minute
		getPrice := newFallingPath(sampleAt - 2*time.Second)
		vendor := newSlowPolledVendor(getPrice)
		price := startScriptedTest(t, vendor, vendor, vendor).sampleUntil(sampleAt)
		knownbug.ExpectFailure(t, "SC1", findPriceError(price, getPrice(sampleAt)))
		requirePrice(t, 100, price)
	})
}
