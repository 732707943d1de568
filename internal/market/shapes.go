package market

import (
	"slices"
	"time"
)

// shape is one HTTP API. Its responses have the vendor's structure, without the volume and range fields.
type shape struct {
	// preset names the vendor, and is empty for the generic API.
	preset string
	// ModelNoise answers with tradeEntry, and the other models with bookEntry. Without tradePath, all have bookEntry.
	tradePath, bookPath   string
	tradeEntry, bookEntry template
	// peggedTradeEntry is empty if bookEntry includes the last trade.
	peggedTradeEntry template
	start, end       string
	// separator replaces the hyphen of a pair.
	separator      string
	rateLimitError string
	// snapshotInterval is the time for which the vendor serves one snapshot. The field $ms of start is still the present.
	snapshotInterval time.Duration
	// currencies is nil for an exchange.
	currencies *currencyAPI
}

// defaultShapeCount is the number of shapes that vendors have without Config.APIs.
const defaultShapeCount = 4

var shapes = []shape{
	{
		tradePath: "/quotes", bookPath: "/quotes",
		start: `{"quotes":[`, end: `]}`, separator: "-",
		tradeEntry: newTemplate(`{"symbol":"$symbol","price":"$last","timestamp_ms":$ms}`),
		bookEntry: newTemplate(`{"symbol":"$symbol","price":"$last",` +
			`"bid":"$bid","bid_size":"$bidSize","ask":"$ask","ask_size":"$askSize","timestamp_ms":$ms}`),
		rateLimitError: `{"code":429,"status":"error","error":"rate limit exceeded"}`,
	},
	{
		preset: "binance", tradePath: "/api/v3/ticker/price", bookPath: "/api/v3/ticker/bookTicker", start: `[`, end: `]`,
		tradeEntry: newTemplate(`{"symbol":"$symbol","price":"$last"}`),
		bookEntry:  newTemplate(`{"symbol":"$symbol","bidPrice":"$bid","bidQty":"$bidSize","askPrice":"$ask","askQty":"$askSize"}`),
		peggedTradeEntry: newTemplate(`{"symbol":"$symbol","price":"$last",` +
			`"bidPrice":"$bid","bidQty":"$bidSize","askPrice":"$ask","askQty":"$askSize"}`),
		rateLimitError: `{"code":-1003,"msg":"Too many requests."}`,
	},
	{
		preset: "kraken", tradePath: "/0/public/Ticker", bookPath: "/0/public/Ticker",
		start: `{"error":[],"result":{`, end: `}}`, separator: "/",
		tradeEntry:     newTemplate(`"$symbol":{"c":["$last","1.0"]}`),
		bookEntry:      newTemplate(`"$symbol":{"a":["$ask","1","$askSize"],"b":["$bid","1","$bidSize"],"c":["$last","1.0"]}`),
		rateLimitError: `{"error":["EGeneral:Too many requests"]}`,
	},
	{
		preset: "okx", tradePath: "/api/v5/market/tickers", bookPath: "/api/v5/market/tickers",
		start: `{"code":"0","msg":"","data":[`, end: `]}`, separator: "-",
		tradeEntry: newTemplate(`{"instType":"SPOT","instId":"$symbol","last":"$last","ts":"$ms"}`),
		bookEntry: newTemplate(`{"instType":"SPOT","instId":"$symbol","last":"$last",` +
			`"askPx":"$ask","askSz":"$askSize","bidPx":"$bid","bidSz":"$bidSize","ts":"$ms"}`),
		rateLimitError: `{"code":"50011","msg":"Too Many Requests"}`,
	},
	{
		preset: "gate", bookPath: "/api/v4/spot/tickers", start: `[`, end: `]`, separator: "_",
		bookEntry: newTemplate(`{"currency_pair":"$symbol","last":"$last","lowest_ask":"$ask","highest_bid":"$bid",` +
			`"base_volume":"$volume"}`),
		rateLimitError: `{"label":"TOO_MANY_REQUESTS","message":"Request Rate limit Exceeded"}`,
	},
	{
		preset: "mexc", bookPath: "/mexc/api/v3/ticker/bookTicker", start: `[`, end: `]`,
		bookEntry:      newTemplate(`{"symbol":"$symbol","bidPrice":"$bid","bidQty":"$bidSize","askPrice":"$ask","askQty":"$askSize"}`),
		rateLimitError: `{"code":429,"msg":"Too Many Requests"}`,
	},
	{
		preset: "htx", bookPath: "/market/tickers", start: `{"status":"ok","ts":$ms,"data":[`, end: `]}`,
		bookEntry: newTemplate(`{"close":$last,"amount":$volume,"symbol":"$lowerSymbol",` +
			`"bid":$bid,"bidSize":$bidSize,"ask":$ask,"askSize":$askSize}`),
		rateLimitError: `{"status":"error","err-code":"bad-request","err-msg":"429 too many request","data":null}`,
	},
	{
		preset: "kucoin", bookPath: "/api/v1/market/allTickers", separator: "-", snapshotInterval: 2 * time.Second,
		start: `{"code":"200000","data":{"time":$ms,"ticker":[`, end: `]}}`,
		bookEntry: newTemplate(`{"symbol":"$symbol","symbolName":"$symbol","buy":"$bid","bestBidSize":"$bidSize",` +
			`"sell":"$ask","bestAskSize":"$askSize","vol":"$volume","last":"$last"}`),
		rateLimitError: `{"code":"429000","msg":"Too Many Requests"}`,
	},
	{
		preset: "oanda", bookPath: oandaAccountPath + "/pricing", start: `{"time":"$time","prices":[`, end: `]}`, separator: "_",
		bookEntry: newTemplate(`{"type":"PRICE","instrument":"$symbol","time":"$time","tradeable":$isTrading,` +
			`"bids":[{"price":"$bid","liquidity":1000000}],"asks":[{"price":"$ask","liquidity":1000000}]}`),
		rateLimitError: `{"errorMessage":"Rate limit exceeded"}`,
		currencies:     &currencyAPI{keyScheme: "Bearer", symbolsQuery: "instruments", rejectsUnlisted: true},
	},
	{
		preset: "tiingo", bookPath: "/tiingo/fx/top", start: `[`, end: `]`,
		bookEntry: newTemplate(`{"ticker":"$lowerSymbol","quoteTimestamp":"$time",` +
			`"bidPrice":$bid,"bidSize":$bidSize,"askPrice":$ask,"askSize":$askSize}`),
		rateLimitError: `{"detail":"Error: You have run over your hourly request allocation."}`,
		currencies:     &currencyAPI{keyScheme: "Token", symbolsQuery: "tickers"},
	},
	{
		preset: "massive", bookPath: "/v2/snapshot/locale/global/markets/forex/tickers", start: `{"status":"OK","tickers":[`, end: `]}`,
		bookEntry:      newTemplate(`{"lastQuote":{"a":$ask,"b":$bid,"t":$ms,"x":48},"ticker":"C:$symbol","updated":$ms}`),
		rateLimitError: `{"status":"ERROR","error":"You have exceeded the maximum requests per minute."}`,
		currencies:     &currencyAPI{keyScheme: "Bearer", symbolsQuery: "tickers", symbolPrefix: "C:"},
	},
	{
		preset: "bybit", bookPath: "/v5/market/tickers",
		start: `{"retCode":0,"retMsg":"OK","result":{"category":"spot","list":[`, end: `]}}`,
		bookEntry: newTemplate(`{"symbol":"$symbol","bid1Price":"$bid","bid1Size":"$bidSize",` +
			`"ask1Price":"$ask","ask1Size":"$askSize","lastPrice":"$last"}`),
		rateLimitError: `{"retCode":10006,"retMsg":"Too many visits!"}`,
	},
	{
		preset: "coinbase", bookPath: "/api/v3/brokerage/market/products", start: `{"products":[`, end: `]}`, separator: "-",
		bookEntry:      newTemplate(`{"product_id":"$symbol","price":"$last"}`),
		rateLimitError: `{"error":"rate_limit_exceeded"}`,
	},
}

