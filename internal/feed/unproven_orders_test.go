package feed

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/feed/liveness"
	"github.com/pico-markets/oracle/internal/feed/stream"
)

func TestNegativeSizeIsUnknown(t *testing.T) {
	newEntry := func(size int) map[string]any { return map[string]any{"bid": 99.99, "ask": 100.01, "size": size} }
	requireNoRenewal(t, newEntry(11), newEntry(-1), newEntry(10))
}

// Two frozen books shift by 10 bps after a fall, and keep their sizes. Their last order was a step from firstPrice to 100.
func TestErrorWithTheSameSizesHidesNoIndirectMove(t *testing.T) {
	for name, test := range map[string]struct {
		firstPrice float64
		right      scriptedVendor
	}{
		"without a rate": {100, scriptedVendor{isConverted: true, getBooks: func(elapsed time.Duration) bookMap {
			return bookMap{"X-USDT": newStreamQuote(interpolate(100, 85, scriptedFallAt, 1, elapsed), elapsed)}
		}}},
		"backdated": {100, newBackdatingVendor(func(elapsed time.Duration) bookMap {
			if elapsed < scriptedFallAt {
				return bookMap{"X-USD": newBackdatedBook(100, 0)}
			}
			return bookMap{"X-USD": newBackdatedBook(85, 50*time.Second)}
		})},
		"after a common step": {95,
			newPhasedVendor("X-USD", []sidesPhase{{0, 93, 97}, {scriptedFreezeAt + gapStep, 98, 102}, {scriptedFallAt, 96.2, 100.2}}...)},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				frozen := newDirectVendor(func(elapsed time.Duration) bookMap {
					if elapsed < scriptedFreezeAt {
						return bookMap{"X-USD": newStreamQuote(test.firstPrice, elapsed.Truncate(13*time.Second))}
					}
					return bookMap{"X-USD": newStreamQuote(interpolate(100, 100.1, 85*time.Second, 1, elapsed), scriptedFreezeAt)}
				})
				requirePrice(t, 0, startScriptedTest(t, frozen, frozen, test.right).sampleUntil(90*time.Second))
			})
		})
	}
}

// The third vendor shows a backdated fall, an outlier in order, its stopped book again, and then a cancellation.
func TestCancellationInAStoppedBookRefutesNoBackdatedFall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		getStoppedBook := func(elapsed time.Duration) stream.Quote {
			book := newStreamQuote(100, min(elapsed, time.Minute).Truncate(50*time.Second))
			book.Timestamp = time.Now()
			return book
		}
		vendor := newBackdatingVendor(func(elapsed time.Duration) bookMap {
			book := getStoppedBook(elapsed)
			switch {
			case elapsed > 110*time.Second:
				book.BidSize /= 2
			case elapsed < 61*time.Second || elapsed > 90*time.Second:
			case isFinalPoll():
				book = newBackdatedBook(100.1, 0)
			default:
				book = newBackdatedBook(80, 50*time.Second)
			}
			return bookMap{"X-USD": book}
		})
		frozen := newDirectVendor(func(elapsed time.Duration) bookMap { return bookMap{"X-USD": getStoppedBook(elapsed)} })
		requirePrice(t, 0, startScriptedTest(t, frozen, frozen, vendor).sampleUntil(2*time.Minute))
	})
}

func TestThirdVendorWithoutAVoteEndsNoHalts(t *testing.T) {
	frozen := newDirectVendor(func(time.Duration) bookMap { return bookMap{"X-USD": newStreamQuote(100, 0)} })
	for name, third := range map[string]scriptedVendor{"frozen": frozen, "wide": newPhasedVendor("X-USD", sidesPhase{0, 69, 101})} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { requirePriceAfterTwoHalts(t, 0, third) })
		})
	}
}

// The last vendor lists only the T pairs, and freezes at 101 before they fall to 100. The first is wrong in all pairs.
func TestFrozenVendorOfOtherPairsCausesNoDispersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pairs, narrowPairs []string
		for index := range 16 {
			pairs = append(pairs, fmt.Sprintf("T%d-USD", index))
		}
		for index := range 8 {
			narrowPairs = append(narrowPairs, fmt.Sprintf("N%d-USD", index))
		}
		newVendor := func(price, spreadBps, narrowPrice float64, getBook func(int, time.Duration) stream.Quote) scriptedVendor {
			return newDirectVendor(func(elapsed time.Duration) bookMap {
				books := bookMap{}
				if price != 0 {
					books["X-USD"] = newBook(price, spreadBps, elapsed)
					for _, pair := range narrowPairs {
						books[pair] = newStreamQuote(narrowPrice, elapsed)
					}
				}
				for index, pair := range pairs {
					books[pair] = getBook(index, elapsed)
				}
				factor := interpolate(1.025, 1, 40*time.Second, 10*time.Second, elapsed)
				for pair, book := range books {
					book.Bid, book.Ask = factor*book.Bid, factor*book.Ask
					books[pair] = book
				}
				return books
			})
		}
		newRightVendor := func(parity int) scriptedVendor {
			return newVendor(100.7, 196, 100, func(index int, elapsed time.Duration) stream.Quote {
				return newBook(interpolate(101, 100, 62*time.Second, 1, elapsed), 2+194*float64((index+parity)%2), elapsed)
			})
		}
		wrong := newVendor(101.6, 2, 97, func(_ int, elapsed time.Duration) stream.Quote {
			return newStreamQuote(interpolate(101, 99.1, 62*time.Second, 1, elapsed), elapsed)
		})
		frozen := newVendor(0, 0, 0, func(_ int, elapsed time.Duration) stream.Quote {
			return newStreamQuote(interpolate(103.5, 101, 60*time.Second-1, 1, elapsed), min(elapsed, time.Minute).Truncate(time.Minute))
		})
		s := &scriptedTest{
			t: t, pairs: slices.Concat([]string{"X-USD"}, pairs, narrowPairs),
			vendors: []scriptedVendor{wrong, newRightVendor(0), newRightVendor(1), frozen},
		}
		s.startFeed()
		requirePrice(t, 0, s.sampleUntil(90*time.Second))
	})
}

