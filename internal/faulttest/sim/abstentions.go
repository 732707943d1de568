package sim

import (
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
)

// getExpectedPrices returns the sample of n. A node may abstain on every pair instead if its clock is a period, and 3 s, past the time
// in reveal, unless nodes of more than a third of the weight have clocks before that time, and have been able to prove it.
func (s *simulation) getExpectedPrices(n *node, reveal *chain.Reveal) []chain.Price {
	// maxReadingError covers the largest unit, by which a proof can understate a lag. maxProofTime covers one lost request.
	const maxReadingError, maxProofTime = 1500 * time.Millisecond, 3 * time.Second
	deadline := time.UnixMilli(reveal.SampledAtMs).Add(max(s.config.Period, 3*time.Second))
	mayLackProofs := func(other *node) bool {
		start := s.now - s.config.Period - maxProofTime
		return s.now < maxProofTime || slices.ContainsFunc(s.config.Faults, func(fault Fault) bool {
			_, isClockStep := fault.Effect.(ClockStep)
			return !isClockStep && fault.disturbs(other, start, s.now, s.config.Period)
		})
	}
	isBeforeDeadline := func(other *node) bool {
		link := &other.links[n.index]
		return !other.isByzantine && link.isUp && !link.isIntercepted && !mayLackProofs(other) && s.now >= other.clockSuspectUntil &&
			!other.readClocks(s.now).Wall.Add(maxReadingError).After(deadline)
	}
	// One step can commit in several slots.
	sample := n.samples[max(slices.IndexFunc(n.samples, func(prices []chain.Price) bool { return slices.Equal(prices, reveal.Prices) }), 0)]
	abstentions := make([]chain.Price, len(reveal.Prices))
	if n.sampledWall.Before(deadline) || !slices.Equal(reveal.Prices, abstentions) ||
		!mayLackProofs(n) && s.exceedsThirdOfEachCommittee(isBeforeDeadline) {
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
