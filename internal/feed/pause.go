package feed

import "time"

const (
	// suspensionThreshold is the lateness of a source's goroutine that is taken as a pause of the whole process.
	// A short period lowers it.
	suspensionThreshold = time.Second
	// maxRefreshWait bounds WaitUntilRefreshed.
	maxRefreshWait       = 400 * time.Millisecond
	refreshCheckInterval = 5 * time.Millisecond
	// maxRefreshedAge is the interval between two pings. An older heartbeat can widen the bounds.
	maxRefreshedAge = time.Second
)

// detectSuspension sets resumedAt if the process has missed a timer. Every goroutine that may be
// the first to run after a pause calls it.
func (f *Feed) detectSuspension(now time.Time) {
	for _, polled := range f.sources {
		if !polled.dueAt.IsZero() && now.Sub(polled.dueAt) > min(suspensionThreshold, f.schedule.window/2) {
			f.resumedAt = now
			polled.dueAt = time.Time{}
		}
	}
}

// clearDueTime precedes the parsing of a response, whose duration shows no pause of the process.
func (f *Feed) clearDueTime(polled *source) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.detectSuspension(time.Now())
	polled.dueAt = time.Time{}
}

// WaitUntilRefreshed returns at once, except in the first 400 ms after Run has started or the
// process has resumed from a pause. Then it waits for new quotes until at most the end of that
// interval. Call it before code that may call Sample, or a member that resumes abstains on every pair.
func (f *Feed) WaitUntilRefreshed() {
	for f.isRefreshing() {
		time.Sleep(refreshCheckInterval)
	}
}

func (f *Feed) isRefreshing() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := time.Now()
	f.detectSuspension(now)
	deadline := f.resumedAt.Add(maxRefreshWait)
	if !now.Before(deadline) {
		return false
	}
	for _, polled := range f.sources {
		isRefreshed := !polled.history.succeededAt.Before(f.resumedAt) && !polled.history.needsFollowUp
		if polled.client != nil {
			polled.table.mutex.Lock()
			isRefreshed = toInstant(now).Sub(polled.table.ObservedAt) <= maxRefreshedAge
			polled.table.mutex.Unlock()
		}
		hasFailed := polled.failure != nil && !polled.history.retryAt.Before(f.resumedAt)
		if !isRefreshed && !hasFailed && polled.history.latency < maxRefreshWait {
			return true
		}
	}
	return false
}
