package feed

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pico-markets/oracle/chain"
)

func TestFlickerOfOneSideIsNoMove(t *testing.T) {
	for phase := range time.Duration(2) {
		synctest.Test(t, func(t *testing.T) {
			wide := newDirectVendor(func(elapsed time.Duration) bookMap {
				book := newStreamQuote(100, elapsed)
				book.Bid, book.Ask = 99.9, 100.8+0.6*float64((elapsed/gapStep+phase)%2)
				return bookMap{"X-USD": book}
			})
			quiet := newDirectVendor(func(elapsed time.Duration) bookMap {
				return bookMap{"X-USD": newStreamQuote(100, (elapsed + 12*time.Second).Truncate(15*time.Second))}
			})
			requirePrice(t, 100, startScriptedTest(t, quiet, quiet, wide).sampleUntil(2*time.Minute))
		})
	}
}

// One message of a noisy vendor is dated 20 s ahead, so the two busy ones count as late by its clock.
func TestTimestampThatWasAheadLetsNoNoiseUnpriceBusyBooks(t *testing.T) {
	for _, lead := range []time.Duration{0, 20 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(1, 1))
			busy := newDirectVendor(func(time.Duration) bookMap { return bookMap{"X-USD": newBackdatedBook(100, 0)} })
			noisy := newDirectVendor(func(elapsed time.Duration) bookMap {
				if elapsed == 40*time.Second {
					return bookMap{"X-USD": newBackdatedBook(100, -lead)}
				}
				return bookMap{"X-USD": newBackdatedBook(100+(1+2*random.Float64())*float64(1-2*random.IntN(2)), 0)}
			})
			requirePrice(t, 100, startScriptedTest(t, busy, busy, noisy).sampleUntil(2*time.Minute))
		})
	}
}

func TestKnownNoisyStreamUnpricesAPolledRate(t *testing.T) {
	drawFactor := func(random *rand.Rand) float64 { return 1.01 + 0.01*random.Float64() }
	ExpectExcessAbstentions(t, "SO134", countAbstentionsBesideANoisyStream(t, drawFactor), 0, 16)
}

func TestKnownNoiseOfBothSignsUnpricesConvertedPairs(t *testing.T) {
	drawFactor := func(random *rand.Rand) float64 { return 1 + (0.01+0.01*random.Float64())*float64(1-2*random.IntN(2)) }
	ExpectExcessAbstentions(t, "SO134", countAbstentionsBesideANoisyStream(t, drawFactor), 0, 16)
}

// countAbstentionsBesideANoisyStream has two right books of the rate: a busy stream, and a poll with an order every 5 s.
func countAbstentionsBesideANoisyStream(t *testing.T, drawFactor func(*rand.Rand) float64) (abstentionCount int) {
	synctest.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 1))
		noisy := scriptedVendor{getBooks: func(elapsed time.Duration) bookMap {
			factor := drawFactor(random)
			return bookMap{"USDT-USD": newStreamQuote(factor, elapsed)}.addBusyBooks("", newStreamQuote(100*factor, elapsed))
		}}
		busy := newDirectVendor(func(elapsed time.Duration) bookMap { return bookMap{"USDT-USD": newStreamQuote(1, elapsed)} })
		polled := scriptedVendor{isPolled: true, getBooks: func(elapsed time.Duration) bookMap {
			return bookMap{"USDT-USD": newStreamQuote(1, (elapsed + 3*time.Second).Truncate(5*time.Second))}
		}}
		converted := newConvertedVendor(func(time.Duration) float64 { return 100 }, func(time.Duration) float64 { return 1 })
		s := startScriptedTest(t, noisy, busy, polled, converted, converted)
		for round := range time.Duration(16) {
			if price := s.sampleUntil((round + 4) * gapPeriod); price == chain.NoPrice {
				abstentionCount++
				requireBounds(t, s.feed, 100, 420)
			} else {
				requirePrice(t, 100, price)
			}
		}
	})
	return abstentionCount
}

// The bid of a wide book flickers by 50 bps, and its ask by 1 bp. Its last step is downward.
func TestKnownFlickerOfBothSidesUnpricesQuietBooks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		wide := newDirectVendor(func(elapsed time.Duration) bookMap {
			book, phase := newStreamQuote(100, elapsed), float64((elapsed+time.Second/2)/time.Second%2)
			book.Bid, book.Ask = 98.5+0.5*phase, 100.4+0.01*phase
			return bookMap{"X-USD": book}
		})
		startScriptedTest(t, newQuietVendor(), newQuietVendor(), wide).expectOnlyBounds("SO213", 2*time.Minute, 110)
	})
}

// All books step up by 1%. The wide one is later 25 bps higher for 1 s, and returns.
func TestKnownReturnOfAWideBookAfterAStepUnpricesQuietBooks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		quiet := newDirectVendor(func(elapsed time.Duration) bookMap {
			if elapsed < scriptedFreezeAt {
				return bookMap{"X-USD": newStreamQuote(99, elapsed.Truncate(13*time.Second))}
			}
			return bookMap{"X-USD": newStreamQuote(100, scriptedFreezeAt)}
		})
		wide := newPhasedVendor("X-USD", []sidesPhase{
			{0, 97.22, 99.02}, {scriptedFreezeAt, 98.2, 100.02}, {75 * time.Second, 98.45, 100.27}, {76 * time.Second, 98.2, 100.02},
		}...)
		startScriptedTest(t, quiet, quiet, wide).expectOnlyBounds("SO272", 90*time.Second, 190)
	})
}

// The spread of the third book flickers around 99.72, and is 2 bps once. Its other books contain 100.
func TestKnownFlickerNearThePriceUnpricesQuietBooks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		flickering := newDirectVendor(func(elapsed time.Duration) bookMap {
			if elapsed == 65*time.Second {
				return bookMap{"X-USD": newBook(99.72, 2, elapsed)}
			}
			return bookMap{"X-USD": newBook(99.72, 120+60*float64(elapsed/gapStep%2), elapsed)}
		})
		quiet := newStoppedVendor(2)
		startScriptedTest(t, quiet, quiet, flickering).expectOnlyBounds("SO274", 90*time.Second, 125)
	})
}
