package stream

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// HTX compresses every message with gzip, and disconnects a client that ignores two of its pings. It documents no limit on subscriptions.
var htxProtocol = protocol{
	Vendor:               Vendor{URL: "wss://api.huobi.pro/ws", SymbolFormat: "{base}{quote}", HasTimestamps: true},
	isCompressed:         true,
	symbolPath:           "tick.symbol",
	symbolsPerConnection: 400,
	symbolsPerRequest:    1,
	dialInterval:         time.Second,
	requestBurst:         50,
	requestInterval:      10 * time.Millisecond,
	newNumberedRequest: func(id int, symbols []string) any {
		return object{"sub": "market." + symbols[0] + ".bbo", "id": strconv.Itoa(id)}
	},
	decode: decodeHTX,
}

type htxMessage struct {
	Ping    int64     `json:"ping"`
	ID      integer   `json:"id"`
	Status  string    `json:"status"`
	Error   string    `json:"err-msg"`
	Channel string    `json:"ch"`
	Tick    htxTicker `json:"tick"`
}

type htxTicker struct {
	Symbol string `json:"symbol"`
	// QuotedMs is the time of the quote. The message's own ts is later.
	QuotedMs integer `json:"quoteTime"`
	Sequence integer `json:"seqId"`
	Bid      decimal `json:"bid"`
	BidSize  decimal `json:"bidSize"`
	Ask      decimal `json:"ask"`
	AskSize  decimal `json:"askSize"`
}

func scanHTX(text string) (message htxMessage, isValid bool) {
	s := &scanner{text: text}
	var keys objectKeys
	for s.nextKey(&keys) {
		switch keys.current {
		case "ch":
			message.Channel = s.readString()
		case "tick":
			message.Tick.scan(s)
		default:
			s.skipScalar(&keys, "ping", "id", "status", "err-msg")
		}
	}
	return message, s.isComplete()
}

func (t *htxTicker) scan(s *scanner) {
	var keys objectKeys
	for s.nextKey(&keys) {
		switch keys.current {
		case "symbol":
			t.Symbol = s.readString()
		case "quoteTime":
			t.QuotedMs = s.readInteger()
		case "seqId":
			t.Sequence = s.readInteger()
		case "bid":
			t.Bid = s.readDecimal()
		case "bidSize":
			t.BidSize = s.readDecimal()
		case "ask":
			t.Ask = s.readDecimal()
		case "askSize":
			t.AskSize = s.readDecimal()
		default:
			s.skipScalar(&keys)
		}
	}
}

func decodeHTX(d *Decoder, text []byte) error {
	message, err := decodeMessage(text, scanHTX)
	if err != nil {
		return err
	}
	switch tick := &message.Tick; {
	case message.Ping != 0:
		d.events.queueReply(fmt.Appendf(nil, `{"pong":%d}`, message.Ping))
	case message.Status == "ok":
		d.acknowledgeRequest(int(message.ID))
	// The documented texts are "invalid topic", "invalid symbol" and "symbol trade not open now".
	case message.Status == "error" && (strings.Contains(message.Error, "symbol") || strings.Contains(message.Error, "topic")):
		return d.rejectRequest(int(message.ID))
	case message.Status == "error":
		return errRequestRefused
	case strings.HasSuffix(message.Channel, ".bbo"):
		if state := d.acceptUpdate(tick.Symbol, uint64(tick.Sequence), toTime(int64(tick.QuotedMs))); state != nil {
			d.updateQuote(state, level{tick.Bid, tick.BidSize}, level{tick.Ask, tick.AskSize}, state.sentAt)
		}
	}
	return nil
}
