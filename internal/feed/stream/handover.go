package stream

import (
	"context"
	"time"

	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

const (
	// maxHandoverTime bounds the wait of a new connection for its last symbols, or for the end of its backlog.
	maxHandoverTime       = time.Minute
	handoverCheckInterval = 100 * time.Millisecond
	// maxCurrentLag is the age of a connection's last heartbeat up to which it has no backlog.
	maxCurrentLag = pingInterval
	// maxSequenceAge bounds the time for which a new connection refuses lower sequence numbers, because a vendor may reset them.
	maxSequenceAge = 2 * time.Minute
	// maxStatusAge bounds the outage after which a new connection quotes a market before its status has arrived.
	maxStatusAge = 5 * time.Second
)

var (
	errMissingQuotes = &failure{reason: ReasonDisconnected, message: "a new connection lacks most quotes of the open one"}
	errLaggingServer = &failure{reason: ReasonOutOfOrder, message: "a new connection lags behind the open one"}
)

// inheritMarkets copies what previous, which may be nil, has learned about the markets of c. Coinbase sends statuses
// only at intervals, so no market would otherwise have a quote for some seconds.
func (c *connection) inheritMarkets(previous *connection) {
	if previous == nil {
		return
	}
	previous.mutex.Lock()
	defer previous.mutex.Unlock()
	if previous.hasEarlyResync && previous.isActive() {
		c.resyncAge = min(2*previous.resyncAge, maxResyncAge)
	}
	hasRecentStatuses := time.Since(previous.getConfirmedAt()) <= maxStatusAge
	for symbol, known := range previous.decoder.symbols {
		if state := c.decoder.symbols[symbol]; state != nil {
			state.isHalted = known.isHalted
			if hasRecentStatuses {
				state.isStatusPending = known.isStatusPending
			}
			state.isLikelyListed = known.hasQuote
			if time.Since(known.sequencedAt) < maxSequenceAge {
				state.quote = known.quote
				state.sequence = known.sequence
				state.sentAt = known.sentAt
				state.sequencedAt = known.sequencedAt
			}
			c.wasRejected[symbol] = !known.hasQuote && (known.withdrawal == ReasonRejected || previous.wasRejected[symbol])
		}
	}
}

// replaceConnection activates next and closes previous, which may be nil. If next fails first, previous stays active.
// The heartbeat is the oldest of the active connections, so next waits until it would expire none of their quotes.
func replaceConnection(previous, next *connection) error {
	var lag lagCheck
	for next.client.HasActiveConnection() && time.Since(next.openedAt) < maxHandoverTime && !next.canReplace(previous, &lag) {
		if !ctxtime.Sleep(next.ctx, handoverCheckInterval) {
			break
		}
	}

	next.mutex.Lock()
	defer next.mutex.Unlock()
	// This also applies if previous has just ended. The next connection then inherits its last sequence numbers.
	if lag.isBehind {
		next.fail(errLaggingServer)
	}
	if next.lacksMostQuotes(previous) {
		next.fail(errMissingQuotes)
	}
	if next.ctx.Err() != nil {
		return context.Cause(next.ctx)
	}
	next.activate(previous)
	previous.close()
	next.client.reportConfirmation(next.client.handler.HandleConnection)
	next.reportSubscription()
	return nil
}

// canReplace reports whether c has no backlog, and no symbol of previous would lose its quote or get an older one.
func (c *connection) canReplace(previous *connection, lag *lagCheck) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.subscribedAt.IsZero() || time.Since(c.getConfirmedAt()) > maxCurrentLag {
		return false
	}
	if previous == nil {
		return true
	}

	previous.mutex.Lock()
	defer previous.mutex.Unlock()
	if !previous.isActive() || previous.decoder.isSuspended {
		return true
	}
	if previous.isSilent() {
		lag.isBehind = false
	} else if !lag.compareConnections(previous, c) {
		return false
	}
	if !c.client.protocol.hasSnapshots && !previous.getConfirmedAt().After(c.subscribedAt) {
		return false
	}
	missingCount, _ := c.countMissingQuotes(previous)
	return missingCount == 0
}

// lacksMostQuotes reports whether previous, which may be nil, still works and is better than c. It requires c.mutex.
func (c *connection) lacksMostQuotes(previous *connection) bool {
	if previous == nil {
		return false
	}
	previous.mutex.Lock()
	defer previous.mutex.Unlock()
	missingCount, sharedCount := c.countMissingQuotes(previous)
	return previous.isActive() && !previous.isSilent() && 2*missingCount > sharedCount
}

