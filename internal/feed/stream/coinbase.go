package stream

import "time"

// Coinbase allows 8 requests per second, with a burst of 20, for all connections of an address.
// Its ticker channel updates only on trades, so the adapter keeps each order book. Each product has a heartbeat every second.
var coinbaseProtocol = protocol{
	Vendor:               Vendor{URL: "wss://ws-feed.exchange.coinbase.com", SymbolFormat: "{BASE}-{QUOTE}", HasTimestamps: true},
	hasSnapshots:         true,
	symbolPath:           "product_id",
	maxSymbolSilence:     5 * time.Second,
	statusRequest:        object{"type": "subscribe", "channels": []object{{"name": "status"}}},
	maxMessageBytes:      8 << 20,
	symbolsPerConnection: 200,
	symbolsPerRequest:    100,
	dialInterval:         time.Second,
	requestBurst:         3,
	requestInterval:      time.Second,
	newRequest: func(symbols []string) any {
		return object{"type": "subscribe", "product_ids": symbols, "channels": []string{"level2_batch", "heartbeat"}}
	},
	decode: decodeCoinbase,
}

// maxCoinbaseReordering lets a batch of changes be dated just before the snapshot that it follows.
const maxCoinbaseReordering = 250 * time.Millisecond

type coinbaseMessage struct {
	Type      string    `json:"type"`
	Reason    string    `json:"reason"`
	Symbol    string    `json:"product_id"`
	Timestamp time.Time `json:"time"`
	Bids      []level   `json:"bids"`
	Asks      []level   `json:"asks"`
	// An element is side, price and size.
	Changes  [][3]string `json:"changes"`
	Products []struct {
		Symbol       string `json:"id"`
		Status       string `json:"status"`
		IsCancelOnly bool   `json:"cancel_only"`
		IsPostOnly   bool   `json:"post_only"`
		IsDisabled   bool   `json:"trading_disabled"`
		IsAuction    bool   `json:"auction_mode"`
	} `json:"products"`
}

func scanCoinbase(text string) (message coinbaseMessage, isValid bool) {
	s := &scanner{text: text}
	var keys objectKeys
	for s.nextKey(&keys) {
		switch keys.current {
		case "type":
			message.Type = s.readString()
		case "product_id":
			message.Symbol = s.readString()
		case "time":
			message.Timestamp = s.readTime()
		case "bids":
			message.Bids = s.readLevels()
		case "asks":
			message.Asks = s.readLevels()
		case "changes":
			message.Changes = scanCoinbaseChanges(s)
		default:
			s.skipScalar(&keys, "reason", "products")
		}
	}
	return message, s.isComplete()
}

func scanCoinbaseChanges(s *scanner) (changes [][3]string) {
	for s.nextElement(len(changes)) {
		var change [3]string
		for index, separator := range []byte("[,,") {
			s.expect(separator)
			change[index] = s.readString()
		}
		s.expect(']')
		changes = append(changes, change)
	}
	return changes
}

func decodeCoinbase(d *Decoder, text []byte) error {
	message, err := decodeMessage(text, scanCoinbase)
	if err != nil {
		return err
	}

	switch state := d.symbols[message.Symbol]; {
	case message.Type == "error":
		return d.rejectSymbols(message.Reason)
	case message.Type == "status":
		for _, product := range message.Products {
			isRestricted := product.IsCancelOnly || product.IsPostOnly || product.IsDisabled || product.IsAuction
			d.updateStatus(product.Symbol, product.Status == "online" && !isRestricted)
		}
		d.completeStatuses()
	case state == nil:
	case message.Type == "heartbeat":
		// Its time says nothing about the age of the book.
		state.receivedAt = d.receivedAt
	case message.Type != "snapshot" && message.Type != "l2update":
	case state.book != nil && isReordered(message.Timestamp, state.book.updatedAt):
		// The book needs every change, so an older one can be neither skipped nor applied.
		d.discardState(state, ReasonOutOfOrder)
	case message.Type == "snapshot":
		snapshot, err := newBook(message.Bids, message.Asks)
		if err != nil {
			return err
		}
		d.setBook(state, snapshot)
		return d.quoteBook(state, message.Timestamp)
	case state.book != nil:
		if err := d.applyCoinbaseChanges(state.book, message.Changes); err != nil {
			return err
		}
		return d.quoteBook(state, message.Timestamp)
	}
	return nil
}

func (d *Decoder) applyCoinbaseChanges(target *book, changes [][3]string) error {
	for _, change := range changes {
		var err error = errMalformed
		switch changed := (level{parseDecimal(change[1]), parseDecimal(change[2])}); change[0] {
		case "buy":
			err = d.applyChange(&target.bids, compareBids, changed)
		case "sell":
			err = d.applyChange(&target.asks, compareAsks, changed)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func isReordered(timestamp, latest time.Time) bool {
	return !timestamp.IsZero() && latest.Sub(timestamp) > maxCoinbaseReordering
}

func (d *Decoder) quoteBook(state *symbolState, timestamp time.Time) error {
	if d.levelCount > maxLevelCount {
		return errBookTooLarge
	}

	if timestamp.After(state.book.updatedAt) {
		state.book.updatedAt = timestamp
	}
	if timestamp.After(state.sentAt) {
		state.sentAt = timestamp
		state.sequencedAt = d.receivedAt
	}

	bid, ask := getLastLevel(state.book.bids), getLastLevel(state.book.asks)
	// A book that is older than that of the previous connection is consistent, so it is quoted once it has caught up.
	if isReordered(timestamp, state.sentAt) && !state.hasLevels(bid, ask) {
		d.withdrawQuote(state, ReasonOutOfOrder)
		if state.outOfOrderCount++; state.outOfOrderCount == maxOutOfOrderCount {
			d.events.requestResync()
		}
		return nil
	}
	state.outOfOrderCount = 0

	// The channel has no sequence numbers, so a crossed book that matches orders is the only sign of a lost update.
	if bid[0] > ask[0] && ask[0] > 0 && !state.isHalted {
		d.events.requestResync()
	}
	d.updateQuote(state, bid, ask, timestamp)
	return nil
}
