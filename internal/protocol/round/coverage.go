package round

import "github.com/pico-markets/oracle/chain"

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

// isMostlyPending reports whether more pairs need missingWeight for a quorum than have one. A closed market is neither.
func (c *pairCoverage) isMostlyPending(missingWeight uint64) bool {
	var pricedCount, pendingCount int
	for _, abstainedWeight := range c.abstainedWeights {
		weight := c.revealedWeight - abstainedWeight
		switch {
		case c.committee.IsQuorum(weight):
			pricedCount++
		case c.committee.IsQuorum(weight + missingWeight):
			pendingCount++
		}
	}
	return pendingCount > pricedCount
}