// countMissingQuotes counts the symbols of c that previous quotes, and those of them for which c lacks a snapshot or
// is behind. It requires both mutexes.
func (c *connection) countMissingQuotes(previous *connection) (missingCount, sharedCount int) {
	for symbol, state := range c.decoder.symbols {
		if replaced := previous.decoder.symbols[symbol]; replaced == nil || !replaced.isQuoted() {
			continue
		}
		sharedCount++
		isUnsubscribed := !state.isAnswered && !c.isSubscribedBefore(state, previous)
		if state.outOfOrderCount > 0 || isUnsubscribed || c.client.protocol.hasSnapshots && (!state.hasQuote || state.isStatusPending) {
			missingCount++
		}
	}
	return missingCount, sharedCount
}

// isSubscribedBefore is false if the vendor answers numbered requests, and had not accepted that for state when previous was last
// confirmed. An update may then have reached neither connection. It requires both mutexes.
func (c *connection) isSubscribedBefore(state *symbolState, previous *connection) bool {
	return c.client.protocol.newNumberedRequest == nil ||
		!state.acknowledgedAt.IsZero() && previous.getConfirmedAt().After(state.acknowledgedAt)
}

// activate makes c report on its symbols instead of previous, which may be nil. It requires c.mutex.
func (c *connection) activate(previous *connection) {
	var replacedQuotes map[string]Quote
	if previous != nil {
		replacedQuotes = previous.handOverQuotes(c)
	}

	c.decoder.handler = c.client.handler
	for symbol, state := range c.decoder.symbols {
		if state.isHalted && state.isStatusPending && previous.hasReportedHalt(symbol) {
			// The handler has this inherited halt, and would take its repetition for a confirmation by the vendor.
			continue
		}
		replaced, isReplaced := replacedQuotes[symbol]
		if isReplaced && state.isQuoted() && state.quote.hasSameBook(&replaced) {
			continue
		}
		if isReplaced && replaced.ReceivedAt.After(state.quote.ReceivedAt) {
			state.quote.ReceivedAt = replaced.ReceivedAt
		}
		c.decoder.publishState(state)
	}
	c.client.setActive(c, true)
	if previous != nil {
		c.client.setActive(previous, false)
	}
}

// hasReportedHalt accepts a nil connection.
func (c *connection) hasReportedHalt(symbol string) bool {
	if c == nil {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state := c.decoder.symbols[symbol]
	return state != nil && state.isHalted && !c.decoder.isSuspended
}

// handOverQuotes stops the events of c. It returns the quotes that next replaces, and withdraws the others. It requires next.mutex.
func (c *connection) handOverQuotes(next *connection) map[string]Quote {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isActive() || c.decoder.isSuspended {
		c.decoder.handler = nil
		return nil
	}

	// Without snapshots a quiet symbol would have no quote. It keeps that of c if neither connection can have missed an update.
	isContinuous := !c.client.protocol.hasSnapshots && !next.subscribedAt.IsZero() &&
		c.getConfirmedAt().After(next.subscribedAt) && !c.isSilent()
	replacedQuotes := map[string]Quote{}
	for symbol, state := range c.decoder.symbols {
		successor := next.decoder.symbols[symbol]
		switch {
		case !state.isQuoted():
			continue
		case successor != nil && successor.isAnswered && !successor.isStatusPending:
		case successor != nil && isContinuous && successor.outOfOrderCount == 0 && next.isSubscribedBefore(successor, c):
			successor.quote = state.quote
			successor.hasQuote = true
		default:
			c.client.handler.HandleWithdrawal(symbol, ReasonDisconnected)
			continue
		}
		replacedQuotes[symbol] = state.quote
	}
	c.decoder.handler = nil
	return replacedQuotes
}

// deactivate withdraws the quotes of a connection that has ended.
func (c *connection) deactivate() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isActive() {
		return
	}

	c.withdrawQuotes()
	c.decoder.handler = nil
	// The withdrawals come first, or another connection's heartbeat would confirm these quotes.
	c.client.setActive(c, false)
}

// withdrawQuotes requires c.mutex.
func (c *connection) withdrawQuotes() {
	for symbol, state := range c.decoder.symbols {
		if state.isQuoted() {
			c.client.handler.HandleWithdrawal(symbol, ReasonDisconnected)
		}
	}
}

// isActive reports whether the events of c reach the handler. It requires c.mutex.
func (c *connection) isActive() bool { return c.decoder.handler != nil }
