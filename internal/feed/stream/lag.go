package stream

import "time"

// maxReplacementLag is the time in which a new connection must reach the quotes of the one that it replaces.
const maxReplacementLag = 500 * time.Millisecond

// lagCheck compares the updates of a new connection with those of the open one. A server that lags answers pings at once,
// so only an update that both deliver shows that it is current.
type lagCheck struct {
	// targets are the states of the open connection's quoted symbols at takenAt.
	targets []symbolState
	takenAt time.Time
	// matchedAt is when the new connection last had an update that was recent on the open one.
	matchedAt time.Time
	// isBehind means that the last expired targets were missed.
	isBehind bool
}

// compareConnections reports whether next is known to be current. It requires both mutexes.
func (l *lagCheck) compareConnections(previous, next *connection) (isCurrent bool) {
	now := time.Now()
	if l.takenAt.IsZero() {
		l.takeTargets(previous, next, now)
	}

	var hasOlderQuote bool
	var lastChangeAt time.Time
	for index := range l.targets {
		target := &l.targets[index]
		state := next.decoder.symbols[target.quote.Symbol]
		if target.changedAt.After(lastChangeAt) {
			lastChangeAt = target.changedAt
		}
		switch {
		case state.outOfOrderCount > 0 || state.hasQuote && state.quote.isOlderThan(&target.quote):
			hasOlderQuote = true
		case state.hasQuote && now.Sub(target.changedAt) <= 2*maxReplacementLag:
			l.matchedAt = now
		}
	}

	isCurrent = len(l.targets) == 0 || !hasOlderQuote && l.matchedAt.Equal(now)
	l.isBehind = l.isBehind && !isCurrent
	if now.Sub(l.takenAt) >= maxReplacementLag {
		l.isBehind = hasOlderQuote || lastChangeAt.After(next.subscribedAt) && lastChangeAt.After(l.matchedAt)
		l.takeTargets(previous, next, now)
	}
	return isCurrent
}

func (l *lagCheck) takeTargets(previous, next *connection, now time.Time) {
	l.takenAt = now
	l.targets = l.targets[:0]
	for symbol, state := range previous.decoder.symbols {
		if state.isQuoted() && next.decoder.symbols[symbol] != nil {
			l.targets = append(l.targets, *state)
		}
	}
}
