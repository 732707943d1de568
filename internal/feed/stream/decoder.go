package stream

import (
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"github.com/pico-markets/oracle/chain"
)

const (
	// maxOutOfOrderCount consecutive older updates show that the highest sequence number was wrong or has been reset.
	maxOutOfOrderCount = 3
	// bytesPerWorkUnit makes a long message count as several.
	bytesPerWorkUnit = 512
)

var minPrice, maxPrice = decimal(chain.MinPrice.Float64()), decimal(chain.MaxPrice.Float64())

var errRequestRefused = &failure{reason: ReasonRejected, message: "the vendor refused a subscription request"}

// connectionEvents receives what a message means for its connection.
type connectionEvents interface {
	handlePong()
	// queueReply sends message later. It drops one that follows an unsent reply.
	queueReply(message []byte)
	// handleRejection follows a refused request, whose other symbols may need a new one.
	handleRejection()
	// requestRenewal asks for a new connection once this one has the given age.
	requestRenewal(age time.Duration)
	// requestResync asks for a new connection, because a symbol needs a new snapshot.
	requestResync()
	countDrop(reason Reason)
}

type noConnection struct{}

func (noConnection) handlePong()                  {}
func (noConnection) queueReply([]byte)            {}
func (noConnection) handleRejection()             {}
func (noConnection) requestRenewal(time.Duration) {}
func (noConnection) requestResync()               {}
func (noConnection) countDrop(Reason)             {}

// symbolState is one symbol on one connection.
type symbolState struct {
	// quote always has its Symbol. Unless hasQuote, the other fields are zero or those of the last valid quote.
	quote    Quote
	hasQuote bool
	// withdrawal is why hasQuote is false, and is empty until the first event.
	withdrawal Reason
	// isAnswered is set by the first update or rejection.
	isAnswered bool
	// isLikelyListed lets the symbol share a request only with others that the vendor is unlikely to refuse.
	isLikelyListed bool
	// needsOwnRequest is set once a request with the symbol has been refused without naming the unlisted one.
	needsOwnRequest bool
	// acknowledgedAt is the receipt of the answer that accepted a numbered request for the symbol, or zero.
	acknowledgedAt time.Time
	// isHalted is true while the vendor reports that the market matches no orders.
	isHalted bool
	// isStatusPending withholds the quote until the vendor has reported which markets are halted.
	isStatusPending bool
	// receivedAt is the time of the last message about the symbol, and changedAt of the last with another book.
	receivedAt, changedAt time.Time

	// sequence and sentAt order the updates, also across connections. sequencedAt is the receipt of that update.
	sequence            uint64
	sentAt, sequencedAt time.Time
	outOfOrderCount     int
	// book is nil except at Coinbase after a snapshot.
	book *book
}

// isQuoted reports whether the last event of the symbol was a quote.
func (s *symbolState) isQuoted() bool { return s.hasQuote && !s.isHalted && !s.isStatusPending }

// hasLevels reports whether the last valid quote had bid and ask.
func (s *symbolState) hasLevels(bid, ask level) bool {
	return s.quote.hasSameBook(&Quote{Bid: float64(bid[0]), Ask: float64(ask[0]), BidSize: float64(bid[1]), AskSize: float64(ask[1])})
}

// Decoder turns the messages of one connection into events. It is not safe for concurrent use.
type Decoder struct {
	protocol *protocol
	symbols  map[string]*symbolState
	// handler is nil while the connection is not active. The states still follow the messages.
	handler QuoteHandler
	events  connectionEvents
	// openRequests has the symbols of the unanswered numbered requests, by ID.
	openRequests  map[int][]string
	lastRequestID int
	// levelCount is the capacity of all books.
	levelCount int
	// hasStatuses is set by the first message of the protocol's status channel.
	hasStatuses bool
	// isSuspended withholds all events from handler.
	isSuspended bool
	// quotedAt is the receipt of the last valid quote of any symbol, or zero.
	quotedAt time.Time
	// receivedAt and work belong to the current message. A short message is one unit of work.
	receivedAt time.Time
	work       int
}

// NewDecoder returns a decoder for recorded messages.
func NewDecoder(protocolName string, symbols []string, handler QuoteHandler) (*Decoder, error) {
	selected, err := findProtocol(protocolName)
	if err != nil {
		return nil, err
	}
	d := newDecoder(selected, symbols, noConnection{})
	d.handler = handler
	return d, nil
}

func newDecoder(selected *protocol, symbols []string, events connectionEvents) *Decoder {
	d := &Decoder{protocol: selected, symbols: make(map[string]*symbolState, len(symbols)), events: events}
	d.openRequests = map[int][]string{}
	states := make([]symbolState, len(symbols))
	for index, symbol := range symbols {
		states[index].quote.Symbol = symbol
		d.symbols[symbol] = &states[index]
	}
	return d
}

// Decode delivers the events of one message, and ignores unknown message types. After an error
// an update may be missing, so no earlier quote can be trusted.
func (d *Decoder) Decode(message []byte, receivedAt time.Time) error {
	d.receivedAt = receivedAt
	d.work = 1 + len(message)/bytesPerWorkUnit
	err := d.protocol.decode(d, message)
	if err != errMalformed || d.protocol.symbolPath == "" || !isValidJSON(message) { //nolint:errorlint // The adapters do not wrap it.
		return err
	}

	// A malformed message that names its symbols can hide no update of another.
	named := gjson.GetBytes(message, d.protocol.symbolPath).Array()
	if len(named) == 0 {
		return err
	}
	for _, symbol := range named {
		if state := d.symbols[symbol.Str]; state != nil {
			d.discardState(state, ReasonMalformed)
		}
	}
	return nil
}

