package feed_test

import (
	"fmt"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/feed"
	"github.com/pico-markets/oracle/internal/market/markettest"
)

// reconnectionAt follows the last order of X at 200 s, and precedes the eighth sample.
const reconnectionAt = 220 * time.Second

// reconnectionCase has X quiet at Kraken and OKX, which never leave 100. Binance loses its connection for one push, and sends no snapshot.
type reconnectionCase struct {
	// laterPrice is that of Binance from the gap on.
	laterPrice float64
	// The bulk ticker answers its first failureCount requests with an error, and all others with books that are cacheAge old.
	failureCount int32
	cacheAge     time.Duration
	// isOnlyMarket leaves the new connection without any message.
	isOnlyMarket bool

	expectedPrice        float64
	expectedRequestCount int32
}

// sampleAfterReconnection returns the firm price of X, or 0, and the number of requests for the bulk ticker.
func (c *reconnectionCase) sampleAfterReconnection(t *testing.T) (price float64, requestCount int32) {
	getQuietBook := func(elapsed time.Duration) mockBook { return newBook(100, elapsed, 50*time.Second) }
	getRightBook := func(elapsed time.Duration) mockBook {
		if elapsed > reconnectionAt {
			return newBook(c.laterPrice, elapsed, 50*time.Second)
		}
		return getQuietBook(elapsed)
	}
	binance := newExchange("binance", "X-USD", getRightBook)
	binance.isOffline = func(elapsed time.Duration) bool {
		return elapsed >= reconnectionAt-mockPushInterval && elapsed < reconnectionAt && binance.connectionCount.Load() == 1
	}
	binance.getResponseDelay = func(connectionNumber int32) time.Duration {
		return time.Duration(connectionNumber-1) * mockPushInterval
	}
	binance.keepsSequence = true
	if c.isOnlyMarket {
		binance.markets = binance.markets[:1]
	}

	var counter atomic.Int32
	vendors := feed.MockVendors{"ticker": func(writer http.ResponseWriter, _ *http.Request) {
		if counter.Add(1) <= c.failureCount {
			writer.Header().Set("Retry-After", "13")
			writer.WriteHeader(http.StatusTooManyRequests)
			return
		}
		book := getRightBook(time.Since(binance.startedAt) - c.cacheAge)
		writer.Header().Set("Age", strconv.Itoa(int(c.cacheAge.Seconds())))
		_, _ = fmt.Fprintf(writer, `[{"symbol":"XUSD","bidPrice":"%.6f","bidQty":"1","askPrice":"%.6f","askQty":"1"}]`, book.bid, book.ask)
	}}
	var sources string
	kraken, okx := newExchange("kraken", "X-USD", getQuietBook), newExchange("okx", "X-USD", getQuietBook)
	for _, exchange := range []*mockExchange{kraken, okx, binance} {
		exchange.startedAt, vendors[exchange.protocol] = time.Now(), exchange.ServeHTTP
		sources += fmt.Sprintf("[[feed.sources]]\nstream = %q\nurl = 'ws://127.0.0.1/%[1]s'\n", exchange.protocol)
	}
	config := parsePeggedConfig(t, sources+"listing_url = 'http://127.0.0.1/ticker'\n")
	f := feed.StartFeed(t, config, feed.Options{Period: mockPeriod, Transport: markettest.NewTransport(t, vendors)})
	f.SetPairs([]string{"X-USD", "BUSY-USD"})
	time.Sleep(mockPushInterval / 2)

	prices := collectPrices(f, 8, "X-USD", "BUSY-USD")
	require.InDelta(t, 100, prices[6], 0.01)
	require.EqualValues(t, 2, binance.connectionCount.Load())
	return prices[7], counter.Load()
}

// SO605 and SO751. The streams of a fall in the gap beside frozen vendors equal those of a constant market.
func TestBulkTickerDecidesWhetherAShortGapHidesAMove(t *testing.T) {
	for name, c := range map[string]reconnectionCase{
		"constant market":               {laterPrice: 100, expectedPrice: 100, expectedRequestCount: 1},
		"constant market, one refusal":  {laterPrice: 100, failureCount: 1, expectedPrice: 100, expectedRequestCount: 2},
		"constant market, cache":        {laterPrice: 100, cacheAge: 13 * time.Second, expectedPrice: 100, expectedRequestCount: 2},
		"fall":                          {laterPrice: 85, expectedRequestCount: 1},
		"fall of 10 bps":                {laterPrice: 99.9, expectedRequestCount: 1},
		"fall, only refusals":           {laterPrice: 85, failureCount: 100, expectedRequestCount: 2},
		"fall, cache from before it":    {laterPrice: 85, cacheAge: time.Minute, expectedRequestCount: 1},
		"fall, no message on any other": {laterPrice: 85, isOnlyMarket: true, expectedRequestCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				price, requestCount := c.sampleAfterReconnection(t)
				require.InDelta(t, c.expectedPrice, price, 0.01)
				require.Equal(t, c.expectedRequestCount, requestCount)
			})
		})
	}
}
