package feed

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/pico-markets/oracle/internal/feed/stream"
)

// sidesPhase is the bid and the ask of a book from start on.
type sidesPhase struct {
	start    time.Duration
	bid, ask float64
}

// newPhasedVendor has a busy book of pair. The first of phases must start at 0.
func newPhasedVendor(pair string, phases ...sidesPhase) scriptedVendor {
	return newDirectVendor(func(elapsed time.Duration) bookMap {
		book := newStreamQuote(1, elapsed)
		for _, phase := range phases {
			if elapsed >= phase.start {
				book.Bid, book.Ask = phase.bid, phase.ask
			}
		}
		return bookMap{pair: book}
	})
}

func TestChangeOfSpreadHidesNoLaterMove(t *testing.T) {
	for name, phases := range map[string][]sidesPhase{
		"widens before the fall": {{0, 99.99, 100.01}, {10 * time.Second, 98, 102}, {scriptedFallAt, 96.1, 100.1}},
		"narrows after the fall": {
			{0, 99.99, 100.01}, {scriptedFallAt, 80, 100.03}, {scriptedFallAt + time.Second, 89.99, 90.01},
			{scriptedFallAt + 9*time.Second, 80, 100.03},
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := startScriptedTest(t, newFrozenPolledVendor(), newFrozenPolledVendor(), newPhasedVendor("X-USD", phases...))
				requirePrice(t, 100, s.sampleUntil(time.Minute))
				requirePrice(t, 0, s.sampleUntil(90*time.Second))
			})
		})
	}
}

// The books of the rate narrow long before their asks widen.
func TestEarlierSpreadOfARateCancelsNoFall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rate := newPhasedVendor("USDT-USD", []sidesPhase{{0, 0.95, 1.05}, {8 * time.Second, 0.98, 1.02}, {scriptedFallAt, 0.98, 1.08}}...)
		getPrice := func(elapsed time.Duration) float64 { return interpolate(100, 97, scriptedFallAt, gapStep, elapsed) }
		converted := newConvertedVendor(getPrice, func(time.Duration) float64 { return 1 })
		s := startScriptedTest(t, newFrozenPolledVendor(), newFrozenPolledVendor(), converted, rate, rate)
		requirePrice(t, 100, s.sampleUntil(time.Minute))
		requirePrice(t, 0, s.sampleUntil(90*time.Second))
	})
}

// The bid falls by 25 bps and the ask by 1, so the midpoint does not move.
func TestPastMoveOfOneSideLeavesQuietBooksPriced(t *testing.T) {
	for _, failedAt := range []time.Duration{13 * time.Second, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			wide := failAfter(failedAt, newPhasedVendor("X-USD", sidesPhase{0, 99, 100.4}, sidesPhase{9 * time.Second, 98.75, 100.39}))
			requirePrice(t, 100, startScriptedTest(t, newQuietVendor(), newQuietVendor(), wide).sampleUntil(2*time.Minute))
		})
	}
}

// The third book is withdrawn for one step after the last orders of the others. If it widens in that gap, it may hide a move.
func TestGapOfABookThatStaysWideLeavesQuietBooksPriced(t *testing.T) {
	const gapAt = 118 * time.Second
	for firstBid, expected := range map[float64]float64{98.5: 100, 99.9: 0} {
		synctest.Test(t, func(t *testing.T) {
			var s *scriptedTest
			wide := newPhasedVendor("X-USD", sidesPhase{0, firstBid, 200 - firstBid}, sidesPhase{gapAt, 98.5, 101.5})
			s = startScriptedTest(t, newQuietVendor(), newQuietVendor(), scriptedVendor{getBooks: func(elapsed time.Duration) bookMap {
				if elapsed == gapAt {
					s.feed.sources[2].table.HandleWithdrawal("X-USD", stream.ReasonInvalidQuote)
				}
				return wide.getBooks(elapsed)
			}})
			requirePrice(t, expected, s.sampleUntil(2*time.Minute))
		})
	}
}

