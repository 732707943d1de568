package feed_test

import (
	"context"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/tidwall/gjson"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/feed"
	"github.com/pico-markets/oracle/internal/market/markettest"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

const (
	mockPeriod       = 30 * time.Second
	mockPushInterval = 250 * time.Millisecond
)

var mockSymbolSeparators = map[string]string{"binance": "", "bybit": "", "coinbase": "-", "kraken": "/", "okx": "-"}

var mockTopicPaths = map[string]string{
	"binance": "params", "bybit": "args", "coinbase": "product_ids", "kraken": "params.symbol", "okx": "args.#.instId",
}

// mockBook is the top of one order book. The zero value is an unlisted market.
type mockBook struct {
	bid, ask, size float64
	// engineLag is the age of the matching engine's timestamp when the message is sent.
	engineLag time.Duration
	// isCancelOnly is reported on Kraken's instrument channel and on Coinbase's status channel.
	isCancelOnly bool
}

// newBook returns a book with a spread of 2 bps, whose size changes once per changeInterval of elapsed.
func newBook(price float64, elapsed, changeInterval time.Duration) mockBook {
	return mockBook{bid: price * 0.9999, ask: price * 1.0001, size: float64(1 + elapsed/changeInterval)}
}

// formatPeggedPairs starts a [feed] table. The prices of newBook are constant, and would otherwise expire after 10 minutes.
func formatPeggedPairs(pairs ...string) string {
	return fmt.Sprintf("[feed]\npegged_pairs = ['%s']\n", strings.Join(pairs, "', '"))
}

// parsePeggedConfig is feed.ParseConfig for sources that serve newBook as X-USD and BUSY-USD.
func parsePeggedConfig(t *testing.T, sources string) feed.Config {
	return feed.ParseConfig(t, formatPeggedPairs("X-USD", "BUSY-USD")+sources)
}

// mockExchange serves one of the five WebSocket protocols in memory.
type mockExchange struct {
	protocol string
	// markets are named BASE-QUOTE. getBook takes the time since the start of the feed.
	markets []string
	getBook func(market string, elapsed time.Duration) mockBook

	// The remaining settings are optional. Connections and requests are numbered from 1.
	getResponseDelay func(connectionNumber int32) time.Duration
	isRequestDropped func(connectionNumber int32, requestNumber int) bool
	isOffline        func(elapsed time.Duration) bool
	// keepsSequence numbers the updates of a new connection above those of the previous one.
	keepsSequence bool
	// extraBids is appended to the bids of a Coinbase snapshot, by market.
	extraBids map[string]string

	startedAt       time.Time
	connectionCount atomic.Int32
}

// mockSession is one connection. Only its serving goroutine uses it.
type mockSession struct {
	*mockExchange
	send func(format string, arguments ...any)
	// marketsBySymbol holds the listed markets, and sentBooks and sentAt the subscribed symbols.
	marketsBySymbol               map[string]string
	sentBooks                     map[string]mockBook
	sentAt                        map[string]time.Time
	hasHeartbeat, hasMarketStatus bool
	sequence                      int
}

func (e *mockExchange) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	socket, err := websocket.Accept(writer, request, nil)
	if err != nil {
		return
	}
	defer func() { _ = socket.CloseNow() }()
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	connectionNumber := e.connectionCount.Add(1)
	requests := make(chan string, 1000)
	go func() {
		defer cancel()
		for {
			_, message, err := socket.Read(ctx)
			if err != nil {
				return
			}
			requests <- string(message)
		}
	}()
	session := &mockSession{
		mockExchange:    e,
		marketsBySymbol: map[string]string{},
		sentBooks:       map[string]mockBook{},
		sentAt:          map[string]time.Time{},
	}
	if e.keepsSequence {
		session.sequence = int(connectionNumber) << 20
	}
	session.send = func(format string, arguments ...any) {
		_ = socket.Write(ctx, websocket.MessageText, fmt.Appendf(nil, format, arguments...))
	}
	for _, market := range e.markets {
		session.marketsBySymbol[strings.Replace(market, "-", mockSymbolSeparators[e.protocol], 1)] = market
	}
	if e.getResponseDelay != nil {
		ctxtime.Sleep(ctx, e.getResponseDelay(connectionNumber))
	}
	session.serve(ctx, connectionNumber, requests)
}

