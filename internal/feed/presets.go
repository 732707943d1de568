package feed

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

const defaultSymbolFormat = "{BASE}-{QUOTE}"

type preset struct {
	url         string
	minInterval time.Duration
	format      ResponseFormat
}

// presets read the last trade price from each exchange's bulk ticker.
var presets = map[string]preset{
	"binance": {
		url:         "https://api.binance.com/api/v3/ticker/price",
		minInterval: 100 * time.Millisecond,
		format:      ResponseFormat{SymbolPath: "symbol", PricePath: "price", SymbolFormat: "{BASE}{QUOTE}"},
	},
	"kraken": {
		// assetVersion=1 selects keys such as BTC/USD instead of the irregular XXBTZUSD.
		url:         "https://api.kraken.com/0/public/Ticker?assetVersion=1",
		minInterval: time.Second,
		format:      ResponseFormat{QuotesPath: "result", PricePath: "c.0", SymbolFormat: "{BASE}/{QUOTE}"},
	},
	"okx": {
		url:         "https://www.okx.com/api/v5/market/tickers?instType=SPOT",
		minInterval: 100 * time.Millisecond,
		format:      ResponseFormat{QuotesPath: "data", SymbolPath: "instId", PricePath: "last", TimestampPath: "ts"},
	},
}

func (c *SourceConfig) applyDefaults() error {
	defaults, isKnown := presets[c.Preset]
	if c.Preset != "" && !isKnown {
		return fmt.Errorf("preset is %.50q, expected one of %v", c.Preset, slices.Sorted(maps.Keys(presets)))
	}
	c.Name = cmp.Or(c.Name, c.Preset)
	c.URL = cmp.Or(c.URL, defaults.url)
	c.Timeout.Duration = cmp.Or(c.Timeout.Duration, defaultTimeout)
	c.MinInterval.Duration = cmp.Or(c.MinInterval.Duration, defaults.minInterval)
	c.MaxResponseBytes = cmp.Or(c.MaxResponseBytes, defaultMaxResponseBytes)
	c.QuotesPath = cmp.Or(c.QuotesPath, defaults.format.QuotesPath)
	c.SymbolPath = cmp.Or(c.SymbolPath, defaults.format.SymbolPath)
	c.PricePath = cmp.Or(c.PricePath, defaults.format.PricePath)
	c.TimestampPath = cmp.Or(c.TimestampPath, defaults.format.TimestampPath)
	c.SymbolFormat = cmp.Or(c.SymbolFormat, defaults.format.SymbolFormat, defaultSymbolFormat)
	return nil
}
