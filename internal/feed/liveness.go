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

	// minGroupSize is the number of quotes whose common silence is no coincidence.
	minGroupSize = 8
	// minGroupWindow lets a quote that changes every second be regular at the shortest periods.
	minGroupWindow = 3 * time.Second
	// A quote is regular if it is silent in at most maxRegularSilentShare of the last silentShareWindowCount windows.
	maxRegularSilentShare  = 0.2
	silentShareWindowCount = 32
	// minFrozenShare of the regular quotes, beyond the expected number, must be silent in a partial freeze.
	minFrozenShare = 0.2
	// minFrozenTotalShare of all quotes excludes a small group that has only seemed regular by chance.
	minFrozenTotalShare = 0.05
)

// reading is one input's quote at a sample, in the currencies of its market.
type reading struct {
	// value is the midpoint, whatever the state, or 0.
	value float64
	state State
	// isPegged means that state does not rest on the quote's own changes.
	isPegged bool
	// changedAfter is a lower bound on the time of the last change, or zero.
	changedAfter    time.Time
	observedAt      time.Time
	dissentingSince time.Time
	// suspectBefore is set if the quote has stopped changing. Other vendors' quotes that last changed before it may share the freeze.
	suspectBefore time.Time
}

// sourceReader judges the quotes of one source at one instant. It requires the mutex of table.
type sourceReader struct {
	table *quoteTable
	now   time.Time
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
	case r.now.Sub(table.observedAt) > r.maxObservationAge:
		return r.expiredState
	case table.changes.changeCount == 0:
		return StateUnchanged
	case r.now.After(table.changes.getDeadline(table.observedAt, r.window)):
		return StateFrozen
	}
	return StateLive
}

// getObservedAt relies on a stream to push every change, so that a heartbeat confirms all its quotes.
func (r *sourceReader) getObservedAt(q *quote) time.Time {
	if r.isStream && q.dropReason == "" {
		return getLater(q.observedAt, r.table.observedAt)
	}
	return q.observedAt
}

// isPegged is false once a book has shown activity, so that a halt of a pegged market is noticed.
func (i *input) isPegged() bool { return i.hasPeggedMarket && !i.quote.hasActivity }

// detectPartialFreeze marks every silent quote as frozen if many regular ones are silent at once
// while others change. The silence of a whole source is judged by the source's own cadence, which allows for a cache.
func (r *sourceReader) detectPartialFreeze(inputs []*input) {
	window := max(r.window, minGroupWindow)
	if r.getSourceState() != StateLive || r.now.After(r.table.changes.getRecentUntil(r.table.observedAt, window)) {
		return
	}
	// Overlapping windows would count one lucky change several times, and make a thin quote seem regular.
	isNewWindow := r.now.Sub(r.table.measuredAt) >= window*9/10
	if isNewWindow {
		r.table.measuredAt = r.now
	}
	var regularCount, excessCount float64
	var silentQuotes []*quote
	for _, planned := range inputs {
		q := planned.quote
		if q.dropReason != "" || !q.frozenBy.IsZero() || planned.isPegged() || planned.isClosed(r.now) {
			continue
		}
		silence := 0.0
		if r.now.After(q.changes.getRecentUntil(r.getObservedAt(q), window)) {
			silence, silentQuotes = 1, append(silentQuotes, q)
		}
		if q.silentShare <= maxRegularSilentShare {
			regularCount++
			excessCount += silence - q.silentShare
		}
		if isNewWindow {
			q.windowCount++
			q.silentShare += (silence - q.silentShare) / float64(min(q.windowCount+1, silentShareWindowCount))
		}
	}
	if excessCount >= max(minGroupSize, minFrozenShare*regularCount, minFrozenTotalShare*float64(len(inputs))) {
		for _, q := range silentQuotes {
			q.frozenBy = r.now.Add(-window)
		}
	}
}

func (r *sourceReader) readQuote(planned *input, sourceState State) reading {
	q := planned.quote
	result := reading{isPegged: planned.isPegged(), changedAfter: q.changes.after, observedAt: r.getObservedAt(q), dissentingSince: q.dissentingSince}
	if q.dropReason == "" {
		result.value = (q.bid + q.ask) / 2
	}
	if result.state = r.findExclusion(planned, sourceState, result.observedAt); result.state != "" {
		return result
	}
	// Before the first change, seenAt is the first observation, and an older timestamp shows an earlier start of the silence.
	silentSince := q.changes.after
	if q.changes.changeCount == 0 {
		if silentSince = q.changes.seenAt; !q.timestamp.IsZero() && q.timestamp.Add(maxTimestampOffset).Before(silentSince) {
			silentSince = q.timestamp
		}
	}
	silence, deadline := r.now.Sub(silentSince), q.changes.getDeadline(result.observedAt, r.window)
	isSilentBeyond := func(defaultLimit time.Duration) bool {
		return !result.isPegged && silence > max(cmp.Or(planned.limits.MaxUnchanged.Duration, defaultLimit), 2*r.window)
	}
	switch {
	case isSilentBeyond(defaultMaxQuietSilence):
		result.state = StateUnchanged
	case !q.frozenBy.IsZero():
		result.state, result.suspectBefore = StateFrozen, q.frozenBy
	case sourceState == StateFrozen && (r.table.listedCount >= minGroupSize || result.isPegged || q.changes.changeCount == 0):
		result.state = StateFrozen
		result.suspectBefore = r.findSuspectBefore(r.table.changes.after, r.table.changes.after.Add(r.window))
	case result.isPegged:
		result.state = StateLive
	case q.changes.changeCount > 0 && r.now.After(deadline):
		result.state, result.suspectBefore = StateOverdue, r.findSuspectBefore(q.changes.after, deadline)
	case q.changes.changeCount == 0 || isSilentBeyond(defaultMaxLiveSilence):
		result.state = StateQuiet
	default:
		result.state = StateLive
	}
	return result
}

// findSuspectBefore holds other vendors to this quote's limit on silence, until one changes after its deadline.
func (r *sourceReader) findSuspectBefore(changedAfter, deadline time.Time) time.Time {
	if limitStart := r.now.Add(changedAfter.Sub(deadline)); limitStart.Before(deadline) {
		return limitStart
	}
	return deadline
}

// findExclusion returns the state of a quote that cannot count whatever its history, or "".
func (r *sourceReader) findExclusion(planned *input, sourceState State, observedAt time.Time) State {
	q, maxAge := planned.quote, planned.limits.MaxAge.Duration
	delay := r.table.delay
	if q.hasDelay {
		delay = q.delay
	}
	switch age := r.now.Sub(observedAt); {
	case planned.isClosed(r.now):
		return StateClosed
	case sourceState == r.expiredState:
		return sourceState
	case q.dropReason != "":
		return q.dropReason
	case age > r.maxObservationAge || maxAge > 0 && age > maxAge:
		return r.expiredState
	case delay > max(maxTimestampOffset, maxAge) || maxAge > 0 && !q.timestamp.IsZero() && r.now.Sub(q.timestamp) > maxAge:
		return StateStaleTimestamp
	case math.Abs(q.ask-q.bid)*2e4 > (q.ask+q.bid)*planned.limits.MaxSpreadBps:
		return StateWideSpread
	case sourceState == StateUnchanged:
		return StateUnchanged
	}
	return ""
}
