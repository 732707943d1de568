package feed

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
)

// Each response has every field that the vendor documents.
var presetResponses = map[string]string{
	"binance": `[{"symbol":"ETHBTC","price":"0.03750000"},{"symbol":"BTCUSDT","price":"104321.57000000"}]`,
	"kraken": `{"error":[],"result":{"BTC/USDT":{"a":["104322.10000","1","1.000"],"b":["104320.00000","2","2.000"],"c":["104321.57000","0.00067643"],
		"v":["4083.67","4412.73"],"p":["104001.1","103950.2"],"t":[34619,38907],"l":["103000.3","102900.3"],"h":["105000.0","105000.0"],"o":"103500.8"}}}`,
	"okx": `{"code":"0","msg":"","data":[{"instType":"SPOT","instId":"BTC-USDT","last":"104321.57","lastSz":"0.1","askPx":"104322.1","askSz":"11",
		"bidPx":"104320","bidSz":"5","open24h":"103500","high24h":"105000","low24h":"102900","volCcy24h":"2222","vol24h":"22","sodUtc0":"103600","sodUtc8":"103700","ts":"1799343382000"}]}`,
}

func TestPresetsReadTheVendorsResponses(t *testing.T) {
	for name, body := range presetResponses {
		compiled, err := (&Config{Sources: []SourceConfig{{Preset: name}}}).compile()
		require.NoError(t, err)
		entries, failure := compiled.sources[0].parseEntries(nil, []byte("\ufeff"+body))
		require.Nil(t, failure, name)
		found, _ := compiled.sources[0].mapping.findRoute("BTC-USDT")
		last := entries[len(entries)-1]
		require.Equal(t, []string{found.symbol, "104321.57"}, []string{last.symbol, last.price.String()}, name)
	}
}

func TestErrorBodiesFailThePoll(t *testing.T) {
	for _, test := range []struct{ preset, body, reason string }{
		{"binance", `{"code":-1121,"msg":"Invalid symbol."}`, "malformed"},
		{"kraken", `{"error":["EGeneral:Too many requests"]}`, "malformed"},
		{"okx", `{"code":"50011","msg":"Too Many Requests","data":[]}`, "malformed"},
		{"binance", `[{"symbol":"BTCUSDT","price":"104321.57"},{"symbol":"ETHUSDT","price":"3`, "malformed"},
		{"binance", ``, "malformed"},
		{"binance", strings.Repeat("[", maxContainerCount+1), "too_large"},
		{"binance", "[" + strings.Repeat(`{"symbol":"A"},`, maxEntryCount+1) + "{}]", "too_large"},
	} {
		format := presets[test.preset].format
		_, failure := format.parseEntries(nil, []byte(test.body))
		require.NotNil(t, failure, "%.80s", test.body)
		require.Equal(t, test.reason, failure.reason, "%.80s", test.body)
	}
}

func TestInvalidPricesAreClassified(t *testing.T) {
	for value, expected := range map[string]State{
		`1.5`: "", `"1.5e-9"`: "", `0`: StateNotPositive, `"0.00000000"`: StateNotPositive, `-3`: StateNotPositive,
		`1e19`: StateOutOfRange, `"1e-19"`: StateOutOfRange, `1e999`: StateOutOfRange,
		`"NaN"`: StateUnparsable, `""`: StateUnparsable, `null`: StateUnparsable, `true`: StateUnparsable, `[1]`: StateUnparsable,
		`"1,000"`: StateUnparsable, `"0x10"`: StateUnparsable,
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
			table, now := quoteTable{maxUnchanged: time.Minute, quotes: map[string]*quote{}}, time.Now()
			table.applyResponse(entries, now)
			table.applyResponse(entries, now.Add(time.Second))
			for _, parsed := range entries {
				require.Equal(t, parsed.dropReason == "", parsed.price >= chain.MinPrice && parsed.price <= chain.MaxPrice)
				current := table.readQuote(parsed.symbol, true)
				require.NotEqual(t, StateLive, current.getState(now.Add(time.Second)), "a repeated response made a quote live")
			}
		}
	})
}
