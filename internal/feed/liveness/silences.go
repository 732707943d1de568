package liveness

import (
	"slices"
	"time"
)

const (
	silenceBucketCount = 32
	silenceBucketWidth = 15 * time.Second
	// timeoutFactor times the usual silence is the timeout.
	timeoutFactor = 4
	// maxBusySilence is the usual silence of a quote that changes about once a second.
	maxBusySilence = 7 * time.Second
	// minRobustBucketCount is the history from which the longest silence, which may have been a freeze, is ignored.
	// A quote that is not busy takes twice as many buckets.
	minRobustBucketCount = 4
	// maxProvisionalTimeout bounds the extension of a timeout that rests on a short history.
	maxProvisionalTimeout = 170 * time.Second
)

// event is something that happened between two observations.
type event struct {
	// after is the last observation before the event. seenAt, the first one after it, is no lower bound: the vendor may have
	// frozen long before.
	after, seenAt Instant
	// isInGap is Observation.FollowsGap. Such an event gets no allowance for the interval between two polls.
	isInGap bool
}

// getSilence returns the time since the event. It subtracts Timing.Grace until an observation has repeated the event's value,
// so that one late poll causes no abstention.
func (e event) getSilence(timing *Timing, observedAt Instant) time.Duration {
	if observedAt > e.seenAt || e.isInGap {
		return timing.Now.Sub(e.after)
	}
	return timing.Now.Sub(e.after) - timing.Grace
}

// getDeadline returns the instant from which a value that last changed at e is overdue.
func (e event) getDeadline(timing *Timing, observedAt Instant, timeout time.Duration) Instant {
	windowEnd := timing.Now.Add(timing.Window - e.getSilence(timing, observedAt))
	if e.isInGap {
		return max(windowEnd, e.after.Add(timeout))
	}
	return max(windowEnd, min(e.seenAt, e.after.Add(timing.Window)).Add(timeout))
}

// silenceHistory is a ring with the longest silence that ended in each interval of silenceBucketWidth or more.
type silenceHistory struct {
	bucketStart Instant
	bucketCount int
	buckets     [silenceBucketCount]time.Duration
}

// addSilence reports whether the buckets have changed.
func (h *silenceHistory) addSilence(silence time.Duration, endedAt Instant) bool {
	if silence < 0 {
		return false
	}
	if endedAt.Sub(h.bucketStart) >= silenceBucketWidth {
		h.bucketStart = endedAt
		h.bucketCount++
	} else if silence <= h.buckets[h.bucketCount%silenceBucketCount] {
		return false
	}
	h.buckets[h.bucketCount%silenceBucketCount] = silence
	return true
}

// computeQuoteTimeout scales the second longest silence, because the silences of one market have a heavy tail.
func (h *silenceHistory) computeQuoteTimeout() time.Duration {
	var all, short longestTwo
	var quietCount, freezeCount int
	for _, silence := range &h.buckets {
		all.add(silence)
		if silence > maxBusySilence {
			quietCount++
		}
		if silence < timeoutFactor*maxBusySilence {
			short.add(silence)
		} else {
			freezeCount++
		}
	}

	usedCount := min(h.bucketCount, silenceBucketCount)
	isBusy := quietCount <= (usedCount+1)/3
	timeout := timeoutFactor * all.second
	switch {
	case usedCount < minRobustBucketCount || !isBusy && usedCount < 2*minRobustBucketCount:
		timeout = timeoutFactor * all.first
	case freezeCount > 1 && 3*freezeCount <= usedCount && short.second <= maxBusySilence:
		// Rare long silences of a busy quote were freezes. If they were learned, its next freeze would stay priced.
		return timeoutFactor * short.second
	}
	if isBusy || timeout >= maxProvisionalTimeout {
		return timeout
	}
	// A short history may cover only one burst.
	return min(maxProvisionalTimeout, timeout*silenceBucketCount/time.Duration(usedCount))
}

type longestTwo struct{ first, second time.Duration }

func (l *longestTwo) add(silence time.Duration) {
	l.second = max(l.second, min(l.first, silence))
	l.first = max(l.first, silence)
}

// computeSourceTimeout scales the median, because many markets together are silent only in a cache, which is regular, or a freeze.
func (h *silenceHistory) computeSourceTimeout() time.Duration {
	sorted := h.buckets
	slices.Sort(sorted[:])
	usedCount := min(h.bucketCount, silenceBucketCount)
	return timeoutFactor * sorted[silenceBucketCount-1-(usedCount-1)/2]
}
