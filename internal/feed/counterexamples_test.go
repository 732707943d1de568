package feed_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/feed"
	"github.com/pico-markets/oracle/internal/market/markettest"
)

const (
	polledBookKeys  = "\nbid_path = 'bid'\nask_path = 'ask'\nactivity_paths = ['size']"
	polledTradeKeys = "\nprice_path = 'bid'\nactivity_paths = ['size']"
)

// servePolledBook serves X-USD and a busy market, with the timestamp of a cache that is refreshed once per cacheInterval.
func servePolledBook(cacheInterval time.Duration, getBook func(elapsed time.Duration) mockBook) http.HandlerFunc {
	startedAt := time.Now()
	return func(writer http.ResponseWriter, _ *http.Request) {
		elapsed := time.Since(startedAt).Truncate(cacheInterval)
		timestamp := startedAt.Add(elapsed).UnixMilli()
		entries := map[string]any{}
		for symbol, book := range map[string]mockBook{"X-USD": getBook(elapsed), "BUSY-USD": newBook(5, elapsed, time.Millisecond)} {
			entries[symbol] = map[string]any{"bid": book.bid, "ask": book.ask, "size": book.size, "time": timestamp}
		}
		_ = json.NewEncoder(writer).Encode(entries)
	}
}

// collectPolledPricesAfterEvent returns the prices of X-USD at two copies of stopped, and at a vendor that falls to 80 at eventAt.
func collectPolledPricesAfterEvent(t *testing.T, keys string, stopped http.HandlerFunc) []float64 {
	moving := servePolledBook(0, func(elapsed time.Duration) mockBook {
		return newBook(selectPrice(elapsed, 100, 80), elapsed, time.Millisecond)
	})
	config := parsePeggedConfig(t, feed.FormatSources("moving"+keys, "a"+keys, "b"+keys))
	f := feed.StartMockFeed(t, mockPeriod, config, feed.MockVendors{"moving": moving, "a": stopped, "b": stopped})
	require.NotZero(t, collectPrices(f, historyRoundCount, "X-USD")[historyRoundCount-1], "price before the event")
	return collectPrices(f, 20, "X-USD")
}

// newDecayingBook is busy until stoppedAt. From then on its size only falls.
func newDecayingBook(elapsed, stoppedAt time.Duration) mockBook {
	book := newBook(100, min(elapsed, stoppedAt), time.Millisecond)
	book.size -= max(0, elapsed-stoppedAt).Seconds() / 7
	return book
}

// The volume of the last 24 hours falls in a halted market, as old trades leave that window.
func TestFallingVolumeDoesNotKeepALastTradeLive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		halted := servePolledBook(0, func(elapsed time.Duration) mockBook { return newDecayingBook(elapsed, eventAt-time.Minute) })
		requireCorrectOrUnpriced(t, 80, collectPolledPricesAfterEvent(t, polledTradeKeys, halted))
	})
}

func TestCancellationsKeepAPolledBookCurrentForOneRoundAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		halted := servePolledBook(0, func(elapsed time.Duration) mockBook { return newDecayingBook(elapsed, eventAt-20*time.Second) })
		requireCorrectOrUnpriced(t, 80, collectPolledPricesAfterEvent(t, polledBookKeys, halted))
	})
}

// The books freeze 20 s before the sample. The stream moves before the last refresh of their caches.
func TestRefreshOfACacheDoesNotDateAChange(t *testing.T) {
	for _, stallDuration := range []time.Duration{0, time.Minute} {
		t.Run("earlier_stall="+stallDuration.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				frozen := addStall(time.Minute, stallDuration, servePolledBook(time.Second*3/2, func(elapsed time.Duration) mockBook {
					return newBook(100, min(elapsed, eventAt-15*time.Second), time.Millisecond)
				}))
				moving := newMovingExchange("binance", 80)
				moving.startedAt = time.Now()
				keys := polledBookKeys + "\ntimestamp_path = 'time'"
				f := startMixedFeed(t, feed.FormatSources("a"+keys, "b"+keys), feed.MockVendors{"a": frozen, "b": frozen}, moving)
				require.NotZero(t, collectPrices(f, historyRoundCount, "X-USD")[historyRoundCount-1], "price before the event")
				requireCorrectOrUnpriced(t, 80, collectPrices(f, 5, "X-USD"))
			})
		})
	}
}

// addStall repeats the last response of handler for duration, once delay has passed.
func addStall(delay, duration time.Duration, handler http.HandlerFunc) http.HandlerFunc {
	stallsAt := time.Now().Add(delay)
	var recorder *httptest.ResponseRecorder
	return feed.Serialize(func(writer http.ResponseWriter, request *http.Request) {
		if elapsed := time.Since(stallsAt); elapsed < 0 || elapsed >= duration {
			recorder = httptest.NewRecorder()
			handler(recorder, request)
		}
		_, _ = writer.Write(recorder.Body.Bytes())
	})
}

// The books freeze 20 s before the sample, and the final poll of that round fails.
func TestFailedFinalPollDoesNotMakeAFrozenBookCurrent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		failsAt := time.Now().Add(eventAt + 4500*time.Millisecond)
		frozen := servePolledBook(0, func(elapsed time.Duration) mockBook {
			return newBook(100, min(elapsed, eventAt-15*time.Second), time.Millisecond)
		})
		requireCorrectOrUnpriced(t, 80, collectPolledPricesAfterEvent(t, polledBookKeys, func(w http.ResponseWriter, r *http.Request) {
			if time.Now().After(failsAt) {
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			frozen(w, r)
		}))
	})
}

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

