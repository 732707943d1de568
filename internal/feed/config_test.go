package feed

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestValidateNamesTheInvalidKey(t *testing.T) {
	const binance = "[[feed.sources]]\npreset = 'binance'\n"
	for _, test := range []struct{ text, expected string }{
		{"[feed]\nmin_sources = 2\n" + binance, "feed.min_sources is 2, but 1 sources"},
		{"[feed]\nmax_unchanged = '-1s'", "feed.max_unchanged is -1s"},
		{"[feed]\nmax_disagreement_bps = nan", "feed.max_disagreement_bps is NaN"},
		{"[feed]\npegged_pairs = ['USDT']", `feed.pegged_pairs[0]: pair "USDT"`},
		{"[[feed.sources]]\npreset = 'binanse'", `feed.sources[0]: preset is "binanse", expected one of [binance bitstamp gate htx kraken`},
		{"[[feed.sources]]\nurl = 'http://127.0.0.1'", `name is ""`},
		{"[[feed.sources]]\nname = 'a'", "url is not"},
		{binance + binance, `feed.sources[1]: name "binance" is a duplicate`},
		{binance + binance + "name = 'again'", `feed.sources[1]: url and price_path equal those of "binance"`},
		{binance + "timeout = '-1s'", "timeout is -1s"},
		{binance + "url = 'https://user:pw@127.0.0.1'", "url contains credentials"},
		{binance + "symbol_format = '{BASE}'", `symbol_format is "{BASE}"`},
		{binance + "symbol_format = '{Base}{QUOTE}'", `symbol_format is "{Base}{QUOTE}"`},
		{binance + "api_key_env = 'KEY'", "exactly one of api_key_header and api_key_query"},
		{binance + "api_key_header = 'X-Key'", "need api_key_file or api_key_env"},
		{binance + "convert_via = 'USDT-USD'\npairs = ['BTC-USD']", "convert_via USDT-USD has 0 sources without a conversion"},
		{binance + "api_key_env = 'KEY'\napi_key_query = 'key'\nurl = 'http://vendor.invalid'", "unencrypted"},
		{binance + "bid_path = 'b'", "only one of bid_path and ask_path"},
		{binance + "max_age = '-1s'", "max_age is -1s"},
		{binance + "schedule = 'fx'", `schedule is "fx", expected one of []`},
		{binance + "implied_currency = 'USD'", "has both currencies"},
		{binance + "symbols.A-B = {unit_multiplier = -1}", "unit_multiplier is -1"},
		{"[feed.pairs.BTC-USD]\nmin_sources = -1", `feed.pairs."BTC-USD": min_sources is -1`},
		{"[[feed.sources]]\nstream = 'binanse'", `stream is "binanse", expected one of [binance bybit`},
		{"[[feed.sources]]\nstream = 'okx'\nprice_path = 'p'", "stream is set, which excludes"},
		{"[[feed.sources]]\nstream = 'okx'\nurl = 'http://127.0.0.1'", "url is not of the form ws://"},

		{binance + "symbols.BTC-USD = {symbol = 'BTCUSDT'}", `currency mismatch: symbol is "BTCUSDT", but BTC-USD needs "BTCUSD"`},
		{
			binance + "symbols.BTC-USD = {symbol = 'x', market = 'BTC-USDT'}",
			"currency mismatch: market is BTC-USDT, but BTC-USD needs BTC-USD",
		},
		{binance + "symbols.USD-JPY = {market = 'JPY-USD'}", "currency mismatch: market is JPY-USD"},
		{binance + "symbols.BTC-USD = {symbol = 'BTCUSD', invert = true}", "currency mismatch"},
		{binance + "symbols.BTC-USD = {symbol = 'BTCUSDT', convert_via = 'USDC-USD'}", "currency mismatch"},
		{binance + "symbols.BTC-USD = {symbol = 'BTCUSDT', convert_via = 'USDT-EUR'}", "currency mismatch: convert_via USDT-EUR"},
		{binance + "symbols.BTC-USD = {convert_via = 'BTC-USD'}", "currency mismatch"},
		{binance + "symbols.BTC-USD = {}\nsymbols.btc-usd = {}", "BTC-USD is already in symbols"},
		{binance + "symbols.A-C = {convert_via = 'B-C'}\nsymbols.B-C = {convert_via = 'A-C'}", "convert_via A-C has 0 sources"},
	} {
		config := ParseConfig(t, test.text)
		require.ErrorContains(t, config.Validate(), test.expected, test.text)
	}
}

func TestDocumentedExamplesAreValid(t *testing.T) {
	manual, err := os.ReadFile("../../docs/guides/sources.md")
	require.NoError(t, err)
	examples := regexp.MustCompile("(?s)```toml\n(\\[+feed.*?)```").FindAllStringSubmatch(string(manual), -1)
	require.NotEmpty(t, examples)
	for _, example := range examples {
		config := ParseConfig(t, example[1])
		require.NoError(t, config.Validate(), example[1])
	}
	config := ParseConfig(t, examples[0][1])
	config.PolicyFile = filepath.Join(t.TempDir(), "policy.toml")
	policy := regexp.MustCompile("(?s)```toml\n(version.*?)```").FindSubmatch(manual)[1]
	require.NoError(t, os.WriteFile(config.PolicyFile, policy, 0o600))
	_, err = New(config, Options{Period: time.Second})
	require.NoError(t, err)
}
