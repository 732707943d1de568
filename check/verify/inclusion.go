package verify

import (
	"fmt"
	"maps"
	"slices"

	"github.com/pico-markets/oracle/check/proof"
)

// maxUnpricedFraction allows for members that abstain on a busy pair whose quotes pause, which they cannot tell from a freeze.
const maxUnpricedFraction = 0.02

// Such a pause is rare and short, so one pair may lack a price in maxUnpricedRoundFraction of its rounds, or in minUnpricedRoundLimit.
const maxUnpricedRoundFraction, minUnpricedRoundLimit = 0.1, 2

// listPriceableRounds returns the due rounds in which a healthy quorum had live sources.
func (v *verifier) listPriceableRounds() []*publishedRound {
	return slices.DeleteFunc(slices.Clone(v.chain), func(round *publishedRound) bool {
		return !v.isDue(round.Round) || !v.hasLiveSources(round.committee, v.getLifetime(round))
	})
}

// checkInclusion requires a price for every pair, unless the abstentions of healthy members leave no healthy quorum for it.
func (v *verifier) checkInclusion(promise *Promise) {
	for _, round := range v.listPriceableRounds() {
		reveals, sampleMs := map[int]proof.Reveal{}, v.getLifetime(round)[0]
		if round.transcript != nil {
			for _, reveal := range round.transcript.Reveals {
				reveals[reveal.MemberIndex] = reveal
			}
		}
		for pairIndex, result := range round.Prices {
			isExplained := result.Price != 0 || !round.committee.IsQuorum(round.committee.SumWeight(func(index int) bool {
				reveal, isCounted := reveals[index]
				hasAbstained := isCounted && reveal.Prices[pairIndex] == 0
				return !hasAbstained && v.isHealthy(round.committee.Members[index].Name, Interval{sampleMs, round.firstReceivedMs})
			}))
			if !promise.expect(isExplained, "round %d has no price for %s; counted %x, sealed %x", round.Round, result.Pair, round.Counted, round.Sealed) {
				break
			}
		}
	}
}

// checkCoverage bounds the pairs without a price, whatever the cause.
func (v *verifier) checkCoverage(promise *Promise) {
	var unpricedTotal, resultTotal int
	rounds := v.listPriceableRounds()
	checkPairCoverage(promise, rounds)
	for _, round := range rounds {
		unpricedCount := len(slices.DeleteFunc(slices.Clone(round.Prices), func(result pairResult) bool { return result.Price != 0 }))
		promise.expect(float64(unpricedCount) <= maxUnpricedFraction*float64(len(round.Prices)), "round %d has no price for %d of %d pairs", round.Round, unpricedCount, len(round.Prices))
		unpricedTotal, resultTotal = unpricedTotal+unpricedCount, resultTotal+len(round.Prices)
	}
	v.addFigure("results without a price, in due rounds with live sources", fmt.Sprintf("%d of %d", unpricedTotal, resultTotal))
}

// checkPairCoverage keeps the allowance of each round from hiding a pair that is rarely or never priced.
func checkPairCoverage(promise *Promise, rounds []*publishedRound) {
	roundCounts, unpricedCounts := map[string]int{}, map[string]int{}
	for _, round := range rounds {
		for _, result := range round.Prices {
			if roundCounts[result.Pair]++; result.Price == 0 {
				unpricedCounts[result.Pair]++
			}
		}
	}
	for _, pair := range slices.Sorted(maps.Keys(unpricedCounts)) {
		promise.expect(float64(unpricedCounts[pair]) <= max(minUnpricedRoundLimit, maxUnpricedRoundFraction*float64(roundCounts[pair])),
			"%s has no price in %d of %d rounds", pair, unpricedCounts[pair], roundCounts[pair])
	}
}

// hasLiveSources reports whether a healthy quorum has had the time to see every quote change before a round's lifetime.
func (v *verifier) hasLiveSources(committee *proof.Committee, lifetime Interval) bool {
	warmUp := Interval{lifetime[0] - v.timeline.WarmUpMs, lifetime[1]}
	// After an outage, polled sources take up to a period more.
	if warmUp[0] < max(v.genesis.GenesisTimeMs, v.timeline.UpgradeEndMs) || v.isAffected("", Interval{warmUp[0] - v.genesis.PeriodMs, warmUp[1]}, NoSources) {
		return false
	}
	restarts := slices.DeleteFunc(v.listFaults(warmUp), func(fault *Fault) bool {
		return fault.KeepsProcess || !slices.Contains([]Effect{Down, Wiped, Byzantine, Degraded}, fault.Effect)
	})
	return committee.IsQuorum(committee.SumWeight(func(index int) bool {
		name := committee.Members[index].Name
		return v.isHealthy(name, Interval{lifetime[0], lifetime[0]}) && !slices.ContainsFunc(restarts, func(fault *Fault) bool { return slices.Contains(fault.Nodes, name) })
	}))
}
