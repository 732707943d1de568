package feed

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestUnitPrefixAppliesToTheCurrencyThatFollowsIt(t *testing.T) {
	const (
		joined    = "symbol_format = '{BASE}{QUOTE}'\n"
		perDollar = "symbol_format = '{QUOTE}'\nimplied_currency = 'USD'\n"
	)
	for keys, expected := range map[string]float64{
		"symbols.SATS-USDT = {symbol = '1000SATSUSDT', market = 'SATS-USDT'}":                      1000,
		"symbols.SATS-USDT = {symbol = 'usdt_1000sats', market = 'SATS-USDT'}":                     1000,
		"symbols.SATS-USDT = {symbol = '1000SATSUSDT', market = 'SATS-USDT', unit_multiplier = 1}": 1,
		"symbols.USDT-SATS = {symbol = '1000SATSUSDT', market = 'SATS-USDT', invert = true}":       1000,
		"symbols.ETH-USD = {symbol = '1027', market = 'ETH-USD'}":                                  1,
		"symbols.XAU-USD = {symbol = 'gold', market = 'XAU-USD'}":                                  1,
		"symbols.BTC-USD = {symbol = 'tBTCUSD', market = 'BTC-USD'}":                               1,
		"symbols.BTC-USDT = {symbol = 'B-BTC_USDT', market = 'BTC-USDT'}":                          1,
		"symbols.EUR-USD = {symbol = 'EURUSDm', market = 'EUR-USD'}":                               1,
		"symbols.MKR-USD = {symbol = '0xe6a1bc', market = 'MKR-USD'}":                              1,
		"symbol_format = '{QUOTE}-{BASE}'\nsymbols.BTC-KRW = {symbol = '1000KRW-BTC'}":             0.001,

		joined + "symbols.BABYDOGE-USDT = {symbol = '1MBABYDOGEUSDT'}": 1e6,
		joined + "symbols.M-USDT = {symbol = '1MMUSDT'}":               1e6,
		joined + "symbols.1000SATS-USDT = {}":                          1,
		joined + "symbols.1INCH-USDT = {symbol = '1001INCHUSDT'}":      100,
		joined + "symbols.0G-USDT = {symbol = '10000GUSDT'}":           1000,
		joined + "symbols.NAS100-USD = {}":                             1,
		perDollar + "symbols.USD-JPY = {symbol = '100JPY'}":            0.01,
	} {
		f, err := New(ParseConfig(t, FormatSources("a\n"+keys)), Options{Period: time.Second})
		require.NoError(t, err, keys)
		routes := f.settings.sources[0].mapping.explicitRoutes
		require.Len(t, routes, 1)
		for _, found := range routes {
			assert.Equal(t, expected, found.unitMultiplier, keys)
		}
	}
}

func TestSymbolWithAnAmbiguousUnitIsRefused(t *testing.T) {
	for _, symbol := range []string{
		"SHIB1000USDT", "1000SHB-USDT", "kSHIB", "SPOT_kSHIB_USDT", "10SHIB-USDT", "1KSHIBUSDT",
		"10KSHIBUSDT", "10MSHIBUSDT", "1BSHIBUSDT", "MSHIBUSDT", "SHIB10K-USDT", "1B_SHIB_USDT", "500SHIBUSDT", "1e6SHIB", "MMSHIB",
	} {
		keys := "a\nsymbols.SHIB-USDT = {market = 'SHIB-USDT', symbol = '" + symbol + "'"
		config := ParseConfig(t, FormatSources(keys+"}"))
		assert.ErrorContains(t, config.Validate(), "set unit_multiplier", symbol)
		config = ParseConfig(t, FormatSources(keys+", unit_multiplier = 1000}"))
		assert.NoError(t, config.Validate(), symbol)
	}
}

func TestSymbolThatSpellsTwoMarketsPricesOnlyAStatedOne(t *testing.T) {
	for keys, expected := range map[string]float64{"": 0, "symbols.AR-BUSD = {}": 25} {
		synctest.Test(t, func(t *testing.T) {
			config := ParseConfig(t, FormatSources("a\nsymbol_format = '{BASE}{QUOTE}'\n"+keys))
			f := StartMockFeed(t, time.Second, config, MockVendors{"a": serveMoving(map[string]float64{"ARBUSD": 25})})
			prices := SampleNextRound(f, "ARB-USD", "AR-BUSD")
			requirePrice(t, 0, prices[0])
			requirePrice(t, expected, prices[1])
			require.Contains(t, listMappingWarnings(f)[0], `"ARBUSD" spells AR-BUSD and ARB-USD`)
		})
	}
}

func TestUnitMultiplierDividesTheQuote(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := StartMockFeed(t, time.Second, ParseConfig(t, FormatSources(`a
			symbol_format = "{BASE}{QUOTE}"
			symbols.SATS-USDT = { symbol = "1000satsUSDT" }
			symbols.PEPE-USDT = { symbol = "1000PEPEUSDT", market = "PEPE-USDT" }
			symbols.BABY-USDT = { symbol = "1MBABYUSDT" }
			symbols.USD-JPY = { symbol = "yen", market = "JPY-USD", invert = true, unit_multiplier = 100 }`)),
			MockVendors{
				"a": serveMoving(map[string]float64{
					"1000SATSUSDT": 0.2, "1000PEPEUSDT": 0.01, "1MBABYUSDT": 3, "yen": 0.625, "1INCHUSDT": 0.4,
				}),
			})
		prices := SampleNextRound(f, "SATS-USDT", "PEPE-USDT", "BABY-USDT", "USD-JPY", "1INCH-USDT")
		for index, expected := range []float64{2e-4, 1e-5, 3e-6, 160, 0.4} {
			requirePrice(t, expected, prices[index])
		}
	})
}
