package stream

import (
	"strings"
	"time"
)

// Binance allows 1,024 streams and 5 client messages per second on a connection, pings and pongs
// included, and 300 connections per 5 minutes. It accepts unlisted symbols without an error.
var binanceProtocol = protocol{
	Vendor:               Vendor{URL: "wss://stream.binance.com:9443/stream", SymbolFormat: "{BASE}{QUOTE}"},
	symbolPath:           "data.s",
	symbolsPerConnection: 1000,
	// Binance ignores requests above about 4 KiB.
	symbolsPerRequest: 140,
	dialInterval:      1500 * time.Millisecond,
	requestBurst:      1,
	requestInterval:   550 * time.Millisecond,
	newRequest: func(symbols []string) any {
		streams := mapSymbols(symbols, func(symbol string) string { return strings.ToLower(symbol) + "@bookTicker" })
		return object{"method": "SUBSCRIBE", "params": streams, "id": 1}
	},
	decode: decodeBinance,
}

type binanceMessage struct {
	Stream string        `json:"stream"`
	Data   binanceTicker `json:"data"`
	Code   *int          `json:"code"`
	Error  *struct{}     `json:"error"`
}

type binanceTicker struct {
	Symbol   string  `json:"s"`
	UpdateID uint64  `json:"u"`
	Bid      decimal `json:"b"`
	BidSize  decimal `json:"B"`
	Ask      decimal `json:"a"`
	AskSize  decimal `json:"A"`
}

func scanBinance(text string) (message binanceMessage, isValid bool) {
	s := &scanner{text: text}
	var keys objectKeys
	for s.nextKey(&keys) {
		switch keys.current {
		case "stream":
			message.Stream = s.readString()
		case "data":
			message.Data.scan(s)
		default:
			s.skipScalar(&keys, "code", "error")
		}
	}
	return message, s.isComplete()
}

func (t *binanceTicker) scan(s *scanner) {
	var keys objectKeys
	for s.nextKey(&keys) {
		switch keys.current {
		case "s":
			t.Symbol = s.readString()
		case "u":
			t.UpdateID = s.readUnsigned()
		case "b":
			t.Bid = s.readDecimal()
		case "B":
			t.BidSize = s.readDecimal()
		case "a":
			t.Ask = s.readDecimal()
		case "A":
			t.AskSize = s.readDecimal()
		default:
			s.skipScalar(&keys)
		}
	}
}

func decodeBinance(d *Decoder, text []byte) error {
	message, err := decodeMessage(text, scanBinance)
	if err != nil {
		return err
	}
	switch data := &message.Data; {
	case strings.HasSuffix(message.Stream, "@bookTicker"):
		if state := d.acceptUpdate(data.Symbol, data.UpdateID, time.Time{}); state != nil {
			d.updateQuote(state, level{data.Bid, data.BidSize}, level{data.Ask, data.AskSize}, time.Time{})
		}
	case message.Stream == "!serverShutdown":
		d.events.requestRenewal(0)
	case message.Code != nil || message.Error != nil:
		return errRequestRefused
	}
	return nil
}
