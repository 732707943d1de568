package feed_test

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/feed"
)

func TestKrakenPresetAddsAssetVersionToAConfiguredURL(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := feed.StartMockFeed(t, mockPeriod, feed.ParseConfig(t, feed.FormatSources("kraken\npreset = 'kraken'")), feed.MockVendors{
			"kraken": func(writer http.ResponseWriter, request *http.Request) {
				symbol := map[bool]string{true: "BTC/USD", false: "XXBTZUSD"}[request.FormValue("assetVersion") == "1"]
				fmt.Fprintf(writer, `{"error":[],"result":{%q:{"a":["100.01","1","%d"],"b":["99.99","1","1"]}}}`, symbol,
					time.Now().UnixMilli())
			},
		})
		require.Equal(t, []float64{100, 100}, collectPrices(f, 2, "BTC-USD"))
	})
}

// startDocumentedFeed serves X-USD at the five exchanges of docs/guides/sources.md. Only Kraken and Coinbase list USDT-USD.
func startDocumentedFeed(t *testing.T, offlineProtocol string, getBook func(market string, elapsed time.Duration) mockBook) *feed.Feed {
	var exchanges []*mockExchange
	for _, protocol := range []string{"kraken", "coinbase", "binance", "okx", "bybit"} {
		exchange := &mockExchange{protocol: protocol, markets: []string{"X-USDT", "BUSY-USDT"}, getBook: getBook}
		if protocol == "kraken" || protocol == "coinbase" {
			exchange.markets = []string{"X-USD", "BUSY-USD", "USDT-USD"}
		}
		exchange.isOffline = func(elapsed time.Duration) bool { return protocol == offlineProtocol && elapsed > 70*time.Second }
		exchanges = append(exchanges, exchange)
	}
	return startExchangeFeed(t, []string{"X-USD", "BUSY-USD"}, exchanges...)
}

func TestDocumentedFiveExchangesSurviveOneOutage(t *testing.T) {
	for _, protocol := range []string{"binance", "coinbase", "kraken"} {
		t.Run(protocol, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := startDocumentedFeed(t, protocol, func(market string, elapsed time.Duration) mockBook {
					return newBook(map[bool]float64{true: 1, false: 100}[market == "USDT-USD"], elapsed, time.Second)
				})
				require.Equal(t, []float64{100, 100, 100, 100, 100}, collectPrices(f, 5, "X-USD"))
			})
		})
	}
}

// startManualFeed has the six sources of docs/guides/sources.md. getBook takes the name of the vendor.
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
