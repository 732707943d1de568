// Package stream reads the best bid and ask from the public WebSocket APIs of exchanges.
// It judges the form and the order of messages; whether a quote is current is the caller's decision.
// No quote value enters a log or an error.
package stream

import "time"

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

// Handler receives a stream's events. Calls for one symbol are ordered, but calls from different
// connections are concurrent. A call delays the connection's next message.
type Handler interface {
	HandleQuote(quote Quote)
	// HandleWithdrawal reports that symbol has no quote until its next HandleQuote.
	HandleWithdrawal(symbol string, reason Reason)
	// HandleHeartbeat reports that every connection was delivering messages at an instant.
	HandleHeartbeat(at time.Time)
}

// Reason says why a message was dropped or a quote withdrawn. It is a metric label.
type Reason string

// The values of Reason.
const (
	// ReasonMalformed is a message that does not follow the protocol.
	ReasonMalformed Reason = "malformed"
	// ReasonTooLarge is a message above Config.MaxMessageBytes, or an order book with too many levels.
	ReasonTooLarge Reason = "too_large"
	// ReasonFlood is a connection that exceeded Config.MaxMessageRate.
	ReasonFlood Reason = "flood"
	// ReasonOutOfOrder is an update that is older than the previous one.
	ReasonOutOfOrder Reason = "out_of_order"
	// ReasonInvalidQuote is a book that is crossed, has an empty side, or has a price that is not positive.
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
