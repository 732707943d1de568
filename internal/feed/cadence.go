package feed

import (
	"slices"
	"time"
)

// journal/staleness.md has the measurements behind these constants.
const (
	silenceBucketCount = 32
	silenceBucketWidth = 15 * time.Second
	// A value is overdue after silenceFactor times its usual silence.
	silenceFactor = 4
	// maxBusySilence is the usual silence of a value that changes about once a second. Quieter markets
	// have heavier tails, so each further second adds quietFactor seconds more.
	maxBusySilence = 7 * time.Second
	quietFactor    = 12
	maxBusyLimit   = silenceFactor * maxBusySilence
	// warmUpFactor, divided by the number of changes, is added to silenceFactor.
	warmUpFactor = 16
	// minRobustBucketCount is the history from which the longest silence, which may have been a freeze, is ignored.
	minRobustBucketCount = 4
)

// cadence dates the last change of a value, and learns how long the value usually stays constant.
type cadence struct {
	// The last change happened between after and seenAt. The observation that revealed it is no lower
	// bound: the vendor may have frozen long before. Until the first change, seenAt is the first observation.
	after, seenAt instant
	changeCount   int
	usualSilence  time.Duration
	// stalledTime is that of the source at the last change.
	stalledTime time.Duration

	// silences is a ring with the longest silence that ended in each interval of silenceBucketWidth or more.
	silences    [silenceBucketCount]time.Duration
	bucketCount int
	bucketStart instant
}

// recordChange takes the last observation of the old value and the first of the new one. The growth of the
// source's stalledTime is not learned.
func (c *cadence) recordChange(after, seenAt instant, stalledTime time.Duration) {
	silence := max(0, after.sub(c.seenAt)-(stalledTime-c.stalledTime))
	c.after, c.seenAt, c.stalledTime = after, seenAt, stalledTime
	c.changeCount++
	if seenAt.sub(c.bucketStart) >= silenceBucketWidth {
		c.bucketStart = seenAt
		c.bucketCount++
	} else if silence <= c.silences[c.bucketCount%silenceBucketCount] {
		return
	}
	c.silences[c.bucketCount%silenceBucketCount] = silence
	c.usualSilence = c.computeUsualSilence()
}

// computeUsualSilence returns the second longest silence. It ignores those above maxBusyLimit if they are at most a third
// of the history and the rest is busy. They were freezes, and if they were learned, the next freeze would stay priced.
func (c *cadence) computeUsualSilence() time.Duration {
	sorted := c.silences
	slices.Sort(sorted[:])
	if c.bucketCount < minRobustBucketCount {
		return sorted[silenceBucketCount-1]
	}
	end, _ := slices.BinarySearch(sorted[:], maxBusyLimit)
	if freezeCount := silenceBucketCount - end; freezeCount > 1 && 3*freezeCount <= min(c.bucketCount, silenceBucketCount) && sorted[end-2] <= maxBusySilence {
		return sorted[end-2]
	}
	return sorted[silenceBucketCount-2]
}

// getGrace gives one more window to a value that no observation has repeated, so that one late poll
// does not cause an abstention.
func (c *cadence) getGrace(observedAt instant, window time.Duration) time.Duration {
	if observedAt > c.seenAt {
		return 0
	}
	return window
}

// getSilence returns the time since the last change, less the grace.
func (c *cadence) getSilence(now, observedAt instant, window time.Duration) time.Duration {
	return now.sub(c.after) - c.getGrace(observedAt, window)
}

// getLimit returns the longest silence that the history justifies.
func (c *cadence) getLimit() time.Duration {
	return c.usualSilence*silenceFactor + max(0, c.usualSilence-maxBusySilence)*quietFactor +
		c.usualSilence*warmUpFactor/time.Duration(max(1, c.changeCount))
}

// getDeadline returns the time from which the value is overdue.
func (c *cadence) getDeadline(observedAt instant, window time.Duration) instant {
	return c.after.add(max(window+c.getGrace(observedAt, window), min(c.seenAt.sub(c.after), window)+c.getLimit()))
}
