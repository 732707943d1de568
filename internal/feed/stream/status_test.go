package stream_test

import (
	"bytes"
	"context"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/pico-markets/oracle/internal/market"
)

// BTC-USD is halted before the client starts, or during an outage. The first statuses of each connection are missing.
func TestMarketIsNotQuotedBeforeItsStatusIsKnown(t *testing.T) {
	for _, protocol := range []string{"coinbase", "kraken"} {
		for _, haltDelay := range []time.Duration{0, 30 * time.Second} {
			runForProtocol(t, protocol, func(t *testing.T, protocol string) {
				test := newVendorTest(t, protocol, 2, func(config *market.Config) {
					configureQuietBooks(config)
					haltAt := time.Now().Add(haltDelay)
					config.Faults = []market.Fault{
						{Kind: market.KindVendorCancelOnly, Start: haltAt, Vendors: []int{0}, Pairs: []string{"BTC-USD"}},
						newOutage(market.ModeError, 20*time.Second, 20*time.Second),
					}
				})
				var lastNumber int32
				test.start(t, newProxy(t, test.market.NewHandler(), func(_ context.Context, number int32, message []byte) []byte {
					if number != lastNumber && regexp.MustCompile(`"status"|"instrument"`).Match(message) {
						lastNumber = number
						return nil
					}
					return message
				}, nil))

				time.Sleep(haltDelay)
				for range 700 {
					time.Sleep(100 * time.Millisecond)
					require.NotContains(t, test.getState().quotes, test.symbols[0])
				}
				test.requireQuotes(t, test.symbols[1])
			})
		}
	}
}

// A snapshot has the time of the book's last change, and a batch of changes the later time at which it was sent.
func TestCoinbaseSnapshotThatPrecedesTheLastBatchWithdrawsNoQuote(t *testing.T) {
	runForProtocol(t, "coinbase", func(t *testing.T, protocol string) {
		test := newVendorTest(t, protocol, 8, configureQuietBooks)
		test.start(t, newProxy(t, test.market.NewHandler(), nil, func(_ context.Context, _ int32, message []byte) []byte {
			if gjson.GetBytes(message, "type").Str != "snapshot" {
				return message
			}
			dated := `{"time":"` + time.Now().Add(-2*time.Second).Format(time.RFC3339Nano) + `",`
			return append([]byte(dated), bytes.Replace(message[1:], []byte(`"time"`), []byte(`"unused"`), 1)...)
		}))
		time.Sleep(10 * time.Second)
		test.client.SetSymbols(test.symbols[1:])
		time.Sleep(10 * time.Second)
		test.requireQuotes(t, test.symbols[1:]...)
		assert.Len(t, test.getState().withdrawals, 1)
		assert.EqualValues(t, 2, test.client.Status().ConnectCount)
	})
}