// All books are 50 bps wide. One freezes, and the others rise by 35 bps, so they still overlap it.
func TestOverdueBookLeavesBusyBooksPriced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		newVendor := func(frozenAt time.Duration) scriptedVendor {
			return newDirectVendor(func(elapsed time.Duration) bookMap {
				elapsed = min(elapsed, frozenAt)
				return bookMap{"X-USD": newBook(interpolate(100, 100.35, scriptedFallAt, gapStep, elapsed), 50, elapsed)}
			})
		}
		s := startScriptedTest(t, newVendor(time.Hour), newVendor(time.Hour), newVendor(scriptedFreezeAt))
		requirePrice(t, 100.35, s.sampleUntil(2*time.Minute))
	})
}

func TestOneWrongVendorInWideBooksCausesNoDispersion(t *testing.T) {
	requireNoDispersionInWideBooks(t, 0)
}

func TestQuotesWithoutARateCauseNoDispersion(t *testing.T) { requireNoDispersionInWideBooks(t, 2) }

// requireNoDispersionInWideBooks has a fall of 2.5%, and one vendor that is 90 bps high. Each right direct one is wide in 8 other
// pairs, and both are in X. The wrong vendor is one of two for the rate of convertedCount further ones.
func requireNoDispersionInWideBooks(t *testing.T, convertedCount int) {
	synctest.Test(t, func(t *testing.T) {
		pairs := append(listBusyPairs(), "C0-USD", "C1-USD", "C2-USD", "C3-USD")
		getPrice := func(elapsed time.Duration) float64 {
			return interpolate(102.5, 100, 5*time.Second, 10*time.Second, elapsed)
		}
		newVendor := func(parity int, bias float64) scriptedVendor {
			return scriptedVendor{getBooks: func(elapsed time.Duration) bookMap {
				price := bias * getPrice(elapsed)
				books := bookMap{"X-USD": newBook(1.007*price, 196, elapsed)}
				if bias != 1 {
					books["X-USD"] = newStreamQuote(price, elapsed)
				}
				if parity < 1 {
					books["USDT-USD"] = newStreamQuote(map[bool]float64{false: 1, true: 1.03}[bias != 1], elapsed)
				}
				for index, pair := range pairs {
					books[pair] = newBook(price, map[bool]float64{false: 2, true: 196}[index%2 == parity], elapsed)
				}
				return books
			}}
		}
		s := &scriptedTest{
			t: t, pairs: append([]string{"X-USD"}, pairs...),
			vendors: []scriptedVendor{newVendor(-1, 1.009), newVendor(0, 1), newVendor(1, 1)},
		}
		for range convertedCount {
			s.vendors = append(s.vendors, scriptedVendor{isConverted: true, getBooks: func(elapsed time.Duration) bookMap {
				books := bookMap{}
				for _, pair := range pairs {
					books[pair+"T"] = newStreamQuote(getPrice(elapsed), elapsed)
				}
				return books
			}})
		}
		s.startFeed()
		requirePrice(t, 0, s.sampleUntil(time.Minute))
	})
}

// The busy pairs rise by 1% after the final polls of two vendors, and a third streams that. The fourth is 1.6% high.
func TestMoveBetweenPollsBesideAWrongVendorIsNoDispersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		newVendor := func(bias, midpoint, spreadBps float64) scriptedVendor {
			return scriptedVendor{getBooks: func(elapsed time.Duration) bookMap {
				price := bias * interpolate(100, 101, 2*time.Minute-time.Millisecond, 1, elapsed)
				return bookMap{"X-USD": newBook(midpoint, spreadBps, elapsed)}.addBusyBooks("", newStreamQuote(price, elapsed))
			}}
		}
		right := newVendor(1, 100.8, 190)
		s := startScriptedTest(t, toPolled(right), toPolled(right), right, newVendor(1.016, 101.6, 2))
		requirePrice(t, 0, s.sampleUntil(2*time.Minute))
	})
}

