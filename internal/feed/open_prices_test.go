package feed

import (
	"fmt"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/feed/stream"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

const ambiguousFaultAt = 4 * time.Minute

// ambiguousInput is served by three streams. The sample is 30 s after ambiguousFaultAt.
type ambiguousInput func(vendorIndex int, elapsed time.Duration) stream.Quote

// The true price falls to 85 just after ambiguousFaultAt.
func TestAmbiguousInputsSetNoWrongPrice(t *testing.T) {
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
		// Two streams have been 30 s late from the start, which a slow clock hides. The third has no timestamps.
		"KE6": func(vendorIndex int, elapsed time.Duration) stream.Quote {
			if vendorIndex == 2 {
				return newStreamQuote(map[bool]float64{false: 100, true: 85}[elapsed > ambiguousFaultAt+time.Second], elapsed)
			}
			quote := newStreamQuote(100, elapsed)
			quote.Timestamp = time.Now()
			return quote
		},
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
		// Two quiet books freeze, and then send one error of 10 bps.
		"SO73": func(vendorIndex int, elapsed time.Duration) stream.Quote {
			switch {
			case vendorIndex == 2:
				return newStreamQuote(map[bool]float64{false: 100, true: 85}[elapsed > ambiguousFaultAt], elapsed)
			case elapsed > ambiguousFaultAt+20*time.Second:
				return newStreamQuote(100.1, ambiguousFaultAt)
			}
			return newStreamQuote(100, min(elapsed, ambiguousFaultAt).Truncate(time.Minute))
		},
	} {
		t.Run(bugID, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var violation error
				price := startGapTest(t, getQuote).sampleAt(ambiguousFaultAt + gapPeriod)
				if price != chain.NoPrice && math.Abs(price.Float64()/85-1) > 50e-4 {
					violation = fmt.Errorf("price is %s, expected 85 or no_price", price)
				}
				knownbug.ExpectFailure(t, bugID, violation)
			})
		})
	}
}

// The true price is 100.
func TestAmbiguousInputsLeaveAHealthyPairPriced(t *testing.T) {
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
		// No book has had an order since a start without history.
		"KE23": func(int, time.Duration) stream.Quote { return newStreamQuote(100, 0) },
	} {
		t.Run(bugID, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var violation error
				if price := startGapTest(t, getQuote).sampleAt(ambiguousFaultAt + gapPeriod); price == chain.NoPrice {
					violation = fmt.Errorf("price is %s, expected 100", price)
				}
				knownbug.ExpectFailure(t, bugID, violation)
			})
		})
	}
}
