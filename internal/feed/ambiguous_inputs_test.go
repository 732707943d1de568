package feed

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/feed/stream"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

const ambiguousFaultAt = 4 * time.Minute

// ambiguousInput is served by three streams. The sample is 30 s after ambiguousFaultAt.
type ambiguousInput func(vendorIndex int, elapsed time.Duration) stream.Quote

// The true price falls to 85 just after ambiguousFaultAt.
func TestKnownAmbiguousInputsSetAWrongPrice(t *testing.T) {
	for bugID, getQuote := range map[string]ambiguousInput{
		// A quiet pair freezes at every vendor.
		"KE5": func(_ int, elapsed time.Duration) stream.Quote {
			return newStreamQuote(100, min(elapsed, ambiguousFaultAt).Truncate(time.Minute))
		},
		// One active vendor holds 100, and the quiet ones freeze.
		"KE3": func(vendorIndex int, elapsed time.Duration) stream.Quote {
			if vendorIndex > 0 {
				elapsed = min(elapsed, ambiguousFaultAt).Truncate(time.Minute)
			}
			return newStreamQuote(100, elapsed)
		},
		// Two active vendors hold 100.
		"KE11": func(vendorIndex int, elapsed time.Duration) stream.Quote {
			if vendorIndex == 2 && elapsed > ambiguousFaultAt {
				return newStreamQuote(85, elapsed)
			}
			return newStreamQuote(100, elapsed)
		},
	} {
		t.Run(bugID, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g := startGapTest(t, getQuote)
				price := g.sampleAt(ambiguousFaultAt + gapPeriod)
				knownbug.ExpectFailure(t, bugID, findPriceError(price, 85))
				require.InDelta(t, 100, price.Float64(), 0.11, "the price is the last one before the fault")
				if bugID == "KE3" || bugID == "KE5" {
					require.GreaterOrEqual(t, *g.feed.Inspect().Pairs[0].EvidenceAgeMs, gapPeriod.Milliseconds())
				}
			})
		})
	}
}

// The true price falls to 85 just after ambiguousFaultAt.
func TestAmbiguousInputsSetNoWrongPrice(t *testing.T) {
	for bugID, getQuote := range map[string]ambiguousInput{
		// The third vendor has shown the same fall before. Here the price falls 1 s before the sample, just after the others have frozen.
		"KE8": func(vendorIndex int, elapsed time.Duration) stream.Quote {
			const frozenAt = ambiguousFaultAt + gapPeriod - time.Second
			if vendorIndex == 2 && (elapsed > frozenAt || elapsed == ambiguousFaultAt) {
				return newStreamQuote(85, elapsed)
			}
			return newStreamQuote(100, min(elapsed, frozenAt))
		},
		// Two quiet books freeze, and the third vendor has been wrong by the same amount.
		"KE9": func(vendorIndex int, elapsed time.Duration) stream.Quote {
			switch {
			case vendorIndex < 2:
				return newStreamQuote(100, min(elapsed, ambiguousFaultAt).Truncate(time.Minute))
			case elapsed > ambiguousFaultAt:
				return newStreamQuote(85, elapsed)
			}
			return newStreamQuote(84+float64(elapsed/time.Second%2), elapsed)
		},
		// Two streams have been 30 s late from the start, which a slow clock hides. The third has no timestamps.
		"KE6": func(vendorIndex int, elapsed time.Duration) stream.Quote {
			if vendorIndex == 2 {
				return newStreamQuote(map[bool]float64{false: 100, true: 85}[elapsed > ambiguousFaultAt+time.Second], elapsed)
			}
			quote := newStreamQuote(100, elapsed)
			quote.Timestamp = time.Now()
			return quote
		},
		// Two quiet books freeze, and then send one error of 10 bps with new sizes.
		"SO73": func(vendorIndex int, elapsed time.Duration) stream.Quote {
			switch {
			case vendorIndex == 2:
				return newStreamQuote(map[bool]float64{false: 100, true: 85}[elapsed > ambiguousFaultAt], elapsed)
			case elapsed > ambiguousFaultAt+20*time.Second:
				return newStreamQuote(100.1, ambiguousFaultAt+time.Second)
			}
			return newStreamQuote(100, min(elapsed, ambiguousFaultAt).Truncate(time.Minute))
		},
	} {
		t.Run(bugID, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g := startGapTest(t, getQuote)
				requirePrice(t, 0, g.sampleAt(ambiguousFaultAt+gapPeriod))
				requireBounds(t, g.feed, 85, 2000)
			})
		})
	}
}

