package feed

import (
	"context"
	"math"
	"time"

	"github.com/pico-markets/oracle/internal/feed/stream"
)

const (
	// maxHeartbeatAge allows for one lost answer to the pings, which are a second apart.
	maxHeartbeatAge      = 3 * time.Second
	streamStatusInterval = 250 * time.Millisecond
)

// watchStream copies the client's status, and lets detectSuspension notice a pause of the process.
func (f *Feed) watchStream(ctx context.Context, watched *source) {
	ticker := time.NewTicker(streamStatusInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		status := watched.client.Status()
		f.mutex.Lock()
		now := time.Now()
		f.detectSuspension(now)
		watched.dueAt, watched.history.retryAt, watched.failure = now.Add(streamStatusInterval), status.RetryAt, nil
		if status.Error != "" {
			watched.failure = &pollError{message: status.Error}
		}
		f.mutex.Unlock()
	}
}

// HandleQuote implements stream.Handler.
func (t *quoteTable) HandleQuote(received stream.Quote) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	q := t.quotes[received.Symbol]
	if q == nil {
		return
	}
	// The first message after a gap is a snapshot, whose content may be as old as the gap.
	receivedAt := toInstant(received.ReceivedAt)
	after := receivedAt
	if q.dropReason != "" {
		after = q.observedAt
	}
	// The client has ordered the messages, so an older timestamp is not a cached one.
	if received.Timestamp.Before(q.timestamp) {
		q.timestamp = received.Timestamp
	}
	parsed := entry{
		bid: received.Bid, ask: received.Ask, timestamp: received.Timestamp,
		activity: math.Float64bits(received.BidSize)*31 + math.Float64bits(received.AskSize),
	}
	if t.applyEntry(q, &parsed, after, received.ReceivedAt) && after > t.changes.after {
		t.changes.recordChange(after, receivedAt, t.stalledTime)
	}
}

// HandleWithdrawal implements stream.Handler.
func (t *quoteTable) HandleWithdrawal(symbol string, reason stream.Reason) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	q := t.quotes[symbol]
	if q == nil {
		return
	}
	if q.dropReason == "" {
		q.observedAt = max(q.observedAt, t.observedAt)
	}
	switch reason {
	case stream.ReasonRejected:
		q.dropReason = StateUnlisted
	case stream.ReasonInvalidQuote:
		q.dropReason = StateInvalidBook
	default:
		q.dropReason = StateFailed
	}
}

// HandleHeartbeat implements stream.Handler.
func (t *quoteTable) HandleHeartbeat(at time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.observedAt = max(t.observedAt, toInstant(at))
}
