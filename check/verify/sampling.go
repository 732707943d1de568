package verify

import (
	"cmp"
	"slices"
)

// maxSamplingSpreadMs is the most by which honest members that "sample together" may differ.
const maxSamplingSpreadMs = 1000

// checkSampling compares the sampling times in the counted reveals of the healthy members of each due round.
func (v *verifier) checkSampling(promise *Promise) {
	type sample struct {
		name   string
		timeMs int64
	}
	var spreads []float64
	for _, round := range v.chain {
		if round.transcript == nil || !v.isDue(round.Round) {
			continue
		}
		var samples []sample
		for _, reveal := range round.transcript.Reveals {
			name, lifetime := round.committee.Members[reveal.MemberIndex].Name, v.getLifetime(round)
			if offsetMs, isKnown := v.getClockOffset(name, lifetime); isKnown && v.isHealthy(name, lifetime) {
				samples = append(samples, sample{name, reveal.SampledAtMs - offsetMs})
			}
		}
		if len(samples) < 2 {
			continue
		}
		slices.SortFunc(samples, func(a, b sample) int { return cmp.Compare(a.timeMs, b.timeMs) })
		first, last := samples[0], samples[len(samples)-1]
		spreadMs := last.timeMs - first.timeMs
		promise.expect(spreadMs <= maxSamplingSpreadMs, "round %d: %s sampled %d ms after %s", round.Round, last.name, spreadMs, first.name)
		spreads = append(spreads, float64(spreadMs))
	}
	v.addFigure("ms from the first to the last sample of healthy members", formatDistribution(spreads))
}

// getClockOffset returns by how much the node's clock was wrong throughout interval.
func (v *verifier) getClockOffset(name string, interval Interval) (offsetMs int64, isKnown bool) {
	fault := v.findFault(name, interval, Clock)
	if fault == nil {
		return 0, true
	}
	return fault.ClockOffsetMs, fault.ClockOffsetMs != 0 && fault.Certain.contains(Interval{interval[0] - clockMarginMs, interval[1]})
}
