package stream

import (
	"bytes"
	"slices"
	"time"

	"github.com/tidwall/gjson"
)

// Kraken bans an address above 150 connections per 10 minutes, and asks for 5 s between attempts
// after maintenance.
var krakenProtocol = protocol{
	Vendor:        Vendor{URL: "wss://ws.kraken.com/v2", SymbolFormat: "{BASE}/{QUOTE}", HasTimestamps: true},
	hasSnapshots:  true,
	ping:          `{"method":"ping"}`,
	symbolPath:    "data.#.symbol",
	statusRequest: object{"method": "subscribe", "params": object{"channel": "instrument"}},
	// The instrument channel sends all markets in one message.
	maxMessageBytes:      8 << 20,
	symbolsPerConnection: 1000,
	symbolsPerRequest:    100,
	dialInterval:         5 * time.Second,
	requestBurst:         11,
	requestInterval:      time.Second,
	newRequest: func(symbols []string) any {
		// The default trigger is a trade, which would leave the bid and ask of a thin market behind.
		return object{"method": "subscribe", "params": object{"channel": "ticker", "symbol": symbols, "event_trigger": "bbo"}}
	},
	decode: decodeKraken,
}

// maxKrakenTickerBytes holds a ticker of every symbol of a connection.
const maxKrakenTickerBytes = 512 << 10

var errKrakenOffline = &failure{
	reason:     ReasonDisconnected,
	message:    "the vendor's trading engine is not online",
	retryAfter: 5 * time.Second,
}

// krakenTradingStatuses are those in which a market matches orders.
var krakenTradingStatuses = []string{"online", "limit_only", "reduce_only"}

func decodeKrakenStatuses(d *Decoder, text []byte) error {
	var message struct {
		Data struct {
			Pairs []struct {
				Symbol string `json:"symbol"`
				Status string `json:"status"`
			} `json:"pairs"`
		} `json:"data"`
	}
	if err := unmarshalMessage(text, &message); err != nil {
		return err
	}
	for _, pair := range message.Data.Pairs {
		d.updateStatus(pair.Symbol, slices.Contains(krakenTradingStatuses, pair.Status))
	}
	d.completeStatuses()
	return nil
}

type krakenMessage struct {
	Method  string         `json:"method"`
	Error   string         `json:"error"`
	Symbol  string         `json:"symbol"`
	Channel string         `json:"channel"`
	Data    []krakenTicker `json:"data"`
}

type krakenTicker struct {
	System    string    `json:"system"`
	Symbol    string    `json:"symbol"`
	Bid       decimal   `json:"bid"`
	BidSize   decimal   `json:"bid_qty"`
	Ask       decimal   `json:"ask"`
	AskSize   decimal   `json:"ask_qty"`
	Timestamp time.Time `json:"timestamp"`
}

func scanKraken(text string) (message krakenMessage, isValid bool) {
	s := &scanner{text: text}
	var keys objectKeys
	for s.nextKey(&keys) {
		switch keys.current {
		case "channel":
			message.Channel = s.readString()
		case "data":
			for s.nextElement(len(message.Data)) {
				message.Data = append(message.Data, krakenTicker{})
				message.Data[len(message.Data)-1].scan(s)
			}
		default:
			s.skipScalar(&keys, "method", "error", "symbol")
		}
	}
	return message, s.isComplete()
}

func (t *krakenTicker) scan(s *scanner) {
	var keys objectKeys
	for s.nextKey(&keys) {
		switch keys.current {
		case "symbol":
			t.Symbol = s.readString()
		case "bid":
			t.Bid = s.readDecimal()
		case "bid_qty":
			t.BidSize = s.readDecimal()
		case "ask":
			t.Ask = s.readDecimal()
		case "ask_qty":
			t.AskSize = s.readDecimal()
		case "timestamp":
			t.Timestamp = s.readTime()
		default:
			s.skipScalar(&keys, "system")
		}
	}
}

func decodeKraken(d *Decoder, text []byte) error {
	if !bytes.HasPrefix(text, []byte(`{"channel":"ticker"`)) && gjson.GetBytes(text, "channel").Str == "instrument" {
		return decodeKrakenStatuses(d, text)
	}
	if len(text) > maxKrakenTickerBytes {
		return errTooManyElements
	}

	message, err := decodeMessage(text, scanKraken)
	if err != nil {
		return err
	}
	switch {
	case message.Method == "pong":
		d.events.handlePong()
	case message.Error != "":
		return d.rejectSymbols(message.Symbol + " " + message.Error)
	case message.Channel == "status":
		// In every other state no orders are matched, so the book is not a price.
		if len(message.Data) > 0 && message.Data[0].System != "online" {
			return errKrakenOffline
		}
	case message.Channel == "ticker":
		for _, data := range message.Data {
			if state := d.acceptUpdate(data.Symbol, 0, data.Timestamp); state != nil {
				d.updateQuote(state, level{data.Bid, data.BidSize}, level{data.Ask, data.AskSize}, data.Timestamp)
			}
		}
	}
	return nil
}
