package feed

import (
	"time"

	"github.com/pico-markets/oracle/internal/feed/liveness"
)

// A round can start at another time than was announced, as after an outage or a step of the members' clocks. No final poll or ping
// has then preceded it, and the last observations would support only bounds. So would those before final polls that are delayed.

const (
	// A sample counts as announced from maxExpectedLead before that time until maxExpectedLag after it.
	maxExpectedLead = 50 * time.Millisecond
	maxExpectedLag  = 100 * time.Millisecond
	// maxSampleWait covers the slowest poll that is timely.
	maxSampleWait = 600 * time.Millisecond
	// maxExpectedSampleWait is below the least grace interval of a commit, because the other members do not wait.
	maxExpectedSampleWait = 150 * time.Millisecond
	// maxAcceptedAge leaves time to take the snapshot. It exceeds maxTimelyLead.
	maxAcceptedAge = liveness.MaxTimelyAge - 2*refreshCheckInterval
	// minTimelyCount sources can set a firm price.
	minTimelyCount = 2
)

// refreshLateSources requests new observations if a sample needs them, and waits for up to maxSampleWait or 2/5 of the period.
func (f *Feed) refreshLateSources() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := time.Now()
	lag, maxWait := now.Sub(f.schedule.expectedAt), maxSampleWait
	isExpected := lag >= -maxExpectedLead && lag <= maxExpectedLag
	if isExpected {
		maxWait = maxExpectedSampleWait
	}
	deadline := now.Add(min(maxWait, f.schedule.period*2/5))
	// A wait delays the commit, and the timely sources age meanwhile.
	timelyCount, awaitedCount := f.countSources(deadline)
	isMostAwaited, hasFewTimely := awaitedCount > timelyCount, awaitedCount > 0 && timelyCount < minTimelyCount
	if isExpected && (!isMostAwaited || !hasFewTimely) || !isMostAwaited && !hasFewTimely {
		return
	}

	for _, current := range f.sources {
		if current.client != nil {
			current.client.ExpectSample(now)
		} else if deadline.Sub(current.history.startedAt) > maxTimelyLead && f.canPollBefore(current, deadline) {
			current.requestedAt = now
			current.reschedule.Notify()
		}
	}
	for awaitedCount > 0 && time.Now().Before(deadline) {
		f.mutex.Unlock()
		time.Sleep(refreshCheckInterval)
		f.mutex.Lock()
		_, awaitedCount = f.countSources(deadline)
	}
}

// countSources returns the numbers of timely sources, and of late ones that may answer before deadline. It requires f.mutex.
func (f *Feed) countSources(deadline time.Time) (timelyCount, awaitedCount int) {
	for _, current := range f.sources {
		var isTimely, mayAnswer bool
		if current.client != nil {
			isTimely, mayAnswer = f.classifyStream(current)
		} else {
			isTimely, mayAnswer = time.Since(current.history.succeededAt) <= maxAcceptedAge, f.mayAnswerPoll(current, deadline)
		}
		if isTimely {
			timelyCount++
		} else if mayAnswer && current.failure == nil {
			awaitedCount++
		}
	}
	return timelyCount, awaitedCount
}

// classifyStream requires f.mutex. No ping helps a stream whose timestamps lag.
func (f *Feed) classifyStream(streamed *source) (isTimely, mayAnswer bool) {
	streamed.table.mutex.Lock()
	defer streamed.table.mutex.Unlock()
	reader := f.newSourceReader(streamed, time.Now())
	return reader.MeasureStreamAge() <= maxAcceptedAge,
		reader.sourceAge > maxAcceptedAge && !reader.isExpired() && streamed.client.HasActiveConnection()
}

// mayAnswerPoll requires f.mutex.
func (f *Feed) mayAnswerPoll(polled *source, deadline time.Time) bool {
	history := &polled.history
	switch {
	case history.succeededAt.IsZero():
		return false
	case history.startedAt.After(history.succeededAt):
		return time.Since(history.startedAt) <= liveness.MaxTimelyAge && history.startedAt.Add(history.lastLatency).Before(deadline)
	}
	return f.canPollBefore(polled, deadline)
}

// canPollBefore reports whether a new poll would end before deadline, and delay no final poll by min_interval. It requires f.mutex.
func (f *Feed) canPollBefore(polled *source, deadline time.Time) bool {
	history, now := &polled.history, time.Now()
	return polled.failure == nil && 2*history.minInterval <= f.schedule.period && !f.isPollUseless(polled, now) &&
		getLater(now, f.schedule.findEarliestPoll(history)).Add(history.lastLatency).Before(deadline)
}
