package verify

import (
	"fmt"
	"maps"
	"slices"

	"github.com/pico-markets/oracle/check/proof"
)

// Members abstain on a busy pair whose quotes pause, which they cannot tell from a freeze. Such a pause is rare and short.
const (
	// These fractions of the results may lack a price: in all rounds together, and in one round.
	maxUnpricedRunFraction, maxUnpricedFraction = 0.001, 0.02
	// One pair may lack a price in maxUnpricedRoundFraction of its rounds, or in minUnpricedRoundLimit.
	maxUnpricedRoundFraction, minUnpricedRoundLimit = 0.1, 2
)

// thinPairToleranceBps covers half of the widest spread of a healthy simulated book.
const thinPairToleranceBps = 100

// isCovered reports whether a reader with a tolerance of thinPairToleranceBps gets a price.
func (r pairResult) isCovered() bool { return r.Price != 0 || r.IsWithin(thinPairToleranceBps) }

// listPriceableRounds returns the due rounds in which a healthy quorum had live sources.
func (v *verifier) listPriceableRounds() []*publishedRound {
	return slices.DeleteFunc(slices.Clone(v.chain), func(round *publishedRound) bool {
		// After an outage, polled sources take up to a period to return.
		lifetime := v.getLifetime(round)
		return !v.isDue(round.Round) || v.isAffected("", Interval{lifetime[0] - v.genesis.PeriodMs, lifetime[1]}, NoSources)
	})
}

// checkPairsEstimated requires an estimate for every pair that a quorum of healthy members reported.
func (v *verifier) checkPairsEstimated(promise *Promise) {
	for _, round := range v.listPriceableRounds() {
		s := v.getSchedule(round.Round)
		hasReported := findReporters(round, s)
		for pairIndex, result := range round.Prices {
			hasEstimate := max(result.Price, result.Estimate) != 0
			isExplained := hasEstimate || !round.committee.IsQuorum(round.committee.SumWeight(func(index int) bool {
				return s.includes(round.committee.Members[index].Name) && hasReported(index, pairIndex)
			}))
			if !promise.expectInRound(round.Round, isExplained, "round %d has no estimate for %s; counted %x, sealed %x", round.Round,
				result.Pair, round.Counted, round.Sealed) {
				break
			}
		}
	}
}

// findReporters returns a function that reports whether a member had an estimate for a pair in round.
// Without traces, only a counted reveal shows an abstention.
func findReporters(round *publishedRound, s *schedule) func(index, pairIndex int) bool {
	if len(s.reports) > 0 {
		return func(index, pairIndex int) bool {
			report := s.reports[round.committee.Members[index].Name]
			return report != nil && !report.Abstentions.HasBit(pairIndex)
		}
	}
	prices := map[int][]proof.Price{}
	if round.transcript != nil {
		for _, reveal := range round.transcript.Reveals {
			prices[reveal.MemberIndex] = reveal.Prices
		}
	}
	return func(index, pairIndex int) bool { return prices[index] == nil || prices[index][pairIndex] != 0 }
}

// checkCoverage bounds the pairs without a price, whatever the cause, while a healthy quorum has been running for Timeline.WarmUpMs.
func (v *verifier) checkCoverage(promise *Promise) {
	rounds := slices.DeleteFunc(v.listPriceableRounds(), v.isWarmingUp)
	v.addFigure("results without a price, in due rounds with live sources", checkUnpricedResults(promise, rounds))
}

// checkWarmUp applies the same bounds to the rounds that need a newer process, which may have restored its history of quotes.
func (v *verifier) checkWarmUp(promise *Promise) {
	warmRounds := slices.DeleteFunc(v.listPriceableRounds(), v.isCold)
	rounds := slices.DeleteFunc(slices.Clone(warmRounds), func(round *publishedRound) bool { return !v.isWarmingUp(round) })
	v.addFigure("results without a price, in such rounds after a restart", checkUnpricedResults(promise, rounds))
	checkCombinedPairCoverage(promise, rounds, warmRounds)
}

// checkColdStart applies the same bounds to the other rounds. Without history a member abstains on a pair until its quotes change.
func (v *verifier) checkColdStart(promise *Promise) {
	rounds := slices.DeleteFunc(v.listPriceableRounds(), func(round *publishedRound) bool { return !v.isCold(round) })
	v.addFigure("results without a price, in such rounds after a start without history", checkUnpricedResults(promise, rounds))

	newRounds := slices.DeleteFunc(v.listPriceableRounds(), func(round *publishedRound) bool { return !v.isWarmingUp(round) })
	checkCombinedPairCoverage(promise, rounds, newRounds)
	checkCombinedPairCoverage(promise, rounds, v.listPriceableRounds())
}

