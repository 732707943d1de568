package stream

import "time"

const okxUpgradeNotice = "64008"

// OKX allows 3 connections per second, and 480 requests per hour on each. An unchanged book is repeated every 60 s.
var okxProtocol = protocol{
	Vendor:               Vendor{URL: "wss://ws.okx.com/ws/v5/public", SymbolFormat: "{BASE}-{QUOTE}", HasTimestamps: true},
	hasSnapshots:         true,
	ping:                 "ping",
	symbolPath:           "arg.instId",
	maxSymbolSilence:     maxQuoteSilence,
	symbolsPerConnection: 400,
	symbolsPerRequest:    20,
	dialInterval:         1500 * time.Millisecond,
	requestBurst:         400,
	requestInterval:      time.Minute,
	newRequest: func(symbols []string) any {
		arguments := mapSymbols(symbols, func(symbol string) object { return object{"channel": "bbo-tbt", "instId": symbol} })
		return object{"op": "subscribe", "args": arguments}
	},
	decode: decodeOKX,
}

func decodeOKX(d *Decoder, text []byte) error {
	if string(text) == "pong" {
		d.events.handlePong()
		return nil
	}
	var message struct {
		Event    string `json:"event"`
		Code     string `json:"code"`
		Text     string `json:"msg"`
		Argument struct {
			Channel string `json:"channel"`
			Symbol  string `json:"instId"`
		} `json:"arg"`
		Data []struct {
			Bids        [][]decimal `json:"bids"`
			Asks        [][]decimal `json:"asks"`
			TimestampMs int64       `json:"ts,string"`
			Sequence    uint64      `json:"seqId"`
		} `json:"data"`
	}
	if err := unmarshalMessage(text, &message); err != nil {
		return err
	}
	switch {
	case message.Event == "error":
		return d.rejectSymbols(message.Text)
	case message.Event == "notice" && message.Code == okxUpgradeNotice:
		d.events.requestRenewal(0)
	case message.Argument.Channel == "bbo-tbt":
		for _, data := range message.Data {
			if state := d.acceptUpdate(message.Argument.Symbol, data.Sequence, toTime(data.TimestampMs)); state != nil {
				d.updateQuote(state, getOKXBest(data.Bids), getOKXBest(data.Asks), state.sentAt)
			}
		}
	}
	return nil
}

// getOKXBest reads the first of levels, whose elements are price, size and two counts.
func getOKXBest(levels [][]decimal) (best level) {
	if len(levels) > 0 {
		copy(best[:], levels[0])
	}
	return best
}
