package feed

import (
	"context"
	"time"

	"github.com/pico-markets/oracle/internal/feed/liveness"
)

func (f *Feed) runPoller(ctx context.Context, polled *source) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for ctx.Err() == nil {
		startedAt, delay := f.claimPoll(polled)
		if delay <= 0 {
			f.pollSource(ctx, polled, startedAt)
			f.prepareSampleIfDue()
			continue
		}
		timer.Reset(delay)
		select {
		case <-timer.C:
		case <-polled.reschedule:
		case shared := <-polled.sharedResponses:
			f.applySharedResponse(polled, shared)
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
	if f.isPollUseless(polled, now) {
		polled.dueAt = now.Add(closedPollInterval)
		return now, closedPollInterval
	}
	polled.dueAt, polled.isStandbyPoll = f.schedule.planPoll(&polled.history, now)
	if polled.history.startedAt.Before(getLater(f.resumedAt, polled.requestedAt)) {
		polled.dueAt = f.schedule.findEarliestPoll(&polled.history)
		polled.isStandbyPoll = false
	}
	if !polled.dueAt.After(now) && polled.reservePoll != nil && !polled.reservePoll() {
		polled.dueAt = now.Add(f.schedule.getBaseLead() / 2)
	}
	if delay = polled.dueAt.Sub(now); delay <= 0 {
		polled.history.startedAt = now
		polled.dueAt = now.Add(polled.config.Timeout.Duration)
	}
	return now, delay
}

func (f *Feed) pollSource(ctx context.Context, polled *source, startedAt time.Time) {
	body, failure := polled.endpoint.fetchBody(ctx)
	if ctx.Err() != nil {
		return
	}
	f.handleResponse(polled, body, failure, startedAt)
}

func (f *Feed) handleResponse(polled *source, body []byte, failure *pollError, startedAt time.Time) {
	f.clearDueTime(polled)
	if failure == nil {
		polled.entries, failure = polled.config.parseEntries(polled.entries[:0], body)
	}
	if failure == nil {
		f.applyResponse(polled, startedAt)
		f.shareResponse(polled, body, startedAt)
	} else {
		failure.retryAfter = max(failure.retryAfter, polled.endpoint.retryAfter)
	}
	f.logTransition(polled, f.recordPoll(polled, startedAt, failure), failure)
}

// getMaxPollInterval requires f.mutex.
func (f *Feed) getMaxPollInterval(polled *source) time.Duration {
	return f.getWindow(polled) + f.getGrace(polled)
}

func (f *Feed) applyResponse(polled *source, startedAt time.Time) {
	f.mutex.Lock()
	maxPollInterval := f.getMaxPollInterval(polled)
	f.responseCount++
	polled.serverClock = polled.endpoint.serverClock
	f.mutex.Unlock()

	received := &response{polled.entries, startedAt, time.Since(startedAt), polled.endpoint.cacheAge, polled.isStandbyPoll}
	polled.table.mutex.Lock()
	defer polled.table.mutex.Unlock()
	polled.table.applyResponse(received, maxPollInterval)
	for _, q := range polled.plannedQuotes {
		if q.dropReason != liveness.StateNone && q.dropReason != liveness.StateUnlisted {
			f.metrics.droppedQuotes.WithLabelValues(polled.config.Name, q.dropReason.String()).Inc()
		}
	}
}

func (f *Feed) recordPoll(polled *source, startedAt time.Time, failure *pollError) (previousFailure *pollError) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := time.Now()
	f.detectSuspension(now)
	previousFailure = polled.failure
	polled.failure = failure
	history := &polled.history
	duration := now.Sub(startedAt)
	f.metrics.recordPoll(polled.config.Name, duration, failure)
	if failure != nil {
		history.retryAt = now.Add(failure.retryAfter)
		history.needsFollowUp = false
		return previousFailure
	}
	if !startedAt.Before(f.resumedAt) {
		history.latency = max(duration, history.latency-(history.latency-duration)/4)
		history.lastLatency = duration
	}
	history.needsFollowUp = !history.needsFollowUp && startedAt.Sub(history.succeededAt) > f.schedule.window*3/2
	history.succeededAt = startedAt
	f.confirmSteps(polled, now)
	return previousFailure
}

// confirmSteps reschedules all sources if the last response of polled had many steps. It requires f.mutex.
func (f *Feed) confirmSteps(polled *source, now time.Time) {
	polled.table.mutex.Lock()
	hasManySteps := polled.table.hasManySteps
	polled.table.mutex.Unlock()
	if hasManySteps {
		f.schedule.recordSteps(now)
		f.rescheduleSources()
	}
}
