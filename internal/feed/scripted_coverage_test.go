package feed

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// newQuietVendor has an order for X at 100 every 10 s, and the last one 7 s before each sample.
func newQuietVendor() scriptedVendor {
	return newDirectVendor(func(elapsed time.Duration) bookMap {
		return bookMap{"X-USD": newStreamQuote(100, (elapsed + 7*time.Second).Truncate(10*time.Second))}
	})
}

// The price falls by 30%, and one vendor quotes 50 to 150 throughout.
func TestBookThatContainsACrashDoesNotDisputeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		narrow := newDirectVendor(func(elapsed time.Duration) bookMap {
			return bookMap{"X-USD": newStreamQuote(interpolate(100, 70, scriptedFallAt, 1, elapsed), elapsed)}
		})
		wide := newDirectVendor(func(elapsed time.Duration) bookMap { return bookMap{"X-USD": newBook(100, 10_000, elapsed)} })
		requirePrice(t, 70, startScriptedTest(t, narrow, narrow, wide).sampleUntil(2*time.Minute))
	})
}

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

// The bid of a wide book flickers by 50 bps, and its ask by 1 bp. Its last step is downward.
func TestKnownFlickerOfBothSidesUnpricesQuietBooks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		wide := newDirectVendor(func(elapsed time.Duration) bookMap {
			book, phase := newStreamQuote(100, elapsed), float64((elapsed+time.Second/2)/time.Second%2)
			book.Bid, book.Ask = 98.5+0.5*phase, 100.4+0.01*phase
			return bookMap{"X-USD": book}
		})
		s := startScriptedTest(t, newQuietVendor(), newQuietVendor(), wide)
		s.expectOnlyBounds("SO213", 2*time.Minute, 210)
	})
}

// One message of a noisy vendor is dated 20 s ahead, so the two busy ones count as late by its clock.
func TestKnownTimestampThatWasAheadLetsNoiseUnpriceBusyBooks(t *testing.T) {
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
			if price := startScriptedTest(t, busy, busy, noisy).sampleUntil(2 * time.Minute); lead == 0 {
				requirePrice(t, 100, price)
			} else {
				knownbug.ExpectFailure(t, "KE21", findAbstention(price))
			}
		})
	}
}

func TestNoisyStreamLeavesAPolledRatePriced(t *testing.T) {
	require.Zero(t, countAbstentionsBesideANoisyStream(t, func(random *rand.Rand) float64 { return 1.01 + 0.01*random.Float64() }))
}

func TestKnownNoiseOfBothSignsUnpricesConvertedPairs(t *testing.T) {
	var violation error
	drawFactor := func(random *rand.Rand) float64 { return 1 + (0.01+0.01*random.Float64())*float64(1-2*random.IntN(2)) }
	if count := countAbstentionsBesideANoisyStream(t, drawFactor); count > 0 {
		require.LessOrEqual(t, count, 9)
		violation = fmt.Errorf("%d of 16 reports are abstentions", count)
	}
	knownbug.ExpectFailure(t, "SO134", violation)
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
			} else {
				requirePrice(t, 100, price)
			}
		}
	})
	return abstentionCount
}

// The books of the rate are 30 bps wide, and a converted vendor turns 60 bps wrong 4 s before the sample.
func TestWrongConvertedVendorWidensQuietBooksOnlyByItsError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rate := newDirectVendor(func(elapsed time.Duration) bookMap { return bookMap{"USDT-USD": newBook(1, 30, elapsed)} })
		getRate := func(elapsed time.Duration) float64 { return interpolate(1, 0.994, 116*time.Second, 1, elapsed) }
		wrong := newConvertedVendor(func(time.Duration) float64 { return 100 }, getRate)
		s := startScriptedTest(t, rate, rate, wrong, newQuietVendor(), newQuietVendor())
		s.sampleUntil(2 * time.Minute)
		requireBounds(t, s.feed, 100, 80)
	})
}

