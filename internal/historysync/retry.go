package historysync

import (
	"context"
	"time"
)

const (
	minRetryDelay = 25 * time.Millisecond
	// maxRetryDelay is also the interval of a task that succeeds and is not woken.
	maxRetryDelay = time.Minute
	// An attempt that keeps failing takes at most 1/retryDutyDivisor of the time. Data that no
	// upstream has is missing forever, and a search for it can read a year of rounds.
	retryDutyDivisor = 50
	maxDutyDelay     = 6 * time.Hour
)

// ComputeRetryDelay returns the delay after an attempt that has failed in attemptDuration, and follows earlierCount failed ones.
func ComputeRetryDelay(earlierCount int, attemptDuration time.Duration) time.Duration {
	const maxShift = 30
	return min(minRetryDelay<<min(earlierCount, maxShift), max(maxRetryDelay, min(retryDutyDivisor*attemptDuration, maxDutyDelay)))
}

// RunWithRetries is the retry policy of all background fetches. It calls attempt until ctx ends: at once when
// the channel from getWakeSignal is ready, and otherwise after a delay that doubles with each failure.
func RunWithRetries(ctx context.Context, getWakeSignal func() <-chan struct{}, attempt func() (isComplete bool)) {
	for failureCount := 0; ctx.Err() == nil; {
		wake, startedAt, delay := getWakeSignal(), time.Now(), maxRetryDelay
		if attempt() {
			failureCount = 0
		} else {
			delay = ComputeRetryDelay(failureCount, time.Since(startedAt))
			failureCount++
		}
		select {
		case <-ctx.Done():
		case <-time.After(delay):
		case <-wake:
			failureCount = 0
		}
	}
}
