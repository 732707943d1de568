package liveness

import "math"

// interval holds 1/lower and upper. On both sides a larger value is wider, so each rule is written once.
// It also holds the factors of a fall and of a rise.
type interval [2]float64

var (
	unbounded = interval{math.Inf(1), math.Inf(1)}
	noMove    = interval{1, 1}
)

func newInterval(lower, upper float64) interval { return interval{1 / lower, upper} }

func (i interval) getLower() float64 { return 1 / i[0] }
func (i interval) getUpper() float64 { return i[1] }

// getWidth returns upper/lower, which is below 1 if the bounds cross.
func (i interval) getWidth() float64 { return i[0] * i[1] }

func (i interval) isBounded() bool { return i.getWidth() <= math.MaxFloat64 }

func (i interval) computeHull(other interval) interval {
	return interval{max(i[0], other[0]), max(i[1], other[1])}
}

func (i interval) computeIntersection(other interval) interval {
	return interval{min(i[0], other[0]), min(i[1], other[1])}
}

func (i interval) multiplyBy(other interval) interval {
	return interval{i[0] * other[0], i[1] * other[1]}
}

// widenTo returns i, extended equally on both sides if its width is below minWidth.
func (i interval) widenTo(minWidth float64) interval {
	factor := math.Sqrt(max(1, minWidth/i.getWidth()))
	return i.multiplyBy(interval{factor, factor})
}

// computeReciprocal returns the interval of the reciprocals.
func (i interval) computeReciprocal() interval { return interval{i[1], i[0]} }

// swapBounds exchanges lower and upper. A hull with the result just reaches i.
func (i interval) swapBounds() interval { return interval{1 / i[1], 1 / i[0]} }

// measureGap returns the ratio between the nearer bounds of two disjoint intervals, and at most 1 if they overlap.
func (i interval) measureGap(other interval) float64 { return 1 / min(i[0]*other[1], i[1]*other[0]) }

func (i interval) clampValue(value float64) float64 {
	return min(max(value, i.getLower()), i.getUpper())
}