// The spread of the third book alternates around a constant midpoint. The others had their last order 27 s before the sample.
func TestFlickeringSpreadLeavesQuietBooksPriced(t *testing.T) {
	for name, test := range map[string]struct {
		midpoint, minSpreadBps float64
		gapAt                  time.Duration
	}{"wrong vendor": {103, 2, time.Hour}, "right vendor with a gap": {100, 50, 280 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var s *scriptedTest
				quiet := newDirectVendor(func(elapsed time.Duration) bookMap {
					return bookMap{"X-USD": newStreamQuote(100, (elapsed + 27*time.Second).Truncate(gapPeriod))}
				})
				s = startScriptedTest(t, quiet, quiet, newDirectVendor(func(elapsed time.Duration) bookMap {
					if elapsed == test.gapAt {
						s.feed.sources[2].table.HandleWithdrawal("X-USD", stream.ReasonInvalidQuote)
					}
					return bookMap{"X-USD": newBook(test.midpoint, test.minSpreadBps+50*float64(elapsed/gapStep%2), elapsed)}
				}))
				requirePrice(t, 100, s.sampleUntil(5*time.Minute))
			})
		})
	}
}

// The spread of the only live book flickers until its fall is evicted, also from the envelopes.
func TestFlickeringSpreadHidesNoFall(t *testing.T) {
	for _, lastPrice := range []float64{85, 98.1, 99.4} {
		synctest.Test(t, func(t *testing.T) {
			frozen := newDirectVendor(func(elapsed time.Duration) bookMap {
				return bookMap{"X-USD": newStreamQuote(100, min(elapsed, scriptedFreezeAt).Truncate(time.Minute))}
			})
			s := startScriptedTest(t, frozen, frozen, newDirectVendor(func(elapsed time.Duration) bookMap {
				price := interpolate(100, lastPrice, scriptedFallAt, 1, elapsed)
				return bookMap{"X-USD": newBook(price, 408+50*float64(elapsed/gapStep%2), elapsed)}
			}))
			for elapsed := 90 * time.Second; elapsed <= 5*time.Minute; elapsed += gapPeriod {
				requirePrice(t, 0, s.sampleUntil(elapsed))
			}
		})
	}
}

// The first vendor is 3% high in 16 pairs, and 1.6% in X. Its narrow rate is 47 bps high, inside the books of the right vendors.
func TestNarrowWrongRateCausesNoDispersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pairs := append(listBusyPairs(), "C0-USD", "C1-USD", "C2-USD", "C3-USD")
		addBooks := func(books bookMap, listedPairs []string, suffix string, book stream.Quote) bookMap {
			for _, pair := range listedPairs {
				books[pair+suffix] = book
			}
			return books
		}
		wrong := scriptedVendor{getBooks: func(elapsed time.Duration) bookMap {
			books := bookMap{"X-USD": newStreamQuote(101.6, elapsed), "USDT-USD": newBook(1.0047, 1, elapsed)}
			return addBooks(books, pairs, "", newStreamQuote(103, elapsed))
		}}
		newRightVendor := func(listedPairs []string) scriptedVendor {
			return scriptedVendor{getBooks: func(elapsed time.Duration) bookMap {
				books := bookMap{"X-USD": newBook(100.7, 196, elapsed), "USDT-USD": newBook(1.0024, 50, elapsed)}
				return addBooks(books, listedPairs, "", newStreamQuote(100, elapsed))
			}}
		}
		converted := scriptedVendor{isConverted: true, getBooks: func(elapsed time.Duration) bookMap {
			return addBooks(bookMap{}, pairs, "T", newStreamQuote(100, elapsed))
		}}
		s := &scriptedTest{
			t: t, pairs: append([]string{"X-USD"}, pairs...),
			vendors: []scriptedVendor{wrong, newRightVendor(pairs[:8]), newRightVendor(pairs[8:]), converted, converted},
		}
		s.startFeed()
		requirePrice(t, 0, s.sampleUntil(time.Minute))
	})
}

// The true price is 100, at the ask of two wide books. The third vendor quotes a narrow book near their bid.
func TestNarrowBookAtTheEdgeOfWideOnesMovesNoPriceBy50Bps(t *testing.T) {
	for wideBid, expected := range map[float64]float64{99.6: 99.65, 99.2: 0, 98.8: 0} {
		synctest.Test(t, func(t *testing.T) {
			g := startGapTest(t, func(vendorIndex int, elapsed time.Duration) stream.Quote {
				quote := newStreamQuote(wideBid+0.05, elapsed)
				if vendorIndex < 2 {
					quote.Bid, quote.Ask = wideBid, 100
				}
				return quote
			})
			requirePrice(t, expected, g.sampleAt(gapPeriod))
		})
	}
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
