package feed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/pico-markets/oracle/internal/feed/liveness"
	"github.com/pico-markets/oracle/internal/feed/stream"
)

// streamListings has the bulk tickers of the streams that have no preset of the same name.
var streamListings = map[string]SourceConfig{
	"bybit": {
		URL:            "https://api.bybit.com/v5/market/tickers?category=spot",
		ResponseFormat: ResponseFormat{QuotesPath: "result.list", SymbolPath: "symbol", BidPath: "bid1Price", AskPath: "ask1Price"},
	},
	"coinbase": {
		URL:            "https://api.coinbase.com/api/v3/brokerage/market/products",
		ResponseFormat: ResponseFormat{QuotesPath: "products", SymbolPath: "product_id", PricePath: "price"},
	},
}

// listing has the book of each symbol of one vendor. It is zero for a symbol without a valid quote.
type listing map[string]liveness.Book

// getListingConfig returns the polled source that lists the symbols of c, which must have its defaults.
func (c *SourceConfig) getListingConfig() (*SourceConfig, error) {
	if c.Stream == "" {
		return c, nil
	}
	// The default would be the listing of another vendor than the one at c.URL.
	if defaults, _ := stream.Describe(c.Stream); c.URL != defaults.URL && c.ListingURL == "" {
		return nil, errors.New("url is set, so listing_url must name the vendor's bulk ticker")
	}
	polled, isKnown := streamListings[c.Stream]
	if !isKnown {
		polled.Preset = c.Stream
	}
	polled.Name, polled.URL = c.Name, cmp.Or(c.ListingURL, polled.URL)
	return &polled, polled.compile(nil)
}

// fetchListing reads all symbols of the source, or at least those of candidates if its vendor needs a list.
func (c *SourceConfig) fetchListing(ctx context.Context, transport http.RoundTripper, candidates []string) (listing, error) {
	polled, err := c.getListingConfig()
	if err != nil {
		return nil, err
	}
	vendor, err := newEndpoint(polled, transport)
	if err != nil {
		return nil, err
	}
	books := listing{}
	if currencies := polled.getCurrencyVendor(); currencies != nil {
		if currencies.instrumentsPath != "" {
			if candidates, err = vendor.selectInstruments(ctx, currencies.instrumentsPath, candidates); err != nil {
				return nil, err
			}
			for _, symbol := range candidates {
				books[symbol] = liveness.Book{}
			}
		}
		if len(candidates) == 0 {
			return books, nil
		}
		vendor.setSymbols(candidates)
	}

	body, failure := vendor.fetchBody(ctx)
	var entries []entry
	if failure == nil {
		entries, failure = polled.parseEntries(nil, body)
	}
	if failure != nil {
		return nil, errors.New(failure.message)
	}
	isSeen := make(map[string]bool, len(entries))
	for _, listed := range entries {
		if listed.dropReason != liveness.StateNone || isSeen[listed.symbol] {
			listed.Book = liveness.Book{}
		}
		books[listed.symbol], isSeen[listed.symbol] = listed.Book, true
	}
	return books, nil
}

// selectInstruments returns the candidates that the vendor lists at path, which is relative to its URL.
func (e *endpoint) selectInstruments(ctx context.Context, path string, candidates []string) ([]string, error) {
	request := e.request.Clone(ctx)
	request.URL = request.URL.ResolveReference(&url.URL{Path: path, RawQuery: request.URL.RawQuery})
	instruments := endpoint{request: request, transport: e.transport, timeout: e.timeout, maxResponseBytes: e.maxResponseBytes}
	body, failure := instruments.fetchBody(ctx)
	if failure != nil {
		return nil, fmt.Errorf("list of instruments: %s", failure.message)
	}
	isListed := map[string]bool{}
	for _, name := range gjson.GetBytes(body, "instruments.#.name").Array() {
		isListed[name.Str] = true
	}
	if len(isListed) == 0 {
		return nil, errors.New("list of instruments: response has no entries")
	}
	return slices.DeleteFunc(slices.Clone(candidates), func(symbol string) bool { return !isListed[symbol] }), nil
}

// unitPrefixes are those of markets whose price is for several units.
var unitPrefixes = []string{"100", "1000", "10000", "100000", "1000000", "10000000", "1M"}

// findUnitMultiple returns a listed symbol such as 1000PEPEUSDT for market, or "".
func (l listing) findUnitMultiple(mapping *symbolMapping, market string) string {
	if !mapping.canSpell(market) || strings.HasPrefix(market, mapping.impliedBase+"-") {
		return ""
	}
	for _, prefix := range unitPrefixes {
		symbol := mapping.formatSymbol(prefix + market)
		if _, isListed := l[symbol]; isListed {
			return symbol
		}
	}
	return ""
}
