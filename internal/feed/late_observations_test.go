package feed

import (
	"fmt"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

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
	// A report rounds its bounds outward, by a share of their distance.
	widthBps := 1e4 * math.Expm1(0.01*(maxAge.Seconds()+0.2))
	requireStatusBounds(t, status, max(widthBps+25, widthBps*1.07), price)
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

// SC1. The round starts 19 s before it was announced, and 2 s after the start of a fall that no standby poll has shown.
func TestEarlySampleContainsTheStartOfAFall(t *testing.T) {
	for _, minInterval := range []time.Duration{0, 20 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			const sampleAt = 2*time.Minute + 11*time.Second
			getPrice := newFallingPath(sampleAt - 2*time.Second)
			vendor := toPolled(newTrackingVendor(getPrice, getBusyOrderTime))
			vendor.minInterval = minInterval
			s := startScriptedTest(t, vendor, vendor, vendor)
			s.sampleUntil(2 * time.Minute)
			time.Sleep(sampleAt - 2*time.Minute)
			if price := SampleFirmPrices(s.feed, s.pairs)[0]; minInterval == 0 {
				requirePrice(t, getPrice(sampleAt), price)
			} else {
				RequireLateBounds(t, s.feed, 100, 11200*time.Millisecond)
				requireBounds(t, s.feed, getPrice(sampleAt), 1250)
			}
			require.LessOrEqual(t, time.Since(virtualStart), sampleAt+refreshCheckInterval)
		})
	}
}

// SO1160. The final polls of some vendors take longer than usual. A vendor with min_interval cannot be polled again.
func TestAnnouncedSampleWaitsOnlyIfMostPollsAreDelayed(t *testing.T) {
	for _, test := range []struct {
		delayedCount, timelyCount int
		delay, expectedWait       time.Duration
		expectedPrice             float64
	}{
		{1, 2, 300 * time.Millisecond, 0, 100},
		{2, 1, 300 * time.Millisecond, 100 * time.Millisecond, 100},
		{2, 1, 3 * time.Second, maxExpectedSampleWait, 0},
		{1, 1, 3 * time.Second, 0, 0},
		{2, 2, 3 * time.Second, 0, 100},
		{3, 2, 3 * time.Second, 0, 100},
	} {
		synctest.Test(t, func(t *testing.T) {
			const sampleAt = 2 * time.Minute
			var vendors []scriptedVendor
			for index := range test.delayedCount + test.timelyCount {
				vendors = append(vendors, toPolled(newDirectVendor(func(elapsed time.Duration) bookMap {
					if index < test.delayedCount && elapsed == sampleAt-maxBaseLead {
						time.Sleep(test.delay)
					}
					return bookMap{"X-USD": newStreamQuote(100, elapsed)}
				})))
				vendors[index].minInterval = time.Second
			}
			requirePrice(t, test.expectedPrice, startScriptedTest(t, vendors...).sampleUntil(sampleAt))
			require.InDelta(t, test.expectedWait, time.Since(virtualStart)-sampleAt, float64(refreshCheckInterval), "%+v", test)
			time.Sleep(test.delay)
		})
	}
}

// SO1161. A real timer fires after the announced time.
func TestSlowTimelyPollsDelayNoSample(t *testing.T) {
	for _, period := range []time.Duration{time.Second, 2 * time.Second, gapPeriod} {
		for _, latency := range []time.Duration{370 * time.Millisecond, 450 * time.Millisecond, 570 * time.Millisecond} {
			synctest.Test(t, func(t *testing.T) {
				vendor := addLatency(latency, serveBitcoin(100))
				f := StartMockFeed(t, period, Config{}, MockVendors{"a": vendor, "b": vendor, "c": vendor})
				for round := range 8 {
					f.ExpectSample(time.Now().Add(period))
					time.Sleep(period + 3*time.Millisecond)
					calledAt := time.Now()
					if price := SampleFirmPrices(f, []string{"BTC-USD"})[0]; round > 2 {
						requirePrice(t, 100, price)
						require.Zero(t, time.Since(calledAt), "period %s, latency %s", period, latency)
					}
				}
			})
		}
	}
}