// acceptUpdate returns nil for a symbol that is not subscribed, and for an update that is out of order.
// A lower sequence number with a later sentAt is a restart of the vendor's service. Without a sequence number, sentAt gives the order.
func (d *Decoder) acceptUpdate(symbol string, sequence uint64, sentAt time.Time) *symbolState {
	state := d.symbols[symbol]
	if state == nil {
		return nil
	}

	isDatedEarlier := sequence == 0 && !sentAt.IsZero() && sentAt.Before(state.sentAt)
	if isDatedEarlier || sequence < state.sequence && !sentAt.After(state.sentAt) {
		state.outOfOrderCount++
		if state.outOfOrderCount == maxOutOfOrderCount {
			d.discardState(state, ReasonOutOfOrder)
		} else {
			d.events.countDrop(ReasonOutOfOrder)
		}
		return nil
	}

	state.sequence = sequence
	state.sentAt = sentAt
	state.sequencedAt = d.receivedAt
	state.outOfOrderCount = 0
	return state
}

// updateQuote takes the matching engine's timestamp.
func (d *Decoder) updateQuote(state *symbolState, bid, ask level, timestamp time.Time) {
	state.receivedAt = d.receivedAt
	if !(minPrice <= bid[0] && bid[0] <= ask[0] && ask[0] <= maxPrice && bid[1] > 0 && ask[1] > 0) {
		d.withdrawQuote(state, ReasonInvalidQuote)
		return
	}

	if !state.hasLevels(bid, ask) {
		state.changedAt = d.receivedAt
	}
	state.quote = Quote{
		Symbol: state.quote.Symbol, Bid: float64(bid[0]), Ask: float64(ask[0]), BidSize: float64(bid[1]), AskSize: float64(ask[1]),
		Sequence: state.sequence, Timestamp: timestamp, ReceivedAt: d.receivedAt,
	}
	state.hasQuote = true
	state.isAnswered = true
	d.quotedAt = d.receivedAt
	if !state.isHalted {
		d.publishState(state)
	}
}

func (d *Decoder) withdrawQuote(state *symbolState, reason Reason) {
	d.events.countDrop(reason)
	state.hasQuote = false
	state.isAnswered = true
	state.withdrawal = reason
	d.publishState(state)
}

// discardState withdraws a symbol that may have missed an update, and asks for a new snapshot.
func (d *Decoder) discardState(state *symbolState, reason Reason) {
	d.setBook(state, nil)
	d.withdrawQuote(state, reason)
	d.events.requestResync()
}

// publishState sends the symbol's current state to the handler.
func (d *Decoder) publishState(state *symbolState) {
	switch {
	case d.handler == nil || d.isSuspended:
	case state.isHalted:
		d.handler.HandleWithdrawal(state.quote.Symbol, ReasonHalted)
	case state.hasQuote && state.isStatusPending:
	case state.hasQuote:
		d.handler.HandleQuote(state.quote)
	case state.withdrawal != "":
		d.handler.HandleWithdrawal(state.quote.Symbol, state.withdrawal)
	}
}

// publishWithheldState dates the quote like a snapshot.
func (d *Decoder) publishWithheldState(state *symbolState, now time.Time) {
	state.quote.ReceivedAt = now
	d.publishState(state)
}

// completeStatuses follows the updateStatus calls of a message. A market that the first one omits is not halted.
func (d *Decoder) completeStatuses() {
	if d.hasStatuses {
		return
	}
	d.hasStatuses = true
	for _, state := range d.symbols {
		if state.isStatusPending {
			state.isStatusPending = false
			d.publishWithheldState(state, d.receivedAt)
		}
	}
}

// updateStatus records whether a market matches orders.
func (d *Decoder) updateStatus(symbol string, isTrading bool) {
	state := d.symbols[symbol]
	if state == nil {
		return
	}
	state.isLikelyListed = state.isLikelyListed || isTrading
	if state.isHalted != isTrading {
		return
	}

	state.isHalted = !isTrading
	state.receivedAt = d.receivedAt
	if state.isHalted {
		d.events.countDrop(ReasonHalted)
	}
	d.publishState(state)
}

// discardSilentSymbols takes an instant until which all messages have been decoded.
func (d *Decoder) discardSilentSymbols(completeUntil time.Time) {
	if d.protocol.maxSymbolSilence == 0 {
		return
	}
	deadline := completeUntil.Add(-d.protocol.maxSymbolSilence)
	for _, state := range d.symbols {
		if state.isQuoted() && state.receivedAt.Before(deadline) {
			d.discardState(state, ReasonSilent)
		}
	}
}

// rejectSymbols withdraws the symbols that an error message names, because only Kraken has a field
// for them. It returns errRequestRefused if the message names none.
func (d *Decoder) rejectSymbols(errorText string) error {
	namesSymbol := false
	for word := range strings.FieldsFuncSeq(errorText, func(character rune) bool { return strings.ContainsRune(` ,:[]"'`, character) }) {
		state := d.symbols[word]
		namesSymbol = namesSymbol || state != nil
		// An error for a symbol that has been answered is a repeated subscription.
		if state != nil && !state.isAnswered {
			d.withdrawQuote(state, ReasonRejected)
			d.events.handleRejection()
		}
	}
	if !namesSymbol {
		return errRequestRefused
	}
	return nil
}
