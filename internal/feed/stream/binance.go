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

func decodeBinance(d *Decoder, text []byte) error {
	var message struct {
		Stream string `json:"stream"`
		Data   struct {
			Symbol   string  `json:"s"`
			UpdateID uint64  `json:"u"`
			Bid      decimal `json:"b"`
			BidSize  decimal `json:"B"`
			Ask      decimal `json:"a"`
			AskSize  decimal `json:"A"`
		} `json:"data"`
		Code  *int      `json:"code"`
		Error *struct{} `json:"error"`
	}
	if err := unmarshalMessage(text, &message); err != nil {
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
