package market

import (
	"time"
)

// dialect is the server's side of one stream protocol. In a reply, %s is a symbol.
type dialect struct {
	protocol  string
	separator string
	// step is the interval between the batches of updates.
	step time.Duration
	// snapshot answers a subscription, and is empty if the vendor sends none.
	snapshot, update template
	// repeat is sent for a pair that has had no message for repeatAfter, unless that is 0.
	repeat      template
	repeatAfter time.Duration

	// A request subscribes if operationPath has the value subscribe. topicsPath is an array of symbols,
	// each between topicPrefix and topicSuffix.
	operationPath, subscribe             string
	topicsPath, topicPrefix, topicSuffix string
	// ping is a whole request or its operation.
	ping, pong, greeting, acknowledgment string
	// rejection is empty if unlisted symbols are ignored. With rejectsRequest it fails the other symbols too.
	rejection      string
	rejectsRequest bool
	// status is nil if the protocol does not report the status of markets.
	status *statusChannel
	// restartNotice is empty if the vendor closes without one.
	restartNotice string
	// A client is disconnected above either limit, unless it is 0.
	maxTopicsPerRequest, maxRequestsPerSecond int

	// answer, if set, replaces the paths and ping above. It returns false if the client must be disconnected.
	answer func(h *hub, sender *subscriber, request []byte) bool
	// isCompressed sends gzip data, and sendsPings sends HTX's pings.
	isCompressed, sendsPings bool
	// token is the required value of the query parameter of that name.
	token string
}

const (
	okxQuote = `{"arg":{"channel":"bbo-tbt","instId":"$symbol"},"data":[{"asks":[["$ask","$askSize","0","1"]],` +
		`"bids":[["$bid","$bidSize","0","1"]],"ts":"$ms","seqId":$sequence}]}`
	krakenQuote = `"data":[{"symbol":"$symbol","bid":$bid,"bid_qty":$bidSize,"ask":$ask,"ask_qty":$askSize,` +
		`"last":$last,"timestamp":"$time"}]}`
	bybitQuote = `{"topic":"orderbook.1.$symbol","type":"snapshot","ts":$ms,"data":{"s":"$symbol","b":[["$bid","$bidSize"]],` +
		`"a":[["$ask","$askSize"]],"u":$sequence,"seq":$sequence},"cts":$ms}`
)

// defaultDialectCount is the number of dialects that vendors have without Config.APIs.
const defaultDialectCount = 5

