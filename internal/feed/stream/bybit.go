package stream

import (
	"cmp"
	"strings"
	"time"
)

const bybitTopicPrefix = "orderbook.1."

// Bybit allows 10 topics per request, 21,000 characters of topics per connection, and 500
// connections per 5 minutes. One unlisted symbol fails its whole request. An unchanged book is repeated every 3 s.
var bybitProtocol = protocol{
	Vendor:               Vendor{URL: "wss://stream.bybit.com/v5/public/spot", SymbolFormat: "{BASE}{QUOTE}", HasTimestamps: true},
	hasSnapshots:         true,
	ping:                 `{"op":"ping"}`,
	symbolPath:           "data.s",
	maxSymbolSilence:     7 * time.Second,
	symbolsPerConnection: 500,
	symbolsPerRequest:    10,
	dialInterval:         time.Second,
	forbiddenDelay:       10 * time.Minute,
	requestBurst:         50,
	requestInterval:      50 * time.Millisecond,
	newRequest: func(symbols []string) any {
		return object{"op": "subscribe", "args": mapSymbols(symbols, func(symbol string) string { return bybitTopicPrefix + symbol })}
	},
	decode: decodeBybit,
}

type bybitMessage struct {
	Operation string      `json:"op"`
	IsSuccess bool        `json:"success"`
	Text      string      `json:"ret_msg"`
	Topic     string      `json:"topic"`
	Type      string      `json:"type"`
	SentMs    integer     `json:"ts"`
	EngineMs  integer     `json:"cts"`
	Data      bybitTicker `json:"data"`
}

type bybitTicker struct {
	Symbol   string  `json:"s"`
	Bids     []level `json:"b"`
	Asks     []level `json:"a"`
	UpdateID uint64  `json:"u"`
}

func scanBybit(text string) (message bybitMessage, isValid bool) {
	s := &scanner{text: text}
	var keys objectKeys
	for s.nextKey(&keys) {
		switch keys.current {
		case "topic":
			message.Topic = s.readString()
		case "type":
			message.Type = s.readString()
		case "ts":
			message.SentMs = s.readInteger()
		case "cts":
			message.EngineMs = s.readInteger()
		case "data":
			message.Data.scan(s)
		default:
			s.skipScalar(&keys, "op", "success", "ret_msg")
		}
	}
	return message, s.isComplete()
}

func (t *bybitTicker) scan(s *scanner) {
	var keys objectKeys
	for s.nextKey(&keys) {
		switch keys.current {
		case "s":
			t.Symbol = s.readString()
		case "u":
			t.UpdateID = s.readUnsigned()
		case "b":
			t.Bids = s.readLevels()
		case "a":
			t.Asks = s.readLevels()
		default:
			s.skipScalar(&keys)
		}
	}
}

func decodeBybit(d *Decoder, text []byte) error {
	message, err := decodeMessage(text, scanBybit)
	if err != nil {
		return err
	}
	switch data := &message.Data; {
	// The spot endpoint echoes the operation, and the others answer with pong.
	case message.Operation == "ping" || message.Operation == "pong":
		d.events.handlePong()
	case message.Operation == "subscribe" && !message.IsSuccess:
		return d.rejectSymbols(strings.ReplaceAll(message.Text, bybitTopicPrefix, " "))
	case strings.HasPrefix(message.Topic, bybitTopicPrefix):
		// Level 1 is documented as snapshots only, and a delta must not be read as one.
		if message.Type != "snapshot" {
			return errMalformed
		}
		sentAt, engineTime := toTime(int64(message.SentMs)), toTime(int64(cmp.Or(message.EngineMs, message.SentMs)))
		// A server that lags sends old updates with a current ts, which must not pass as a restart of the service.
		if state := d.symbols[data.Symbol]; state != nil && engineTime.Before(state.quote.Timestamp) {
			sentAt = engineTime
		}
		if state := d.acceptUpdate(data.Symbol, data.UpdateID, sentAt); state != nil {
			d.updateQuote(state, getFirstLevel(data.Bids), getFirstLevel(data.Asks), engineTime)
		}
	}
	return nil
}

func getFirstLevel(levels []level) level {
	if len(levels) == 0 {
		return level{}
	}
	return levels[0]
}
