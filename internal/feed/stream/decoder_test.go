package stream_test

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/feed/stream"
)

var (
	receiptTime = time.UnixMilli(1_800_000_000_500)
	vendorTime  = time.UnixMilli(1_800_000_000_123)
	allSymbols  = []string{"BTCUSDT", "BTC-USDT", "BTC/USDT", "BTC_USDT", "btcusdt"}
)

// quoteFormats take a bid and an ask. They have every field that the vendors document, unlike the simulator's messages.
var quoteFormats = map[string]string{
	"binance": `{"stream":"btcusdt@bookTicker","data":{"u":7,"s":"BTCUSDT","b":"%s","B":"2.0","a":"%s","A":"3.0"}}`,
	"bybit": `{"topic":"orderbook.1.BTCUSDT","type":"snapshot","ts":1800000000126,` +
		`"data":{"s":"BTCUSDT","b":[["%s","2"]],"a":[["%s","3"]],"u":7,"seq":99},"cts":1800000000123}`,
	"coinbase": `{"type":"snapshot","product_id":"BTC-USDT","bids":[["%s","2"]],"asks":[["%s","3"]],"time":"2027-01-15T08:00:00.123Z"}`,
	"gate": `{"time":1800000000,"time_ms":1800000000423,"channel":"spot.book_ticker","event":"update",` +
		`"result":{"t":1800000000123,"u":7,"s":"BTC_USDT","b":"%s","B":"2","a":"%s","A":"3"}}`,
	"htx": `{"ch":"market.btcusdt.bbo","ts":1800000000423,` +
		`"tick":{"seqId":"7","bid":%s,"bidSize":2,"ask":%s,"askSize":3,"quoteTime":"1800000000123","symbol":"btcusdt"}}`,
	"kucoin": `{"topic":"/spotMarket/level1:BTC-USDT","type":"message","subject":"level1",` +
		`"data":{"bids":["%s","2"],"asks":["%s","3"],"timestamp":1800000000123}}`,
	"kraken": `{"channel":"ticker","type":"update","data":[{"symbol":"BTC/USDT","bid":%s,"bid_qty":2.0,"ask":%s,"ask_qty":3.0,"last":90,` +
		`"volume":1.5,"vwap":91,"low":80,"high":110,"change":-1.2,"change_pct":-0.1,"timestamp":"2027-01-15T08:00:00.123000Z"}]}`,
	"okx": `{"arg":{"channel":"bbo-tbt","instId":"BTC-USDT"},"data":[{"bids":[["%s","2","0","4"]],"asks":[["%s","3","0",` +
		`"5"]],"ts":"1800000000123","seqId":7}]}`,
}

func decodeMessages(t *testing.T, protocol string, messages ...string) (recordedState, error) {
	handler := newRecorder()
	decoder, err := stream.NewDecoder(protocol, allSymbols, handler)
	require.NoError(t, err)
	for _, message := range messages {
		if err = decoder.Decode([]byte(message), receiptTime); err != nil {
			break
		}
	}
	return handler.getState(), err
}

func TestEachProtocolDecodesItsQuote(t *testing.T) {
	require.Len(t, quoteFormats, len(stream.Protocols()))
	for protocol, format := range quoteFormats {
		vendor, _ := stream.Describe(protocol)
		state, err := decodeMessages(t, protocol, fmt.Sprintf(format, "100.5", "100.75"))
		require.NoError(t, err, protocol)
		quote := state.quotes[formatSymbol(vendor, "BTC-USDT")]
		assert.Equal(t, []float64{100.5, 2, 100.75, 3}, []float64{quote.Bid, quote.BidSize, quote.Ask, quote.AskSize}, protocol)
		assert.Equal(t, vendor.HasTimestamps, quote.Timestamp.Equal(vendorTime), protocol)
		assert.Equal(t, receiptTime, quote.ReceivedAt)
	}
}

func TestInvalidPriceNeverLeavesTheOldQuoteStanding(t *testing.T) {
	for protocol, format := range quoteFormats {
		for _, bid := range []string{"0", "-1", "101", "1e999", "1e-40", "NaN", "null", "", "12,5"} {
			state, err := decodeMessages(t, protocol, fmt.Sprintf(format, "99", "100"), fmt.Sprintf(format, bid, "100"))
			assert.True(t, err != nil || len(state.quotes) == 0, "%s with bid %q", protocol, bid)
		}
	}
}

func TestMalformedMessageIsAnErrorThatQuotesNothing(t *testing.T) {
	for protocol, format := range quoteFormats {
		valid := fmt.Sprintf(format, "98765", "98766")
		nested := `{"a":` + strings.Repeat("[", 1<<20)
		for _, message := range []string{"", "<html>98765", valid[:len(valid)-1], valid + "}", "[98765]", nested} {
			state, err := decodeMessages(t, protocol, message)
			require.Error(t, err, "%s: %.40s", protocol, message)
			assert.NotContains(t, err.Error(), "98765")
			assert.Empty(t, state.quotes)
		}
	}
}

