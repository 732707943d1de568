// Package stream reads the best bid and ask from the public WebSocket APIs of exchanges.
// It judges the form and the order of messages; whether a quote is current is the caller's decision.
// No quote value enters a log or an error.
package stream

import (
	"errors"
	"time"
)

// Quote is the top of one order book, with 0 < Bid <= Ask.
type Quote struct {
	// Symbol is an element of the subscribed symbols, and may be retained.
	Symbol           string
	Bid, Ask         float64
	BidSize, AskSize float64
	// Sequence is the vendor's update number for the symbol, or 0 if it sends none.
	Sequence uint64
	// Timestamp is from the vendor's clock, or zero if it sends none.
	Timestamp  time.Time
	ReceivedAt time.Time
}

// QuoteHandler receives the events of symbols. Calls for one symbol are ordered, but calls from
// different connections are concurrent. A call delays the connection's next message.
type QuoteHandler interface {
	HandleQuote(quote Quote)
	// HandleWithdrawal reports that symbol has no quote until its next HandleQuote.
	HandleWithdrawal(symbol string, reason Reason)
}

// Handler receives a Client's events.
type Handler interface {
	QuoteHandler
	// HandleHeartbeat reports that every open connection has answered a ping sent at or after an
	// instant, so all that the vendor sent before that instant has been delivered.
	HandleHeartbeat(at time.Time)
}

// Reason says why a message was dropped or a quote withdrawn. It is a metric label.
type Reason string

// The values of Reason.
const (
	// ReasonMalformed is a message that does not follow the protocol. It ends the connection, because it may hide an update.
	ReasonMalformed Reason = "malformed"
	// ReasonTooLarge is a message above Config.MaxMessageBytes, or an order book with too many levels.
	ReasonTooLarge Reason = "too_large"
	// ReasonFlood is a connection that exceeded Config.MaxMessageRate.
	ReasonFlood Reason = "flood"
	// ReasonOutOfOrder is an update that is older than the previous one.
	ReasonOutOfOrder Reason = "out_of_order"
	// ReasonInvalidQuote is a book that is crossed, has an empty side, or has a price outside the range of chain.Price.
	ReasonInvalidQuote Reason = "invalid_quote"
	// ReasonRejected is a subscription that the vendor refused, usually for an unlisted symbol.
	ReasonRejected Reason = "rejected"
	// ReasonDisconnected is the end of a connection.
	ReasonDisconnected Reason = "disconnected"
)

// DropReasons are the keys of Status.DropCounts.
var DropReasons = []Reason{
	ReasonMalformed, ReasonTooLarge, ReasonFlood, ReasonOutOfOrder, ReasonInvalidQuote, ReasonRejected, ReasonDisconnected,
}

// failure ends a connection. Its message never contains the URL or the vendor's bytes.
type failure struct {
	reason  Reason
	message string
	// retryAfter is the delay that the vendor has asked for.
	retryAfter time.Duration
}

func (f *failure) Error() string { return f.message }

// toFailure classifies any other error as the vendor closing the connection.
func toFailure(err error) *failure {
	if known, ok := errors.AsType[*failure](err); ok {
		return known
	}
	return &failure{reason: ReasonDisconnected, message: "connection closed"}
}
