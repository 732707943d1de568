package stream_test

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/feed/stream"
)

func TestNoShardDialsDuringABan(t *testing.T) {
	var symbols []string
	for index := range 5000 {
		symbols = append(symbols, fmt.Sprint("A", index, "USDT"))
	}
	for _, test := range []struct {
		protocol, retryAfter, cause string
		status                      int
		duration                    time.Duration
	}{
		{"bybit", "", "refuses this region", http.StatusForbidden, 10 * time.Minute},
		{"binance", "172800", "has banned this address", http.StatusTeapot, 48 * time.Hour},
		{"binance", "99999999", "has banned this address", http.StatusTeapot, 72 * time.Hour},
		{"binance", "", "has banned this address", http.StatusTeapot, 2 * time.Minute},
	} {
		synctest.Test(t, func(t *testing.T) {
			var attemptCount atomic.Int64
			config := stream.Config{Protocol: test.protocol, URL: "ws://vendor"}
			client, _ := startClient(t, config, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				attemptCount.Add(1)
				writer.Header().Set("Retry-After", test.retryAfter)
				writer.WriteHeader(test.status)
			}), symbols)
			time.Sleep(test.duration - time.Second)
			// Two shards may dial at once, before either has an answer.
			require.LessOrEqual(t, attemptCount.Load(), int64(2))
			require.Contains(t, client.Status().Error, test.cause)
			countDuringBan := attemptCount.Load()
			time.Sleep(2 * time.Second)
			require.Greater(t, attemptCount.Load(), countDuringBan)
		})
	}
}
