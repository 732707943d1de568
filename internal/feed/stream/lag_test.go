package stream_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/feed/stream"
	"github.com/pico-markets/oracle/internal/market"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

// laggingVendor serves the markets A-USD, whose bid rises by 1 in each updateInterval, and B-USD and C-USD, which are constant.
// Its servers answer pings at once, however far their quotes lag.
type laggingVendor struct {
	protocol       string
	updateInterval time.Duration
	// lags is keyed by connection number, from 1. The first connection ends at closesAt, unless that is zero.
	lags                map[int32]time.Duration
	closesAt, startedAt time.Time
	connectionCount     atomic.Int32
}

func (v *laggingVendor) formatSymbols(bases ...string) (symbols []string) {
	vendor, _ := stream.Describe(v.protocol)
	for _, base := range bases {
		symbols = append(symbols, formatSymbol(vendor, base+"-USD"))
	}
	return symbols
}

func (v *laggingVendor) start(t *testing.T) (*stream.Client, *recorder) {
	v.startedAt = time.Now().Add(-time.Hour)
	config := stream.Config{Protocol: v.protocol, URL: market.GetStreamURL("http://vendor", v.protocol)}
	return startClient(t, config, v, v.formatSymbols("A", "B", "C"))
}

// getBid is also the sequence number of A-USD.
func (v *laggingVendor) getBid(lag time.Duration) int64 {
	return int64((time.Since(v.startedAt) - lag) / v.updateInterval)
}

func (v *laggingVendor) formatQuote(symbol string, bid int64, changedAt time.Time) string {
	return strings.NewReplacer(
		"SYMBOL", symbol, "BID", fmt.Sprint(bid), "ASK", fmt.Sprint(bid+1), "TIME", changedAt.Format(time.RFC3339Nano),
		"ENGINE_MS", fmt.Sprint(changedAt.UnixMilli()), "SENT_MS", fmt.Sprint(time.Now().UnixMilli()),
	).Replace(map[string]string{
		"binance": `{"stream":"x@bookTicker","data":{"u":BID,"s":"SYMBOL","b":"BID","B":"1","a":"ASK","A":"1"}}`,
		"bybit": `{"topic":"orderbook.1.SYMBOL","type":"snapshot","ts":SENT_MS,"cts":ENGINE_MS,` +
			`"data":{"s":"SYMBOL","b":[["BID","1"]],"a":[["ASK","1"]],"u":BID}}`,
		"coinbase": `{"type":"snapshot","product_id":"SYMBOL","bids":[["BID","1"]],"asks":[["ASK","1"]],"time":"TIME"}`,
		"kraken":   `{"channel":"ticker","data":[{"symbol":"SYMBOL","bid":BID,"bid_qty":1,"ask":ASK,"ask_qty":1,"timestamp":"TIME"}]}`,
		"gate": `{"channel":"spot.book_ticker","event":"update","time_ms":SENT_MS,` +
			`"result":{"t":ENGINE_MS,"u":BID,"s":"SYMBOL","b":"BID","B":"1","a":"ASK","A":"1"}}`,
		"htx": `{"ch":"market.SYMBOL.bbo","ts":SENT_MS,` +
			`"tick":{"symbol":"SYMBOL","quoteTime":ENGINE_MS,"seqId":BID,"bid":BID,"bidSize":1,"ask":ASK,"askSize":1}}`,
		"kucoin": `{"type":"message","topic":"/spotMarket/level1:SYMBOL",` +
			`"data":{"bids":["BID","1"],"asks":["ASK","1"],"timestamp":ENGINE_MS}}`,
		"okx": `{"arg":{"channel":"bbo-tbt","instId":"SYMBOL"},` +
			`"data":[{"bids":[["BID","1"]],"asks":[["ASK","1"]],"ts":"ENGINE_MS","seqId":BID}]}`,
	}[v.protocol])
}

