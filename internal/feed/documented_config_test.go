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

// startDocumentedFeed serves X-USD at the five exchanges of docs/sources.md. Only Kraken and Coinbase list USDT-USD.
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
