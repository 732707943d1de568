package market

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/pico-markets/oracle/internal/feed"
	"github.com/pico-markets/oracle/internal/tomlfile"
)

// shape is one vendor API. Its responses have the vendor's structure, without the volume and range fields.
type shape struct {
	path string
	// source configures a validator to read the shape.
	source feed.SourceConfig
	// An entry is beforeSymbol, symbol, beforePrice, price, optionally beforeTimestamp and timestamp, and entryEnd.
	start, beforeSymbol, beforePrice, beforeTimestamp, entryEnd, end string
	// separator replaces the hyphen of a pair.
	separator      string
	rateLimitError string
}

var shapes = []shape{
	{
		path: "/quotes",
		source: feed.SourceConfig{ResponseFormat: feed.ResponseFormat{
			QuotesPath: "quotes", SymbolPath: "symbol", PricePath: "price", TimestampPath: "timestamp_ms",
		}},
		start: `{"quotes":[`, beforeSymbol: `{"symbol":"`, beforePrice: `","price":"`, beforeTimestamp: `","timestamp_ms":`, entryEnd: `}`, end: `]}`,
		separator: "-", rateLimitError: `{"error":"rate limit exceeded"}`,
	},
	{
		path: "/api/v3/ticker/price", source: feed.SourceConfig{Preset: "binance"},
		start: `[`, beforeSymbol: `{"symbol":"`, beforePrice: `","price":"`, entryEnd: `"}`, end: `]`,
		rateLimitError: `{"code":-1003,"msg":"Too many requests."}`,
	},
	{
		path: "/0/public/Ticker", source: feed.SourceConfig{Preset: "kraken"},
		start: `{"error":[],"result":{`, beforeSymbol: `"`, beforePrice: `":{"c":["`, entryEnd: `","1.0"]}`, end: `}}`,
		separator: "/", rateLimitError: `{"error":["EGeneral:Too many requests"]}`,
	},
	{
		path: "/api/v5/market/tickers", source: feed.SourceConfig{Preset: "okx"},
		start: `{"code":"0","msg":"","data":[`, beforeSymbol: `{"instType":"SPOT","instId":"`, beforePrice: `","last":"`, beforeTimestamp: `","ts":"`, entryEnd: `"}`, end: `]}`,
		separator: "-", rateLimitError: `{"code":"50011","msg":"Too Many Requests"}`,
	},
}

// formatEntryPrefixes returns the text before each pair's price.
func (s *shape) formatEntryPrefixes(listings []listing) []string {
	prefixes := make([]string, len(listings))
	for index, listed := range listings {
		prefixes[index] = s.beforeSymbol + strings.Replace(listed.pair, "-", s.separator, 1) + s.beforePrice
		if index > 0 {
			prefixes[index] = "," + prefixes[index]
		}
	}
	return prefixes
}

func (s *shape) appendResponse(body []byte, prefixes []string, quotes *quoteSet, appendPrice func([]byte, float64) []byte) []byte {
	body = append(body, s.start...)
	var suffix []byte
	for index, prefix := range prefixes {
		if index == 0 || quotes.timestampsMs[index] != quotes.timestampsMs[index-1] {
			if suffix = append(suffix[:0], s.beforeTimestamp...); s.beforeTimestamp != "" {
				suffix = strconv.AppendInt(suffix, quotes.timestampsMs[index], 10)
			}
			suffix = append(suffix, s.entryEnd...)
		}
		body = append(appendPrice(append(body, prefix...), quotes.prices[index]), suffix...)
	}
	return append(body, s.end...)
}

// appendDecimal writes value without an exponent, as exchanges do, with at least 9 significant digits.
func appendDecimal(body []byte, value float64) []byte {
	return strconv.AppendFloat(body, value, 'f', max(0, 8-int(math.Floor(math.Log10(value)))), 64)
}

// ValidatorVendors returns the distinct vendors of a validator. Within each block of c.Vendors
// validators, every vendor is used equally often.
func (c Config) ValidatorVendors(validatorIndex int) []int {
	order := key(c.Seed).derive(streamVendors).derive(uint64(validatorIndex / c.Vendors)).toPermutation(c.Vendors)
	vendors := make([]int, c.SourcesPerValidator)
	for index := range vendors {
		vendors[index] = order[(validatorIndex+index)%c.Vendors]
	}
	return vendors
}

// FeedConfig returns the sources of a validator that reads the simulator at marketURL. c must be
// valid. Vendor v has the generic, Binance, Kraken or OKX shape, by v modulo 4.
func (c Config) FeedConfig(marketURL string, validatorIndex int) feed.Config {
	var config feed.Config
	for index, isPegged := range selectPeggedPairs(c.Pairs, c.countPeggedPairs()) {
		if isPegged {
			config.PeggedPairs = append(config.PeggedPairs, getListing(index).pair)
		}
	}
	for _, vendor := range c.ValidatorVendors(validatorIndex) {
		vendorShape := &shapes[vendor%len(shapes)]
		source := vendorShape.source
		source.Name = fmt.Sprintf("vendor-%d", vendor)
		source.URL = fmt.Sprintf("%s/vendors/%d%s?node=%d", strings.TrimSuffix(marketURL, "/"), vendor, vendorShape.path, validatorIndex)
		// The simulator has no rate limit, and the exchanges' limits would not suit short periods.
		source.MinInterval = tomlfile.Duration{Duration: tickMs * time.Millisecond}
		config.Sources = append(config.Sources, source)
	}
	return config
}