func TestUnknownMessagesAndSymbolsAreIgnored(t *testing.T) {
	for protocol, format := range quoteFormats {
		state, err := decodeMessages(
			t,
			protocol,
			`{"announcement":{"text":"new"}}`,
			strings.NewReplacer("BTC", "ETH", "btc", "eth").Replace(fmt.Sprintf(format, "1", "2")),
		)
		require.NoError(t, err, protocol)
		assert.Empty(t, state.quotes, protocol)
	}
}

func TestRejectionWithdrawsTheNamedSymbol(t *testing.T) {
	for _, rejection := range []struct{ protocol, symbol, message string }{
		{"bybit", "BTCUSDT", `{"success":false,"ret_msg":"Invalid symbol :[orderbook.1.BTCUSDT]","op":"subscribe"}`},
		{"bybit", "BTCUSDT", `{"success":false,"ret_msg":"error:handler not found,topic:orderbook.1.BTCUSDT","op":"subscribe"}`},
		{"coinbase", "BTC-USDT", `{"type":"error","message":"Failed to subscribe","reason":"BTC-USDT is delisted"}`},
		{"kraken", "BTC/USDT", `{"error":"Currency pair not supported","method":"subscribe","success":false,"symbol":"BTC/USDT"}`},
		{"okx", "BTC-USDT", `{"event":"error","code":"60018","msg":"Wrong URL or channel:bbo-tbt,instId:BTC-USDT doesn't exist."}`},
	} {
		state, err := decodeMessages(t, rejection.protocol, rejection.message)
		require.NoError(t, err)
		assert.Equal(t, map[string]stream.Reason{rejection.symbol: stream.ReasonRejected}, state.withdrawals)
	}
}

func TestVendorErrorEndsTheConnection(t *testing.T) {
	for _, failure := range [][2]string{
		{"binance", `{"code":2,"msg":"Invalid request: too many parameters"}`},
		{"binance", `{"error":{"code":2,"msg":"Invalid request"},"id":1}`},
		{"kraken", `{"channel":"status","type":"update","data":[{"system":"cancel_only"}]}`},
		{"okx", `{"event":"error","code":"60014","msg":"Requests too frequent."}`},
	} {
		_, err := decodeMessages(t, failure[0], failure[1])
		assert.Error(t, err, failure[1])
	}
}

func TestMalformedUpdateWithdrawsOnlyItsSymbol(t *testing.T) {
	for _, test := range []struct{ protocol, symbol, message string }{
		{"binance", "BTCUSDT", `{"stream":"btcusdt@bookTicker","data":{"u":"8","s":"BTCUSDT"}}`},
		{"bybit", "BTCUSDT", `{"topic":"orderbook.1.BTCUSDT","type":"delta","ts":1,"data":{"s":"BTCUSDT","b":[["1",` +
			`"2"]],"a":[["3","4"]],"u":8}}`},
		{"coinbase", "BTC-USDT", formatChanges(`["hold","1","1"]`)},
		{"coinbase", "BTC-USDT", `{"type":"snapshot","product_id":"BTC-USDT","bids":[["1","1"],["0.-25","1"]],"asks":[["2","1"]]}`},
		{"kraken", "BTC/USDT", `{"channel":"ticker","data":[{"symbol":"BTC/USDT","timestamp":"yesterday"}]}`},
		{"okx", "BTC-USDT", `{"arg":{"channel":"bbo-tbt","instId":"BTC-USDT"},"data":[{"bids":{}}]}`},
	} {
		state, err := decodeMessages(t, test.protocol, fmt.Sprintf(quoteFormats[test.protocol], "1", "2"), test.message)
		require.NoError(t, err, test.message)
		assert.Empty(t, state.quotes, test.message)
		assert.Equal(t, map[string]stream.Reason{test.symbol: stream.ReasonMalformed}, state.withdrawals)
	}
}

func TestMarketThatMatchesNoOrdersHasNoQuoteUntilItResumes(t *testing.T) {
	const (
		kraken   = `{"channel":"instrument","type":"update","data":{"assets":[],"pairs":[{"symbol":"BTC/USDT","status":%s}]}}`
		coinbase = `{"type":"status","products":[{"id":"BTC-USDT","status_message":null,"status":%s}],"currencies":[]}`
	)
	for _, test := range []struct {
		protocol, format, trading string
		halted                    []string
	}{
		{"kraken", kraken, `"limit_only"`, []string{`"cancel_only"`, `"post_only"`, `"maintenance"`, `"delisted"`}},
		{"coinbase", coinbase, `"online","limit_only":true`, []string{
			`"offline"`, `"online","cancel_only":true`, `"online","post_only":true`, `"online","auction_mode":true`,
		}},
	} {
		quote := fmt.Sprintf(quoteFormats[test.protocol], "1", "2")
		for _, status := range test.halted {
			halt := fmt.Sprintf(test.format, status)
			state, err := decodeMessages(t, test.protocol, quote, halt, quote)
			require.NoError(t, err)
			assert.Empty(t, state.quotes, halt)

			state, err = decodeMessages(t, test.protocol, halt, quote, fmt.Sprintf(test.format, test.trading))
			require.NoError(t, err)
			assert.Len(t, state.quotes, 1, halt)
		}
	}
}

