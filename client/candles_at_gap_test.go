package client_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/client"
)

// The second candle has rounds 6 to 10, and round 11 proves its end. The node refuses each range that includes round 12.
func TestCandleBeforeAnUnreadableRoundIsComplete(t *testing.T) {
	t.Parallel()
	const roundCount, unreadableRound = 22, 12
	network := newNetwork(0)
	for range roundCount {
		network.AddRound(newConstantPrices(mustParsePrice(t, "5")))
	}
	nodeURL := startDishonestNode(t, network, "/v1/rounds", func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		if from := parseParameter(r, "from"); from > 0 && from <= unreadableRound && unreadableRound < from+parseParameter(r, "limit") {
			http.Error(w, `{"error":{"code":"unavailable"}}`, http.StatusServiceUnavailable)
		} else {
			honest.ServeHTTP(w, r)
		}
	})
	query := client.CandleQuery{Pair: "BTC-USD", From: getTime(1000), To: getTime(21_000), Interval: 5 * time.Second}
	candles, err := collectRows(newClient(t, network, client.Options{RequestTimeout: time.Minute}, nodeURL).ReadCandles(t.Context(), query))
	require.NoError(t, err)
	require.Len(t, candles, 4)
	require.Equal(t, []bool{true, true, false, true},
		[]bool{candles[0].IsComplete, candles[1].IsComplete, candles[2].IsComplete, candles[3].IsComplete})
}