// startMixedFeed adds a stream of each exchange to the polled sources.
func startMixedFeed(t *testing.T, sources string, vendors feed.MockVendors, exchanges ...*mockExchange) *feed.Feed {
	for _, exchange := range exchanges {
		exchange.startedAt = time.Now()
		vendors[exchange.protocol] = exchange.ServeHTTP
		sources += fmt.Sprintf("[[feed.sources]]\nstream = %q\nurl = 'ws://127.0.0.1/%[1]s'\n", exchange.protocol)
		if exchange.markets[0] == "X-USDT" {
			sources += "convert_via = 'USDT-USD'\n"
		}
	}
	f := feed.StartFeed(t, parsePeggedConfig(t, sources), feed.Options{Period: mockPeriod, Transport: markettest.NewTransport(t, vendors)})
	f.SetPairs([]string{"X-USD", "BUSY-USD"})
	time.Sleep(mockPushInterval / 2)
	return f
}

// startManualFeed has the six sources of docs/sources.md. getBook takes the name of the vendor.
func startManualFeed(t *testing.T, getBook func(vendor, market string, elapsed time.Duration) mockBook) *feed.Feed {
	var exchanges []*mockExchange
	for _, protocol := range []string{"kraken", "coinbase", "binance", "okx", "bybit"} {
		exchange := &mockExchange{protocol: protocol, markets: []string{"X-USDT", "BUSY-USDT"}}
		if protocol == "kraken" || protocol == "coinbase" {
			exchange.markets = []string{"X-USD", "BUSY-USD", "USDT-USD"}
		}
		exchange.getBook = func(market string, elapsed time.Duration) mockBook { return getBook(protocol, market, elapsed) }
		exchanges = append(exchanges, exchange)
	}

	startedAt := time.Now()
	serveBitstamp := func(writer http.ResponseWriter, _ *http.Request) {
		book := getBook("bitstamp", "USDT-USD", time.Since(startedAt))
		fmt.Fprintf(writer, `[{"pair":"USDT/USD","bid":"%v","ask":"%v","volume":"%v"}]`, book.bid, book.ask, book.size)
	}
	sources := feed.FormatSources("bitstamp\npreset = 'bitstamp'\npairs = ['USDT-USD']")
	return startMixedFeed(t, sources, feed.MockVendors{"bitstamp": serveBitstamp}, exchanges...)
}

func newHealthyBook(market string, elapsed, changeInterval time.Duration) mockBook {
	if market == "USDT-USD" {
		return newBook(1, elapsed, time.Second)
	}
	return newBook(100, elapsed, changeInterval)
}

func requireAllPriced(t *testing.T, expected float64, prices []float64) {
	t.Helper()
	require.NotContains(t, prices, 0.0)
	requireCorrectOrUnpriced(t, expected, prices)
}

// Only the USDT venues list X, and change it every 5 s. Bitstamp's rate alternates between 1 and 0.9975.
func TestOneUnsteadyVendorOfARateLeavesConvertedPairsPriced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startManualFeed(t, func(vendor, market string, elapsed time.Duration) mockBook {
			switch {
			case vendor == "bitstamp":
				return newBook(1-0.0025*float64(elapsed/time.Second%2), elapsed, time.Second)
			case market == "X-USD":
				return mockBook{}
			}
			return newHealthyBook(market, elapsed+2*time.Second, 5*time.Second)
		})
		requireAllPriced(t, 100, collectPrices(f, 10, "X-USD"))
	})
}

// Every right book changes once a second. The wrong vendor is 3% off at every second push.
func TestOneFlappingVendorLeavesBusyPairsPriced(t *testing.T) {
	for _, wrongVendor := range []string{"binance", "kraken"} {
		t.Run(wrongVendor, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := startManualFeed(t, func(vendor, market string, elapsed time.Duration) mockBook {
					if vendor == wrongVendor && market[0] == 'X' && elapsed/mockPushInterval%2 == 0 {
						return newBook(103, elapsed, mockPushInterval)
					}
					return newHealthyBook(market, elapsed+mockPeriod/50, time.Second)
				})
				requireAllPriced(t, 100, collectPrices(f, 10, "X-USD"))
			})
		})
	}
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

// The true price is 80. One vendor froze X-USD at 100 before the start, and the other wrongly holds 100 while its sizes grow.
func TestQuoteFrozenBeforeARestartIsNoSecondVendorAfterFourMinutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := parsePeggedConfig(t, feed.FormatSources("frozen"+polledBookKeys, "wrong"+polledBookKeys))
		f := feed.StartMockFeed(t, mockPeriod, config, feed.MockVendors{
			"frozen": servePolledBook(0, func(time.Duration) mockBook { return newBook(100, 0, time.Second) }),
			"wrong":  servePolledBook(0, func(elapsed time.Duration) mockBook { return newBook(100, elapsed, time.Millisecond) }),
		})
		collectPrices(f, int(4*time.Minute/mockPeriod), "X-USD")
		requireCorrectOrUnpriced(t, 80, collectPrices(f, 10, "X-USD"))
	})
}