func (s *mockSession) serve(ctx context.Context, connectionNumber int32, requests <-chan string) {
	ticker := time.NewTicker(mockPushInterval)
	defer ticker.Stop()
	for requestNumber, tickCount := 0, 0; ; {
		if s.isOffline != nil && s.isOffline(time.Since(s.startedAt)) {
			if s.protocol == "kraken" {
				s.send(`{"channel":"status","type":"update","data":[{"system":"maintenance"}]}`)
			}
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			tickCount++
			s.pushUpdates(tickCount%int(time.Second/mockPushInterval) == 0)
		case message := <-requests:
			if s.answerPing(message) {
				continue
			}
			requestNumber++
			if s.isRequestDropped == nil || !s.isRequestDropped(connectionNumber, requestNumber) {
				s.handleSubscription(gjson.Parse(message))
			}
		}
	}
}

func (s *mockSession) answerPing(message string) bool {
	pong, isPing := map[string]string{
		"ping": "pong", `{"op":"ping"}`: `{"success":true,"ret_msg":"pong","op":"ping"}`, `{"method":"ping"}`: `{"method":"pong"}`,
	}[message]
	if isPing {
		s.send("%s", pong)
	}
	return isPing
}

func (s *mockSession) readBook(symbol string) mockBook {
	if s.marketsBySymbol[symbol] == "" {
		return mockBook{}
	}
	return s.getBook(s.marketsBySymbol[symbol], time.Since(s.startedAt))
}

// handleSubscription refuses a whole request for its first unlisted symbol at Bybit, and only that symbol elsewhere.
func (s *mockSession) handleSubscription(request gjson.Result) {
	channels := request.Get("channels").Raw + request.Get("params.channel").Raw
	s.hasHeartbeat = s.hasHeartbeat || strings.Contains(channels, "heartbeat")
	s.hasMarketStatus = s.hasMarketStatus || strings.Contains(channels, "status") || strings.Contains(channels, "instrument")
	var symbols []string
	for _, topic := range request.Get(mockTopicPaths[s.protocol]).Array() {
		symbol := strings.ToUpper(strings.TrimSuffix(strings.TrimPrefix(topic.Str, "orderbook.1."), "@bookTicker"))
		switch {
		case s.readBook(symbol) != mockBook{}:
			symbols = append(symbols, symbol)
		case s.protocol == "bybit":
			s.send(`{"success":false,"ret_msg":"Invalid symbol :[orderbook.1.%s]","op":"subscribe"}`, symbol)
			return
		case s.protocol == "coinbase":
			s.send(`{"type":"error","message":"Failed to subscribe","reason":"%s is not a valid product"}`, symbol)
		case s.protocol == "kraken":
			s.send(`{"error":"Currency pair not supported %s","method":"subscribe","success":false,"symbol":%[1]q}`, symbol)
		case s.protocol == "okx":
			s.send(`{"event":"error","code":"60018","msg":"Wrong URL or channel:bbo-tbt,instId:%s doesn't exist."}`, symbol)
		}
	}
	for _, symbol := range symbols {
		if s.protocol == "binance" {
			s.sentBooks[symbol] = s.readBook(symbol)
		} else {
			s.sendBook(symbol, s.readBook(symbol), true)
		}
	}
}

