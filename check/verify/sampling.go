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
		bounds Interval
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
				samples = append(samples, sample{name, v.boundSampleTime(round, reveal.SampledAtMs, offsetMs)})
			}
		}
		if len(samples) < 2 {
			continue
		}
		first := slices.MinFunc(samples, func(a, b sample) int { return cmp.Compare(a.bounds[1], b.bounds[1]) })
		last := slices.MaxFunc(samples, func(a, b sample) int { return cmp.Compare(a.bounds[0], b.bounds[0]) })
		spreadMs := max(0, last.bounds[0]-first.bounds[1])
		promise.expect(spreadMs <= maxSamplingSpreadMs, "round %d: %s sampled %d ms after %s", round.Round, last.name, spreadMs, first.name)
		spreads = append(spreads, float64(spreadMs))
	}
	v.addFigure("ms from the first to the last sample of healthy members, at least", formatDistribution(spreads))
}

// boundSampleTime returns when a member whose clock is offsetMs ahead may have taken the sample that it dates sampledAtMs.
// A member caps that date at the round's sample time, which thus gives only a lower bound.
func (v *verifier) boundSampleTime(round *publishedRound, sampledAtMs, offsetMs int64) Interval {
	if sampledAtMs == v.genesis.SampleTimeMs(round.Round) {
		return Interval{sampledAtMs - offsetMs, round.firstReceivedMs}
	}
	return Interval{sampledAtMs - offsetMs, sampledAtMs - offsetMs}
}

// getClockOffset returns by how much the node's clock was wrong throughout interval.
func (v *verifier) getClockOffset(name string, interval Interval) (offsetMs int64, isKnown bool) {
	fault := v.findFault(name, interval, Clock)
	if fault == nil {
		return 0, true
	}
	return fault.ClockOffsetMs, fault.ClockOffsetMs != 0 && fault.Certain.contains(Interval{interval[0] - clockMarginMs, interval[1]})
}
