package feed

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/pico-markets/oracle/internal/feed/stream"
)

const defaultSymbolFormat = "{BASE}-{QUOTE}"

type preset struct {
	url string
	// query is added to the URL, also to one that the operator has set.
	query       map[string]string
	minInterval time.Duration
	format      ResponseFormat
}

// presets read each exchange's bulk ticker. PricePath serves a URL that returns only last trades.
var presets = map[string]preset{
	"binance": {
		url: "https://api.binance.com/api/v3/ticker/bookTicker",
		// Without the filter, Binance lists a halted market at its last price indefinitely.
		query:       map[string]string{"symbolStatus": "TRADING"},
		minInterval: 100 * time.Millisecond,
		format: ResponseFormat{
			SymbolPath: "symbol", PricePath: "price", BidPath: "bidPrice", AskPath: "askPrice", ActivityPaths: []string{"bidQty", "askQty"},
			SymbolFormat: "{BASE}{QUOTE}",
		},
	},
	"bitstamp": {
		url:         "https://www.bitstamp.net/api/v2/ticker/",
		minInterval: time.Second,
		// The ticker has no sizes, so the volume of 24 hours shows activity.
		format: ResponseFormat{
			SymbolPath: "pair", PricePath: "last", BidPath: "bid", AskPath: "ask", ActivityPaths: []string{"volume"},
			TimestampPath: "timestamp", SymbolFormat: "{BASE}/{QUOTE}",
		},
	},
	"kraken": {
		url: "https://api.kraken.com/0/public/Ticker",
		// assetVersion=1 selects keys such as BTC/USD instead of the irregular XXBTZUSD.
		query:       map[string]string{"assetVersion": "1"},
		minInterval: time.Second,
		format: ResponseFormat{
			QuotesPath: "result", PricePath: "c.0", BidPath: "b.0", AskPath: "a.0", ActivityPaths: []string{"b.2", "a.2"},
			SymbolFormat: "{BASE}/{QUOTE}",
		},
	},
	"okx": {
		url:         "https://www.okx.com/api/v5/market/tickers?instType=SPOT",
		minInterval: 100 * time.Millisecond,
		format: ResponseFormat{
			QuotesPath: "data", SymbolPath: "instId", PricePath: "last", BidPath: "bidPx", AskPath: "askPx",
			ActivityPaths: []string{"bidSz", "askSz"},
			TimestampPath: "ts",
		},
	},
}

func (c *SourceConfig) applyDefaults() error {
	if c.Stream != "" {
		return c.applyStreamDefaults()
	}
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
	if c.PricePath+c.BidPath+c.AskPath == "" {
		c.PricePath = defaults.format.PricePath
		c.BidPath = defaults.format.BidPath
		c.AskPath = defaults.format.AskPath
	}
	// Changing sizes do not show that a last trade is current.
	if c.ActivityPaths == nil && c.BidPath != "" {
		c.ActivityPaths = defaults.format.ActivityPaths
	}
	if c.ResponseTimestampPath == "" && c.TimestampPath == "" {
		c.TimestampPath = defaults.format.TimestampPath
		c.hasDefaultTimestampPath = true
	}
	c.SymbolFormat = cmp.Or(c.SymbolFormat, defaults.format.SymbolFormat, defaultSymbolFormat)
	return nil
}

func (c *SourceConfig) applyStreamDefaults() error {
	defaults, isKnown := stream.Describe(c.Stream)
	if !isKnown {
		return fmt.Errorf("stream is %.50q, expected one of %v", c.Stream, stream.Protocols())
	}
	permitted := SourceConfig{
		Name: c.Name, Vendor: c.Vendor, Stream: c.Stream, URL: c.URL, MaxResponseBytes: c.MaxResponseBytes, SourcePolicy: c.SourcePolicy,
	}
	if !reflect.DeepEqual(*c, permitted) {
		return errors.New("stream is set, which excludes preset, timeout, min_interval, symbol_format, the paths and API keys")
	}
	c.Name = cmp.Or(c.Name, c.Stream)
	c.URL = cmp.Or(c.URL, defaults.URL)
	c.SymbolFormat = defaults.SymbolFormat
	return nil
}