var dialects = []dialect{
	{
		protocol: "binance",
		step:     10 * time.Millisecond,
		update: newTemplate(
			`{"stream":"$lowerSymbol@bookTicker","data":{"u":$sequence,"s":"$symbol","b":"$bid","B":"$bidSize","a":"$ask","A":"$askSize"}}`,
		),
		operationPath:        "method",
		subscribe:            "SUBSCRIBE",
		topicsPath:           "params",
		topicSuffix:          "@bookTicker",
		acknowledgment:       `{"result":null,"id":1}`,
		restartNotice:        `{"stream":"!serverShutdown","data":{"e":"serverShutdown"}}`,
		maxTopicsPerRequest:  1024,
		maxRequestsPerSecond: 5,
	},
	{
		protocol: "okx", separator: "-", step: 10 * time.Millisecond,
		snapshot: newTemplate(okxQuote), update: newTemplate(okxQuote), repeat: newTemplate(okxQuote), repeatAfter: time.Minute,
		operationPath: "op", subscribe: "subscribe", topicsPath: `args.#(channel=="bbo-tbt")#.instId`,
		ping: "ping", pong: "pong", acknowledgment: `{"event":"subscribe","arg":{"channel":"bbo-tbt"},"connId":"0"}`,
		rejection:     `{"event":"error","code":"60018","msg":"Wrong URL or channel:bbo-tbt,instId:%s doesn't exist.","connId":"0"}`,
		restartNotice: `{"event":"notice","code":"64008","msg":"The connection will soon be closed for a service upgrade.","connId":"0"}`,
	},
	{
		protocol: "kraken", separator: "/", status: &krakenStatus, step: 10 * time.Millisecond,
		snapshot:      newTemplate(`{"channel":"ticker","type":"snapshot",` + krakenQuote),
		update:        newTemplate(`{"channel":"ticker","type":"update",` + krakenQuote),
		operationPath: "method", subscribe: "subscribe", topicsPath: "params.symbol",
		ping: "ping", pong: `{"method":"pong"}`, acknowledgment: `{"method":"subscribe","result":{"channel":"ticker"},"success":true}`,
		greeting:  `{"channel":"status","type":"update","data":[{"api_version":"v2","system":"online"}]}`,
		rejection: `{"method":"subscribe","error":"Currency pair not supported %[1]s","symbol":"%[1]s","success":false}`,
	},
	{
		protocol:  "coinbase",
		separator: "-",
		status:    &coinbaseStatus,
		step:      50 * time.Millisecond,
		snapshot: newTemplate(
			`{"type":"snapshot","product_id":"$symbol","asks":[["$ask","$askSize"]],"bids":[["$bid","$bidSize"]],"time":"$time"}`,
		),
		update: newTemplate(`{"type":"l2update","product_id":"$symbol","changes":[["buy","$previousBid","0"],["sell","$previousAsk","0"],` +
			`["buy","$bid","$bidSize"],["sell","$ask","$askSize"]],"time":"$time"}`),
		repeat:         newTemplate(`{"type":"heartbeat","product_id":"$symbol","sequence":$sequence,"time":"$time"}`),
		repeatAfter:    time.Second,
		operationPath:  "type",
		subscribe:      "subscribe",
		topicsPath:     "product_ids",
		acknowledgment: `{"type":"subscriptions","channels":[{"name":"level2_batch"},{"name":"heartbeat"}]}`,
		rejection:      `{"type":"error","message":"Failed to subscribe","reason":"%s is not a valid product"}`,
	},
	{
		protocol:            "bybit",
		step:                10 * time.Millisecond,
		snapshot:            newTemplate(bybitQuote),
		update:              newTemplate(bybitQuote),
		repeat:              newTemplate(bybitQuote),
		repeatAfter:         3 * time.Second,
		operationPath:       "op",
		subscribe:           "subscribe",
		topicsPath:          "args",
		topicPrefix:         "orderbook.1.",
		ping:                "ping",
		pong:                `{"success":true,"ret_msg":"pong","op":"ping"}`,
		acknowledgment:      `{"success":true,"ret_msg":"subscribe","op":"subscribe"}`,
		rejection:           `{"success":false,"ret_msg":"Invalid symbol :[orderbook.1.%s]","op":"subscribe"}`,
		rejectsRequest:      true,
		maxTopicsPerRequest: 10,
	},
	{
		protocol: "gate", separator: "_", step: 10 * time.Millisecond, answer: answerGate,
		update: newTemplate(`{"time_ms":$ms,"channel":"spot.book_ticker","event":"update",` +
			`"result":{"t":$ms,"u":$sequence,"s":"$symbol","b":"$bid","B":"$bidSize","a":"$ask","A":"$askSize"}}`),
		acknowledgment: `{"id":%[1]s,"channel":"spot.book_ticker","event":"subscribe","error":null,"result":{"status":"success"}}`,
		rejection: `{"id":%[1]s,"channel":"spot.book_ticker","event":"subscribe",` +
			`"error":{"code":2,"message":"unknown currency pair: %[2]s"},"result":{"status":"fail"}}`,
	},
	{
		protocol: "htx", step: 10 * time.Millisecond, answer: answerHTX, isCompressed: true, sendsPings: true,
		update: newTemplate(`{"ch":"market.$lowerSymbol.bbo","ts":$ms,"tick":{"seqId":$sequence,"ask":$ask,"askSize":$askSize,` +
			`"bid":$bid,"bidSize":$bidSize,"quoteTime":$ms,"symbol":"$lowerSymbol"}}`),
		acknowledgment: `{"id":%[1]s,"status":"ok","subbed":"market.%[2]s.bbo"}`,
		rejection:      `{"id":%[1]s,"status":"error","err-code":"bad-request","err-msg":"invalid symbol"}`,
	},
	{
		protocol: "kucoin", separator: "-", step: 10 * time.Millisecond, answer: answerKuCoin, token: kucoinToken,
		update: newTemplate(`{"topic":"/spotMarket/level1:$symbol","type":"message","subject":"level1",` +
			`"data":{"asks":["$ask","$askSize"],"bids":["$bid","$bidSize"],"timestamp":$ms}}`),
		greeting:             `{"id":"hQvf8jkno","type":"welcome"}`,
		acknowledgment:       `{"id":%[1]s,"type":"ack"}`,
		rejection:            `{"id":%[1]s,"type":"error","code":404,"data":"topic /spotMarket/level1:%[2]s is not found"}`,
		maxRequestsPerSecond: 10,
	},
}