// checkUnpricedResults applies the bounds of each round, each pair and the run, and describes the count.
func checkUnpricedResults(promise *Promise, rounds []*publishedRound) string {
	var unpricedTotal, resultTotal int
	for _, round := range rounds {
		unpricedCount := len(slices.DeleteFunc(slices.Clone(round.Prices), pairResult.isCovered))
		promise.expect(float64(unpricedCount) <= maxUnpricedFraction*float64(len(round.Prices)),
			"round %d has no price for %d of %d pairs", round.Round, unpricedCount, len(round.Prices))
		unpricedTotal += unpricedCount
		resultTotal += len(round.Prices)
	}
	checkPairCoverage(promise, rounds)

	description := fmt.Sprintf("%d of %d", unpricedTotal, resultTotal)
	if resultTotal > 0 {
		promise.expect(float64(unpricedTotal) <= maxUnpricedRunFraction*float64(resultTotal), "%s results have no price", description)
	}
	return description
}

// pairCoverage counts the rounds that list a pair, and those in which it has no price.
type pairCoverage struct{ roundCount, unpricedCount int }

func (c pairCoverage) isWithinLimit() bool {
	return float64(c.unpricedCount) <= max(minUnpricedRoundLimit, maxUnpricedRoundFraction*float64(c.roundCount))
}

func countPairCoverage(rounds []*publishedRound) map[string]pairCoverage {
	coverages := map[string]pairCoverage{}
	for _, round := range rounds {
		for _, result := range round.Prices {
			coverage := coverages[result.Pair]
			coverage.roundCount++
			if !result.isCovered() {
				coverage.unpricedCount++
			}
			coverages[result.Pair] = coverage
		}
	}
	return coverages
}

// checkPairCoverage keeps the allowance of each round from hiding a pair that is rarely or never priced.
func checkPairCoverage(promise *Promise, rounds []*publishedRound) {
	coverages := countPairCoverage(rounds)
	for _, pair := range slices.Sorted(maps.Keys(coverages)) {
		if coverage := coverages[pair]; coverage.unpricedCount > 0 {
			promise.expect(coverage.isWithinLimit(), "%s has no price in %d of %d rounds",
				pair, coverage.unpricedCount, coverage.roundCount)
		}
	}
}

// checkCombinedPairCoverage keeps the rows coverage, warm-up and cold-start from each granting a pair minUnpricedRoundLimit.
// It skips the pairs that one of them decides alone: those always priced in warmUpRounds, or over the limit there.
func checkCombinedPairCoverage(promise *Promise, warmUpRounds, allRounds []*publishedRound) {
	coverages := countPairCoverage(warmUpRounds)
	totals := countPairCoverage(allRounds)
	for _, pair := range slices.Sorted(maps.Keys(coverages)) {
		if coverage := coverages[pair]; coverage.unpricedCount > 0 && coverage.isWithinLimit() {
			total := totals[pair]
			promise.expect(total.isWithinLimit(), "%s has no price in %d of %d rounds, including those of other rows",
				pair, total.unpricedCount, total.roundCount)
		}
	}
}

// isWarmingUp reports whether the round's healthy quorum needs a process or a source that started less than WarmUpMs before.
func (v *verifier) isWarmingUp(round *publishedRound) bool {
	return v.needsRecentStart(round, (*Fault).restartsProcess)
}

// isCold is like isWarmingUp, but disregards the restarts that keep the history of quotes.
func (v *verifier) isCold(round *publishedRound) bool {
	return v.needsRecentStart(round, func(fault *Fault) bool { return fault.Effect == Wiped || fault.StartsCold })
}

func (v *verifier) needsRecentStart(round *publishedRound, isStart func(*Fault) bool) bool {
	lifetime := v.getLifetime(round)
	window := Interval{lifetime[0] - v.timeline.WarmUpMs, lifetime[1]}
	if window[0] < v.genesis.GenesisTimeMs || v.isAffected("", window, NoSources) {
		return true
	}

	restarts := slices.DeleteFunc(v.listFaults(window), func(fault *Fault) bool { return !isStart(fault) })
	return !round.committee.IsQuorum(round.committee.SumWeight(func(index int) bool {
		name := round.committee.Members[index].Name
		hasRestarted := slices.ContainsFunc(restarts, func(fault *Fault) bool { return slices.Contains(fault.Nodes, name) })
		return v.isHealthy(name, Interval{lifetime[0], lifetime[0]}) && !hasRestarted
	}))
}
