package feed

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/feed/stream"
)

// delayedStep has two busy narrow books at 100, and a third that steps from firstBook to lastBook 5 s before the sample.
type delayedStep struct {
	// getNarrowDelay and stepDelay are the ages of the timestamps by the local clock. A negative stepDelay omits the timestamps.
	getNarrowDelay      func(elapsed time.Duration) time.Duration
	stepDelay           time.Duration
	firstBook, lastBook [2]float64
}

func (d delayedStep) samplePair(t *testing.T) (status PairStatus) {
	synctest.Test(t, func(t *testing.T) {
		const sampleAt = 2 * time.Minute
		g := startGapTest(t, func(vendorIndex int, elapsed time.Duration) stream.Quote {
			quote := newStreamQuote(100, elapsed)
			if vendorIndex < 2 {
				quote.Timestamp = time.Now().Add(-d.getNarrowDelay(elapsed))
				return quote
			}
			if quote.Bid, quote.Ask = d.firstBook[0], d.firstBook[1]; elapsed >= sampleAt-5*time.Second {
				quote.Bid, quote.Ask = d.lastBook[0], d.lastBook[1]
			}
			if d.stepDelay >= 0 {
				quote.Timestamp = time.Now().Add(-d.stepDelay)
			}
			return quote
		})
		g.sampleAt(sampleAt)
		status = g.feed.Inspect().Pairs[0]
	})
	return status
}

func newConstantDelay(delay time.Duration) func(time.Duration) time.Duration {
	return func(time.Duration) time.Duration { return delay }
}

var wideBookBeforeStep, wideBookAfterStep = [2]float64{99.3, 101.1}, [2]float64{98.4, 100.2}

// KE21. The evidence age keeps the delay, because all vendors may be late.
func TestFastClockLetsBusyBooksRefuteTheStepOfAWideBook(t *testing.T) {
	for _, clockLead := range []time.Duration{0, 2 * time.Second, 15 * time.Second} {
		status := delayedStep{newConstantDelay(clockLead), clockLead, wideBookBeforeStep, wideBookAfterStep}.samplePair(t)
		requirePrice(t, 100, status.Price)
		require.GreaterOrEqual(t, *status.EvidenceAgeMs, clockLead.Milliseconds())
	}
}

// The two narrow books are late, and the true price is the midpoint of the third.
func TestLateBooksRefuteNoMoveThatAFastClockDoesNotExplain(t *testing.T) {
	const delay = 15 * time.Second
	late := newConstantDelay(delay)
	// The timestamps of a growing lag never step back.
	lagging := func(elapsed time.Duration) time.Duration { return min(delay, max(0, elapsed-time.Minute)/2) }
	for name, step := range map[string]delayedStep{
		"timely third book":     {late, 0, wideBookBeforeStep, wideBookAfterStep},
		"undated third book":    {late, -1, wideBookBeforeStep, wideBookAfterStep},
		"less late third book":  {late, delay - 2*time.Second, wideBookBeforeStep, wideBookAfterStep},
		"lag since a minute":    {lagging, delay, wideBookBeforeStep, wideBookAfterStep},
		"delay beyond any skew": {newConstantDelay(20 * time.Second), 20 * time.Second, wideBookBeforeStep, wideBookAfterStep},
		"contradicting book":    {late, delay, [2]float64{99.99, 100.01}, [2]float64{99.39, 99.41}},
	} {
		status := step.samplePair(t)
		require.Equal(t, chain.NoPrice, status.Price, name)
		require.LessOrEqual(t, status.LowerBound.Float64(), (step.lastBook[0]+step.lastBook[1])/2, name)
	}
}

// SO590. The rate's books have no timestamps, and freeze at 1. X and USDT then fall by 90 bps, so the busy X-USDT books stay at 100.
func TestFastClockLetsNoConvertedBookRefuteAMoveSinceTheLastOrderOfItsRate(t *testing.T) {
	const sampleAt, frozenAt, fallAt = 2 * time.Minute, 113 * time.Second, 115 * time.Second
	for _, clockLead := range []time.Duration{0, 15 * time.Second} {
		addTimestamp := func(book stream.Quote) stream.Quote {
			book.Timestamp = time.Now().Add(-clockLead)
			return book
		}
		rate := newDirectVendor(func(elapsed time.Duration) bookMap {
			return bookMap{"USDT-USD": newStreamQuote(1, getQuietOrderTime(min(elapsed, frozenAt)))}
		})
		converted := scriptedVendor{isConverted: true, getBooks: func(elapsed time.Duration) bookMap {
			return bookMap{"X-USDT": addTimestamp(newStreamQuote(100, elapsed))}
		}}
		wide := newDirectVendor(func(elapsed time.Duration) bookMap {
			book := newStreamQuote(100, elapsed)
			if book.Bid, book.Ask = wideBookBeforeStep[0], wideBookBeforeStep[1]; elapsed >= fallAt {
				book.Bid, book.Ask = wideBookAfterStep[0], wideBookAfterStep[1]
			}
			return bookMap{"X-USD": addTimestamp(book)}
		})
		synctest.Test(t, func(t *testing.T) {
			s := startScriptedTest(t, rate, rate, converted, converted, wide)
			requirePrice(t, 100, s.sampleUntil(sampleAt-gapPeriod))
			require.Equal(t, chain.NoPrice, s.sampleUntil(sampleAt), "clock lead %s", clockLead)
			requireStatusBounds(t, s.feed.Inspect().Pairs[0], 180, 99.1, 100)
		})
	}
}
