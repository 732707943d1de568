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

const (
	defaultSymbolFormat = "{BASE}-{QUOTE}"
	accountPlaceholder  = "ACCOUNT_ID"
)

type preset struct {
	url string
	// query is added to the URL, also to one that the operator has set.
	query       map[string]string
	minInterval time.Duration
	format      ResponseFormat
	// snapshotInterval is the stated time for which the vendor serves one snapshot. It adds to the age of every quote.
	snapshotInterval time.Duration
	currencies       *currencyVendor
}

// presets read each vendor's bulk ticker. PricePath serves a URL that returns only last trades.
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
	"gate": {
		url:         "https://api.gateio.ws/api/v4/spot/tickers",
		minInterval: 250 * time.Millisecond,
		// Gate's staff state a cache time of 10 to 20 s for the list of all markets (journal/review-vendors-and-codings.md).
		snapshotInterval: 20 * time.Second,
		// The list of all markets has neither timestamps nor sizes, so the volume of 24 hours shows activity.
		format: ResponseFormat{
			SymbolPath: "currency_pair", BidPath: "highest_bid", AskPath: "lowest_ask", ActivityPaths: []string{"base_volume"},
			SymbolFormat: "{BASE}_{QUOTE}",
		},
	},
	"htx": {
		url:         "https://api.huobi.pro/market/tickers",
		minInterval: 250 * time.Millisecond,
		// ts is the time of the response. It can show that a response is old, and never that a book is new.
		format: ResponseFormat{
			QuotesPath: "data", SymbolPath: "symbol", BidPath: "bid", AskPath: "ask", ActivityPaths: []string{"bidSize", "askSize"},
			ResponseTimestampPath: "ts", SymbolFormat: "{base}{quote}",
		},
	},
	"kucoin": {
		url:         "https://api.kucoin.com/api/v1/market/allTickers",
		minInterval: 2 * time.Second,
		// KuCoin does not say whether time is that of the snapshot or of the response, so it counts as the later one.
		snapshotInterval: 2 * time.Second,
		format: ResponseFormat{
			QuotesPath: "data.ticker", SymbolPath: "symbol", BidPath: "buy", AskPath: "sell",
			ActivityPaths: []string{"bestBidSize", "bestAskSize"}, ResponseTimestampPath: "data.time",
		},
	},
	"mexc": {
		url:         "https://api.mexc.com/api/v3/ticker/bookTicker",
		minInterval: 250 * time.Millisecond,
		format: ResponseFormat{
			SymbolPath: "symbol", BidPath: "bidPrice", AskPath: "askPrice", ActivityPaths: []string{"bidQty", "askQty"},
			SymbolFormat: "{BASE}{QUOTE}",
		},
	},
	"massive": {
		url:         "https://api.massive.com/v2/snapshot/locale/global/markets/forex/tickers",
		minInterval: time.Second,
		// lastQuote.t is the time of the quote. updated also advances with the entry's bars.
		format: ResponseFormat{
			QuotesPath: "tickers", SymbolPath: "ticker", BidPath: "lastQuote.b", AskPath: "lastQuote.a", TimestampPath: "lastQuote.t",
			SymbolFormat: "C:{BASE}{QUOTE}",
		},
		currencies: &currencyVendor{keyPrefix: "Bearer ", symbolsQuery: "tickers", session: "Sun 17:00-Fri 17:00"},
	},
	"oanda": {
		url:         "https://api-fxtrade.oanda.com/v3/accounts/" + accountPlaceholder + "/pricing",
		minInterval: 250 * time.Millisecond,
		// An entry's time is when its price was created. Its liquidity is a tier of the account, which shows no order.
		format: ResponseFormat{
			QuotesPath: "prices.#(tradeable==true)#", SymbolPath: "instrument", BidPath: "bids.0.price", AskPath: "asks.0.price",
			TimestampPath: "time", SymbolFormat: "{BASE}_{QUOTE}",
		},
		currencies: &currencyVendor{
			keyPrefix: "Bearer ", symbolsQuery: "instruments", session: "Sun 17:00-Fri 17:00", instrumentsPath: "instruments",
		},
	},
	"tiingo": {
		url:         "https://api.tiingo.com/tiingo/fx/top",
		minInterval: time.Second,
		// quoteTimestamp is the entry's last refresh, which need not be a change.
		format: ResponseFormat{
			SymbolPath: "ticker", BidPath: "bidPrice", AskPath: "askPrice", ActivityPaths: []string{"bidSize", "askSize"},
			TimestampPath: "quoteTimestamp", SymbolFormat: "{base}{quote}",
		},
		currencies: &currencyVendor{keyPrefix: "Token ", symbolsQuery: "tickers", session: "Sun 20:00-Fri 17:00"},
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
		c.ResponseTimestampPath = defaults.format.ResponseTimestampPath
		c.hasDefaultTimestampPath = true
	}
	c.SymbolFormat = cmp.Or(c.SymbolFormat, defaults.format.SymbolFormat, defaultSymbolFormat)
	if defaults.currencies != nil {
		return c.applyCurrencyDefaults(defaults.currencies)
	}
	return nil
}

func (c *SourceConfig) applyStreamDefaults() error {
	defaults, isKnown := stream.Describe(c.Stream)
	if !isKnown {
		return fmt.Errorf("stream is %.50q, expected one of %v", c.Stream, stream.Protocols())
	}
	permitted := SourceConfig{
		Name: c.Name, Vendor: c.Vendor, Stream: c.Stream, URL: c.URL, MaxResponseBytes: c.MaxResponseBytes, SourcePolicy: c.SourcePolicy,
		ListingURL: c.ListingURL,
	}
	if !reflect.DeepEqual(*c, permitted) {
		return errors.New("stream is set, which excludes preset, timeout, min_interval, symbol_format, the paths and API keys")
	}
	c.Name = cmp.Or(c.Name, c.Stream)
	c.URL = cmp.Or(c.URL, defaults.URL)
	c.SymbolFormat = defaults.SymbolFormat
	return nil
}
