package stream_test

import (
	"bytes"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/pico-markets/oracle/internal/feed/stream"
	"github.com/pico-markets/oracle/internal/market"
)

var updateIDPattern = regexp.MustCompile(`"u":\d+`)

// From the second connection on, the update IDs are below those of the first. That is a lagging server, or a reset.
func TestNewConnectionDeliversNoOlderUpdate(t *testing.T) {
	for _, isRenewal := range []bool{true, false} {
		runForProtocol(t, "binance", func(t *testing.T, protocol string) {
			test := newVendorTest(t, protocol, 3, func(config *market.Config) {
				configureQuietBooks(config)
				outageDelay := 10 * time.Second
				if isRenewal {
					outageDelay = 80 * time.Second
				}
				config.Faults = []market.Fault{newOutage(market.ModeError, outageDelay, time.Second)}
			})
			test.start(t, newProxy(t, test.market.NewHandler(), nil, func(_ context.Context, number int32, message []byte) []byte {
				if number == 1 {
					return message
				}
				return updateIDPattern.ReplaceAll(message, []byte(`"u":1`))
			}))
			time.Sleep(10 * time.Second)
			if isRenewal {
				test.client.SetSymbols(test.symbols[:2])
				time.Sleep(65 * time.Second)
				require.Empty(t, test.getState().withdrawals)
			}
			for range 80 {
				time.Sleep(time.Second)
				require.NotEqualValues(t, 1, test.getState().quotes[test.symbols[0]].Sequence)
			}
			time.Sleep(4 * time.Minute)
			require.EqualValues(t, 1, test.getState().quotes[test.symbols[0]].Sequence)
		})
	}
}

// startCoinbaseTest connects to a vendor that ignores a whole request with an unlisted product, and names the first.
// Each listed product is followed by two unlisted ones in allProducts. Unless hasStatuses, its status messages list no product.
func startCoinbaseTest(t *testing.T, hasStatuses bool) (test *vendorTest, allProducts []string) {
	test = newVendorTest(t, "coinbase", 60, configureQuietBooks)
	for _, symbol := range test.symbols {
		allProducts = append(allProducts, symbol, symbol+"X", symbol+"Y")
	}
	refuseRequest := func(_ context.Context, _ int32, message []byte) []byte {
		for _, product := range gjson.GetBytes(message, "product_ids").Array() {
			if !slices.Contains(test.symbols, product.Str) {
				return fmt.Appendf(nil, `{"type":"subscribe","product_ids":[%s],"channels":["level2_batch"]}`, product.Raw)
			}
		}
		return message
	}
	dropStatuses := func(_ context.Context, _ int32, message []byte) []byte {
		if !hasStatuses && bytes.Contains(message, []byte(`"products"`)) {
			return []byte(`{"type":"status","products":[]}`)
		}
		return message
	}
	config := stream.Config{Protocol: "coinbase", URL: "ws://vendor/vendors/0/ws/coinbase"}
	test.client, test.recorder = startClient(t, config, newProxy(t, test.market.NewHandler(), refuseRequest, dropStatuses), nil)
	return test, allProducts
}

func TestUnlistedProductsDelayNoListedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		test, allProducts := startCoinbaseTest(t, true)
		test.client.SetSymbols(allProducts)
		time.Sleep(5 * time.Second)
		assert.Len(t, test.getState().quotes, len(test.symbols))
	})
}

func TestProductsBeforeARejectedOneAreSubscribedWithoutStatuses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		test, allProducts := startCoinbaseTest(t, false)
		test.client.SetSymbols(allProducts)
		time.Sleep(5 * time.Second)
		assert.Contains(t, test.getState().quotes, slices.Min(test.symbols))
	})
}

func TestAddingUnlistedProductsWithdrawsNoQuote(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		test, allProducts := startCoinbaseTest(t, false)
		test.client.SetSymbols(test.symbols)
		time.Sleep(5 * time.Second)
		test.client.SetSymbols(allProducts)
		for range 70 {
			time.Sleep(time.Second)
			require.Len(t, test.getState().quotes, len(test.symbols))
		}
		assert.EqualValues(t, 2, test.client.Status().ConnectCount)
	})
}

func TestConnectionWithoutQuotesReplacesNoWorkingOne(t *testing.T) {
	runForProtocol(t, "kraken", func(t *testing.T, protocol string) {
		test := newVendorTest(t, protocol, 3, configureQuietBooks)
		test.start(t, newProxy(t, test.market.NewHandler(), nil, func(_ context.Context, connectionNumber int32, message []byte) []byte {
			if connectionNumber == 2 && bytes.Contains(message, []byte(`"ticker"`)) {
				return nil
			}
			return message
		}))
		time.Sleep(5 * time.Second)
		test.client.SetSymbols(test.symbols[:2])
		time.Sleep(100 * time.Second)
		assert.NotContains(t, test.getState().withdrawals, test.symbols[0])
		assert.Len(t, test.getState().quotes, 2)
	})
}

func TestUpdateWithAnEarlierTimestampReplacesNoQuote(t *testing.T) {
	for _, protocol := range []string{"kraken", "coinbase"} {
		older := strings.Replace(fmt.Sprintf(quoteFormats[protocol], "100", "101"), "08:00:00", "07:59:50", 1)
		state, err := decodeMessages(t, protocol, fmt.Sprintf(quoteFormats[protocol], "80", "81"), older)
		require.NoError(t, err)
		for _, quote := range state.quotes {
			assert.Equal(t, 80.0, quote.Bid, protocol)
		}
	}
}
