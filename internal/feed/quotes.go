package feed

import (
	"strings"
	"time"

	"github.com/pico-markets/oracle/chain"
)

// State says whether a source's quote counts, or why not.
type State string

// The states. Only StateLive counts.
const (
	StateLive State = "live"
	// StateFailed means that the source's last poll failed.
	StateFailed State = "failed"
	// StateExpired means that the source has no recent response.
	StateExpired  State = "expired"
	StateUnlisted State = "unlisted"
	// StateUnchanged means that the price has not been seen to change within max_unchanged.
	StateUnchanged State = "unchanged"
	// StateStaleTimestamp means that the timestamp has not been seen to advance within max_unchanged.
	StateStaleTimestamp State = "stale_timestamp"
	// StateNoConversion means that the member has no price for the convert_via pair.
	StateNoConversion State = "no_conversion"

	// The quote was dropped from the last response.

	StateUnparsable       State = "unparsable"
	StateNotPositive      State = "not_positive"
	StateOutOfRange       State = "out_of_range"
	StateInvalidTimestamp State = "invalid_timestamp"
	StateDuplicate        State = "duplicate"
)

var dropReasons = []State{StateUnparsable, StateNotPositive, StateOutOfRange, StateInvalidTimestamp, StateDuplicate}

// timestampResetCount is the number of consecutive increases after which timestamps below the
// highest one count again, so that one far-future value does not disable a quote forever.
const timestampResetCount = 3

// changeRecord dates the last observed change of a value. The zero value has seen none.
type changeRecord struct {
	// after is the start of the last poll that returned the previous value. The poll that returned
	// the new value is no lower bound: the vendor may have frozen long before it.
	after time.Time
	// isLatest is true until a poll repeats the value.
	isLatest bool
}

func (c *changeRecord) observe(hasChanged bool, previousPoll time.Time) {
	if c.isLatest = hasChanged; hasChanged {
		c.after = previousPoll
	}
}

// getExpiry gives twice maxUnchanged to a value that no poll has repeated, so that one late or
// rate-limited poll does not cause an abstention (journal/staleness.md).
func (c *changeRecord) getExpiry(maxUnchanged time.Duration) time.Time {
	if c.isLatest {
		return c.after.Add(2 * maxUnchanged)
	}
	return c.after.Add(maxUnchanged)
}

// quote is the history of one symbol at one source.
type quote struct {
	// price, timestamp and polledAt belong to the last valid entry.
	price     chain.Price
	timestamp float64
	polledAt  time.Time

	highestTimestamp float64
	increaseCount    int
	priceChange      changeRecord
	timestampChange  changeRecord
	dropReason       State
	// responseNumber identifies the last response that listed the symbol.
	responseNumber uint64
}

func (q *quote) observe(received *entry, polledAt time.Time) {
	if q.dropReason = received.dropReason; q.dropReason != "" {
		return
	}
	q.increaseCount++
	if received.timestamp <= q.timestamp {
		q.increaseCount = 0
	}
	hasAdvanced := received.timestamp > q.highestTimestamp || q.increaseCount >= timestampResetCount
	if hasAdvanced {
		q.highestTimestamp = received.timestamp
	}
	// The first entry is dated by the zero polledAt, and is therefore never recent.
	q.priceChange.observe(received.price != q.price, q.polledAt)
	q.timestampChange.observe(hasAdvanced, q.polledAt)
	q.price, q.timestamp, q.polledAt = received.price, received.timestamp, polledAt
}

// quoteTable holds every symbol of a source's last response, so that a newly listed pair is live at once.
type quoteTable struct {
	hasTimestamps bool
	maxUnchanged  time.Duration
	quotes        map[string]*quote
	responseCount uint64
	// polledAt is the start of the last successful poll.
	polledAt time.Time
	// anyPriceChange is the last change of any symbol. It keeps pegged pairs live.
	anyPriceChange changeRecord
}

func (t *quoteTable) applyResponse(entries []entry, polledAt time.Time) {
	t.responseCount++
	listedCount, hasChanged := 0, false
	for index := range entries {
		received := &entries[index]
		current := t.quotes[received.symbol]
		if current == nil {
			current = &quote{}
			t.quotes[strings.Clone(received.symbol)] = current
		}
		if current.responseNumber == t.responseCount {
			current.dropReason = StateDuplicate
			continue
		}
		current.responseNumber = t.responseCount
		listedCount++
		current.observe(received, polledAt)
		hasChanged = hasChanged || current.dropReason == "" && current.priceChange.isLatest && current.priceChange.after.Equal(t.polledAt)
	}
	t.anyPriceChange.observe(hasChanged, t.polledAt)
	t.polledAt = polledAt
	if listedCount < len(t.quotes) {
		for symbol, current := range t.quotes {
			if current.responseNumber != t.responseCount {
				delete(t.quotes, symbol)
			}
		}
	}
}

// reading is all that a sample needs of a quote. Readings are prepared after each poll and stored
// contiguously, because a sample runs with cold caches on the protocol loop.
type reading struct {
	// price is that of the last response, whatever its state, or chain.NoPrice.
	price chain.Price
	// The quote is live before expiresAt, and has laterState from then on.
	expiresAt  time.Time
	laterState State
}

func (r *reading) getState(now time.Time) State {
	if now.Before(r.expiresAt) {
		return StateLive
	}
	return r.laterState
}

func (t *quoteTable) readQuote(symbol string, isPegged bool) reading {
	current := t.quotes[symbol]
	switch {
	case current == nil:
		return reading{laterState: StateUnlisted}
	case current.dropReason != "":
		return reading{laterState: current.dropReason}
	}
	expiresAt := current.priceChange.getExpiry(t.maxUnchanged)
	if isPegged {
		expiresAt = getLater(expiresAt, t.anyPriceChange.getExpiry(t.maxUnchanged))
	}
	if t.hasTimestamps {
		if timestampExpiry := current.timestampChange.getExpiry(t.maxUnchanged); !timestampExpiry.After(expiresAt) {
			return reading{current.price, timestampExpiry, StateStaleTimestamp}
		}
	}
	return reading{current.price, expiresAt, StateUnchanged}
}
