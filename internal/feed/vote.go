package feed

import (
	"cmp"
	"slices"
	"time"
)

// vote is a reading in its pair's own currencies.
type vote struct {
	reading
	// vendors are those that could each move the vote alone.
	vendors  vendorSet
	isStream bool
}

// decision is the result of a pair's votes. The other fields are zero unless outcome is OutcomePriced.
type decision struct {
	outcome Outcome
	value   float64
	// vendors are those of the supporting votes, of which there are supportCount.
	vendors      vendorSet
	supportCount int
}

// getRank orders the votes of one vendor by preference. It is 0 for those without an effect.
func (v *vote) getRank() int {
	if v.state == StateLive && v.isStream {
		return 5
	}
	return 1 + slices.Index([]State{StateFrozen, StateOverdue, StateQuiet, StateLive}, v.state)
}

func (v *vote) canVote() bool { return v.state == StateLive || v.state == StateQuiet }

// mergeVotes replaces each group of votes that share a vendor by one vote. It overwrites votes.
func mergeVotes(votes []vote, maxRatio float64) []vote {
	merged := votes[:0]
	for len(votes) > 0 {
		vendors, size := votes[0].vendors, 1
		for index := 1; index < len(votes); index++ {
			if votes[index].vendors&vendors != 0 {
				vendors |= votes[index].vendors
				votes[size], votes[index] = votes[index], votes[size]
				// The group has grown, so votes that were passed over may now belong to it.
				index = size
				size++
			}
		}
		if combined, ok := combineGroup(votes[:size], maxRatio); ok {
			combined.vendors = vendors
			merged = append(merged, combined)
		}
		votes = votes[size:]
	}
	return merged
}

// combineGroup returns the median of the best-ranked votes, or false if they have no majority.
func combineGroup(group []vote, maxRatio float64) (vote, bool) {
	if len(group) == 1 {
		return group[0], true
	}
	best := slices.MaxFunc(group, func(first, second vote) int {
		return cmp.Or(first.getRank()-second.getRank(), first.changedAfter.Compare(second.changedAfter))
	})
	group = slices.DeleteFunc(group, func(other vote) bool { return other.getRank() < best.getRank() })
	start, end := findMajority(group, maxRatio)
	best.value = getMedian(group)
	return best, start < end
}

// findMajority sorts votes, and returns the bounds of their largest agreeing range. The range is
// empty unless it has more than half of them, and otherwise contains the median.
func findMajority(votes []vote, maxRatio float64) (bestStart, bestEnd int) {
	slices.SortFunc(votes, func(first, second vote) int { return cmp.Compare(first.value, second.value) })
	for start, end := 0, 1; end <= len(votes); end++ {
		for votes[end-1].value > votes[start].value*maxRatio {
			start++
		}
		if end-start > max(bestEnd-bestStart, len(votes)/2) {
			bestStart, bestEnd = start, end
		}
	}
	return bestStart, bestEnd
}

func getMedian(sorted []vote) float64 {
	return (sorted[(len(sorted)-1)/2].value + sorted[len(sorted)/2].value) / 2
}

// decidePrice applies the voting rules of docs/sources.md to one vote per vendor. It reorders votes.
// Changes that are less than window apart count as simultaneous.
func decidePrice(votes []vote, minSources int, maxRatio float64, window time.Duration) decision {
	voterCount := 0
	var suspectBefore time.Time
	for index := range votes {
		suspectBefore = getLater(suspectBefore, votes[index].suspectBefore)
		if votes[index].canVote() {
			votes[voterCount], votes[index] = votes[index], votes[voterCount]
			voterCount++
		}
	}
	voters := votes[:voterCount]
	start, end := findMajority(voters, maxRatio)
	if start == end && voterCount > 0 {
		return decision{outcome: OutcomeDisagreement}
	}
	if !slices.ContainsFunc(voters[start:end], func(v vote) bool {
		return v.state == StateLive && (v.isPegged || !v.changedAfter.Before(suspectBefore))
	}) {
		return decision{outcome: OutcomeNoLiveQuote}
	}
	// A majority that has not changed since a dissent began may have missed a real move.
	var dissentStart time.Time
	for index := range voters {
		if v := &voters[index]; index < start || index >= end {
			dissentStart = getLater(dissentStart, cmp.Or(v.dissentingSince, v.changedAfter))
		}
	}
	result := decision{outcome: OutcomePriced, value: getMedian(voters)}
	for index := start; index < end; index++ {
		if v := &voters[index]; v.isPegged || dissentStart.Sub(v.changedAfter) <= window {
			result.addSupport(v)
		}
	}
	if end-start < voterCount {
		if result.supportCount < minSources {
			return decision{outcome: OutcomeDisagreement}
		}
		return result
	}
	// An overdue quote does not enter the median, so half the range gives a lone voter the same influence as one of two.
	for index := voterCount; index < len(votes); index++ {
		if v := &votes[index]; v.state == StateOverdue && max(v.value/result.value, result.value/v.value) <= (1+maxRatio)/2 {
			result.addSupport(v)
		}
	}
	if result.supportCount < minSources {
		return decision{outcome: OutcomeTooFewVendors}
	}
	return result
}

func (d *decision) addSupport(v *vote) {
	d.vendors |= v.vendors
	d.supportCount++
}
