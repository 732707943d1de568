package liveness

import (
	"math"
	"slices"
	"time"
)

const (
	// jumpRatio is the change between two observations that may be a change of unit rather than of price.
	jumpRatio = 1.25
	// A vendor that was minUnitRatio away, minDisputeTime after another's jump, was not merely late.
	minUnitRatio   = 5
	minDisputeTime = time.Minute
	// outlierRatio is the distance from which a jump of one vendor is taken for an outlier rather than for a crash.
	outlierRatio = 3
	// maxReturnRatio is the distance from its start within which an outlier has ended.
	maxReturnRatio = 1.02
	// maxJumpCount bounds moveHistory.jumps.
	maxJumpCount = 8
)

// jump is a change of the midpoint by over jumpRatio between two observations.
type jump struct {
	at       Instant
	logRatio float64
}

// appendJump does not overwrite jumps. Beyond maxJumpCount it merges the two that are closest in time, which are usually an outlier
// and its end, and drops their sum if that is no jump.
// An outlier that ends within minDisputeTime leaves no jump, or its end would explain any later distance to another vendor.
func appendJump(jumps []jump, added jump) []jump {
	if lastIndex := len(jumps) - 1; lastIndex >= 0 && added.at.Sub(jumps[lastIndex].at) <= minDisputeTime &&
		math.Abs(jumps[lastIndex].logRatio+added.logRatio) <= math.Log(maxReturnRatio) {
		return jumps[:lastIndex]
	}
	jumps = append(slices.Clip(jumps), added)
	if len(jumps) <= maxJumpCount {
		return jumps
	}

	firstIndex := 0
	for index := range maxJumpCount {
		if jumps[index+1].at-jumps[index].at < jumps[firstIndex+1].at-jumps[firstIndex].at {
			firstIndex = index
		}
	}
	merged := jump{jumps[firstIndex].at, jumps[firstIndex].logRatio + jumps[firstIndex+1].logRatio}
	if math.Abs(merged.logRatio) <= math.Log(jumpRatio) {
		return slices.Delete(jumps, firstIndex, firstIndex+2)
	}
	return slices.Replace(jumps, firstIndex, firstIndex+2, merged)
}

// sumJumpsSince returns the logarithm of the factor by which the jumps from start on have changed Value.
func (t *Term) sumJumpsSince(start Instant) (logSum float64) {
	for _, current := range t.moves.jumps {
		if current.at >= start {
			logSum += current.logRatio
		}
	}
	if t.IsInverted {
		return -logSum
	}
	return logSum
}

// isDisputedBy reports whether other has recently been active at a price from which t has jumped. That is a change of unit,
// or a crash that cannot be told from one. A later outage of other does not end the dispute of a unit.
func (t *Term) isDisputedBy(other *Term) bool {
	if other.Value == 0 || isWithin(t.Value, other.Value, jumpRatio) || other.getBookAt(other.Value).clampValue(t.Value) == t.Value {
		return false
	}
	distance, isUnit := math.Log(t.Value/other.Value), !isWithin(t.Value, other.Value, minUnitRatio)
	return slices.ContainsFunc(t.moves.jumps, func(first jump) bool {
		ownJumps, otherJumps := t.sumJumpsSince(first.at), other.sumJumpsSince(first.at)
		explainsDistance := math.Abs(distance-ownJumps+otherJumps) < math.Abs(distance)/2
		return explainsDistance && math.Abs(ownJumps) > math.Abs(otherJumps) && other.isActiveAfter(first.at, isUnit)
	})
}

// isActiveAfter reports whether the market of t may have traded on after the jump of another vendor at jumpedAt. Only new orders
// show that. A stopped quote needs one after the jump, or within minDisputeTime if isUnit, which means a distance over minUnitRatio.
func (t *Term) isActiveAfter(jumpedAt Instant, isUnit bool) bool {
	if isUnit && t.NewOrderAfter.Sub(jumpedAt) > minDisputeTime {
		return true
	}
	silence := t.ObservedAt.Sub(t.NewOrderAfter)
	switch t.Reading.State {
	case StateLive:
		return true
	case StateOverdue, StateFrozen:
		isRecent := t.Reading.State == StateOverdue || silence < maxOverdueTime
		return isRecent && t.NewOrderAfter > jumpedAt || isUnit && silence < minDisputeTime
	case StateWideSpread:
		return silence < defaultMaxLiveSilence
	case StateQuiet:
		return t.ObservedAt.Sub(t.moves.movedAt) < defaultMaxLiveSilence
	}
	return false
}
