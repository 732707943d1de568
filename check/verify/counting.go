package verify

import (
	"fmt"
	"maps"
)

// entryToleranceMs is how much later than a voter's own entry a timely one may be sent. With the budget's one-way delay
// of 165 ms it still arrives 55 ms before the end of the voter's grace interval of 270 ms (docs/reference/tuning.md).
const entryToleranceMs = 50

// checkCounting requires that a due round seals each healthy member's timely commit, and then counts its timely reveal.
// A member commits once per height, so a commit for another round at that height excludes it too.
func (v *verifier) checkCounting(promise *Promise) {
	commits := indexSamples(v.timeline.Samples)
	reveals := indexSamples(v.timeline.Reveals)
	var healthyCount, uncountedCount int
	for _, round := range v.chain {
		if !v.isDue(round.Round) {
			continue
		}
		commitTimes := v.getHealthyTimes(round, commits[round.Round])
		ownCommitTimes := v.getFirstCommitsAfterParent(round)
		maps.Copy(ownCommitTimes, commitTimes)
		revealTimes := v.getHealthyTimes(round, reveals[round.Round])

		for index, member := range round.committee.Members {
			if !v.isHealthy(member.Name, v.getLifetime(round)) {
				continue
			}
			healthyCount++
			if !round.Counted.HasBit(index) {
				uncountedCount++
			}

			if commitMs, isMeasured := ownCommitTimes[member.Name]; isMeasured && isTimely(round, commitMs, commitTimes) {
				promise.expect(round.Sealed.HasBit(index), "round %d does not seal the timely commit of %s", round.Round, member.Name)
			}
			revealMs, isMeasured := revealTimes[member.Name]
			if isMeasured && round.Sealed.HasBit(index) && isTimely(round, revealMs, revealTimes) {
				promise.expect(round.Counted.HasBit(index), "round %d does not count the timely reveal of %s", round.Round, member.Name)
			}
		}
	}
	v.addFigure("uncounted healthy members in due rounds, timely or not", fmt.Sprintf("%d of %d", uncountedCount, healthyCount))
}

// getFirstCommitsAfterParent returns the time of each healthy member's first commit, for any round that the height can seal,
// since a client received the parent. An earlier commit may belong to the parent's height.
func (v *verifier) getFirstCommitsAfterParent(round *publishedRound) map[string]int64 {
	var parentReceivedMs int64
	if parent := v.rounds[round.parent.Round]; parent != nil {
		parentReceivedMs = parent.firstReceivedMs
	}

	clockOffsetsMs := map[string]int64{}
	for _, member := range round.committee.Members {
		if offsetMs, ok := v.getHealthyClockOffset(member.Name, round); ok {
			clockOffsetsMs[member.Name] = offsetMs
		}
	}

	timesMs := map[string]int64{}
	for _, sample := range v.timeline.Samples {
		offsetMs, isHealthy := clockOffsetsMs[sample.Node]
		_, isFound := timesMs[sample.Node]
		if isHealthy && !isFound && sample.Round > round.parent.Round && sample.TimeMs-offsetMs >= parentReceivedMs {
			timesMs[sample.Node] = sample.TimeMs - offsetMs
		}
	}
	return timesMs
}

// isTimely reports whether an entry that left at entryMs was in time for healthy members with over a third of the weight.
// Every quorum includes one of them, and a member votes only for a block with all the entries that it got in time.
func isTimely(round *publishedRound, entryMs int64, voterTimesMs map[string]int64) bool {
	weight := round.committee.SumWeight(func(index int) bool {
		voterMs, isMeasured := voterTimesMs[round.committee.Members[index].Name]
		return isMeasured && entryMs <= voterMs+entryToleranceMs
	})
	return 3*weight > round.committee.TotalWeight()
}
