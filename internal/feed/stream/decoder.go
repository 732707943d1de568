package stream

import (
	"strings"
	"sync/atomic"
	"time"

	"github.com/pico-markets/oracle/chain"
)

const (
	// maxOutOfOrderCount consecutive older updates show that the highest sequence number was wrong or has been reset.
	maxOutOfOrderCount = 3
	// resyncAge limits how often one inconsistent symbol, such as a crossed auction, replaces a whole connection.
	resyncAge = time.Minute
	// bytesPerWorkUnit makes a long message count as several.
	bytesPerWorkUnit = 512
)

var minPrice, maxPrice = decimal(chain.MinPrice.Float64()), decimal(chain.MaxPrice.Float64())

var errRequestRefused = &failure{reason: ReasonRejected, message: "the vendor refused a subscription request"}

// connectionEvents receives what a message means for its connection.
type connectionEvents interface {
	handlePong()
	// handleRejection follows a refused request, whose other symbols may need a new one.
	handleRejection()
	// requestRenewal asks for a new connection once this one has the given age.
	requestRenewal(age time.Duration)
	countDrop(reason Reason)
}

type noConnection struct{}

func (noConnection) handlePong()                  {}
func (noConnection) handleRejection()             {}
func (noConnection) requestRenewal(time.Duration) {}
func (noConnection) countDrop(Reason)             {}

// symbolState is one symbol on one connection.
type symbolState struct {
	symbol string
	// isAnswered is set by the first update or rejection. The goroutine that subscribes reads it.
	isAnswered      atomic.Bool
	sequence        uint64
	timestamp       time.Time
	outOfOrderCount int
	// book is nil except at Coinbase after a snapshot.
	book *book
}

// Decoder turns the messages of one connection into events. It is not safe for concurrent use.
type Decoder struct {
	protocol *protocol
	symbols  map[string]*symbolState
	handler  QuoteHandler
	events   connectionEvents
	// levelCount is the size of all books.
	levelCount int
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
	return newDecoder(selected, symbols, handler, noConnection{}), nil
}

func newDecoder(selected *protocol, symbols []string, handler QuoteHandler, events connectionEvents) *Decoder {
	d := &Decoder{protocol: selected, symbols: make(map[string]*symbolState, len(symbols)), handler: handler, events: events}
	for _, symbol := range symbols {
		d.symbols[symbol] = &symbolState{symbol: symbol}
	}
	return d
}

// Decode delivers the events of one message, and ignores unknown message types. After an error
// an update may be missing, so no earlier quote can be trusted.
func (d *Decoder) Decode(message []byte, receivedAt time.Time) error {
	d.receivedAt, d.work = receivedAt, 1+len(message)/bytesPerWorkUnit
	return d.protocol.decode(d, message)
}

// acceptUpdate returns nil for a symbol that is not subscribed, and for an update that is out of order.
// A lower sequence number with a later timestamp is a restart of the vendor's service.
func (d *Decoder) acceptUpdate(symbol string, sequence uint64, timestamp time.Time) *symbolState {
	state := d.symbols[symbol]
	if state == nil {
		return nil
	}
	if sequence < state.sequence && !timestamp.After(state.timestamp) {
		d.events.countDrop(ReasonOutOfOrder)
		if state.outOfOrderCount++; state.outOfOrderCount == maxOutOfOrderCount {
			d.handler.HandleWithdrawal(state.symbol, ReasonOutOfOrder)
			d.events.requestRenewal(resyncAge)
		}
		return nil
	}
	state.sequence, state.timestamp, state.outOfOrderCount = sequence, timestamp, 0
	return state
}

func (d *Decoder) deliverQuote(state *symbolState, bid, ask level) {
	state.isAnswered.Store(true)
	if !(minPrice <= bid[0] && bid[0] <= ask[0] && ask[0] <= maxPrice && bid[1] > 0 && ask[1] > 0) {
		d.events.countDrop(ReasonInvalidQuote)
		d.handler.HandleWithdrawal(state.symbol, ReasonInvalidQuote)
		return
	}
	d.handler.HandleQuote(Quote{
		Symbol: state.symbol, Bid: float64(bid[0]), Ask: float64(ask[0]), BidSize: float64(bid[1]), AskSize: float64(ask[1]),
		Sequence: state.sequence, Timestamp: state.timestamp, ReceivedAt: d.receivedAt,
	})
}

// rejectSymbols withdraws the symbols that an error message names, because only Kraken has a field
// for them. An error that names none concerns the whole connection.
func (d *Decoder) rejectSymbols(errorText string) error {
	namesSymbol := false
	for word := range strings.FieldsFuncSeq(errorText, func(character rune) bool { return strings.ContainsRune(` ,:[]"'`, character) }) {
		state := d.symbols[word]
		namesSymbol = namesSymbol || state != nil
		// An error for a symbol that has been answered is a repeated subscription.
		if state != nil && !state.isAnswered.Swap(true) {
			d.events.countDrop(ReasonRejected)
			d.handler.HandleWithdrawal(state.symbol, ReasonRejected)
			d.events.handleRejection()
		}
	}
	if !namesSymbol {
		return errRequestRefused
	}
	return nil
}
