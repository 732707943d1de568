package client

import "time"

// lagMonitor detects an endpoint that keeps a subscriber behind by sending each round before the silence timeout.
type lagMonitor struct {
	window, period time.Duration
	// waitTime excludes the time spent waiting for the consumer.
	waitTime   time.Duration
	roundCount int
	wasBehind  bool
}

// recordBatch reports whether the subscriber has stayed behind for a whole window, and has received too few rounds in it:
// under a page of history if another endpoint may be faster, and else stale rounds at under twice the chain's rate.
func (m *lagMonitor) recordBatch(roundCount int, isStale, hasAlternative bool) (isLagging bool) {
	m.roundCount += roundCount
	isBehind := isStale || hasAlternative && m.wasBehind
	m.wasBehind = hasAlternative
	if isBehind && m.waitTime < m.window {
		return false
	}
	isSlow := hasAlternative && m.roundCount < MaxRangeRounds || time.Duration(m.roundCount)*m.period < 2*m.waitTime
	m.waitTime, m.roundCount = 0, 0
	return isBehind && isSlow
}
