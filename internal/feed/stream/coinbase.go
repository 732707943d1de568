package stream

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

const (
	// maxLevelCount bounds the books of one connection to 32 MB. BTC-USD has about 100,000 levels.
	maxLevelCount = 2_000_000
	// Shifting levelsPerWorkUnit levels of a book takes as long as decoding a short message.
	levelsPerWorkUnit = 2048
	// maxMessageWork bounds the time of one message to about 100 ms.
	maxMessageWork = 100_000
)

// Coinbase allows 8 requests per second, with a burst of 20, for all connections of an address.
// Its ticker channel updates only on trades, so the adapter keeps each order book.
var coinbaseProtocol = protocol{
	Vendor:               Vendor{URL: "wss://ws-feed.exchange.coinbase.com", SymbolFormat: "{BASE}-{QUOTE}", HasTimestamps: true},
	hasSnapshots:         true,
	maxMessageBytes:      8 << 20,
	symbolsPerConnection: 200,
	symbolsPerRequest:    100,
	dialInterval:         time.Second,
	requestBurst:         2,
	requestInterval:      time.Second,
	newRequest: func(symbols []string) any {
		return object{"type": "subscribe", "product_ids": symbols, "channels": []string{"level2_batch", "heartbeat"}}
	},
	decode: decodeCoinbase,
}

var errBookTooLarge = &failure{reason: ReasonTooLarge, message: fmt.Sprintf("order books exceed %d levels or their update budget", maxLevelCount)}

// book holds the bids in ascending and the asks in descending order. The best level is last,
// so that the most frequent changes shift the fewest levels.
type book struct{ bids, asks []level }

func compareBids(first, second level) int { return cmp.Compare(first[0], second[0]) }
func compareAsks(first, second level) int { return cmp.Compare(second[0], first[0]) }

func decodeCoinbase(d *Decoder, text []byte) error {
	var message struct {
		Type      string    `json:"type"`
		Reason    string    `json:"reason"`
		Symbol    string    `json:"product_id"`
		Timestamp time.Time `json:"time"`
		Bids      []level   `json:"bids"`
		Asks      []level   `json:"asks"`
		// An element is side, price and size.
		Changes [][3]string `json:"changes"`
	}
	if err := unmarshalMessage(text, &message); err != nil {
		return err
	}
	if message.Type == "error" {
		return d.rejectSymbols(message.Reason)
	}
	state := d.symbols[message.Symbol]
	var err error
	switch {
	case state == nil:
		return nil
	case message.Type == "snapshot":
		err = d.replaceBook(state, &book{message.Bids, message.Asks})
	case message.Type == "l2update" && state.book != nil:
		err = d.applyChanges(state.book, message.Changes)
	case message.Type != "heartbeat" || state.book == nil:
		return nil
	}
	if err != nil {
		return err
	}
	if d.levelCount > maxLevelCount {
		return errBookTooLarge
	}
	// A batch is up to 50 ms behind the heartbeat that precedes it.
	if message.Type != "l2update" || message.Timestamp.After(state.timestamp) {
		state.timestamp = message.Timestamp
	}
	bid, ask := getLastLevel(state.book.bids), getLastLevel(state.book.asks)
	// The channel has no sequence numbers, so a crossed book is the only sign of a lost update.
	if bid[0] > ask[0] && ask[0] > 0 {
		d.events.requestRenewal(resyncAge)
	}
	d.deliverQuote(state, bid, ask)
	return nil
}

func (d *Decoder) replaceBook(state *symbolState, snapshot *book) error {
	isInvalid := func(candidate level) bool { return !(candidate[0] > 0 && candidate[1] > 0) }
	if slices.ContainsFunc(snapshot.bids, isInvalid) || slices.ContainsFunc(snapshot.asks, isInvalid) {
		return errMalformed
	}
	slices.SortFunc(snapshot.bids, compareBids)
	slices.SortFunc(snapshot.asks, compareAsks)
	if state.book != nil {
		d.levelCount -= len(state.book.bids) + len(state.book.asks)
	}
	d.levelCount += len(snapshot.bids) + len(snapshot.asks)
	state.book = snapshot
	return nil
}

func (d *Decoder) applyChanges(target *book, changes [][3]string) error {
	for _, change := range changes {
		changed := level{parseDecimal(change[1]), parseDecimal(change[2])}
		levels, compare := &target.bids, compareBids
		if change[0] == "sell" {
			levels, compare = &target.asks, compareAsks
		}
		if change[0] != "buy" && change[0] != "sell" || !(changed[0] > 0 && changed[1] >= 0) {
			return errMalformed
		}
		index, isPresent := slices.BinarySearchFunc(*levels, changed, compare)
		if d.work += (len(*levels) - index) / levelsPerWorkUnit; d.work > maxMessageWork {
			return errBookTooLarge
		}
		switch {
		case isPresent && changed[1] > 0:
			(*levels)[index] = changed
		case isPresent:
			*levels = slices.Delete(*levels, index, index+1)
			d.levelCount--
		case changed[1] > 0:
			*levels = slices.Insert(*levels, index, changed)
			d.levelCount++
		}
	}
	return nil
}

func getLastLevel(levels []level) level {
	if len(levels) == 0 {
		return level{}
	}
	return levels[len(levels)-1]
}
