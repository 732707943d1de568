package feed

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/pico-markets/oracle/internal/feed/liveness"
)

// Each response has every field that the vendor documents.
var presetResponses = map[string]string{
	"binance": `[{"symbol":"ETHBTC","bidPrice":"0.03750000","bidQty":"431.00000000","askPrice":"0.03751000","askQty":"9.00000000"},
		{"symbol":"BTCUSDT","bidPrice":"104320.00000000","bidQty":"2.00000000","askPrice":"104322.10000000","askQty":"1.00000000"}]`,
	"bitstamp": `[{"timestamp":"1799343382","open":"103500","high":"105000","low":"102900","last":"104321.57","volume":"22.5",
		"vwap":"104001","bid":"104320","ask":"104322.1","side":"0","open_24":"103500","percent_change_24":"0.79","pair":"BTC/USDT"}]`,
	"kraken": `{"error":[],"result":{"BTC/USDT":{"a":["104322.10000","1","1.000"],"b":["104320.00000","2","2.000"],
		"c":["104321.57000","0.00067643"],"v":["4083.67","4412.73"],"p":["104001.1","103950.2"],"t":[34619,38907],
		"l":["103000.3","102900.3"],"h":["105000.0","105000.0"],"o":"103500.8"}}}`,
	"okx": `{"code":"0","msg":"","data":[{"instType":"SPOT","instId":"BTC-USDT","last":"104321.57","lastSz":"0.1",
		"askPx":"104322.1","askSz":"11","bidPx":"104320","bidSz":"5","open24h":"103500","high24h":"105000","low24h":"102900",
		"volCcy24h":"2222","vol24h":"22","sodUtc0":"103600","sodUtc8":"103700","ts":"1799343382000"}]}`,
}

func TestPresetsReadTheVendorsResponses(t *testing.T) {
	for name, body := range presetResponses {
		f, err := New(Config{Sources: []SourceConfig{{Preset: name}}}, Options{Period: time.Second})
		require.NoError(t, err)
		entries, failure := f.sources[0].config.parseEntries(nil, []byte("\ufeff"+body))
		require.Nil(t, failure, name)
		found, _ := f.settings.sources[0].mapping.findRoute("BTC-USDT")
		last := entries[len(entries)-1]
		require.Equal(t, []any{found.symbol, 104320.0, 104322.1}, []any{last.symbol, last.Bid, last.Ask}, name)
		require.NotZero(t, last.Sizes, name)
	}
}

func TestErrorBodiesFailThePoll(t *testing.T) {
	for _, test := range []struct{ preset, body, reason string }{
		{"binance", `{"code":-1121,"msg":"Invalid symbol."}`, "vendor_error"},
		{"kraken", `{"error":["EGeneral:Too many requests"]}`, "rate_limited"},
		{"kraken", `{"error":["EService:Unavailable"]}`, "vendor_error"},
		{"", `{"error":["EGeneral:Too many requests"]}`, "rate_limited"},
		{"", `{"code": 429, "message": "You have run out of API credits", "status": "error"}`, "rate_limited"},
		{"", `{"code": 401, "status": "error"}`, "vendor_error"},
		{"okx", `{"code":"50011","msg":"Too Many Requests","data":[]}`, "rate_limited"},
		{"binance", `[{"symbol":"BTCUSDT","price":"104321.57"},{"symbol":"ETHUSDT","price":"3`, "malformed"},
		{"binance", ``, "malformed"},
		{"okx", `"{\"data\":[{"`, "malformed"},
		{"binance", strings.Repeat("[", maxContainerCount+1), "too_large"},
		{"binance", "[" + strings.Repeat(`{"symbol":"A"},`, maxEntryCount+1) + "{}]", "too_large"},
	} {
		format := presets[test.preset].format
		_, failure := format.parseEntries(nil, []byte(test.body))
		require.NotNil(t, failure, "%.80s", test.body)
		require.Equal(t, test.reason, failure.reason, "%.80s", test.body)
	}
}

func TestErrorPathFailsThePollUnlessItIsEmpty(t *testing.T) {
	for value, isError := range map[string]bool{
		`0`: false, `"0"`: false, `null`: false, `[ ]`: false, `false`: false, `1008`: true, `"failed"`: true,
	} {
		format := ResponseFormat{QuotesPath: "data", ErrorPath: "status.error_code"}
		_, failure := format.parseEntries(nil, []byte(`{"code": 200, "status": {"error_code": `+value+`}, "data": {"A": 1}}`))
		require.Equal(t, isError, failure != nil, value)
	}
}