// Two quiet books freeze before a fall to 85, and then send one error of 10 bps.
func TestSmallErrorWithTheSameSizesOutvotesNoFall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := startGapTest(t, func(vendorIndex int, elapsed time.Duration) stream.Quote {
			if vendorIndex == 2 {
				return newStreamQuote(interpolate(100, 85, ambiguousFaultAt, 1, elapsed), elapsed)
			}
			price := interpolate(100, 100.1, ambiguousFaultAt+20*time.Second, 1, elapsed)
			return newStreamQuote(price, min(elapsed, ambiguousFaultAt).Truncate(time.Minute))
		})
		requirePrice(t, 100, g.sampleAt(ambiguousFaultAt))
		requirePrice(t, 0, g.sampleAt(ambiguousFaultAt+gapPeriod))
	})
}

// Three venues are 2% apart, and the lowest has the true price. If the central one has it, the input is the same.
func TestBoundsCoverDispersedVenues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := startGapTest(t, func(vendorIndex int, elapsed time.Duration) stream.Quote {
			return newStreamQuote(interpolate(100, 85+1.7*float64(vendorIndex), time.Minute, time.Minute, elapsed), elapsed)
		})
		requirePrice(t, 0, g.sampleAt(3*time.Minute))
		requireBounds(t, g.feed, 85, 420)
	})
}

// Each vendor has one trade a minute, and the price falls by 1% after the last. A constant price is the same input.
func TestKnownLastTradesMissALaterMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		vendor := toPolled(newDirectVendor(func(elapsed time.Duration) bookMap {
			return bookMap{"X-USD": newBook(100, 0, elapsed.Truncate(time.Minute))}
		}))
		price := startScriptedTest(t, vendor, vendor, vendor).sampleUntil(ambiguousFaultAt + gapPeriod)
		knownbug.ExpectFailure(t, "KE11", findPriceError(price, 99))
		requirePrice(t, 100, price)
	})
}

// The true price is 100.
func TestKnownAmbiguousInputsUnpriceAHealthyPair(t *testing.T) {
	for bugID, getQuote := range map[string]ambiguousInput{
		// The local clock is 15 s fast, and one vendor turns wrong 10 s before the sample.
		"KE21": func(vendorIndex int, elapsed time.Duration) stream.Quote {
			quote := newStreamQuote(100, elapsed)
			if vendorIndex == 2 && elapsed > ambiguousFaultAt+20*time.Second {
				quote = newStreamQuote(103, elapsed)
			}
			quote.Timestamp = time.Now().Add(-15 * time.Second)
			return quote
		},
		// Only one book is narrow.
		"KE22": func(vendorIndex int, elapsed time.Duration) stream.Quote {
			quote := newStreamQuote(100, elapsed)
			if vendorIndex > 0 {
				quote.Bid, quote.Ask = 99.3, 100.7
			}
			return quote
		},
		// No book has an order between a start without history and the sample.
		"KE23": func(_ int, elapsed time.Duration) stream.Quote {
			return newStreamQuote(100, max(0, elapsed-ambiguousFaultAt-gapPeriod))
		},
	} {
		t.Run(bugID, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var violation error
				g := startGapTest(t, getQuote)
				if price := g.sampleAt(ambiguousFaultAt + gapPeriod); price == chain.NoPrice {
					violation = fmt.Errorf("price is %s, expected 100", price)
				}
				knownbug.ExpectFailure(t, bugID, violation)
				if bugID != "KE23" {
					requireBounds(t, g.feed, 100, map[string]float64{"KE21": 305, "KE22": 145}[bugID])
				}
				if bugID != "KE22" {
					requirePrice(t, 100, g.sampleAt(ambiguousFaultAt+2*gapPeriod))
				}
			})
		})
	}
}
