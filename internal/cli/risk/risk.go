// Package risk finds, in the reveals of recent rounds, the pairs that are close to losing their price
// and the members whose sources fail together. Reports name no vendor, so shared ones are inferred.
package risk

import (
	"cmp"
	"slices"

	"github.com/pico-markets/oracle/chain"
)

// Round is a verified round with its counted reveals.
type Round struct {
	Number  uint64
	Results []chain.Result
	Reveals []*chain.Reveal
}

// Report covers rounds of one committee.
type Report struct {
	RoundCount   int    `json:"round_count"`
	TotalWeight  uint64 `json:"total_weight"`
	QuorumWeight uint64 `json:"quorum_weight"`
	// Pairs are ordered by increasing spare weight.
	Pairs []Pair `json:"pairs"`
	// UnreportedPairs have no report in any round: their market is closed, or nobody has a source.
	UnreportedPairs []string `json:"unreported_pairs"`
	// UncertainPairs have an estimate but no firm price in the last round.
	UncertainPairs []string `json:"uncertain_pairs"`
	// Groups are ordered by decreasing weight.
	Groups []Group `json:"groups"`
}

// Pair describes the newest of the rounds in which the least weight reported a pair.
type Pair struct {
	Name  string `json:"name"`
	Round uint64 `json:"round"`
	// SpareWeight can stop reporting before the pair has no price. It is negative if the pair had none.
	SpareWeight int64 `json:"spare_weight"`
	// AbstainingMembers were counted in the round, and had no price for the pair.
	AbstainingMembers []string `json:"abstaining_members"`
}

// Analyze takes the rounds of committee in increasing order.
func Analyze(committee *chain.Committee, rounds []Round) *Report {
	report := &Report{
		RoundCount: len(rounds), TotalWeight: committee.TotalWeight(), QuorumWeight: committee.QuorumWeight(),
		Pairs: []Pair{}, UnreportedPairs: []string{}, UncertainPairs: []string{}, Groups: findGroups(committee, rounds),
	}
	for index, name := range committee.Pairs {
		if len(rounds) > 0 {
			if result := rounds[len(rounds)-1].Results[index]; result.HasQuorum() && !result.IsPriced() {
				report.UncertainPairs = append(report.UncertainPairs, name)
			}
		}
		if pair, isReported := measurePair(committee, rounds, index); isReported {
			report.Pairs = append(report.Pairs, pair)
		} else {
			report.UnreportedPairs = append(report.UnreportedPairs, name)
		}
	}
	slices.SortStableFunc(report.Pairs, func(a, b Pair) int { return cmp.Compare(a.SpareWeight, b.SpareWeight) })
	return report
}

// measurePair reports whether any member has reported the pair in any of the rounds.
func measurePair(committee *chain.Committee, rounds []Round, pairIndex int) (pair Pair, isReported bool) {
	var worst *Round
	var leastWeight uint64
	for index := range rounds {
		var weight uint64
		for _, reveal := range rounds[index].Reveals {
			if reveal.Prices[pairIndex] != chain.NoPrice {
				weight += committee.Members[reveal.Member].Weight
			}
		}
		isReported = isReported || weight > 0
		if worst == nil || weight <= leastWeight {
			worst, leastWeight = &rounds[index], weight
		}
	}
	if !isReported {
		return pair, false
	}

	pair = Pair{
		Name: committee.Pairs[pairIndex], Round: worst.Number, AbstainingMembers: []string{},
		SpareWeight: int64(leastWeight) - int64(committee.QuorumWeight()),
	}
	for _, reveal := range worst.Reveals {
		if reveal.Prices[pairIndex] == chain.NoPrice {
			pair.AbstainingMembers = append(pair.AbstainingMembers, committee.Members[reveal.Member].Name)
		}
	}
	return pair, true
}
