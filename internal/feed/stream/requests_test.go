package stream_test

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/feed/stream"
	"github.com/pico-markets/oracle/internal/market"
)

func TestRefusalThatNamesNoSymbolDelaysTheOthersOfItsRequestOnce(t *testing.T) {
	runForProtocol(t, "okx", func(t *testing.T, protocol string) {
		test := newVendorTest(t, protocol, 3, configureQuietBooks)
		test.start(t, newProxy(t, test.market.NewHandler(), func(_ context.Context, _ int32, message []byte) []byte {
			if bytes.Contains(message, []byte("ETH-USD")) {
				return []byte(`{"op":"subscribe","args":[{"channel":"bbo-tbt","instId":"NONE"}]}`)
			}
			return message
		}, func(_ context.Context, _ int32, message []byte) []byte {
			return bytes.Replace(message, []byte("instId:NONE"), []byte("instIdCode:17"), 1)
		}))
		time.Sleep(3 * time.Second)
		test.requireQuotes(t, "BTC-USD", "SOL-USD")
	})
}

func TestBybitTimestampsMayBeStrings(t *testing.T) {
	state, err := decodeMessages(t, "bybit", `{"topic":"orderbook.1.BTCUSDT","ts":"1800000000126","type":"snapshot",`+
		`"data":{"s":"BTCUSDT","b":[["1","2"]],"a":[["3","4"]],"u":7},"cts":"1800000000123"}`)
	require.NoError(t, err)
	require.Equal(t, vendorTime, state.quotes["BTCUSDT"].Timestamp)
}

// Three of four pairs are unlisted. The simulator disconnects a client that exceeds a request limit or ignores its pings.
func TestNumberedSubscriptionsAreNotRepeatedOnceAnswered(t *testing.T) {
	for _, protocol := range []string{"gate", "htx", "kucoin"} {
		runForProtocol(t, protocol, func(t *testing.T, protocol string) {
			test := newVendorTest(t, protocol, 200, func(config *market.Config) {
				config.Model, config.Activity = market.ModelBook, 0.01
				config.Faults = []market.Fault{{Kind: market.KindVendorDelist, Start: time.Now(), Vendors: []int{0}, PairFraction: 0.75}}
			})
			var requestCount atomic.Int32
			test.start(t, newProxy(t, test.market.NewHandler(), func(_ context.Context, _ int32, message []byte) []byte {
				if bytes.Contains(message, []byte("sub")) {
					requestCount.Add(1)
				}
				return message
			}, nil))
			time.Sleep(time.Minute)
			require.Len(t, test.getState().withdrawals, 150)
			require.LessOrEqual(t, requestCount.Load(), int32(210))
			require.EqualValues(t, 1, test.client.Status().ConnectCount)
		})
	}
}

// The second connection is current for BTC-USD. Its requests for ETH-USD are lost, so it would miss every update of that quote.
func TestQuoteIsNotHandedToAConnectionWithoutItsSubscription(t *testing.T) {
	runForProtocol(t, "htx", func(t *testing.T, protocol string) {
		test := newVendorTest(t, protocol, 3, configureQuietBooks)
		allSymbols := test.symbols
		test.symbols = allSymbols[:2]
		test.start(t, newProxy(t, test.market.NewHandler(), func(_ context.Context, connectionNumber int32, message []byte) []byte {
			if connectionNumber == 2 && bytes.Contains(message, []byte("ethusd")) {
				return nil
			}
			return message
		}, nil))
		time.Sleep(3 * time.Second)
		test.symbols = allSymbols
		test.client.SetSymbols(allSymbols)
		for range 55 {
			time.Sleep(time.Second)
			require.WithinDuration(t, time.Now(), test.getState().quotes["ethusd"].Timestamp, 2*time.Second)
		}
		time.Sleep(10 * time.Second)
		test.requireQuotes(t, "btcusd", "solusd")
	})
}

func TestCompressedMessageIsLimitedByItsContent(t *testing.T) {
	var compressed bytes.Buffer
	compressor := gzip.NewWriter(&compressed)
	fmt.Fprintf(compressor, `{"padding":"%900000s"}`, "")
	require.NoError(t, compressor.Close())
	runForProtocol(t, "htx", func(t *testing.T, protocol string) {
		test := newVendorTest(t, protocol, 1, configureQuietBooks)
		test.start(t, newProxy(t, test.market.NewHandler(), nil, func(context.Context, int32, []byte) []byte { return compressed.Bytes() }))
		time.Sleep(time.Second)
		require.NotZero(t, test.client.Status().DropCounts[stream.ReasonTooLarge])
	})
}

// The in-memory transport delivers a request for any host to the same handler.
func TestKuCoinTokenCannotNameAServerOutsideItsDomain(t *testing.T) {
	for endpoint, isDialed := range map[string]bool{
		"ws://ws.vendor.test/": true, "ws://other.test/": false, "ws://notvendor.test/": false, "http://ws.vendor.test/": false, "": false,
	} {
		synctest.Test(t, func(t *testing.T) {
			var hasHandshake atomic.Bool
			config := stream.Config{Protocol: "kucoin", URL: "http://api.vendor.test"}
			client, _ := startClient(t, config, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				hasHandshake.CompareAndSwap(false, request.Method == http.MethodGet)
				fmt.Fprintf(writer, `{"data":{"token":"secret","instanceServers":[{"endpoint":%q}]}}`, endpoint)
			}), []string{"BTC-USDT"})
			time.Sleep(time.Second)
			require.Equal(t, isDialed, hasHandshake.Load(), endpoint)
			require.NotEmpty(t, client.Status().Error)
			require.NotContains(t, client.Status().Error, "secret")
		})
	}
}
