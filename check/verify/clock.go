package verify

import "slices"

// maxPublicationMs is the time from the samples to the first client of a round without other faults.
const maxPublicationMs = 1500

// findQuorumStep returns the first fault that steps the clocks of a quorum forward, or nil.
// The network then follows those clocks.
func (v *verifier) findQuorumStep() *Fault {
	index := slices.IndexFunc(v.timeline.Faults, func(fault Fault) bool {
		committee := v.getCommittee(v.getRoundAt(fault.Certain[0]))
		return fault.Effect == Clock && fault.ClockOffsetMs > 0 && fault.Certain != Interval{} &&
			committee.IsQuorum(fault.sumWeight(committee))
	})
	if index < 0 {
		return nil
	}
	return &v.timeline.Faults[index]
}

// getSampleTimeMs returns the time, on a correct clock, at which the round must begin.
// The rounds that a quorum's step passes all get the time by which it must be noticed.
func (v *verifier) getSampleTimeMs(number int64) int64 {
	scheduledMs, step := v.genesis.SampleTimeMs(number), v.quorumStep
	if step == nil || scheduledMs-step.ClockOffsetMs > step.Certain[1] {
		return scheduledMs
	}
	return min(scheduledMs, max(scheduledMs-step.ClockOffsetMs, step.Certain[0]+v.genesis.PeriodMs/4))
}

// countScheduledRounds returns the number of rounds that must have begun by timeMs.
func (v *verifier) countScheduledRounds(timeMs int64) int64 {
	count := v.getRoundAt(timeMs)
	for v.getSampleTimeMs(count+1) <= timeMs {
		count++
	}
	return count
}

// checkClockStep requires a sample within a quarter period of a quorum's step past a sample time.
func (v *verifier) checkClockStep(promise *Promise) {
	step := v.quorumStep
	if step == nil {
		return
	}
	number := v.getRoundAt(step.Possible[0]) + 1
	limitMs := v.getSampleTimeMs(number) + maxSamplingSpreadMs
	// A round that begins by limitMs without the step shows nothing.
	if limitMs >= min(v.endMs, v.genesis.SampleTimeMs(number)) {
		return
	}
	number = max(number, v.getRoundAt(step.Possible[0]+step.ClockOffsetMs))
	round := v.findNextRound(number)
	if !promise.expect(round != nil, "no round from %d on was published after %s", number, step.Name) {
		return
	}
	bounds := v.boundSampleTime(round, round.TimestampMs, step.ClockOffsetMs)
	promise.expect(bounds[0] <= limitMs && Interval{step.Possible[0], limitMs + maxPublicationMs}.contains(Interval{bounds[1], bounds[1]}),
		"round %d was sampled between %d and %d ms after %s", round.Round, bounds[0]-step.Certain[0], bounds[1]-step.Certain[0], step.Name)
	v.addFigure("ms from the step of a quorum's clocks to the next round", round.firstReceivedMs-step.Certain[0])
}
