package feed

import "time"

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
)

// groupWindowFactors lengthen the window for sources of which few quotes change within the shortest.
var groupWindowFactors = [...]time.Duration{1, 4, 16}

// regularity is a moving average of whether a quote changed within a window. It starts with one silent window.
type regularity struct {
	activeShare float32
	windowCount int32
}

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
		regularCount, excessCount := r.countExcessSilence(quotes, silences, scale, window)
		if excessCount < max(minGroupSize, minFrozenShare*regularCount, minFrozenTotalShare*float32(len(quotes))) {
			continue
		}
		for index, q := range quotes {
			if silences[index] > window {
				q.frozenBy = r.now.add(-window)
			}
		}
		return
	}
}

// countExcessSilence returns the number of regular quotes, and how many more of them are silent than
// expected. It then updates their regularity.
func (r *sourceReader) countExcessSilence(quotes []*quote, silences []time.Duration, scale int, window time.Duration) (regularCount, excessCount float32) {
	// Overlapping windows would count one lucky change several times, and make a thin quote seem regular.
	isNewWindow := r.now.sub(r.table.measuredAt[scale]) >= window*9/10
	if isNewWindow {
		r.table.measuredAt[scale] = r.now
	}
	for index, q := range quotes {
		history, activity := &q.regularity[scale], float32(1)
		if silences[index] > window {
			activity = 0
		}
		if history.activeShare >= 1-maxRegularSilentShare {
			regularCount++
			excessCount += history.activeShare - activity
		}
		if isNewWindow {
			history.recordWindow(activity)
		}
	}
	return regularCount, excessCount
}
