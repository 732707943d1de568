package feed

import (
	"runtime"
	"slices"
	"time"
)

const (
	// minLargeInputCount quotes take about 3 ms to evaluate. A smaller feed needs no preparation, and its polls delay no round.
	minLargeInputCount = 4000
	// A prepared sample is used from maxPreparedLead before its instant until maxPreparedLag after it. The lead is the error of an
	// announced time. The lag changes no age of a round on schedule, whose timestamp is at most that instant.
	maxPreparedLead = 10 * time.Millisecond
	maxPreparedLag  = 40 * time.Millisecond
)

// preparedSample is the next sample, evaluated for its expected instant once the final polls are in. Polled quotes do not change
// before that instant, and the commit then does not wait for the evaluation (journal/wide-rounds.md).
type preparedSample struct {
	snapshot snapshot
	// result is nil unless the evaluation has ended, and no sample has followed.
	result *sampleResult
	// responseCount and resumedAt are those of the Feed at the start of the evaluation.
	responseCount uint64
	resumedAt     time.Time
}

// prepareSampleIfDue follows each poll. It holds f.mutex only for one source at a time, because each step of the protocol needs it.
func (f *Feed) prepareSampleIfDue() {
	f.mutex.Lock()
	isDue := f.isPreparationDue(time.Now())
	f.mutex.Unlock()
	if !isDue {
		return
	}

	f.sampleMutex.Lock()
	defer f.sampleMutex.Unlock()
	f.mutex.Lock()
	prepared, pairs, sampleAt := &f.prepared, f.sampledPairs, f.schedule.expectedAt
	if !f.isPreparationDue(time.Now()) || f.isPreparedFor(sampleAt) {
		f.mutex.Unlock()
		return
	}
	prepared.responseCount, prepared.resumedAt = f.responseCount, f.resumedAt
	f.takeSnapshotInSteps(&prepared.snapshot, sampleAt, true, func() {
		f.mutex.Unlock()
		runtime.Gosched()
		f.mutex.Lock()
	})
	f.mutex.Unlock()
	prepared.result = prepared.snapshot.fusePairs(pairs)
}

// isPreparationDue reports whether no working source will have another response before the next sample. It requires f.mutex.
func (f *Feed) isPreparationDue(now time.Time) bool {
	sampleAt := f.schedule.expectedAt
	if f.plan.inputCount < f.minLargeInputCount || f.lastSample.plan != f.plan || !now.Before(sampleAt) {
		return false
	}
	return !slices.ContainsFunc(f.sources, func(s *source) bool {
		if s.client != nil {
			return true
		}
		if s.failure != nil || f.isPollUseless(s, now) {
			return false
		}
		nextPollAt, _ := f.schedule.planPoll(&s.history, now)
		return s.history.startedAt.After(s.history.succeededAt) || nextPollAt.Before(sampleAt)
	})
}

// isPreparedFor reports whether f.prepared may stand for a sample of f.sampledPairs at now. It requires both mutexes.
func (f *Feed) isPreparedFor(now time.Time) bool {
	prepared := &f.prepared
	lag := now.Sub(prepared.snapshot.takenAt)
	return prepared.result != nil && lag >= -maxPreparedLead && lag <= maxPreparedLag &&
		prepared.snapshot.plan == f.plan && prepared.responseCount == f.responseCount && prepared.resumedAt.Equal(f.resumedAt)
}

// evaluateSample sets f.lastSample to the prepared snapshot or to one for now, and returns its result. It requires both mutexes.
// calledAt precedes the wait for a preparation in progress.
func (f *Feed) evaluateSample(pairs []string, calledAt, now time.Time) *sampleResult {
	isSamePairs := slices.Equal(pairs, f.sampledPairs)
	result, isPrepared := f.prepared.result, isSamePairs && f.isPreparedFor(calledAt)
	f.prepared.result = nil
	if isPrepared {
		f.lastSample, f.prepared.snapshot = f.prepared.snapshot, f.lastSample
		return result
	}

	if !isSamePairs {
		f.sampledPairs = slices.Clone(pairs)
	}
	f.takeSnapshot(&f.lastSample, now, true)
	return f.lastSample.fusePairs(pairs)
}
