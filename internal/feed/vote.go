package feed

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// vote is a reading in its pair's own currencies.
type vote struct {
	*reading
	// value and state replace those of reading.
	value float64
	state State
	// vendors are those that could each move the vote alone.
	vendors  vendorSet
	isStream bool
	// rate converted the vote, and rateMargin is its margin. Both are 0 without a conversion.
	rate, rateMargin float64
	// rateChangedAfter is the changedAfter of the rate's decision.
	rateChangedAfter instant
}

// decision is the result of a pair's votes. The other fields are zero unless outcome is OutcomePriced.
type decision struct {
	outcome Outcome
	value   float64
	// vendors are those of the supporting votes, of which there are supportCount.
	vendors      vendorSet
	supportCount int
	// margin is the relative distance by which one vendor may have moved value beyond the others' quotes.
	margin float64
	// changedAfter is the latest of the supporting votes.
	changedAfter instant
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
		return cmp.Or(first.getRank()-second.getRank(), cmp.Compare(first.changedAfter, second.changedAfter))
	})
	group = slices.DeleteFunc(group, func(other vote) bool { return other.getRank() < best.getRank() })
	isAgreed := hasMajority(group, maxRatio)
	best.value = getMedian(group)
	return best, isAgreed
}

// hasMajority sorts votes, and reports whether more than half of them agree with each other. Their range then contains the median.
func hasMajority(votes []vote, maxRatio float64) bool {
	slices.SortFunc(votes, func(first, second vote) int { return cmp.Compare(first.value, second.value) })
	for start, end := 0, len(votes)/2; end < len(votes); start, end = start+1, end+1 {
		if isWithin(votes[start].value, votes[end].value, maxRatio) {
			return true
		}
	}
	return false
}

func isWithin(first, second, maxRatio float64) bool {
	return max(first, second) <= min(first, second)*maxRatio
}

func getMedian(sorted []vote) float64 {
	return (sorted[(len(sorted)-1)/2].value + sorted[len(sorted)/2].value) / 2
}

// decidePrice applies the voting rules of docs/sources.md to one vote per vendor. It reorders votes.
func decidePrice(votes []vote, minSources int, maxRatio float64, window time.Duration) decision {
	voterCount := 0
	var suspectBefore instant
	var rateMargin float64
	for index := range votes {
		suspectBefore, rateMargin = max(suspectBefore, votes[index].suspectBefore), max(rateMargin, votes[index].rateMargin)
		if votes[index].canVote() {
			votes[voterCount], votes[index] = votes[index], votes[voterCount]
			voterCount++
		}
	}
	voters := votes[:voterCount]
	if voterCount == 0 {
		return decision{outcome: OutcomeNoLiveQuote}
	}
	// One of two voters could otherwise add its influence on a rate to its influence on the pair.
	if voterCount <= 2 {
		maxRatio = max(1, maxRatio-2*rateMargin)
	}
	if !hasMajority(voters, maxRatio) {
		return decision{outcome: OutcomeDisagreement}
	}
	result := decision{outcome: OutcomePriced, value: getMedian(voters)}
	if voterCount == 2 {
		result.margin = voters[1].value/result.value - 1
	}
	if !slices.ContainsFunc(voters, func(v vote) bool {
		return v.state == StateLive && (v.isPegged || v.updatedAfter >= suspectBefore) && isWithin(v.value, result.value, maxRatio)
	}) {
		return decision{outcome: OutcomeNoLiveQuote}
	}
	dissentCount, dissentStart := findDissent(voters, result.value, maxRatio, window)
	for index := range voters {
		if v := &voters[index]; isWithin(v.value, result.value, maxRatio) && !v.predatesDissent(dissentStart) {
			result.addSupport(v)
		}
	}
	if dissentCount > 0 && result.supportCount < minSources {
		return decision{outcome: OutcomeDisagreement}
	}
	// An overdue quote does not enter the median, so half the range gives a lone voter the same influence as one of two.
	for index := voterCount; index < len(votes); index++ {
		if v := &votes[index]; v.state == StateOverdue && isWithin(v.value, result.value, (1+maxRatio)/2) {
			if result.addSupport(v); voterCount == 1 {
				result.margin = max(result.margin, math.Abs(result.value/v.value-1))
			}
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
	d.changedAfter = max(d.changedAfter, v.changedAfter)
}