func TestOlderUpdateIsDroppedAndARestartIsAccepted(t *testing.T) {
	formatUpdate := func(sequence, timestampMs, bid int) string {
		return fmt.Sprintf(
			`{"topic":"orderbook.1.BTCUSDT","type":"snapshot","ts":%d,"data":{"s":"BTCUSDT","b":[["%d","1"]],"a":[["99","1"]],"u":%d}}`,
			timestampMs,
			bid,
			sequence,
		)
	}
	current := formatUpdate(50, 2000, 10)
	older := formatUpdate(49, 1000, 11)
	for expectedBid, messages := range map[float64][]string{
		10: {current, older, older},
		0:  {current, older, older, older},
		12: {current, formatUpdate(1, 3000, 12)},
	} {
		state, err := decodeMessages(t, "bybit", messages...)
		require.NoError(t, err)
		assert.Equal(t, expectedBid, state.quotes["BTCUSDT"].Bid)
	}
}

func formatChanges(changes string) string {
	return `{"type":"l2update","product_id":"BTC-USDT","time":"2027-01-15T08:00:01Z","changes":[` + changes + `]}`
}

func TestCoinbaseBookFollowsItsChanges(t *testing.T) {
	messages := []string{
		formatChanges(`["buy","500","1"]`),
		`{"type":"snapshot","product_id":"BTC-USDT","bids":[["99","1"],["98","2"]],"asks":[["101","3"],["102","4"]]}`,
	}
	for _, step := range []struct {
		changes  string
		expected []float64
	}{
		{`["buy","97.0","5"]`, []float64{99, 1, 101, 3}},
		{`["buy","99.00","0"],["sell","100","6"]`, []float64{98, 2, 100, 6}},
		{`["buy","98","0.0"],["sell","100","7"],["sell","77","0"]`, []float64{97, 5, 100, 7}},
		{`["buy","96","0.-25"]`, []float64{97, 5, 100, 7}},
		{`["buy","97","0"]`, []float64{0, 0, 0, 0}},
		{`["buy","96","8"]`, []float64{96, 8, 100, 7}},
		{`["buy","100.5","1"]`, []float64{0, 0, 0, 0}},
	} {
		messages = append(messages, formatChanges(step.changes))
		state, err := decodeMessages(t, "coinbase", messages...)
		require.NoError(t, err)
		quote := state.quotes["BTC-USDT"]
		assert.Equal(t, step.expected, []float64{quote.Bid, quote.BidSize, quote.Ask, quote.AskSize}, step.changes)
	}
}

func TestCoinbaseMessageThatShiftsAWholeBookRepeatedlyIsRefused(t *testing.T) {
	var bids strings.Builder
	for price := 10; price < 50_000; price++ {
		fmt.Fprintf(&bids, `,["%d","1"]`, price)
	}
	_, err := decodeMessages(t, "coinbase", `{"type":"snapshot","product_id":"BTC-USDT","bids":[`+bids.String()[1:]+`],"asks":[]}`,
		formatChanges(strings.Repeat(`["buy","1","1"],["buy","1","0"],`, 5000)+`["buy","1","0"]`))
	assert.ErrorContains(t, err, "update budget")
}

func FuzzDecodeDeliversOnlyValidQuotes(f *testing.F) {
	for protocol, format := range quoteFormats {
		f.Add(protocol, fmt.Sprintf(format, "1", "2"), formatChanges(`["buy","1.5","1"]`))
	}
	f.Fuzz(func(t *testing.T, protocol, first, second string) {
		if _, isKnown := stream.Describe(protocol); !isKnown {
			t.Skip()
		}
		state, _ := decodeMessages(t, protocol, first, second)
		for _, quote := range state.quotes {
			require.True(t, 0 < quote.Bid && quote.Bid <= quote.Ask && !math.IsInf(quote.Ask, 0), "%+v", quote)
		}
	})
}

func BenchmarkDecode(b *testing.B) {
	for _, protocol := range stream.Protocols() {
		b.Run(protocol, func(b *testing.B) {
			decoder, err := stream.NewDecoder(protocol, allSymbols, newRecorder())
			require.NoError(b, err)
			message := fmt.Appendf(nil, quoteFormats[protocol], "61837.63000000", "61837.64000000")
			b.ReportAllocs()
			for b.Loop() {
				if err := decoder.Decode(message, receiptTime); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
