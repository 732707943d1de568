package feed_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/feed"
	"github.com/pico-markets/oracle/internal/market/markettest"
)

// eventAt is 5 s before the sample that follows historyRoundCount healthy rounds.
const (
	historyRoundCount = 20
	eventAt           = (historyRoundCount+1)*mockPeriod - 5*time.Second
)

func selectPrice(elapsed time.Duration, before, after float64) float64 {
	if elapsed < eventAt {
		return before
	}
	return after
}

// newStoppedExchange has a book at 100 that changes once per changeInterval, and for the last time 15 s before eventAt.
func newStoppedExchange(protocol string, changeInterval time.Duration) *mockExchange {
	return newExchange(protocol, "X-USD", func(elapsed time.Duration) mockBook {
		lastChangeAt := eventAt - 15*time.Second
		return newBook(100, min(elapsed, lastChangeAt)+changeInterval-lastChangeAt%changeInterval, changeInterval)
	})
}

// newMovingExchange has a busy book that moves from 100 to price at eventAt.
func newMovingExchange(protocol string, price float64) *mockExchange {
	return newExchange(protocol, "X-USD", func(elapsed time.Duration) mockBook {
		return newBook(selectPrice(elapsed, 100, price), elapsed, time.Second)
	})
}

// collectPricesAfterEvent returns the prices of X-USD in the roundCount rounds after eventAt.
func collectPricesAfterEvent(t *testing.T, roundCount int, exchanges ...*mockExchange) []float64 {
	f := startExchangeFeed(t, []string{"X-USD", "BUSY-USD"}, exchanges...)
	require.NotZero(t, collectPrices(f, historyRoundCount, "X-USD")[historyRoundCount-1], "price before the event")
	return collectPrices(f, roundCount, "X-USD")
}

// No message shows that these streams are current, so each sample needs the answer to a recent ping.
func TestSilentStreamsAreTimelyAtAnnouncedAndOtherSamples(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		getBook := func(elapsed time.Duration) mockBook { return newBook(100, elapsed, 5*time.Second) }
		exchanges := []*mockExchange{newExchange("binance", "X-USD", getBook), newExchange("okx", "X-USD", getBook)}
		f := startExchangeFeed(t, []string{"X-USD"}, exchanges...)
		collectPrices(f, 2, "X-USD")
		for _, isAnnounced := range []bool{true, false} {
			for delay := time.Second; delay < 3*time.Second; delay += 110 * time.Millisecond {
				sampleAt := time.Now().Add(delay)
				f.ExpectSample(sampleAt.Add(map[bool]time.Duration{false: time.Minute}[isAnnounced]))
				time.Sleep(delay)
				require.NotZero(t, feed.SampleFirmPrices(f, []string{"X-USD"})[0], "announced: %t, delay: %s", isAnnounced, delay)
				require.True(t, !isAnnounced || time.Now().Equal(sampleAt), "an announced sample has waited")
			}
		}
	})
}

func TestThinBooksDoNotOutvoteACrash(t *testing.T) {
	t.Parallel()
	for _, thinCount := range []int{2, 3, 4} {
		t.Run(fmt.Sprint(thinCount, "_thin_books"), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				exchanges := []*mockExchange{newMovingExchange("binance", 80)}
				for _, protocol := range []string{"kraken", "coinbase", "okx", "bybit"}[:thinCount] {
					exchanges = append(exchanges, newStoppedExchange(protocol, 45*time.Second))
				}
				requireCorrectOrUnpriced(t, 80, collectPricesAfterEvent(t, 30, exchanges...))
			})
		})
	}
}

func TestUnchangedBooksDoNotSetTheMedianAgainstTheOnlyMovingOne(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		requireCorrectOrUnpriced(t, 99.25, collectPricesAfterEvent(t, 130,
			newMovingExchange("binance", 99.25), newStoppedExchange("kraken", 45*time.Second),
			newStoppedExchange("coinbase", 45*time.Second)))
	})
}

func TestQuietPairThatFreezesEverywhereIsUnpricedWithinThreeMinutes(t *testing.T) {
	t.Parallel()
	for _, changeInterval := range []time.Duration{10 * time.Second, 20 * time.Second, 45 * time.Second} {
		t.Run(changeInterval.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				prices := collectPricesAfterEvent(t, 30,
					newStoppedExchange("binance", changeInterval), newStoppedExchange("kraken", changeInterval),
					newStoppedExchange("coinbase", changeInterval))
				pricedCount := 0
				for pricedCount < len(prices) && prices[pricedCount] != 0 {
					pricedCount++
				}
				require.LessOrEqual(t, pricedCount, 6, "rounds of 30 s with a price after the freeze")
			})
		})
	}
}

