package feed_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/feed"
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
