package risk

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/pico-markets/oracle/chain"
)

const (
	// frozenMoveCount moves of the median make an unchanged report frozen. A coarse tick size explains fewer.
	frozenMoveCount = 3
	// minFailedRoundCount keeps members that have merely restarted together from forming a group.
	minFailedRoundCount = 3
	// minOverlap is the share of two members' failures that they must have in common.
	minOverlap = 0.5
)

// Group is two or more members that abstain or freeze on the same pairs in the same rounds.
type Group struct {
	Members []string `json:"members"`
	Weight  uint64   `json:"weight"`
	// Pairs and RoundCount describe the failures of the first member, which has the most.
	Pairs      []string `json:"pairs"`
	RoundCount int      `json:"round_count"`
}

// failureSet has the bit round index * pair count + pair index for each abstention or frozen report of a member.
type failureSet struct {
	member int
	bits   chain.Bitmap
	count  int
}

func (s *failureSet) measureOverlap(other *failureSet) float64 {
	commonCount := 0
	for index, word := range s.bits {
		commonCount += bits.OnesCount8(word & other.bits[index])
	}
	return float64(commonCount) / float64(s.count+other.count-commonCount)
}

// findFailures ignores absent members, whose fault is not that of a source, and pairs that nobody reports.
func findFailures(committee *chain.Committee, rounds []Round) []failureSet {
	pairCount, sets := len(committee.Pairs), make([]failureSet, len(committee.Members))
	for member := range sets {
		sets[member] = failureSet{member: member, bits: chain.NewBitmap(len(rounds) * pairCount)}
	}
	type history struct {
		price, median chain.Price
		moveCount     int
	}
	histories := make([]history, len(sets))
	for pair := range pairCount {
		clear(histories)
		for index, round := range rounds {
			if !slices.ContainsFunc(round.Reveals, func(reveal *chain.Reveal) bool { return reveal.Prices[pair] != chain.NoPrice }) {
				continue
			}
			for _, reveal := range round.Reveals {
				price, median, h := reveal.Prices[pair], round.Results[pair].Median(), &histories[reveal.Member]
				if price != h.price {
					h.moveCount = 0
				} else if median != h.median {
					h.moveCount++
				}
				h.price, h.median = price, median
				if price == chain.NoPrice || h.moveCount >= frozenMoveCount {
					sets[reveal.Member].bits.Set(index*pairCount + pair)
					sets[reveal.Member].count++
				}
			}
		}
	}
	return slices.DeleteFunc(sets, func(set failureSet) bool { return set.count < minFailedRoundCount })
}

// findGroups joins each member to the first one with more failures that overlaps it.
func findGroups(committee *chain.Committee, rounds []Round) []Group {
	sets, groups := findFailures(committee, rounds), []Group{}
	slices.SortStableFunc(sets, func(a, b failureSet) int { return cmp.Compare(b.count, a.count) })
	for len(sets) > 0 {
		first, group := sets[0], Group{}
		sets = slices.DeleteFunc(sets, func(set failureSet) bool {
			isInGroup := first.measureOverlap(&set) >= minOverlap
			if member := &committee.Members[set.member]; isInGroup {
				group.Members, group.Weight = append(group.Members, member.Name), group.Weight+member.Weight
			}
			return isInGroup
		})
		group.Pairs, group.RoundCount = first.describe(committee.Pairs, len(rounds))
		if len(group.Members) > 1 && group.RoundCount >= minFailedRoundCount {
			groups = append(groups, group)
		}
	}
	slices.SortStableFunc(groups, func(a, b Group) int { return cmp.Compare(b.Weight, a.Weight) })
	return groups
}

func (s *failureSet) describe(pairs []string, roundCount int) (failedPairs []string, failedRoundCount int) {
	failedRounds := chain.NewBitmap(roundCount)
	for pair, name := range pairs {
		hasFailed := false
		for round := range roundCount {
			if s.bits.Has(round*len(pairs) + pair) {
				hasFailed = true
				failedRounds.Set(round)
			}
		}
		if hasFailed {
			failedPairs = append(failedPairs, name)
		}
	}
	return failedPairs, failedRounds.Count()
}
