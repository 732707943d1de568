package feed

import (
	"errors"
	"fmt"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// slowPollAge is the time from the start of the final poll of newSlowPolledVendor to the sample.
const slowPollAge = 1700 * time.Millisecond

// newFallingPath falls by 50 bps a second for 30 s from start.
func newFallingPath(start time.Duration) pricePath {
	return func(elapsed time.Duration) float64 { return interpolate(100, 85, start, 30*time.Second, elapsed) }
}

func newSlowPolledVendor(getPrice pricePath) scriptedVendor {
	vendor := toPolled(newTrackingVendor(getPrice, getBusyOrderTime))
	vendor.latency = 1500 * time.Millisecond
	return vendor
}

// RequireLateBounds requires that the first pair has the estimate price, no firm price, and the bounds of an observation of maxAge.
func RequireLateBounds(t *testing.T, f *Feed, price float64, maxAge time.Duration) {
	t.Helper()
	status := f.Inspect().Pairs[0]
	requirePrice(t, price, status.Estimate)
	requirePrice(t, 0, status.Price)
	requireStatusBounds(t, status, 1e4*math.Expm1(0.01*(maxAge.Seconds()+0.2))+25, price)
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
				if price := s.sampleUntil(2 * time.Minute); vendor.isPolled {
					RequireLateBounds(t, s.feed, 100, slowPollAge)
				} else {
					requirePrice(t, 100, price)
				}
				requirePrice(t, 0, s.sampleUntil(sampleAt))
				requireBounds(t, s.feed, getPrice(sampleAt), 300)
				s.sampleUntil(sampleAt + gapPeriod)
				RequireLateBounds(t, s.feed, 85, 2*time.Second)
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

// SC1. The fall begins as the last poll does.
func TestBoundsOfSlowPollsContainTheStartOfAFall(t *testing.T) {
	for _, latency := range []time.Duration{650 * time.Millisecond, 1500 * time.Millisecond, 4 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			const sampleAt = 2 * time.Minute
			age := maxBaseLead + latency
			getPrice := func(elapsed time.Duration) float64 {
				return 100 * math.Exp(-0.005*max(0, elapsed-sampleAt+age).Seconds())
			}
			vendor := newSlowPolledVendor(getPrice)
			vendor.latency = latency
			s := startScriptedTest(t, vendor, vendor, vendor)
			s.sampleUntil(sampleAt)
			RequireLateBounds(t, s.feed, 100, age)
			requireBounds(t, s.feed, getPrice(sampleAt), 700)
		})
	}
}

// SC1. The host reads no message from the start of a fall until the sample, or only those from before the fall.
func TestBoundsOfABusyHostContainTheStartOfAFall(t *testing.T) {
	const sampleAt, stallDuration = 2 * time.Minute, 1500 * time.Millisecond
	for _, hasTimestamps := range []bool{false, true} {
		for _, readsBacklog := range []bool{false, true} {
			t.Run(fmt.Sprintf("timestamps=%t,backlog=%t", hasTimestamps, readsBacklog), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					vendor := scriptedVendor{getBooks: func(elapsed time.Duration) bookMap {
						book := newStreamQuote(100, elapsed)
						if hasTimestamps {
							book.Timestamp = virtualStart.Add(elapsed)
						}
						return bookMap{"X-USD": book}
					}}
					s := startScriptedTest(t, vendor, vendor, vendor)
					requirePrice(t, 100, s.sampleUntil(sampleAt))
					time.Sleep(stallDuration)
					for _, current := range s.feed.sources {
						if book := vendor.getBooks(sampleAt + time.Millisecond)["X-USD"]; readsBacklog {
							book.Symbol, book.ReceivedAt = "X-USD", time.Now()
							current.table.HandleQuote(book)
						}
					}
					s.feed.Sample(s.pairs)
					RequireLateBounds(t, s.feed, 100, stallDuration)
					requireBounds(t, s.feed, newFallingPath(0)(stallDuration)+0.01, 200)
				})
			})
		}
	}
}

func TestTwoTimelyVendorsSetAFirmPriceBesideSlowOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow := newSlowPolledVendor(newConstantPath(100))
		timely := slow
		timely.latency = 550 * time.Millisecond
		requirePrice(t, 100, startScriptedTest(t, slow, timely, slow, timely, slow).sampleUntil(2*time.Minute))
	})
}

