package gateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/pico-markets/oracle/internal/historysync"
)

// heightRange includes both ends.
type heightRange struct{ low, high uint64 }

// backoffLevelCount doublings of the first retry delay reach the longest.
const backoffLevelCount = 21

// missingTranscripts holds the ranges in which no upstream had some transcript, by the number of their failed attempts.
// A new failure is therefore retried soon, and does not shorten the backoff of an old one. The zero value is empty.
type missingTranscripts [backoffLevelCount]backoffLevel

type backoffLevel struct {
	ranges []heightRange
	// retryAt is zero without ranges.
	retryAt time.Time
}

// addRanges schedules ranges whose attempt number levelIndex has failed after attemptDuration.
func (m *missingTranscripts) addRanges(levelIndex int, ranges []heightRange, attemptDuration time.Duration) {
	if len(ranges) == 0 {
		return
	}
	level := &m[min(levelIndex, len(m)-1)]
	if level.retryAt.IsZero() {
		level.retryAt = time.Now().Add(historysync.ComputeRetryDelay(levelIndex, attemptDuration))
	}
	level.ranges = mergeRanges(append(level.ranges, ranges...))
}

// retryDueRanges passes each due range to fetch, newest first, and schedules the ranges that fetch returns.
func (m *missingTranscripts) retryDueRanges(fetch func(heightRange) []heightRange) {
	for index := range m {
		due, startedAt := m[index], time.Now()
		if due.retryAt.IsZero() || due.retryAt.After(startedAt) {
			continue
		}
		m[index] = backoffLevel{}
		var remaining []heightRange
		for _, run := range slices.Backward(due.ranges) {
			remaining = append(remaining, fetch(run)...)
		}
		m.addRanges(index+1, remaining, time.Since(startedAt))
	}
}

// computeDelay returns the time until a range is due, or maxDelay if that is shorter.
func (m *missingTranscripts) computeDelay(maxDelay time.Duration) time.Duration {
	for _, level := range m {
		if !level.retryAt.IsZero() {
			maxDelay = min(maxDelay, time.Until(level.retryAt))
		}
	}
	return maxDelay
}

// mergeRanges sorts ranges, and joins those within one window of each other, which bounds their number. It overwrites ranges.
func mergeRanges(ranges []heightRange) []heightRange {
	slices.SortFunc(ranges, func(a, b heightRange) int { return cmp.Compare(a.low, b.low) })
	merged := ranges[:1]
	for _, next := range ranges[1:] {
		if last := &merged[len(merged)-1]; subtractRounds(next.low, backfillWindowSize) <= last.high {
			last.high = max(last.high, next.high)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}
