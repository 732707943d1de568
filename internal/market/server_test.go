package market

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/market/markettest"
)

func serveRequest(ctx context.Context, handler http.Handler, target string) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	handler.ServeHTTP(recorder, httptest.NewRequestWithContext(ctx, http.MethodGet, target, nil))
	return recorder
}

func TestTruthServesDecimalStringsByPair(t *testing.T) {
	m := newTestMarket(t)
	var prices map[string]string
	response := serveRequest(t.Context(), m.NewHandler(), fmt.Sprintf("/truth?time_ms=%d", testTime.UnixMilli()))
	require.NoError(t, json.Unmarshal(response.Body.Bytes(), &prices))
	assert.Len(t, prices, 400)
	assert.Equal(t, m.TruePrices(testTime)[0].String(), prices["BTC-USD"])
	assert.Equal(t, "1", prices["USDT-USD"])
}

func TestPeggedPairsHaveChangingSizesOnEveryEndpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := DefaultConfig()
		config.PeggedFraction = 1
		m, err := New(config)
		require.NoError(t, err)

		timestampPattern := regexp.MustCompile(`\d{12,}`)
		for path, served := range m.listEndpoints() {
			// Currency vendors list no stablecoin, and Coinbase's listing has only last trades.
			if served.currencies != nil || served.preset == "coinbase" {
				continue
			}
			getBody := func() string {
				time.Sleep(max(tickMs*time.Millisecond, served.snapshotInterval))
				return timestampPattern.ReplaceAllString(serveRequest(t.Context(), m.NewHandler(), "/vendors/0"+path).Body.String(), "")
			}
			first := getBody()
			assert.NotEqual(t, first, getBody(), path)
		}
	})
}

// A monotonic clock that starts an hour behind is what a step of the host's clock by one hour leaves.
func TestVendorsFollowTheMonotonicClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newTestMarket(t)
		m.readClock = newMonotonicClock(time.Now().Add(-time.Hour))
		time.Sleep(time.Minute)
		expectedMs := strconv.FormatInt(time.Now().Add(-time.Hour).UnixMilli(), 10)

		handler := m.NewHandler()
		assert.Contains(t, serveRequest(t.Context(), handler, "/vendors/0/quotes").Body.String(), expectedMs)
		assert.JSONEq(t, serveRequest(t.Context(), handler, "/truth?time_ms="+expectedMs).Body.String(),
			serveRequest(t.Context(), handler, "/truth").Body.String())

		client := &http.Client{Transport: markettest.NewTransport(t, handler)}
		//nolint:bodyclose // Dial takes over the body.
		socket, _, err := websocket.Dial(t.Context(), "ws://market/vendors/0/ws/bybit", &websocket.DialOptions{HTTPClient: client})
		require.NoError(t, err)
		defer func() { _ = socket.CloseNow() }()
		require.NoError(t, socket.Write(t.Context(), websocket.MessageText, []byte(`{"op":"subscribe","args":["orderbook.1.BTCUSD"]}`)))

		// The acknowledgment and the snapshot precede the first update.
		var message []byte
		for range 3 {
			_, message, err = socket.Read(t.Context())
			require.NoError(t, err)
		}
		assert.InDelta(t, time.Now().Add(-time.Hour).UnixMilli(), gjson.GetBytes(message, "ts").Int(), tickMs)
	})
}

func TestInvalidRequestsNameTheParameter(t *testing.T) {
	handler := newTestMarket(t).NewHandler()
	for target, expected := range map[string]struct {
		status  int
		message string
	}{
		"/truth?time_ms=-1":           {http.StatusBadRequest, "time_ms is"},
		"/vendors/10/quotes":          {http.StatusNotFound, "expected 0 to 9"},
		"/vendors/0/quotes?node=five": {http.StatusBadRequest, "node is"},
	} {
		response := serveRequest(t.Context(), handler, target)
		assert.Equal(t, expected.status, response.Code, target)
		assert.Contains(t, response.Body.String(), expected.message)
	}
}

func TestOutageModesAreServedAndCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var faults []Fault
		for vendor, mode := range []string{ModeError, ModeGarbage, ModeHang, ModeHang} {
			faults = append(faults, Fault{Kind: KindVendorOutage, Start: time.Now(), Vendors: []int{vendor}, Mode: mode})
		}
		handler := newTestMarket(t, faults...).NewHandler()
		retryAfterByStatus := map[int]string{}
		invalidJSONCount := 0
		for range 3 {
			response := serveRequest(t.Context(), handler, "/vendors/0/quotes")
			retryAfterByStatus[response.Code] = response.Header().Get("Retry-After")

			var entries []struct{ Price string }
			if json.Unmarshal(serveRequest(t.Context(), handler, "/vendors/1/api/v3/ticker/price").Body.Bytes(), &entries) != nil {
				invalidJSONCount++
			}
			for _, entry := range entries {
				_, err := chain.ParsePrice(entry.Price)
				require.Error(t, err)
			}
		}
		assert.Equal(t, map[int]string{429: "1", 500: "", 503: ""}, retryAfterByStatus)
		assert.Equal(t, 2, invalidJSONCount)

		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		assert.Empty(t, serveRequest(ctx, handler, "/vendors/2/quotes").Body.String())
		assert.Error(t, ctx.Err())

		var statuses []FaultStatus
		require.NoError(t, json.Unmarshal(serveRequest(t.Context(), handler, "/faults").Body.Bytes(), &statuses))
		assert.Equal(t, []FaultStatus{{KindVendorOutage, 3}, {KindVendorOutage, 3}, {KindVendorOutage, 1}, {KindVendorOutage, 0}}, statuses)
	})
}

// BenchmarkVendorResponse includes the loopback client's cost.
func BenchmarkVendorResponse(b *testing.B) {
	server := httptest.NewServer(newTestMarket(b).NewHandler())
	defer server.Close()
	for index, name := range []string{"generic", "binance", "kraken", "okx"} {
		b.Run(name, func(b *testing.B) {
			for node := 0; b.Loop(); node++ {
				response, err := server.Client().Get(fmt.Sprintf("%s/vendors/0%s?node=%d", server.URL, shapes[index].tradePath, node))
				require.NoError(b, err)
				byteCount, err := io.Copy(io.Discard, response.Body)
				require.NoError(b, err)
				response.Body.Close()
				b.ReportMetric(float64(byteCount), "bytes")
			}
		})
	}
}

func BenchmarkTruePrices(b *testing.B) {
	m := newTestMarket(b)
	for at := testTime; b.Loop(); at = at.Add(time.Second) {
		m.computeTruePrices(at)
	}
}
