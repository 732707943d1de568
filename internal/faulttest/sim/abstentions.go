package sim

import (
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// clockReading is what a node's statuses have shown of its clock: its Unix time in milliseconds at the simulation's start.
// maxMs is the highest value that the observer may still act on.
type clockReading struct{ latestMs, maxMs int64 }

func (s *simulation) noteClockReading(n, sender *node, status *wire.Status) {
	if status == nil || n.isByzantine {
		return
	}
	if n.clockReadings == nil {
		n.clockReadings = map[int]*clockReading{}
	}
	if n.clockReadings[sender.id] == nil {
		n.clockReadings[sender.id] = new(clockReading)
	}
	reading := n.clockReadings[sender.id]
	reading.latestMs = status.WallTimeMs - s.now.Milliseconds()
	reading.maxMs = max(reading.maxMs, reading.latestMs)
}

// expireClockReadings follows each commit of n, after which no earlier reading excuses a lead over n's own clock.
func (s *simulation) expireClockReadings(n *node) {
	n.hasSteppedSinceCommit = false
	ownMs := n.readClocks(s.now).Wall.Add(-s.now).UnixMilli()
	for _, reading := range n.clockReadings {
		reading.maxMs = max(reading.latestMs, min(reading.maxMs, ownMs)-s.config.Period.Milliseconds()/100)
	}
}

// getExpectedPrices returns the sample of n. A node may abstain on every pair instead if its clock is a period, and 3 s, past the time
// in reveal, and the nodes whose statuses may show that too exceed the budget. Unless its clock has just stepped, the others
// must also hold at most a third of the weight.
func (s *simulation) getExpectedPrices(n *node, reveal *chain.Reveal) []chain.Price {
	// maxReadingError covers the largest unit, by which a node rounds a peer's clock up.
	const maxReadingError = 1500 * time.Millisecond
	deadline := time.UnixMilli(reveal.SampledAtMs).Add(max(s.config.Period, 3*time.Second))
	mayBePastDeadline := func(other *node) bool {
		reading := n.clockReadings[other.id]
		hasStepped := other.clockSuspectUntil != 0
		if hasStepped && reading != nil && time.UnixMilli(reading.maxMs).Add(s.now+maxReadingError).After(deadline) {
			return true
		}
		isStepRecent := s.now < other.clockSuspectUntil
		return other.isByzantine || isStepRecent || other.readClocks(s.now).Wall.Add(maxReadingError).After(deadline)
	}
	// One step can commit in several slots.
	sample := n.samples[max(slices.IndexFunc(n.samples, func(prices []chain.Price) bool { return slices.Equal(prices, reveal.Prices) }), 0)]
	abstentions := make([]chain.Price, len(reveal.Prices))
	if n.sampledWall.Before(deadline) || !slices.Equal(reveal.Prices, abstentions) || s.isWithinBudget(mayBePastDeadline) {
		return sample
	}

	isBeforeDeadline := func(other *node) bool { return n.clockReadings[other.id] != nil && !mayBePastDeadline(other) }
	if !n.hasSteppedSinceCommit && s.exceedsThirdOfEachCommittee(isBeforeDeadline) {
		return sample
	}
	return abstentions
}

func (s *simulation) exceedsThirdOfEachCommittee(isSelected func(*node) bool) bool {
	for _, committee := range s.config.Committees {
		var selectedWeight, totalWeight uint64
		for id, weight := range committee.Weights {
			totalWeight += weight
			if isSelected(s.nodes[id]) {
				selectedWeight += weight
			}
		}
		if 3*selectedWeight <= totalWeight {
			return false
		}
	}
	return true
}
