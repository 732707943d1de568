package feed

import (
	"cmp"
	"math"
	"time"
)

const (
	// Without max_unchanged, a history of long silences keeps a quote live, and then quiet, for at most this long.
	defaultMaxLiveSilence  = 10 * time.Minute
	defaultMaxQuietSilence = time.Hour
	// maxOverdueTime covers the lulls of a busy FX pair at one broker.
	maxOverdueTime = 90 * time.Second
)

// reading is one input's quote at a sample, in the currencies of its market.
type reading struct {
	// value is the midpoint, whatever the state, or 0.
	value float64
	state State
	// isPegged means that state does not rest on the quote's own changes.
	isPegged bool
	// isBook is true for a bid and an ask, which unlike a last trade follow the market without a trade.
	isBook bool
	// showsFreeze marks a regular quote whose silence revealed a freeze of its source.
	showsFreeze bool
	// changedAfter and updatedAfter are lower bounds on the times of the last change and update, or zero.
	changedAfter, updatedAfter instant
	// changedAround is midway between the observations around the last change, or zero. It exceeds the
	// changedAfter of another source's change between the same two polls, which are almost simultaneous.
	changedAround, observedAt instant
	history                   voteHistory
	// suspectBefore is set if the quote has stopped changing. Other vendors' quotes that last changed before it may share the freeze.
	suspectBefore instant
}

// sourceReader judges the quotes of one source at one instant. It requires the mutex of table.
type sourceReader struct {
	table *quoteTable
	now   instant
	// wallTime is now, for comparisons with timestamps and trading hours.
	wallTime time.Time
	// window is the time for which a change is recent.
	window time.Duration
	// maxObservationAge bounds the time from an observation to its use.
	maxObservationAge time.Duration
	// expiredState is StateFailed or StateExpired.
	expiredState State
	isStream     bool
}

// getSourceState returns StateLive if the source answers and some quote has changed about as recently as usual.
func (r *sourceReader) getSourceState() State {
	switch table := r.table; {
	case r.now.sub(table.observedAt) > r.maxObservationAge:
		return r.expiredState
	case table.changes.changeCount == 0:
		return StateUnchanged
	case r.now > table.changes.getDeadline(table.observedAt, r.window):
		return StateFrozen
	}
	return StateLive
}

// getObservedAt relies on a stream to push every change, so that a heartbeat confirms all its quotes.
func (r *sourceReader) getObservedAt(q *quote) instant {
	if r.isStream && q.dropReason == "" {
		return max(q.observedAt, r.table.observedAt)
	}
	return q.observedAt
}

// isPegged is false once a book has shown activity, so that a halt of a pegged market is noticed.
func (i *input) isPegged() bool { return i.hasPeggedMarket && !i.quote.hasActivity }

func (r *sourceReader) readQuote(planned *input, sourceState State) reading {
	q := planned.quote
	result := reading{
		isPegged: planned.isPegged(), isBook: q.bid != q.ask,
		changedAfter: q.changes.after, updatedAfter: q.updates.after, observedAt: r.getObservedAt(q), history: planned.history,
	}
	if q.changes.changeCount > 0 {
		result.changedAround = q.changes.after.add(q.changes.seenAt.sub(q.changes.after) / 2)
	}
	if q.dropReason == "" {
		result.value = (q.bid + q.ask) / 2
	}
	if result.state = r.findExclusion(planned, sourceState, result.observedAt); result.state != "" {
		return result
	}
	// Before the first change, seenAt is the first observation, and an older timestamp shows an earlier start of the silence.
	silentSince := q.changes.after
	if q.changes.changeCount == 0 {
		if silentSince = q.changes.seenAt; !q.timestamp.IsZero() {
			silentSince = min(silentSince, r.now.add(maxTimestampOffset-r.wallTime.Sub(q.timestamp)))
		}
	}
	silence, stoppedAfter, deadline := r.now.sub(silentSince), q.changes.after, q.changes.getDeadline(result.observedAt, r.window)
	if updateDeadline := q.updates.getDeadline(result.observedAt, r.window); updateDeadline < deadline {
		stoppedAfter, deadline = q.updates.after, updateDeadline
	}
	isSilentBeyond := func(defaultLimit time.Duration) bool {
		return !result.isPegged && silence > max(cmp.Or(planned.limits.MaxUnchanged.Duration, defaultLimit), 2*r.window)
	}
	switch {
	case isSilentBeyond(defaultMaxQuietSilence):
		result.state = StateUnchanged
	case q.frozenBy != 0 && q.isFreezeRefuted:
		result.state = StateFrozen
	case q.frozenBy != 0:
		result.state, result.suspectBefore, result.showsFreeze = StateFrozen, q.frozenBy, q.showsFreeze
	case sourceState == StateFrozen && (r.table.listedCount >= minGroupSize || result.isPegged || q.changes.changeCount == 0):
		result.state, result.showsFreeze = StateFrozen, q.regularity[0].isRegular()
		result.suspectBefore = r.findSuspectBefore(r.table.changes.after, r.table.changes.after.add(r.window))
	case result.isPegged:
		result.state = StateLive
	case q.changes.changeCount > 0 && r.now > deadline:
		result.state, result.suspectBefore = StateOverdue, r.findSuspectBefore(stoppedAfter, deadline)
		if r.now.sub(deadline) > maxOverdueTime {
			result.state = StateFrozen
		}
	case q.changes.changeCount == 0 || isSilentBeyond(defaultMaxLiveSilence):
		result.state = StateQuiet
	default:
		result.state = StateLive
	}
	return result
}

// findSuspectBefore holds other vendors to this quote's limit on silence, until one changes after its deadline.
func (r *sourceReader) findSuspectBefore(changedAfter, deadline instant) instant {
	return min(deadline, r.now.add(changedAfter.sub(deadline)))
}

// findExclusion returns the state of a quote that cannot count whatever its history, or "".
func (r *sourceReader) findExclusion(planned *input, sourceState State, observedAt instant) State {
	q, maxAge := planned.quote, planned.limits.MaxAge.Duration
	delay := r.table.delay
	if q.hasDelay {
		delay = q.delay
	}
	switch age := r.now.sub(observedAt); {
	case planned.isClosed(r.wallTime):
		return StateClosed
	case sourceState == r.expiredState:
		return sourceState
	case q.dropReason != "":
		return q.dropReason
	case age > r.maxObservationAge || maxAge > 0 && age > maxAge:
		return r.expiredState
	case delay > max(maxTimestampOffset, maxAge) || maxAge > 0 && !q.timestamp.IsZero() && r.wallTime.Sub(q.timestamp) > maxAge:
		return StateStaleTimestamp
	case math.Abs(q.ask-q.bid)*2e4 > (q.ask+q.bid)*planned.limits.MaxSpreadBps:
		return StateWideSpread
	case sourceState == StateUnchanged:
		return StateUnchanged
	}
	return ""
}