func (s *mockSession) pushUpdates(isFullSecond bool) {
	repeatInterval := map[string]time.Duration{"bybit": 3 * time.Second, "okx": time.Minute}[s.protocol]
	for _, symbol := range slices.Sorted(maps.Keys(s.sentBooks)) {
		book := s.readBook(symbol)
		if book != (mockBook{}) && (book != s.sentBooks[symbol] || repeatInterval > 0 && time.Since(s.sentAt[symbol]) >= repeatInterval) {
			s.sendBook(symbol, book, false)
		}
		if isFullSecond && s.hasHeartbeat {
			s.send(`{"type":"heartbeat","product_id":%q,"time":%q}`, symbol, time.Now().UTC().Format(time.RFC3339Nano))
		}
		if status := map[bool]string{true: "cancel_only", false: "online"}[book.isCancelOnly]; isFullSecond && s.hasMarketStatus {
			if s.protocol == "kraken" {
				s.send(`{"channel":"instrument","type":"update","data":{"pairs":[{"symbol":%q,"status":%q}]}}`, symbol, status)
			} else {
				s.send(`{"type":"status","products":[{"id":%q,"status":"online","cancel_only":%t}]}`, symbol, book.isCancelOnly)
			}
		}
	}
}

func (s *mockSession) sendBook(symbol string, book mockBook, isSnapshot bool) {
	previous := s.sentBooks[symbol]
	engineTime := time.Now().Add(-book.engineLag).UTC()
	s.sequence++
	s.sentBooks[symbol] = book
	s.sentAt[symbol] = time.Now()
	switch timeText := engineTime.Format(time.RFC3339Nano); {
	case s.protocol == "binance":
		s.send(`{"stream":"%s@bookTicker","data":{"u":%d,"s":%q,"b":"%v","B":"%v","a":"%v","A":"%[5]v"}}`,
			strings.ToLower(symbol), s.sequence, symbol, book.bid, book.size, book.ask)
	case s.protocol == "bybit":
		s.send(
			`{"topic":"orderbook.1.%s","ts":%d,"type":"snapshot","data":{"s":%[1]q,"b":[["%[3]v","%[4]v"]],"a":[["%[5]v",`+
				`"%[4]v"]],"u":%[6]d},"cts":%[7]d}`,
			symbol,
			time.Now().UnixMilli(),
			book.bid,
			book.size,
			book.ask,
			s.sequence,
			engineTime.UnixMilli(),
		)
	case s.protocol == "okx":
		s.send(
			`{"arg":{"channel":"bbo-tbt","instId":%q},"data":[{"bids":[["%v","%v","0","1"]],"asks":[["%v","%[3]v","0","1"]],`+
				`"ts":"%[5]d","seqId":%[6]d}]}`,
			symbol,
			book.bid,
			book.size,
			book.ask,
			engineTime.UnixMilli(),
			s.sequence,
		)
	case s.protocol == "kraken":
		s.send(
			`{"channel":"ticker","type":"update","data":[{"symbol":%q,"bid":%v,"bid_qty":%v,"ask":%v,"ask_qty":%[3]v,"timestamp":%[5]q}]}`,
			symbol,
			book.bid,
			book.size,
			book.ask,
			timeText,
		)
	case isSnapshot:
		s.send(`{"type":"snapshot","product_id":%q,"bids":[["%v","%v"]%s],"asks":[["%v","%[3]v"]],"time":%[6]q}`,
			symbol, book.bid, book.size, s.extraBids[symbol], book.ask, timeText)
	default:
		s.send(
			`{"type":"l2update","product_id":%q,"time":%q,"changes":[["buy","%v","0"],["sell","%v","0"],["buy","%v",`+
				`"%v"],["sell","%v","%[6]v"]]}`,
			symbol,
			timeText,
			previous.bid,
			previous.ask,
			book.bid,
			book.size,
			book.ask,
		)
	}
}

