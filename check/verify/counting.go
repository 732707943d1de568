package verify

import "fmt"

// entryToleranceMs is how much later than a voter's own entry a timely one may be sent. With the budget's one-way delay
// of 165 ms it still arrives 55 ms before the end of the voter's grace interval of 270 ms (docs/tuning.md).
const entryToleranceMs = 50

// checkCounting requires that a due round seals each healthy member's timely commit, and then counts its timely reveal.
func (v *verifier) checkCounting(promise *Promise) {
	commits := indexSamples(v.timeline.Samples)
	reveals := indexSamples(v.timeline.Reveals)
	var healthyCount, uncountedCount int
	for _, round := range v.chain {
		if !v.isDue(round.Round) {
			continue
		}
		commitTimes := v.getHealthyTimes(round, commits[round.Round])
		revealTimes := v.getHealthyTimes(round, reveals[round.Round])

		for index, member := range round.committee.Members {
			if !v.isHealthy(member.Name, v.getLifetime(round)) {
				continue
			}
			healthyCount++
			if !round.Counted.HasBit(index) {
				uncountedCount++
			}

			if isTimely(round, commitTimes, member.Name) {
				promise.expect(round.Sealed.HasBit(index), "round %d does not seal the timely commit of %s", round.Round, member.Name)
			}
			if round.Sealed.HasBit(index) && isTimely(round, revealTimes, member.Name) {
				promise.expect(round.Counted.HasBit(index), "round %d does not count the timely reveal of %s", round.Round, member.Name)
			}
		}
	}
	v.addFigure("uncounted healthy members in due rounds, timely or not", fmt.Sprintf("%d of %d", uncountedCount, healthyCount))
}

// isTimely reports whether the entry of name was in time for healthy members with over a third of the weight.
// Every quorum includes one of them, and a member votes only for a block with all the entries that it got in time.
func isTimely(round *publishedRound, timesMs map[string]int64, name string) bool {
	ownMs, isMeasured := timesMs[name]
	if !isMeasured {
		return false
	}
	weight := round.committee.SumWeight(func(index int) bool {
		voterMs, isMeasured := timesMs[round.committee.Members[index].Name]
		return isMeasured && ownMs <= voterMs+entryToleranceMs
	})
	return 3*weight > round.committee.TotalWeight()
}
