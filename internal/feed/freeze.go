package feed

import (
	"slices"
	"time"
)

const (
	// minGroupSize is the number of quotes whose common silence is no coincidence.
	minGroupSize = 8
	// minGroupWindow lets a quote that changes every second be regular at the shortest periods.
	minGroupWindow = 3 * time.Second
	// A quote is regular if it was silent in at most maxRegularSilentShare of about the last regularityWindowCount windows.
	maxRegularSilentShare = 0.2
	regularityWindowCount = 32
	// minFrozenShare of the regular quotes, beyond the expected number, must be silent in a partial freeze.
	minFrozenShare = 0.2
	// minFrozenTotalShare of all quotes excludes a small group that has only seemed regular by chance.
	minFrozenTotalShare = 0.05
	// minRefutedShare and minRefutedCount exceed the part of a frozen group that was only silent by chance.
	minRefutedShare = 1.0 / 3
	minRefutedCount = 3
)

// groupWindowFactors lengthen the window for sources of which few quotes change within the shortest.
var groupWindowFactors = [...]time.Duration{1, 4, 16}

// regularity is a moving average of whether a quote changed within a window. It starts with one silent window.
type regularity struct {
	activeShare float32
	windowCount int32
}

func (r *regularity) isRegular() bool { return r.activeShare >= 1-maxRegularSilentShare }

func (r *regularity) recordWindow(activity float32) {
	r.windowCount = min(r.windowCount+1, regularityWindowCount)
	r.activeShare += (activity - r.activeShare) / float32(r.windowCount+1)
}

// detectPartialFreeze marks every silent quote as frozen if many regular ones are silent at once while
// others change. The silence of a whole source is left to the source's own cadence, which allows for a cache.
func (r *sourceReader) detectPartialFreeze(inputs []*input) {
	if r.getSourceState() != StateLive {
		return
	}
	quotes, silences := make([]*quote, 0, len(inputs)), make([]time.Duration, 0, len(inputs))
	for _, planned := range inputs {
		if q := planned.quote; q.dropReason == "" && q.frozenBy == 0 && !planned.isPegged() && !planned.isClosed(r.wallTime) {
			quotes, silences = append(quotes, q), append(silences, q.updates.getSilence(r.now, r.getObservedAt(q), r.window))
		}
	}
	for scale, factor := range groupWindowFactors {
		window := max(r.window, minGroupWindow) * factor
		if r.table.changes.getSilence(r.now, r.table.observedAt, r.window) > window {
			continue
		}
		if isGroupSilent(quotes, silences, scale, window) {
			for index, q := range quotes {
				if silences[index] > window {
					q.frozenBy, q.showsFreeze, q.isFreezeRefuted = r.now.add(-window), q.regularity[scale].isRegular(), false
				}
			}
			return
		}
		// Overlapping windows would count one lucky change several times, and make a thin quote seem regular.
		if r.now.sub(r.table.measuredAt[scale]) >= window*9/10 {
			r.table.measuredAt[scale] = r.now
			for index, q := range quotes {
				q.regularity[scale].recordWindow(getActivity(silences[index], window))
			}
		}
	}
	r.table.isBusy = len(slices.DeleteFunc(quotes, func(q *quote) bool { return !q.regularity[0].isRegular() })) >= minGroupSize
}

func getActivity(silence, window time.Duration) float32 {
	if silence > window {
		return 0
	}
	return 1
}

// isGroupSilent reports whether many more regular quotes are silent than expected.
func isGroupSilent(quotes []*quote, silences []time.Duration, scale int, window time.Duration) bool {
	var regularCount, excessCount float32
	for index, q := range quotes {
		if history := &q.regularity[scale]; history.isRegular() {
			regularCount++
			excessCount += history.activeShare - getActivity(silences[index], window)
		}
	}
	return excessCount >= max(minGroupSize, minFrozenShare*regularCount, minFrozenTotalShare*float32(len(quotes)))
}

// clearRefutedSuspicions keeps one vendor's freeze from unpricing quiet pairs: once other vendors
// have updated many of the regular pairs that it froze, they do not share the freeze. A sample records that
// in the quotes, because the quiet ones stay frozen after the regular ones have resumed.
func (s *snapshot) clearRefutedSuspicions(isSample bool) {
	var frozenCounts, refutedCounts [maxSourceCount]float32
	for _, planned := range s.plan.pairs {
		for _, frozen := range planned.inputs {
			if read := &s.readings[frozen.readingIndex]; read.showsFreeze {
				frozenCounts[frozen.sourceIndex]++
				if slices.ContainsFunc(planned.inputs, func(other *input) bool { return s.readings[other.readingIndex].updatedAfter > read.suspectBefore }) {
					refutedCounts[frozen.sourceIndex]++
				}
			}
		}
	}
	for index, inputs := range s.plan.sourceInputs {
		if refutedCounts[index] >= max(minRefutedCount, minRefutedShare*frozenCounts[index]) {
			for _, planned := range inputs {
				s.readings[planned.readingIndex].suspectBefore = 0
				planned.quote.isFreezeRefuted = planned.quote.isFreezeRefuted || isSample
			}
		}
	}
}
