package round

import (
	"slices"

	"github.com/pico-markets/oracle/chain"
)

// pairCoverage sums, for each pair, the weight of the reveals that price it.
type pairCoverage struct {
	committee      *chain.Committee
	revealedWeight uint64
	// abstainedWeights is indexed by pair.
	abstainedWeights []uint64
}

func newPairCoverage(committee *chain.Committee) *pairCoverage {
	return &pairCoverage{committee: committee, abstainedWeights: make([]uint64, len(committee.Pairs))}
}

func (c *pairCoverage) addReveal(reveal *chain.Reveal) {
	weight := c.committee.Members[reveal.Member].Weight
	c.revealedWeight += weight
	for pair, price := range reveal.Prices {
		if price == chain.NoPrice {
			c.abstainedWeights[pair] += weight
		}
	}
}

// removeReveal undoes addReveal.
func (c *pairCoverage) removeReveal(reveal *chain.Reveal) {
	weight := c.committee.Members[reveal.Member].Weight
	c.revealedWeight -= weight
	for pair, price := range reveal.Prices {
		if price == chain.NoPrice {
			c.abstainedWeights[pair] -= weight
		}
	}
}

func (c *pairCoverage) clone() *pairCoverage {
	return &pairCoverage{committee: c.committee, revealedWeight: c.revealedWeight, abstainedWeights: slices.Clone(c.abstainedWeights)}
}

func newTranscriptCoverage(committee *chain.Committee, transcript *chain.Transcript) *pairCoverage {
	coverage := newPairCoverage(committee)
	for _, reveal := range transcript.Reveals {
		coverage.addReveal(reveal)
	}
	return coverage
}

// isMostlyPending reports whether more pairs need missingWeight for a quorum than have one.
func (c *pairCoverage) isMostlyPending(missingWeight uint64) bool {
	pricedCount, pendingCount := c.countPairs(missingWeight)
	return pendingCount > pricedCount
}

// isAnyPending reports whether a pair needs missingWeight for a quorum.
func (c *pairCoverage) isAnyPending(missingWeight uint64) bool {
	_, pendingCount := c.countPairs(missingWeight)
	return pendingCount > 0
}

// countPairs returns how many pairs have a quorum, and how many need missingWeight for one. A closed market is neither.
func (c *pairCoverage) countPairs(missingWeight uint64) (pricedCount, pendingCount int) {
	for _, abstainedWeight := range c.abstainedWeights {
		weight := c.revealedWeight - abstainedWeight
		switch {
		case c.committee.IsQuorum(weight):
			pricedCount++
		case c.committee.IsQuorum(weight + missingWeight):
			pendingCount++
		}
	}
	return pricedCount, pendingCount
}
