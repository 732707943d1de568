package market

// shape is one HTTP API. Its responses have the vendor's structure, without the volume and range fields.
type shape struct {
	// preset is empty for the generic API.
	preset string
	// ModelNoise answers with tradeEntry, and the other models with bookEntry.
	tradePath, bookPath   string
	tradeEntry, bookEntry template
	start, end            string
	// separator replaces the hyphen of a pair.
	separator      string
	rateLimitError string
}

var shapes = []shape{
	{
		tradePath: "/quotes", bookPath: "/quotes", start: `{"quotes":[`, end: `]}`, separator: "-",
		tradeEntry:     newTemplate(`{"symbol":"$symbol","price":"$last","timestamp_ms":$ms}`),
		bookEntry:      newTemplate(`{"symbol":"$symbol","price":"$last","bid":"$bid","bid_size":"$bidSize","ask":"$ask","ask_size":"$askSize","timestamp_ms":$ms}`),
		rateLimitError: `{"code":429,"status":"error","error":"rate limit exceeded"}`,
	},
	{
		preset: "binance", tradePath: "/api/v3/ticker/price", bookPath: "/api/v3/ticker/bookTicker", start: `[`, end: `]`,
		tradeEntry:     newTemplate(`{"symbol":"$symbol","price":"$last"}`),
		bookEntry:      newTemplate(`{"symbol":"$symbol","bidPrice":"$bid","bidQty":"$bidSize","askPrice":"$ask","askQty":"$askSize"}`),
		rateLimitError: `{"code":-1003,"msg":"Too many requests."}`,
	},
	{
		preset: "kraken", tradePath: "/0/public/Ticker", bookPath: "/0/public/Ticker", start: `{"error":[],"result":{`, end: `}}`, separator: "/",
		tradeEntry:     newTemplate(`"$symbol":{"c":["$last","1.0"]}`),
		bookEntry:      newTemplate(`"$symbol":{"a":["$ask","1","$askSize"],"b":["$bid","1","$bidSize"],"c":["$last","1.0"]}`),
		rateLimitError: `{"error":["EGeneral:Too many requests"]}`,
	},
	{
		preset: "okx", tradePath: "/api/v5/market/tickers", bookPath: "/api/v5/market/tickers", start: `{"code":"0","msg":"","data":[`, end: `]}`, separator: "-",
		tradeEntry:     newTemplate(`{"instType":"SPOT","instId":"$symbol","last":"$last","ts":"$ms"}`),
		bookEntry:      newTemplate(`{"instType":"SPOT","instId":"$symbol","last":"$last","askPx":"$ask","askSz":"$askSize","bidPx":"$bid","bidSz":"$bidSize","ts":"$ms"}`),
		rateLimitError: `{"code":"50011","msg":"Too Many Requests"}`,
	},
}

// endpoint is a shape at one of its paths.
type endpoint struct {
	*shape
	entry   *template
	symbols []string
}

// listEndpoints returns the endpoints by path.
func (m *Market) listEndpoints() map[string]*endpoint {
	endpoints := map[string]*endpoint{}
	for index := range shapes {
		listed := &shapes[index]
		symbols := formatSymbols(m.pairs, listed.separator)
		endpoints[listed.tradePath] = &endpoint{listed, &listed.tradeEntry, symbols}
		if m.config.hasBooks() || listed.bookPath != listed.tradePath {
			endpoints[listed.bookPath] = &endpoint{listed, &listed.bookEntry, symbols}
		}
	}
	return endpoints
}

func (c Config) hasBooks() bool { return c.Model == ModelBook || len(c.Recordings) > 0 }

func (e *endpoint) appendResponse(body []byte, quotes []Quote, omitsHalted bool, appendPrice func([]byte, float64) []byte) []byte {
	body = append(body, e.start...)
	separator := ""
	for index := range quotes {
		if quote := &quotes[index]; quote.IsListed() && (!omitsHalted || !quote.IsHalted) {
			body = e.entry.appendEntry(append(body, separator...), entry{symbol: e.symbols[index], quote: quote, appendPrice: appendPrice})
			separator = ","
		}
	}
	return append(body, e.end...)
}
