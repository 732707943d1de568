// Package liveness decides which quotes are current, and computes a pair's bounds from them. It reads no clock, does no I/O
// and takes no lock. docs/internals/sampling.md explains the rules, and journal/interval-fusion.md has their measurements.
//
// A Source records each Observation in a Quote. At a sample, a Reader turns each Quote into an immutable Reading. The caller
// converts the readings of one pair into terms, and Fusion.FuseTerms returns the estimate and its bounds.
package liveness

import (
	"math"
	"time"
)

// Instant is a reading of the monotonic clock. Its zero value precedes every observation, and means never.
type Instant time.Duration

// endOfTime is later than every observation.
const endOfTime = Instant(math.MaxInt64)

// Add returns the instant that is duration after i.
func (i Instant) Add(duration time.Duration) Instant { return i + Instant(duration) }

// Sub returns the time from earlier to i.
func (i Instant) Sub(earlier Instant) time.Duration { return time.Duration(i - earlier) }

func isWithin(first, second, maxRatio float64) bool {
	return first <= second*maxRatio && second <= first*maxRatio
}