// One request of each vendor waits for 3 s before it is served, with the timestamp of that time.
func TestOneSlowRequestMakesNoLaterResponseLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		vendor := toPolled(newDirectVendor(func(elapsed time.Duration) bookMap {
			if elapsed > 55*time.Second && elapsed < time.Minute {
				time.Sleep(3 * time.Second)
			}
			book := newStreamQuote(100, time.Since(virtualStart))
			book.Timestamp = time.Now()
			return bookMap{"X-USD": book}
		}))
		vendor.hasTimestamps = true
		s := startScriptedTest(t, vendor, vendor, vendor)
		s.sampleUntil(3 * time.Minute)
		require.Less(t, s.feed.Inspect().Sources[0].LatencyMs, int64(100))
		requirePrice(t, 100, s.sampleUntil(4*time.Minute))
	})
}

// The round starts 19 s before it was announced, and 2 s after the start of a fall that no standby poll has shown.
func TestKnownEarlySampleMissesTheStartOfAFall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sampleAt = 2*time.Minute + 11*time.Second
		getPrice := newFallingPath(sampleAt - 2*time.Second)
		vendor := toPolled(newTrackingVendor(getPrice, getBusyOrderTime))
		s := startScriptedTest(t, vendor, vendor, vendor)
		s.sampleUntil(2 * time.Minute)
		time.Sleep(sampleAt - 2*time.Minute)
		price := SampleFirmPrices(s.feed, s.pairs)[0]
		knownbug.ExpectFailure(t, "SC1", findPriceError(price, getPrice(sampleAt)))
		requirePrice(t, 100, price)
	})
}

// The streams stall just after a heartbeat, and a fall begins with the stall.
func TestKnownShortStallMissesTheStartOfAFall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stallDuration = 1300 * time.Millisecond
		vendor := newTrackingVendor(newConstantPath(100), getBusyOrderTime)
		s := startScriptedTest(t, vendor, vendor, vendor)
		s.sampleUntil(2 * time.Minute)
		time.Sleep(stallDuration)
		price := SampleFirmPrices(s.feed, s.pairs)[0]
		knownbug.ExpectFailure(t, "SC1", findPriceError(price, newFallingPath(0)(stallDuration)))
		requirePrice(t, 100, price)
	})
}

// One of two timely streams dates its messages 2 s ahead for one second.
func TestKnownFutureTimestampMakesAStreamLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const faultAt, lead = time.Minute, 2 * time.Second
		faulty := scriptedVendor{getBooks: func(elapsed time.Duration) bookMap {
			// A price that is constant for 10 minutes has no estimate.
			book := newStreamQuote(100+elapsed.Minutes()*1e-6, elapsed)
			if book.Timestamp = virtualStart.Add(elapsed); elapsed > faultAt && elapsed <= faultAt+time.Second {
				book.Timestamp = book.Timestamp.Add(lead)
			}
			return bookMap{"X-USD": book}
		}}
		s := startScriptedTest(t, faulty, newTrackingVendor(newConstantPath(100), getBusyOrderTime))
		requirePrice(t, 100, s.sampleUntil(faultAt))
		var violation error
		if s.sampleUntil(faultAt+5*time.Minute) == chain.NoPrice {
			violation = errors.New("two timely streams give no firm price 5 minutes after a wrong timestamp")
		}
		knownbug.ExpectFailure(t, "SC930", violation)
		RequireLateBounds(t, s.feed, 100, lead)
		requirePrice(t, 100, s.sampleUntil(faultAt+42*time.Minute))
	})
}

// Two streams without timestamps answer every ping after 600 ms, and the sample precedes a pong by 100 ms.
func TestKnownDistantStreamWithoutTimestampsIsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const startAt, step, roundTrip = 2 * time.Minute, 100 * time.Millisecond, 600 * time.Millisecond
		vendor := scriptedVendor{getBooks: func(elapsed time.Duration) bookMap { return bookMap{"X-USD": newStreamQuote(100, elapsed)} }}
		s := startScriptedTest(t, vendor, vendor)
		requirePrice(t, 100, s.sampleUntil(startAt))
		for elapsed := step; elapsed < gapPeriod+roundTrip; elapsed += step {
			time.Sleep(step)
			for _, current := range s.feed.sources {
				book := newStreamQuote(100, startAt+elapsed)
				book.Symbol, book.ReceivedAt = "X-USD", time.Now()
				current.table.HandleQuote(book)
				if elapsed%time.Second == roundTrip {
					current.table.HandleHeartbeat(time.Now().Add(-roundTrip))
				}
			}
		}
		var violation error
		if SampleFirmPrices(s.feed, s.pairs)[0] == chain.NoPrice {
			violation = errors.New("two streams with a round trip of 600 ms give no firm price")
		}
		knownbug.ExpectFailure(t, "SC932", violation)
		RequireLateBounds(t, s.feed, 100, time.Second+roundTrip)
	})
}
