package verify

import (
	"cmp"
	"maps"
	"slices"
)

// maxSamplingSpreadMs is the most by which honest members that "sample together" may differ.
const maxSamplingSpreadMs = 1000

// Sample is the time, on its own clock, at which a member sampled and committed, or revealed. A node's samples are in order.
type Sample struct {
	Node   string `json:"node"`
	Round  int64  `json:"round"`
	TimeMs int64  `json:"time_ms"`
}

// sampleBounds are on a correct clock.
type sampleBounds struct {
	name   string
	bounds Interval
}

// indexSamples returns each node's last time for each round. A member that commits for a round while an older one is
// being sealed commits again at the next height, and only that sample can count.
func indexSamples(samples []Sample) map[int64]map[string]int64 {
	timesMs := map[int64]map[string]int64{}
	for _, sample := range samples {
		if timesMs[sample.Round] == nil {
			timesMs[sample.Round] = map[string]int64{}
		}
		timesMs[sample.Round][sample.Node] = sample.TimeMs
	}
	return timesMs
}

// checkSampling compares the sampling times of the healthy members of each due round. A round is a case only with
// two measured samples, because the capped times in reveals cannot show a late one on a correct clock.
func (v *verifier) checkSampling(promise *Promise) {
	measuredByRound := indexSamples(v.timeline.Samples)
	var spreads []float64
	for _, round := range v.chain {
		if !v.isDue(round.Round) {
			continue
		}
		measured := v.listMeasuredSamples(round, measuredByRound[round.Round])
		samples := append(v.listReportedSamples(round), measured...)
		if len(samples) < 2 {
			continue
		}

		first := slices.MinFunc(samples, func(a, b sampleBounds) int { return cmp.Compare(a.bounds[1], b.bounds[1]) })
		last := slices.MaxFunc(samples, func(a, b sampleBounds) int { return cmp.Compare(a.bounds[0], b.bounds[0]) })
		spreadMs := max(0, last.bounds[0]-first.bounds[1])
		if len(measured) >= 2 || spreadMs > maxSamplingSpreadMs {
			promise.expect(spreadMs <= maxSamplingSpreadMs,
				"round %d: %s sampled %d ms after %s", round.Round, last.name, spreadMs, first.name)
			spreads = append(spreads, float64(spreadMs))
		}
	}
	v.addFigure("ms from the first to the last sample of healthy members", formatDistribution(spreads))
}

// getHealthyClockOffset returns false for a member that a fault exempts in round, or whose clock error is unknown.
func (v *verifier) getHealthyClockOffset(name string, round *publishedRound) (offsetMs int64, ok bool) {
	lifetime := v.getLifetime(round)
	offsetMs, isKnown := v.getClockOffset(name, lifetime)
	return offsetMs, isKnown && v.isHealthy(name, lifetime)
}

// getHealthyTimes converts the times of the members that are healthy in round to a correct clock, and omits the others.
func (v *verifier) getHealthyTimes(round *publishedRound, localTimesMs map[string]int64) map[string]int64 {
	timesMs := map[string]int64{}
	for name, localMs := range localTimesMs {
		if offsetMs, ok := v.getHealthyClockOffset(name, round); ok {
			timesMs[name] = localMs - offsetMs
		}
	}
	return timesMs
}

func (v *verifier) listMeasuredSamples(round *publishedRound, localTimesMs map[string]int64) (samples []sampleBounds) {
	timesMs := v.getHealthyTimes(round, localTimesMs)
	for _, name := range slices.Sorted(maps.Keys(timesMs)) {
		samples = append(samples, sampleBounds{name, Interval{timesMs[name], timesMs[name]}})
	}
	return samples
}

func (v *verifier) listReportedSamples(round *publishedRound) (samples []sampleBounds) {
	if round.transcript == nil {
		return nil
	}
	for _, reveal := range round.transcript.Reveals {
		name := round.committee.Members[reveal.MemberIndex].Name
		if offsetMs, ok := v.getHealthyClockOffset(name, round); ok {
			samples = append(samples, sampleBounds{name, v.boundSampleTime(round, reveal.SampledAtMs, offsetMs)})
		}
	}
	return samples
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
