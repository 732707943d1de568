package feed_test

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pico-markets/oracle/internal/feed"
)

// One vendor wrongly holds 100. The busy right one falls to a book of 78/82, which is too wide to vote.
func TestOldQuoteDoesNotConfirmAVendorThatMissedACrash(t *testing.T) {
	for _, changeInterval := range []time.Duration{time.Second, 45 * time.Second} {
		t.Run(changeInterval.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				wide := newExchange("okx", "X-USD", func(elapsed time.Duration) mockBook {
					book := newBook(100, elapsed, time.Second)
					book.bid = selectPrice(elapsed, book.bid, 78)
					book.ask = selectPrice(elapsed, book.ask, 82)
					return book
				})
				requireCorrectOrUnpriced(t, 80,
					collectPricesAfterEvent(t, 10, newMovingExchange("binance", 100), newStoppedExchange("kraken", changeInterval), wide))
			})
		})
	}
}

func TestOutageOfTheVendorAtTheOldUnitDoesNotEndADispute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		oldUnit := newMovingExchange("okx", 100)
		oldUnit.isOffline = func(elapsed time.Duration) bool {
			return elapsed > eventAt+2*time.Minute && elapsed < eventAt+3*time.Minute
		}
		requireCorrectOrUnpriced(t, 100,
			collectPricesAfterEvent(t, 10, newMovingExchange("binance", 1), newMovingExchange("kraken", 1), oldUnit))
	})
}

// Both direct vendors freeze a thin pair and the rate. The three others show the crash in USDT.
func TestQuotesWithoutARateStillShowACrash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startDocumentedFeed(t, "", func(market string, elapsed time.Duration) mockBook {
			switch market {
			case "USDT-USD":
				return newBook(1, min(elapsed, eventAt-25*time.Second), time.Second)
			case "X-USD":
				return newBook(100, min(elapsed, eventAt-25*time.Second), 45*time.Second)
			}
			return newBook(selectPrice(elapsed, 100, 80), elapsed, time.Second)
		})
		collectPrices(f, historyRoundCount, "X-USD")
		requireCorrectOrUnpriced(t, 80, collectPrices(f, 10, "X-USD"))
	})
}

// The price drifts by 2.25% in an hour. Then one vendor quotes the bid of a wide book, against a narrow right one.
func TestSlowDriftIsNoCrash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		getPrice := func(elapsed time.Duration) float64 { return 97.75 + 2.25*min(1, elapsed.Truncate(time.Minute).Hours()) }
		serve := func(bidFactor, askFactor float64) http.HandlerFunc {
			return servePolledBook(0, func(elapsed time.Duration) mockBook {
				book := newBook(getPrice(elapsed), elapsed, time.Millisecond)
				if elapsed > time.Hour {
					book.bid *= bidFactor
					book.ask *= askFactor
				}
				return book
			})
		}
		config := parsePeggedConfig(t, feed.FormatSources("narrow"+polledBookKeys, "wide"+polledBookKeys, "wrong"+polledBookKeys))
		f := feed.StartMockFeed(t, mockPeriod, config,
			feed.MockVendors{"narrow": serve(1, 1), "wide": serve(0.982, 1), "wrong": serve(0.982, 0.982)})
		collectPrices(f, 121, "X-USD")
		requireCorrectOrUnpriced(t, 100, collectPrices(f, 10, "X-USD"))
	})
}

// Every book contains the true price, and is 98 bps wide.
func TestWidthsOfARateAndOfAPairDoNotAddUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startDocumentedFeed(t, "", func(market string, elapsed time.Duration) mockBook {
			book := newBook(map[bool]float64{true: 1, false: 100}[market == "USDT-USD"], elapsed, time.Second)
			book.bid *= 0.9904
			return map[bool]mockBook{false: book}[market == "X-USD"]
		})
		requireCorrectOrUnpriced(t, 100, collectPrices(f, 5, "X-USD"))
	})
}

// Two vendors fall by 30% at once, and the third in two steps. It then fails, and the market falls by another 30%.
func TestFailedVendorDoesNotDisputeAJumpThatItFollowed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		newFallingExchange := func(protocol string, firstStep float64) *mockExchange {
			return newExchange(protocol, "X-USD", func(elapsed time.Duration) mockBook {
				prices := []float64{100, firstStep, 70, 70, 70, 70, 59, 49}
				return newBook(prices[min(int(elapsed/time.Minute), len(prices)-1)], elapsed, time.Second)
			})
		}
		failing := newFallingExchange("okx", 84)
		failing.isOffline = func(elapsed time.Duration) bool { return elapsed > 5*time.Minute }
		requireAllPriced(t, 49,
			collectPricesAfterEvent(t, 2, newFallingExchange("binance", 70), newFallingExchange("kraken", 70), failing))
	})
}
