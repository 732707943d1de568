package stream_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/pico-markets/oracle/internal/market"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// This vendor sends a ticker only for a new best price, which is one reading of Kraken's documentation.
func TestKnownKrakenTickerWithoutSizeChangesShowsNoActivity(t *testing.T) {
	runForProtocol(t, "kraken", func(t *testing.T, protocol string) {
		test := newVendorTest(t, protocol, 1, func(config *market.Config) {
			configureQuietBooks(config)
			config.PeggedFraction = 1
		})
		var lastPrices string
		test.start(t, newProxy(t, test.market.NewHandler(), nil, func(_ context.Context, _ int32, message []byte) []byte {
			if gjson.GetBytes(message, "channel").Str != "ticker" {
				return message
			}
			prices := gjson.GetBytes(message, "data.0.[bid,ask]").Raw
			if prices == lastPrices {
				return nil
			}
			lastPrices = prices
			return message
		}))
		time.Sleep(time.Minute)
		require.Contains(t, test.getState().quotes, test.symbols[0])

		var violation error
		if age := time.Since(test.getState().quotes[test.symbols[0]].ReceivedAt); age > 30*time.Second {
			violation = fmt.Errorf("the sizes change every second, and the last quote is %s old", age)
		}
		knownbug.ExpectFailure(t, "SO16b", violation)
	})
}
