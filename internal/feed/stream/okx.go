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

type okxMessage struct {
	Event    string      `json:"event"`
	Code     string      `json:"code"`
	Text     string      `json:"msg"`
	Argument okxArgument `json:"arg"`
	Data     []okxTicker `json:"data"`
}

type okxArgument struct {
	Channel string `json:"channel"`
	Symbol  string `json:"instId"`
}

type okxTicker struct {
	Bids        [][]decimal `json:"bids"`
	Asks        [][]decimal `json:"asks"`
	TimestampMs int64       `json:"ts,string"`
	Sequence    uint64      `json:"seqId"`
}

func scanOKX(text string) (message okxMessage, isValid bool) {
	s := &scanner{text: text}
	var keys objectKeys
	for s.nextKey(&keys) {
		switch keys.current {
		case "arg":
			message.Argument.scan(s)
		case "data":
			for s.nextElement(len(message.Data)) {
				message.Data = append(message.Data, okxTicker{})
				message.Data[len(message.Data)-1].scan(s)
			}
		default:
			s.skipScalar(&keys, "event", "code", "msg")
		}
	}
	return message, s.isComplete()
}

func (t *okxArgument) scan(s *scanner) {
	var keys objectKeys
	for s.nextKey(&keys) {
		switch keys.current {
		case "channel":
			t.Channel = s.readString()
		case "instId":
			t.Symbol = s.readString()
		default:
			s.skipScalar(&keys)
		}
	}
}

func (t *okxTicker) scan(s *scanner) {
	var keys objectKeys
	for s.nextKey(&keys) {
		switch keys.current {
		case "bids":
			t.Bids = scanOKXLevels(s)
		case "asks":
			t.Asks = scanOKXLevels(s)
		case "ts":
			s.expect('"')
			t.TimestampMs = int64(s.readUnsigned())
			s.expect('"')
		case "seqId":
			t.Sequence = s.readUnsigned()
		default:
			s.skipScalar(&keys)
		}
	}
}

func scanOKXLevels(s *scanner) (levels [][]decimal) {
	for s.nextElement(len(levels)) {
		levels = append(levels, s.readDecimals())
	}
	return levels
}

func decodeOKX(d *Decoder, text []byte) error {
	if string(text) == "pong" {
		d.events.handlePong()
		return nil
	}
	message, err := decodeMessage(text, scanOKX)
	if err != nil {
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