// The rate falls by 15 bps a second, with books that are 300 bps wide. X is constant in USD.
func TestKnownDepegOfAWideRateWidensQuietDirectBooks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		getRate := func(elapsed time.Duration) float64 {
			return interpolate(1, 0.85, time.Minute, 100*time.Second, elapsed)
		}
		rate := newDirectVendor(func(elapsed time.Duration) bookMap {
			return bookMap{"USDT-USD": newBook(getRate(elapsed), 300, elapsed)}
		})
		converted := newConvertedVendor(func(time.Duration) float64 { return 100 }, getRate)
		startScriptedTest(t, rate, rate, converted, newQuietVendor(), newQuietVendor()).expectOnlyBounds("SO137", 2*time.Minute, 320)
	})
}

func TestRateContinuesAfterTheFailureOfItsWideBook(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		newRateVendor := func(spreadBps float64) scriptedVendor {
			return newDirectVendor(func(elapsed time.Duration) bookMap { return bookMap{"USDT-USD": newBook(1, spreadBps, elapsed)} })
		}
		converted := newConvertedVendor(func(time.Duration) float64 { return 100 }, func(time.Duration) float64 { return 1 })
		s := startScriptedTest(t, newRateVendor(2), failAfter(35*time.Second, newRateVendor(86)), converted, converted)
		requirePrice(t, 100, s.sampleUntil(2*time.Minute))
	})
}

func findAbstention(price chain.Price) error {
	if price == chain.NoPrice {
		return errors.New("the report is an abstention")
	}
	return nil
}

// sampleFrozenReplicas returns the first price after a start without history. Two vendors are frozen at 120, and serve each of
// replicaIndexes for 4 s. The third has four books at the true price of 100.
func sampleFrozenReplicas(t *testing.T, replicaIndexes [8]time.Duration) (price chain.Price) {
	synctest.Test(t, func(t *testing.T) {
		frozen := newDirectVendor(func(elapsed time.Duration) bookMap {
			return bookMap{"X-USD": newStreamQuote(120, replicaIndexes[elapsed/(4*time.Second)]*time.Second)}
		})
		price = startScriptedTest(t, frozen, frozen, newQuietVendor()).sampleUntil(gapPeriod)
	})
	return price
}

func TestFrozenReplicasOutvoteNoQuietBookAfterAStartWithoutHistory(t *testing.T) {
	for _, replicaIndexes := range [][8]time.Duration{
		{0, 1, 2, 3, 4, 5, 6, 7}, {0, 1, 2, 3, 4, 5, 4, 5}, {0, 0, 1, 1, 2, 3, 2, 3}, {0, 0, 1, 1, 2, 2, 3, 3},
	} {
		t.Run(fmt.Sprintf("%d", replicaIndexes), func(t *testing.T) { requirePrice(t, 0, sampleFrozenReplicas(t, replicaIndexes)) })
	}
}

// Until the first sample, these are the books of the next test. Each vendor then repeats them, as seven frozen replicas would.
func TestSevenFrozenReplicasSetNoPriceAfterAStartWithoutHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		frozen := newDirectVendor(func(elapsed time.Duration) bookMap { return newQuietVendor().getBooks(elapsed % (63 * time.Second)) })
		right := newDirectVendor(func(elapsed time.Duration) bookMap { return bookMap{"X-USD": newStreamQuote(102, elapsed)} })
		s := startScriptedTest(t, frozen, frozen, right)
		for round := range time.Duration(12) {
			requirePrice(t, 0, s.sampleUntil(time.Minute+round*gapPeriod))
		}
	})
}

func TestKnownVendorThatIsWrongFromTheStartUnpricesQuietBooks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		wrong := newDirectVendor(func(elapsed time.Duration) bookMap { return bookMap{"X-USD": newStreamQuote(102, elapsed)} })
		s := startScriptedTest(t, newQuietVendor(), newQuietVendor(), wrong)
		s.expectOnlyBounds("SO143", time.Minute, 210)
		requirePrice(t, 100, s.sampleUntil(2*time.Minute))
	})
}

// expectOnlyBounds marks the lack of a firm price at elapsed as an expected failure, and requires bounds around 100.
func (s *scriptedTest) expectOnlyBounds(bugID string, elapsed time.Duration, maxWidthBps float64) {
	s.t.Helper()
	knownbug.ExpectFailure(s.t, bugID, findAbstention(s.sampleUntil(elapsed)))
	requireBounds(s.t, s.feed, 100, maxWidthBps)
}
