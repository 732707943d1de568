package market

import "time"

// shape is one HTTP API. Its responses have the vendor's structure, without the volume and range fields.
type shape struct {
	// preset is empty for the generic API.
	preset string
	// ModelNoise answers with tradeEntry, and the other models with bookEntry.
	tradePath, bookPath   string
	tradeEntry, bookEntry template
	// peggedTradeEntry is empty if bookEntry includes the last trade.
	peggedTradeEntry template
	start, end       string
	// separator replaces the hyphen of a pair.
	separator      string
	rateLimitError string
}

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
}

// endpoint is a shape at one of its paths.
type endpoint struct {
	*shape
	market *Market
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
		endpoints[listed.tradePath] = &endpoint{listed, m, &listed.tradeEntry, peggedEntry, symbols}
		if m.config.hasBooks() || listed.bookPath != listed.tradePath {
			endpoints[listed.bookPath] = &endpoint{listed, m, &listed.bookEntry, &listed.bookEntry, symbols}
		}
	}
	return endpoints
}

func (c Config) hasBooks() bool { return c.Model == ModelBook || len(c.Recordings) > 0 }

func (e *endpoint) appendResponse(body []byte, view *View, at time.Time, isTradingOnly bool, appendPrice priceAppender) []byte {
	symbols := e.symbols[e.market.vendors[view.vendor].quotesUSDT]
	quotes := view.ComputeQuotes(at)
	body = append(body, e.start...)
	separator := ""
	for index := range quotes {
		quote := &quotes[index]
		if !quote.IsListed() || isTradingOnly && !quote.IsTrading() {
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