// Each poll takes 100 ms. The first ones start 50 ms before the samples, which min_interval would repeat in every round.
func TestPollsAtTheRateLimitEndBeforeTheSamples(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		vendors := MockVendors{"a": addLatency(100*time.Millisecond, serveBitcoin(100))}
		f := StartMockFeed(t, time.Second, ParseConfig(t, FormatSources("a\nmin_interval = '1s'")), vendors)
		time.Sleep(50 * time.Millisecond)
		for range 5 {
			SampleNextRound(f, "BTC-USD")
		}
		requireRounds(t, f, "BTC-USD", 100, 100, 100, 100)
	})
}

// SC1. The streams stall just after a heartbeat, and a fall begins with the stall.
func TestBoundsOfAShortStallContainTheStartOfAFall(t *testing.T) {
	for stallDuration := 100 * time.Millisecond; stallDuration < 1500*time.Millisecond; stallDuration += 200 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			vendor := newTrackingVendor(newConstantPath(100), getBusyOrderTime)
			s := startScriptedTest(t, vendor, vendor, vendor)
			s.sampleUntil(2 * time.Minute)
			time.Sleep(stallDuration)
			price := SampleFirmPrices(s.feed, s.pairs)[0]
			require.NoError(t, findPriceError(price, newFallingPath(0)(stallDuration)))
			if stallDuration < 800*time.Millisecond {
				requirePrice(t, 100, price)
				return
			}
			RequireLateBounds(t, s.feed, 100, stallDuration)
			requireBounds(t, s.feed, newFallingPath(0)(stallDuration), 200)
		})
	}
}

// startWithFutureTimestamps starts two timely vendors. One dates its books ahead by lead for duration after faultAt.
func startWithFutureTimestamps(t *testing.T, isPolled bool, faultAt, lead, duration time.Duration) *scriptedTest {
	faulty := scriptedVendor{isPolled: isPolled, hasTimestamps: isPolled, getBooks: func(elapsed time.Duration) bookMap {
		// A price that is constant for 10 minutes has no estimate.
		book := newStreamQuote(100+elapsed.Minutes()*1e-6, elapsed)
		if book.Timestamp = virtualStart.Add(elapsed); elapsed > faultAt && elapsed <= faultAt+duration {
			book.Timestamp = book.Timestamp.Add(lead)
		}
		return bookMap{"X-USD": book}
	}}
	return startScriptedTest(t, faulty, newTrackingVendor(newConstantPath(100), getBusyOrderTime))
}

// SC930.
func TestFutureTimestampsMakeNoLaterObservationLate(t *testing.T) {
	for _, isPolled := range []bool{false, true} {
		for _, lead := range []time.Duration{900 * time.Millisecond, 2 * time.Second, 10 * time.Second} {
			for _, faultAt := range []time.Duration{5500 * time.Millisecond, 2*time.Minute - 500*time.Millisecond} {
				synctest.Test(t, func(t *testing.T) {
					s := startWithFutureTimestamps(t, isPolled, faultAt, lead, time.Second)
					requirePrice(t, 100, s.sampleUntil(2*time.Minute+gapPeriod))
				})
			}
		}
	}
}

// A stream that was late from its start, beside a clock that is as slow, sends the same timestamps if it recovers for a minute.
func TestKnownFutureTimestampsOfAMinuteMakeAStreamLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lead = 2 * time.Second
		s := startWithFutureTimestamps(t, false, 2*time.Minute, lead, time.Minute)
		knownbug.ExpectFailure(t, "SC930", findAbstention(s.sampleUntil(7*time.Minute)))
		RequireLateBounds(t, s.feed, 100, lead)
		requirePrice(t, 100, s.sampleUntil(44*time.Minute))
	})
}

// SC932. Two streams without timestamps answer every ping after roundTrip, and the sample precedes a pong by 100 ms.
func TestDistantStreamWithoutTimestampsIsTimely(t *testing.T) {
	for _, roundTrip := range []time.Duration{600 * time.Millisecond, 900 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			const step = 100 * time.Millisecond
			s := startScriptedTest(t, scriptedVendor{}, scriptedVendor{})
			for elapsed := step; elapsed < gapPeriod+roundTrip; elapsed += step {
				time.Sleep(step)
				for _, current := range s.feed.sources {
					book := newStreamQuote(100, elapsed)
					book.Symbol, book.ReceivedAt = "X-USD", time.Now()
					current.table.HandleQuote(book)
					if elapsed%time.Second == roundTrip {
						current.table.HandleHeartbeat(time.Now().Add(-roundTrip))
					}
				}
			}
			requirePrice(t, 100, SampleFirmPrices(s.feed, s.pairs)[0])
		})
	}
}
