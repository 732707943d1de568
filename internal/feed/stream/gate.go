package stream

import "time"

const (
	gateChannel = "spot.book_ticker"
	// gateInvalidArgument is the error code of a request with an unlisted symbol, which fails the whole request.
	gateInvalidArgument = 2
)

// Gate documents no limit on subscriptions. It refuses a request whose time is over 60 s from its own.
var gateProtocol = protocol{
	Vendor:               Vendor{URL: "wss://api.gateio.ws/ws/v4/", SymbolFormat: "{BASE}_{QUOTE}", HasTimestamps: true},
	symbolPath:           "result.s",
	symbolsPerConnection: 500,
	symbolsPerRequest:    20,
	dialInterval:         time.Second,
	requestBurst:         50,
	requestInterval:      20 * time.Millisecond,
	newNumberedRequest: func(id int, symbols []string) any {
		return object{"time": time.Now().Unix(), "id": id, "channel": gateChannel, "event": "subscribe", "payload": symbols}
	},
	decode: decodeGate,
}

type gateMessage struct {
	ID      int    `json:"id"`
	Channel string `json:"channel"`
	Event   string `json:"event"`
	Error   *struct {
		Code int `json:"code"`
	} `json:"error"`
	Result gateTicker `json:"result"`
}

type gateTicker struct {
	// UpdatedMs is the time of the order book's update. The message's own time_ms is later.
	UpdatedMs integer `json:"t"`
	UpdateID  uint64  `json:"u"`
	Symbol    string  `json:"s"`
	Bid       decimal `json:"b"`
	BidSize   decimal `json:"B"`
	Ask       decimal `json:"a"`
	AskSize   decimal `json:"A"`
}

func scanGate(text string) (message gateMessage, isValid bool) {
	s := &scanner{text: text}
	var keys objectKeys
	for s.nextKey(&keys) {
		switch keys.current {
		case "channel":
			message.Channel = s.readString()
		case "event":
			message.Event = s.readString()
		case "result":
			message.Result.scan(s)
		default:
			s.skipScalar(&keys, "id", "error")
		}
	}
	return message, s.isComplete()
}

func (t *gateTicker) scan(s *scanner) {
	var keys objectKeys
	for s.nextKey(&keys) {
		switch keys.current {
		case "t":
			t.UpdatedMs = s.readInteger()
		case "u":
			t.UpdateID = s.readUnsigned()
		case "s":
			t.Symbol = s.readString()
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

func decodeGate(d *Decoder, text []byte) error {
	message, err := decodeMessage(text, scanGate)
	if err != nil {
		return err
	}
	switch result := &message.Result; {
	case message.Error != nil && message.Error.Code == gateInvalidArgument:
		return d.rejectRequest(message.ID)
	case message.Error != nil:
		return errRequestRefused
	case message.Event == "subscribe":
		d.acknowledgeRequest(message.ID)
	case message.Event == "update" && message.Channel == gateChannel:
		if state := d.acceptUpdate(result.Symbol, result.UpdateID, toTime(int64(result.UpdatedMs))); state != nil {
			d.updateQuote(state, level{result.Bid, result.BidSize}, level{result.Ask, result.AskSize}, state.sentAt)
		}
	}
	return nil
}
