// Package stream reads the best bid and ask from the public WebSocket APIs of exchanges.
// It validates the form and the order of messages; whether a quote is current is the caller's decision.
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
	// Timestamp is the matching engine's time of the book's last update, or zero if the vendor sends none.
	Timestamp time.Time
	// ReceivedAt is when the socket was read, which may be later than the arrival (see Client.ExpectSample).
	ReceivedAt time.Time
}

func (q *Quote) hasSameBook(other *Quote) bool {
	return q.Bid == other.Bid && q.Ask == other.Ask && q.BidSize == other.BidSize && q.AskSize == other.AskSize
}

func (q *Quote) isOlderThan(other *Quote) bool {
	return !q.hasSameBook(other) && (q.Sequence < other.Sequence || q.Timestamp.Before(other.Timestamp))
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
	// HandleHeartbeat reports that every connection that delivers quotes has answered a ping sent at or after an
	// instant, so all that the vendor sent before that instant has been delivered.
	HandleHeartbeat(at time.Time)
	// HandleConnection replaces HandleHeartbeat when a connection becomes active. The vendor may have sent only the handshake.
	HandleConnection(at time.Time)
	// HandleSubscription follows HandleConnection once the vendor has read the connection's requests. Any earlier update may be lost.
	HandleSubscription()
}

// Reason says why a message was dropped or a quote withdrawn. It is a metric label.
type Reason string

// The values of Reason.
const (
	// ReasonMalformed is a message that does not follow the protocol. It may hide an update,
	// so it withdraws the symbols that it names, or else ends the connection.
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
	// ReasonHalted is a market that matches no orders, such as one that only allows cancellations.
	ReasonHalted Reason = "halted"
	// ReasonSilent is a symbol that has missed the repeated messages that its vendor documents.
	ReasonSilent Reason = "silent"
	// ReasonDisconnected is the end of a connection.
	ReasonDisconnected Reason = "disconnected"
)

// DropReasons are the keys of Status.DropCounts.
var DropReasons = []Reason{
	ReasonMalformed, ReasonTooLarge, ReasonFlood, ReasonOutOfOrder, ReasonInvalidQuote, ReasonRejected,
	ReasonHalted, ReasonSilent, ReasonDisconnected,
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