// The third book is locked at the last order of two quiet ones, and then its ask widens in a flat market.
func TestWideningOfALockedBookLeavesQuietBooksPriced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		quiet := newDirectVendor(func(elapsed time.Duration) bookMap {
			return bookMap{"X-USD": newStreamQuote(100, elapsed.Truncate(time.Minute))}
		})
		right := newPhasedVendor("X-USD", sidesPhase{0, 100, 100}, sidesPhase{70 * time.Second, 99.9, 101.1})
		require.NoError(t, findAbstention(startScriptedTest(t, quiet, quiet, right).sampleUntil(90*time.Second)))
	})
}

// A thin book has orders at 3 s and 23 s. An update at 58 s repeats the timestamp of the second, as Kraken's cancellations do.
func TestCancellationWithTheLastTimestampShowsNoDelay(t *testing.T) {
	for sizeChange, expected := range map[float64]float64{-5: 100, 5: 0} {
		synctest.Test(t, func(t *testing.T) {
			busy := newDirectVendor(func(elapsed time.Duration) bookMap { return bookMap{"X-USD": newStreamQuote(100, elapsed)} })
			thin := scriptedVendor{getBooks: func(elapsed time.Duration) bookMap {
				orderedAt := min((elapsed + 17*time.Second).Truncate(20*time.Second), 40*time.Second)
				book := newStreamQuote(100, orderedAt)
				book.Timestamp = virtualStart.Add(orderedAt - 17*time.Second)
				if elapsed >= 58*time.Second {
					book.BidSize += sizeChange
				}
				return bookMap{"X-USD": book}.addBusyBooks("", newBackdatedBook(100, 0))
			}}
			requirePrice(t, expected, startScriptedTest(t, busy, thin).sampleUntil(time.Minute))
		})
	}
}

// Vendor a holds 100 and is active. The quote of b froze before the start.
func TestQuoteWithoutANewOrderIsNoSecondVendor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := StartMockFeed(t, gapPeriod, Config{}, MockVendors{"a": serveBitcoin(100), "b": serveConstant("BTC-USD", 100)})
		requireRounds(t, f, "BTC-USD", 0, 0, 0)
	})
}

// Vendor a holds 100 and is active. Vendor b has an order every 200 s until lastOrderAt.
func TestQuietQuoteIsNoSecondVendorAfterFourMinutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lastOrderAt = 20 * time.Minute
		f := StartMockFeed(t, gapPeriod, Config{},
			MockVendors{"a": serveBitcoin(100), "b": serveUntilLastOrder(lastOrderAt, 200*time.Second)})
		requirePricedAt(t, f, lastOrderAt+time.Minute)
		sampleUntil(f, lastOrderAt+4*time.Minute)
		requireRounds(t, f, "BTC-USD", 0, 0, 0)
	})
}

// The quote of b may have frozen before the start.
func TestQuietQuoteWithoutATradeIsNoSecondVendor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := ParseConfig(t, "[feed]\nmax_unchanged = '100s'\n"+FormatSources("a", "b"))
		f := StartMockFeed(t, 30*time.Second, config, MockVendors{"a": serveBitcoin(100), "b": serveConstant("BTC-USD", 100.2)})
		requireRounds(t, f, "BTC-USD", 0, 0, 0)
		require.Equal(t, []State{StateLive, liveness.StateQuiet}, listStates(f))
		requireRounds(t, f, "BTC-USD", 0)
	})
}

func TestQuoteWithoutAnOrderIsQuietUntilMaxUnchanged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := ParseConfig(t, "[feed]\nmax_unchanged = '100s'\n"+FormatSources("a", "b", "c"))
		f := StartMockFeed(t, 30*time.Second, config,
			MockVendors{"a": serveBitcoin(100), "b": serveConstant("BTC-USD", 100.2), "c": serveBitcoin(100.2)})
		requireRounds(t, f, "BTC-USD", 100.1, 100.1, 100.1)
		require.Equal(t, []State{StateLive, liveness.StateQuiet, StateLive}, listStates(f))
		requireRounds(t, f, "BTC-USD", 100.1)
		require.Equal(t, liveness.StateUnchanged, listStates(f)[1])
	})
}