// startExchangeFeed streams from exchanges with the settings of the first example of docs/guides/sources.md.
// It converts through USDT-USD at an exchange that lists a market in USDT.
func startExchangeFeed(t *testing.T, pairs []string, exchanges ...*mockExchange) *feed.Feed {
	config := formatPeggedPairs(pairs...)
	routes := http.NewServeMux()
	if len(exchanges) == 1 {
		config += "min_sources = 1\n"
	}
	for _, exchange := range exchanges {
		exchange.startedAt = time.Now()
		routes.Handle("/"+exchange.protocol, exchange)
		config += fmt.Sprintf("[[feed.sources]]\nstream = %q\nurl = 'ws://127.0.0.1/%[1]s'\n", exchange.protocol)
		if slices.ContainsFunc(exchange.markets, func(market string) bool { return strings.HasSuffix(market, "-USDT") }) {
			config += "convert_via = 'USDT-USD'\n"
		}
	}
	started := feed.StartFeed(
		t,
		feed.ParseConfig(t, config),
		feed.Options{Period: mockPeriod, Transport: markettest.NewTransport(t, routes)},
	)
	started.SetPairs(pairs)
	// The offset keeps samples from coinciding with the pushes.
	time.Sleep(mockPushInterval / 2)
	return started
}

// newExchange lists market, and a busy market that shows the exchange to be live.
//
//nolint:unparam // The callers name the market, because they sample it by name.
func newExchange(protocol, market string, getBook func(elapsed time.Duration) mockBook) *mockExchange {
	_, quoteCurrency, _ := strings.Cut(market, "-")
	return &mockExchange{
		protocol: protocol,
		markets:  []string{market, "BUSY-" + quoteCurrency},
		getBook: func(requested string, elapsed time.Duration) mockBook {
			if requested == market {
				return getBook(elapsed)
			}
			return newBook(5, elapsed, time.Second)
		},
	}
}

// collectPrices samples roundCount rounds, and returns the prices of the first pair. 0 is an abstention.
func collectPrices(f *feed.Feed, roundCount int, pairs ...string) (prices []float64) {
	for range roundCount {
		value := 0.0
		if price := feed.SampleNextRound(f, pairs...)[0]; price != chain.NoPrice {
			value = price.Float64()
		}
		prices = append(prices, value)
	}
	return prices
}

// requireCorrectOrUnpriced fails if a price is more than 50 bps from expected.
func requireCorrectOrUnpriced(t *testing.T, expected float64, prices []float64) {
	t.Helper()
	wrongPrices := slices.DeleteFunc(
		slices.Clone(prices),
		func(price float64) bool { return price == 0 || math.Abs(price/expected-1) <= 50e-4 },
	)
	if len(wrongPrices) > 0 {
		t.Fatalf(
			"%d of %d rounds have a price over 50 bps from the expected %v; the first is %v",
			len(wrongPrices),
			len(prices),
			expected,
			wrongPrices[0],
		)
	}
}

func countPriced(prices []chain.Price) int {
	return len(slices.DeleteFunc(slices.Clone(prices), func(price chain.Price) bool { return price == chain.NoPrice }))
}

// startMixedFeed adds a stream of each exchange to the polled sources.
func startMixedFeed(t *testing.T, sources string, vendors feed.MockVendors, exchanges ...*mockExchange) *feed.Feed {
	for _, exchange := range exchanges {
		exchange.startedAt = time.Now()
		vendors[exchange.protocol] = exchange.ServeHTTP
		sources += fmt.Sprintf("[[feed.sources]]\nstream = %q\nurl = 'ws://127.0.0.1/%[1]s'\n", exchange.protocol)
		if exchange.markets[0] == "X-USDT" {
			sources += "convert_via = 'USDT-USD'\n"
		}
	}
	f := feed.StartFeed(t, parsePeggedConfig(t, sources), feed.Options{Period: mockPeriod, Transport: markettest.NewTransport(t, vendors)})
	f.SetPairs([]string{"X-USD", "BUSY-USD"})
	time.Sleep(mockPushInterval / 2)
	return f
}
