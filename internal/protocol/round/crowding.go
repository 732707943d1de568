package round

import (
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
)

const (
	// CrowdingHeights is how long a crowded-out round lengthens the commits' grace interval: 120 rounds.
	CrowdingHeights = 2 * 120
	// crowdingGrace covers a member whose link adds 600 ms, to the pulse and again to its commit.
	crowdingGrace = time.Second
)

// Crowding lists the heights of the recent rounds in which faulty members committed promptly, so that
// a slow honest member stayed unsealed, and then abstained. It follows from the chain, so all members
// wait alike. Within budget it stays empty: the timely honest quorum prices the round.
type Crowding []uint64

// ObserveRound takes in the next published round, which committee certified.
func (c *Crowding) ObserveRound(round *chain.Round, committee *chain.Committee) {
	header := &round.Header
	*c = slices.DeleteFunc(*c, func(height uint64) bool { return height+CrowdingHeights <= header.Height })
	unpricedCount := 0
	for _, result := range round.Results {
		if !result.IsPriced() {
			unpricedCount++
		}
	}
	sealedWeight := committee.SumWeights(header.Sealed)
	hadUnsealedMember := committee.IsQuorum(sealedWeight) && sealedWeight < committee.TotalWeight()
	neededSuspects := !committee.IsQuorum(committee.SumWeights(header.Sealed.Subtract(header.Suspected)))
	if 2*unpricedCount > len(round.Results) && hadUnsealedMember && neededSuspects {
		*c = append(*c, header.Height)
	}
}

// GetExtraGrace returns how much longer commits are awaited.
func (c Crowding) GetExtraGrace(period time.Duration) time.Duration {
	return min(time.Duration(len(c)*len(c))*crowdingGrace, period/8)
}