func (v *laggingVendor) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.Method == http.MethodPost {
		fmt.Fprint(writer, `{"data":{"token":"a","instanceServers":[{"endpoint":"ws://vendor"}]}}`)
		return
	}
	socket, err := websocket.Accept(writer, request, nil)
	if err != nil {
		return
	}
	defer func() { _ = socket.CloseNow() }()
	ctx, number := request.Context(), v.connectionCount.Add(1)
	sendMessage := func(text string) bool { return socket.Write(ctx, websocket.MessageText, []byte(text)) == nil }
	answers := map[string]string{
		"ping": "pong", `{"op":"ping"}`: `{"op":"pong"}`, `{"method":"ping"}`: `{"method":"pong"}`,
		`{"channels":[{"name":"status"}],"type":"subscribe"}`:      `{"type":"status"}`,
		`{"method":"subscribe","params":{"channel":"instrument"}}`: `{"channel":"instrument"}`,
	}
	if v.protocol == "kucoin" {
		answers[`{"id":"0","type":"ping"}`] = `{"type":"pong"}`
		sendMessage(`{"type":"welcome"}`)
	}
	var isClosed atomic.Bool
	go func() {
		defer isClosed.Store(true)
		for _, message, err := socket.Read(ctx); err == nil; _, message, err = socket.Read(ctx) {
			if answer := answers[string(message)]; answer != "" {
				sendMessage(answer)
			}
		}
	}()

	symbols, sentBid := v.formatSymbols("A", "B", "C"), v.getBid(v.lags[number])
	for tick := 0; !isClosed.Load() && (number > 1 || v.closesAt.IsZero() || time.Now().Before(v.closesAt)); tick++ {
		isRepetition := tick%20 == 0 && v.protocol != "binance"
		if bid := v.getBid(v.lags[number]); bid != sentBid || isRepetition {
			sentBid = bid
			sendMessage(v.formatQuote(symbols[0], bid, v.startedAt.Add(time.Duration(bid)*v.updateInterval)))
		}
		for _, symbol := range symbols[1:] {
			if isRepetition {
				sendMessage(v.formatQuote(symbol, 1, v.startedAt))
			}
		}
		if !ctxtime.Sleep(ctx, 100*time.Millisecond) {
			return
		}
	}
}

func TestRenewalThatReachesALaggingServerKeepsTheCurrentConnection(t *testing.T) {
	for _, timing := range []struct{ updateInterval, lag time.Duration }{
		{200 * time.Millisecond, 2 * time.Second}, {200 * time.Millisecond, 20 * time.Second}, {time.Second, 5 * time.Minute},
		{15 * time.Second, 4 * time.Second},
	} {
		t.Run(fmt.Sprint(timing.updateInterval, " ", timing.lag), func(t *testing.T) {
			runForEachProtocol(t, func(t *testing.T, protocol string) {
				vendor := &laggingVendor{
					protocol: protocol, updateInterval: timing.updateInterval, lags: map[int32]time.Duration{2: timing.lag},
				}
				client, handler := vendor.start(t)
				time.Sleep(20550 * time.Millisecond)
				symbols := vendor.formatSymbols("A", "B", "C", "D")
				client.SetSymbols(symbols)
				for range 100 {
					time.Sleep(time.Second)
					require.GreaterOrEqual(t, handler.getState().quotes[symbols[0]].Bid, float64(vendor.getBid(200*time.Millisecond)))
				}
				assert.Empty(t, handler.getState().withdrawals)
				assert.EqualValues(t, 3, client.Status().ConnectCount)
			})
		})
	}
}

// The first connection ends during the renewal, or before it. Every later server lags, but has passed the last update of the dial.
func TestLaggingServerDeliversNoOlderUpdateAfterTheCurrentOneCloses(t *testing.T) {
	for _, isRenewal := range []bool{true, false} {
		runForEachProtocol(t, func(t *testing.T, protocol string) {
			const lag = 10 * time.Second
			vendor := &laggingVendor{
				protocol: protocol, updateInterval: time.Second, closesAt: time.Now().Add(30 * time.Second),
				lags: map[int32]time.Duration{2: lag, 3: lag, 4: lag, 5: lag},
			}
			client, handler := vendor.start(t)
			symbols := vendor.formatSymbols("A", "B", "C", "D")
			time.Sleep(10 * time.Second)
			if isRenewal {
				client.SetSymbols(symbols)
			}
			var highestBid float64
			for range 600 {
				time.Sleep(100 * time.Millisecond)
				if quote, isQuoted := handler.getState().quotes[symbols[0]]; isQuoted {
					require.GreaterOrEqual(t, quote.Bid, highestBid)
					highestBid = quote.Bid
				}
			}
			assert.Contains(t, handler.getState().quotes, symbols[0])
		})
	}
}

func TestRenewalReplacesALaggingConnection(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, protocol string) {
		vendor := &laggingVendor{protocol: protocol, updateInterval: time.Second, lags: map[int32]time.Duration{1: 20 * time.Second}}
		client, handler := vendor.start(t)
		time.Sleep(10 * time.Second)
		symbols := vendor.formatSymbols("A", "B", "C", "D")
		client.SetSymbols(symbols)
		time.Sleep(4500 * time.Millisecond)
		assert.EqualValues(t, vendor.getBid(0), handler.getState().quotes[symbols[0]].Bid)
	})
}