func TestInvalidPricesAreClassified(t *testing.T) {
	for value, expected := range map[string]State{
		`1.5`: liveness.StateNone, `"1.5e-9"`: liveness.StateNone, `0`: liveness.StateNotPositive,
		`"0.00000000"`: liveness.StateNotPositive, `-3`: liveness.StateNotPositive,
		`1e19`: liveness.StateOutOfRange, `"1e-19"`: liveness.StateOutOfRange, `1e999`: liveness.StateOutOfRange,
		`"NaN"`: liveness.StateUnparsable, `""`: liveness.StateUnparsable, `null`: liveness.StateUnparsable,
		`true`: liveness.StateUnparsable, `[1]`: liveness.StateUnparsable,
		`"1,000"`: liveness.StateUnparsable, `"0x10"`: liveness.StateUnparsable,
	} {
		entries, failure := (&ResponseFormat{}).parseEntries(nil, []byte(`{"A":`+value+`}`))
		require.Nil(t, failure, value)
		require.Equal(t, expected, entries[0].dropReason, value)
	}
}

func FuzzParseEntries(f *testing.F) {
	for _, body := range presetResponses {
		f.Add([]byte(body))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		for _, format := range []ResponseFormat{presets["binance"].format, presets["kraken"].format, presets["okx"].format, {}} {
			entries, failure := format.parseEntries(nil, body)
			require.Equal(t, failure != nil, len(entries) == 0)
			require.True(t, failure != nil || json.Valid(bytes.TrimPrefix(body, []byte("\ufeff"))))
			table, now := quoteTable{quotes: map[string]*quote{}}, time.Now()
			table.applyResponse(&response{entries: entries, startedAt: now}, time.Minute)
			table.applyResponse(&response{entries: entries, startedAt: now.Add(time.Second)}, time.Minute)
			for _, parsed := range entries {
				require.True(t, parsed.dropReason != liveness.StateNone || min(parsed.Bid, parsed.Ask) >= minValue &&
					max(parsed.Bid, parsed.Ask) <= maxValue)
			}
			reader := table.NewReader(liveness.Timing{Now: toInstant(now)})
			require.Equal(t, liveness.StateUnchanged, reader.SourceState(), "a repeated response counted as a change")
		}
	})
}

func FuzzScanAgreesWithGJSON(f *testing.F) {
	for _, text := range []string{
		` {"a" : [1, -0.5e+3, true, false, null, "\u00e9\n"], "b": {}} `, `[]`, ``, `[1,]`,
		`[,1]`, `[1 2]`, `{"a" 1}`, `{a:1}`, `{"a":}`, `{"a":1,}`,
		`[01]`, `[1.]`, `[-]`, `[1e]`, `[tru]`, `["\x"]`, "[\"\n\"]", `["a`, `[1}`, `[1]]`, "[1\x00]",
	} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		require.Equal(t, gjson.Valid(text), measureDocument(text, measureValue) != 0)
	})
}

func FuzzSelectorAgreesWithGJSON(f *testing.F) {
	texts := []string{`{"a":1,"b":["x","y"],"c":{"d":2}}`, `{"a":"","b":7,"c":{"e":2}}`, `{"a":1,"b":["x","y"]}`, `{"a": 1}`, `{"a":1}`,
		`{"a":01}`, `{"a":}`, `{"a":1,}`, `{}`, `{"b":[1],"a":"\u0041","a":2}`, `[1,[2,3]]`, `5`, `{"":1}`,
		`{"b":1,"a":["x","y"],"c":{"d":2}}`, `{"aa":1}`, `{"a":12}`, `{"a":"1,\"b\":[2]"}`, `{"a":{"a":1,"b":[2]}}`, `{"\u0061":3}`}
	for _, previous := range texts {
		for _, text := range texts {
			f.Add(previous, text)
		}
	}
	paths := []string{"a", "b.0", "b.1", "c.d", "0", "1.1", "b.#", "c.*", "missing"}
	f.Fuzz(func(t *testing.T, previous, text string) {
		s := newSelector(paths)
		s.selectFields(previous)
		text = strings.Trim(text, " \t\r\n")
		if !gjson.Valid(text) {
			require.Equal(t, measureValue(text), s.selectFields(text))
			return
		}
		require.Equal(t, len(text), s.selectFields(text))
		for _, selected := range s.fields {
			// gjson.Get skips to the first bracket, even within a string.
			if text[0] != '"' {
				require.Equal(t, gjson.Get(text, selected.path).Raw, selected.value, selected.path)
			}
		}
	})
}