// USDT falls to 0.90 at eventAt. The USD books stay at 100 and change every second. The USDT books change every 20 s.
func TestConvertedBooksAreNotMultipliedByALaterRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startDocumentedFeed(t, "", func(market string, elapsed time.Duration) mockBook {
			rate := selectPrice(elapsed, 1, 0.9)
			switch market {
			case "USDT-USD":
				return newBook(rate, elapsed, time.Second)
			case "X-USDT":
				return newBook(100/selectPrice(elapsed.Truncate(20*time.Second), 1, 0.9), elapsed, 20*time.Second)
			case "BUSY-USDT":
				return newBook(100/rate, elapsed, time.Second)
			}
			return newBook(100, elapsed, time.Second)
		})
		collectPrices(f, historyRoundCount, "X-USD")
		requireCorrectOrUnpriced(t, 100, collectPrices(f, 4, "X-USD"))
	})
}

// All three books contain 100, so no vendor is wrong.
func TestMidpointsOfWideBooksDoNotOutvoteANarrowBook(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		getWideBook := func(elapsed time.Duration) mockBook {
			book := newBook(100, elapsed, time.Second)
			book.bid = selectPrice(elapsed, book.bid, 98.1)
			return book
		}
		requireCorrectOrUnpriced(t, 100, collectPricesAfterEvent(t, 10,
			newMovingExchange("binance", 100), newExchange("kraken", "X-USD", getWideBook), newExchange("okx", "X-USD", getWideBook)))
	})
}

// From eventAt the market falls by 0.2 a second. Two vendors fall 25 s behind, which their timestamps show.
func TestBooksWithOldTimestampsDoNotOutvoteACurrentOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		getTruePrice := func(elapsed time.Duration) float64 {
			return 100 - 0.2*max(0, elapsed-eventAt).Truncate(time.Second).Seconds()
		}
		newLaggingExchange := func(protocol string, maxLag time.Duration) *mockExchange {
			return newExchange(protocol, "X-USD", func(elapsed time.Duration) mockBook {
				lag := min(max(0, elapsed-eventAt+time.Minute)/2, maxLag).Truncate(time.Second)
				book := newBook(getTruePrice(elapsed-lag), elapsed-lag, time.Second)
				book.engineLag = lag
				return book
			})
		}
		prices := collectPricesAfterEvent(t, 4, newLaggingExchange("binance", 0), newLaggingExchange("kraken", 25*time.Second),
			newLaggingExchange("okx", 25*time.Second))
		requireCorrectOrUnpriced(t, getTruePrice(eventAt+95*time.Second), prices[3:])
	})
}

// Two exchanges change the unit of a symbol by 100. The third keeps trading in the old unit.
func TestChangeOfUnitAtTwoExchangesIsNotACrash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		oldUnit := newExchange("okx", "X-USD", func(elapsed time.Duration) mockBook {
			return newBook(100+float64(elapsed/time.Second%50)*1e-3, elapsed, time.Second)
		})
		requireCorrectOrUnpriced(t, 100,
			collectPricesAfterEvent(t, 10, newMovingExchange("binance", 1), newMovingExchange("kraken", 1), oldUnit))
	})
}

func TestOnlySourceSetsNoPriceWithoutMinSourcesOfOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		exchange := newMovingExchange("binance", 100_000)
		exchange.startedAt = time.Now()
		config := parsePeggedConfig(t, "[[feed.sources]]\nstream = 'binance'\nurl = 'ws://127.0.0.1/binance'")
		f := feed.StartFeed(t, config, feed.Options{Period: mockPeriod, Transport: markettest.NewTransport(t, exchange)})
		f.SetPairs([]string{"X-USD", "BUSY-USD"})
		collectPrices(f, historyRoundCount, "X-USD")
		prices := collectPrices(f, 3, "X-USD")
		require.Contains(t, f.Inspect().Warnings[0], "min_sources is 2, but the number of vendors is 1")
		requireCorrectOrUnpriced(t, 100, prices)
	})
}

// No vendor is current, so only the timestamps show that the market has moved on.
func TestStreamsThatAllLagSetNoPrice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		getBook := func(elapsed time.Duration) mockBook {
			lag := min(max(0, elapsed-eventAt), 25*time.Second).Truncate(time.Second)
			book := newBook(100, elapsed, time.Second)
			book.engineLag = lag
			return book
		}
		prices := collectPricesAfterEvent(t, 3, newExchange("kraken", "X-USD", getBook), newExchange("okx", "X-USD", getBook))
		require.Equal(t, []float64{0, 0}, prices[1:])
	})
}
