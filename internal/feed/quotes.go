package feed

import (
	"hash/maphash"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	// maxTimestampOffset is how far a new timestamp may be from the local clock, which may be 15 s off.
	maxTimestampOffset = 30 * time.Second
	// fingerprintCount bounds the number of caches whose alternation is not mistaken for a moving market.
	fingerprintCount = 8
)

// quote is the history of one symbol at one source.
type quote struct {
	// bid, ask, timestamp and observedAt belong to the last valid entry.
	bid, ask   float64
	timestamp  time.Time
	observedAt instant
	// delay is a lower bound on the age that the last update had on arrival, by its timestamp.
	delay    time.Duration
	hasDelay bool
	// dropReason is empty if the quote is valid and listed.
	dropReason State

	// hasActivity is true once a book's sizes have changed at a constant price.
	hasActivity bool

	// regularity is indexed like groupWindowFactors.
	regularity [len(groupWindowFactors)]regularity
	// frozenBy is a time by which a partial freeze of the source had begun. The quote's next update clears it.
	frozenBy instant
	// showsFreeze is true if the quote was regular when frozenBy was set.
	showsFreeze bool
	// isFreezeRefuted is true once other vendors have proved not to share the freeze of frozenBy. Feed.mutex guards it.
	isFreezeRefuted bool

	// updates follows every difference from the previous content, and reveals a freeze soonest. changes
	// follows only contents outside the ring fingerprints, and also reveals alternating caches.
	updates, changes cadence
	fingerprint      uint64
	fingerprints     [fingerprintCount]uint64
	// responseNumber identifies the last response that listed the symbol, and planNumber the last plan that uses it.
	responseNumber, planNumber uint64
}

// quoteTable holds the planned symbols of a source and all others of its last response, so that a
// newly listed pair is live at once. Its methods require mutex.
type quoteTable struct {
	mutex                     sync.Mutex
	quotes                    map[string]*quote
	responseCount, planNumber uint64
	// listedCount is the number of symbols in the last response, or in the subscription.
	listedCount int
	// observedAt is the start of the last successful poll, or the last heartbeat of a stream.
	observedAt instant
	// changes follows the changes of any symbol, and delay is that of the last one.
	changes cadence
	delay   time.Duration
	// measuredAt is the last update of the quotes' regularity.
	measuredAt [len(groupWindowFactors)]instant
	// isBusy is true if minGroupSize quotes were regular in the last sample at which the source was live.
	isBusy bool
	// stalledTime is the sum of the stalls, of which the last ended at stalledUntil.
	stalledTime  time.Duration
	stalledUntil instant
}

// recordStall takes a time until which no quote changed. A busy source that was overdue by then had a freeze or an
// outage, or this process was paused. If the cadences learned that as usual, they would not reveal the next freeze.
func (t *quoteTable) recordStall(until instant) {
	if silence := until.sub(max(t.changes.seenAt, t.stalledUntil)); t.isBusy && silence > max(minGroupWindow, t.changes.getLimit()) {
		t.stalledTime, t.stalledUntil = t.stalledTime+silence, until
	}
}

func (t *quoteTable) getQuote(symbol string) *quote {
	current := t.quotes[symbol]
	if current == nil {
		current = &quote{dropReason: StateUnlisted}
		t.quotes[strings.Clone(symbol)] = current
	}
	return current
}

// applyEntry records received, whose content differs from the stored one since after at the earliest.
// It reports whether the entry is a change.
func (t *quoteTable) applyEntry(q *quote, received *entry, after instant, observedTime time.Time) bool {
	observedAt := toInstant(observedTime)
	switch {
	case received.dropReason != "":
		q.dropReason = received.dropReason
		return false
	case received.timestamp.Sub(observedTime) > maxTimestampOffset:
		q.dropReason = StateInvalidTimestamp
		return false
	case received.timestamp.Before(q.timestamp):
		// The entry is from a lagging cache. The stored one stays until it expires.
		return false
	}
	if q.dropReason = ""; t.changes.seenAt == 0 {
		t.changes.seenAt = observedAt
	}
	fingerprint := maphash.Comparable(fingerprintSeed, struct {
		bid, ask float64
		activity uint64
	}{received.bid, received.ask, received.activity})
	isFirst := q.observedAt == 0
	isUpdate := !isFirst && fingerprint != q.fingerprint
	isChange := isUpdate && !slices.Contains(q.fingerprints[:], fingerprint)
	if !isFirst && !received.timestamp.IsZero() && (isUpdate || received.timestamp.After(q.timestamp)) {
		q.delay, q.hasDelay = observedTime.Add(after.sub(observedAt)).Sub(received.timestamp), true
	}
	switch {
	case isFirst:
		q.changes = cadence{seenAt: observedAt, stalledTime: t.stalledTime}
		q.updates, q.fingerprints[0] = q.changes, fingerprint
	case isChange:
		t.recordStall(after)
		q.changes.recordChange(after, observedAt, t.stalledTime)
		q.fingerprints[q.changes.changeCount%fingerprintCount] = fingerprint
		q.hasActivity = q.hasActivity || q.bid != q.ask && received.bid == q.bid && received.ask == q.ask
		t.delay = q.delay
	}
	if isUpdate {
		q.updates.recordChange(after, observedAt, t.stalledTime)
		q.frozenBy = 0
	}
	q.bid, q.ask, q.fingerprint, q.timestamp, q.observedAt = received.bid, received.ask, fingerprint, received.timestamp, observedAt
	return isChange
}

func (t *quoteTable) applyResponse(entries []entry, polledAt time.Time) {
	t.responseCount++
	t.listedCount = 0
	var changedAfter instant
	for index := range entries {
		current := t.getQuote(entries[index].symbol)
		if current.responseNumber == t.responseCount {
			current.dropReason = StateDuplicate
			continue
		}
		current.responseNumber = t.responseCount
		t.listedCount++
		if t.applyEntry(current, &entries[index], current.observedAt, polledAt) {
			changedAfter = max(changedAfter, current.changes.after)
		}
	}
	if changedAfter > t.changes.after {
		t.changes.recordChange(changedAfter, toInstant(polledAt), t.stalledTime)
	}
	t.observedAt = toInstant(polledAt)
	if t.listedCount == len(t.quotes) {
		return
	}
	for symbol, current := range t.quotes {
		switch {
		case current.responseNumber == t.responseCount:
		case current.planNumber == t.planNumber && t.planNumber != 0:
			current.dropReason = StateUnlisted
		default:
			delete(t.quotes, symbol)
		}
	}
}