// findShape returns -1 for an unknown name.
func findShape(name string) int {
	return slices.IndexFunc(shapes, func(candidate shape) bool { return name != "" && candidate.preset == name })
}

// endpoint is a shape at one of its paths.
type endpoint struct {
	*shape
	market        *Market
	startTemplate *template
	// peggedEntry always includes the book, because only its sizes show that a pegged pair is live.
	floatingEntry, peggedEntry *template
	// symbols is keyed by vendor.quotesUSDT.
	symbols map[bool][]string
}

// listEndpoints returns the endpoints by path.
func (m *Market) listEndpoints() map[string]*endpoint {
	endpoints := map[string]*endpoint{}
	for index := range shapes {
		listed := &shapes[index]
		symbols := map[bool][]string{false: m.formatSymbols(false, listed.separator), true: m.formatSymbols(true, listed.separator)}
		peggedEntry := &listed.bookEntry
		if len(listed.peggedTradeEntry.fields) > 0 {
			peggedEntry = &listed.peggedTradeEntry
		}
		start := newTemplate(listed.start)
		if listed.tradePath != "" {
			endpoints[listed.tradePath] = &endpoint{listed, m, &start, &listed.tradeEntry, peggedEntry, symbols}
		}
		if m.config.hasBooks() || listed.bookPath != listed.tradePath {
			endpoints[listed.bookPath] = &endpoint{listed, m, &start, &listed.bookEntry, &listed.bookEntry, symbols}
		}
	}
	return endpoints
}

func (c Config) hasBooks() bool { return c.Model == ModelBook || len(c.Recordings) > 0 }

// selection is the part of a request that limits its response.
type selection struct {
	isTradingOnly bool
	// isRequested is indexed by pair, and is nil for all pairs.
	isRequested []bool
}

func (e *endpoint) appendResponse(body []byte, view *View, at time.Time, selected selection, appendPrice priceAppender) []byte {
	symbols := e.symbols[e.market.vendors[view.vendor].quotesUSDT]
	quotes := view.ComputeQuotes(at.Truncate(e.snapshotInterval))
	body = e.startTemplate.appendEntry(body, entry{quote: &Quote{TimestampMs: at.UnixMilli()}})
	separator := ""
	for index := range quotes {
		quote := &quotes[index]
		isRequested := selected.isRequested == nil || selected.isRequested[index]
		if !quote.IsListed() || !isRequested || selected.isTradingOnly && !quote.IsTrading() {
			continue
		}

		format := e.floatingEntry
		if e.market.isPegged[index] {
			format = e.peggedEntry
		}
		body = append(body, separator...)
		body = format.appendEntry(body, entry{symbol: symbols[index], quote: quote, appendPrice: appendPrice})
		separator = ","
	}
	return append(body, e.end...)
}
