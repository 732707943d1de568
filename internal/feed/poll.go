package feed

import (
	"context"
	"time"

	"github.com/pico-markets/oracle/chain"
)

const (
	// suspensionThreshold is the lateness of a poll that is taken as a pause of the whole process.
	// A short max_unchanged lowers it.
	suspensionThreshold = time.Second
	// maxRefreshWait bounds WaitUntilRefreshed.
	maxRefreshWait       = 400 * time.Millisecond
	refreshCheckInterval = 5 * time.Millisecond
)

// source is one vendor's poller and quotes.
type source struct {
	sourceSettings
	// endpoint and entries belong to the polling goroutine.
	endpoint   *endpoint
	entries    []entry
	reschedule chan struct{}

	// Feed.mutex guards the remaining fields.
	history pollHistory
	table   quoteTable
	failure *pollError
	// symbols are those that the current pairs need, and readings has one element for each.
	symbols  []plannedSymbol
	readings []reading
	// dueAt is when the polling goroutine will have run again, unless the process is paused.
	dueAt time.Time
}

func (s *source) updateReadings() {
	s.readings = s.readings[:0]
	for _, symbol := range s.symbols {
		s.readings = append(s.readings, s.table.readQuote(symbol.name, symbol.isPegged))
	}
}

func (f *Feed) runSource(ctx context.Context, polled *source) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for ctx.Err() == nil {
		startedAt, delay := f.claimPoll(polled)
		if delay <= 0 {
			f.pollSource(ctx, polled, startedAt)
			continue
		}
		timer.Reset(delay)
		select {
		case <-timer.C:
		case <-polled.reschedule:
		case <-ctx.Done():
		}
	}
}

// claimPoll returns the delay until the next poll. If there is none, it records the poll's start.
func (f *Feed) claimPoll(polled *source) (now time.Time, delay time.Duration) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now = time.Now()
	f.detectSuspension(now)
	polled.dueAt = f.schedule.findNextPoll(&polled.history, now)
	if polled.history.startedAt.Before(f.resumedAt) {
		polled.dueAt = f.schedule.findEarliestPoll(&polled.history)
	}
	if delay = polled.dueAt.Sub(now); delay <= 0 {
		polled.history.startedAt, polled.dueAt = now, now.Add(polled.Timeout.Duration)
	}
	return now, delay
}

func (f *Feed) pollSource(ctx context.Context, polled *source, startedAt time.Time) {
	body, failure := polled.endpoint.fetchBody(ctx)
	if ctx.Err() != nil {
		return
	}
	if failure == nil {
		polled.entries, failure = polled.parseEntries(polled.entries[:0], body)
	}
	previousFailure := f.recordPoll(polled, startedAt, failure)
	switch {
	case failure != nil && previousFailure == nil:
		f.logger.Warn("price source failed", "source", polled.Name, "reason", failure.reason, "error", failure.message)
	case failure == nil && previousFailure != nil:
		f.logger.Info("price source recovered", "source", polled.Name)
	}
}

func (f *Feed) recordPoll(polled *source, startedAt time.Time, failure *pollError) (previousFailure *pollError) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := time.Now()
	f.detectSuspension(now)
	previousFailure, polled.failure = polled.failure, failure
	history, duration := &polled.history, now.Sub(startedAt)
	f.metrics.recordPoll(polled.Name, duration, failure)
	if failure != nil {
		history.retryAt, history.needsFollowUp = now.Add(failure.retryAfter), false
		return previousFailure
	}
	if !startedAt.Before(f.resumedAt) {
		history.latency = max(duration, history.latency-(history.latency-duration)/4)
	}
	history.needsFollowUp = !history.needsFollowUp && startedAt.Sub(polled.table.polledAt) > f.schedule.maxUnchanged*3/2
	polled.table.applyResponse(polled.entries, startedAt)
	polled.updateReadings()
	for index := range polled.readings {
		if current := &polled.readings[index]; current.price == chain.NoPrice && current.laterState != StateUnlisted {
			f.metrics.droppedQuotes.WithLabelValues(polled.Name, string(current.laterState)).Inc()
		}
	}
	return previousFailure
}

// detectSuspension sets resumedAt if the process has missed a poll. Every goroutine that may be
// the first to run after a pause calls it.
func (f *Feed) detectSuspension(now time.Time) {
	for _, polled := range f.sources {
		if !polled.dueAt.IsZero() && now.Sub(polled.dueAt) > min(suspensionThreshold, f.schedule.maxUnchanged/2) {
			f.resumedAt, polled.dueAt = now, time.Time{}
		}
	}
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
		isRefreshed := !polled.table.polledAt.Before(f.resumedAt) && !polled.history.needsFollowUp
		hasFailed := polled.failure != nil && !polled.history.retryAt.Before(f.resumedAt)
		if !isRefreshed && !hasFailed {
			return true
		}
	}
	return false
}
