package feed

import (
	"time"

	"github.com/pico-markets/oracle/internal/feed/liveness"
)

// A round can start at another time than was announced, as after an outage or a step of the members' clocks. No final poll or ping
// has then preceded it, and the last observations would support only bounds. So would those before final polls that are delayed.

const (
	// maxExpectedOffset is the distance from its announced time within which the final polls and pings are timely for a sample.
	maxExpectedOffset = 50 * time.Millisecond
	// maxSampleWait covers the slowest poll that is timely.
	maxSampleWait = 600 * time.Millisecond
)

// refreshLateSources requests new observations if a sample needs them, and waits for up to maxSampleWait or 2/5 of the period.
func (f *Feed) refreshLateSources() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := time.Now()
	deadline := now.Add(min(maxSampleWait, f.schedule.period*2/5))
	isExpected := now.Sub(f.schedule.expectedAt).Abs() <= maxExpectedOffset
	if !f.needsRefresh(isExpected, deadline) {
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
	for time.Now().Before(deadline) && f.needsRefresh(isExpected, deadline) {
		f.mutex.Unlock()
		time.Sleep(refreshCheckInterval)
		f.mutex.Lock()
	}
}

// needsRefresh reports whether late sources may answer before deadline. At the announced time those must be polled, and at least
// half of the working sources, so that one slow vendor of three delays no round. It requires f.mutex.
func (f *Feed) needsRefresh(isExpected bool, deadline time.Time) bool {
	var workingCount, awaitedCount int
	for _, current := range f.sources {
		if current.failure != nil {
			continue
		}
		workingCount++
		if current.client == nil && f.isPollAwaited(current, deadline) || current.client != nil && !isExpected && f.isPingAwaited(current) {
			awaitedCount++
		}
	}
	return awaitedCount > 0 && (!isExpected || 2*awaitedCount >= workingCount)
}

// isPingAwaited requires f.mutex.
func (f *Feed) isPingAwaited(streamed *source) bool {
	streamed.table.mutex.Lock()
	defer streamed.table.mutex.Unlock()
	reader := f.newSourceReader(streamed, time.Now())
	return streamed.client.HasActiveConnection() && !reader.isExpired() && min(reader.sourceAge, reader.MeasureStreamAge()) > maxTimelyLead
}

// isPollAwaited requires f.mutex.
func (f *Feed) isPollAwaited(polled *source, deadline time.Time) bool {
	history := &polled.history
	switch {
	case time.Since(history.succeededAt) <= maxTimelyLead || history.succeededAt.IsZero():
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
