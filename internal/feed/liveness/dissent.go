package liveness

import (
	"math"
	"math/bits"
	"slices"
)

// minOutvotedShare of a vendor's live quotes exceeds those whose ticker means another asset there, or that trade at a premium.
const minOutvotedShare = 0.05

// Dissent describes the vendors that the others outvote on many pairs at once. Its zero value means none.
//
// In one pair, a jump at one vendor looks like a crash that the quiet books have not followed yet. The busy pairs tell the two apart:
// in a crash their other books follow or are superseded, and otherwise they go on at the old price.
type Dissent struct {
	// isDispersed means that minDispersedCount or more vendors are outvoted, which no fault of one or two can cause.
	isDispersed bool
	// vendor is the only one that is outvoted, or 0. It supersedes no quote within its error, and can confirm a price but not set it.
	vendor VendorSet
	// maxExcess and maxShortfall are the relative errors, upward and downward, that the vendor reaches on many pairs.
	// A larger move in that direction still supersedes.
	maxExcess, maxShortfall float64
	// outlierVendors have jumped by over outlierRatio in at least minGroupSize pairs, which the other vendors still price.
	outlierVendors VendorSet
	// noisyVendors have a noisy quote in at least minGroupSize pairs.
	noisyVendors VendorSet
	// skippedOutlierVendors have a skipped outlier in at least minGroupSize pairs, which the other vendors still price.
	skippedOutlierVendors VendorSet
}

// explainsOutlier reports whether other is one of many outliers of its vendor.
func (d Dissent) explainsOutlier(v, other *Vote) bool {
	return other.Vendors&^d.outlierVendors == 0 && other.isOutlierFrom(v)
}

// explainsNoise reports whether other is one of many noisy quotes of its vendor.
func (d Dissent) explainsNoise(v, other *Vote, tolerance float64) bool {
	return other.hasProvenNoise && other.isNoisy(v, tolerance, false)
}

// explainsGap reports whether the vendor's error accounts for the distance between other, if it is that vendor's, and v.
func (d Dissent) explainsGap(v, other *Vote, tolerance float64) bool {
	maxError := d.maxShortfall
	if other.Value > v.Value {
		maxError = d.maxExcess
	}
	return other.Vendors == d.vendor && other.getGap(v, other.Value, v.Value, tolerance) <= maxError || d.explainsOutlier(v, other) ||
		d.explainsNoise(v, other, tolerance)
}

// removeVote returns selected without the vendor's vote, unless no other would be left. It could choose any price inside wide books.
func (d Dissent) removeVote(votes []Vote, selected voteSet) voteSet {
	for index := range votes {
		if votes[index].Vendors == d.vendor && selected != 1<<index {
			return selected &^ (1 << index)
		}
	}
	return selected
}

// ErrorTally finds the Dissent of one sample. Its arrays are indexed by the bit of a vendor.
type ErrorTally struct {
	liveCounts, outlierCounts, skippedOutlierCounts, noiseCounts, dispersedCounts [maxVoteCount]int
	errors                                                                        [maxVoteCount][]float64
}

// AddPair takes the votes of a pair after Ballot.Decide, and Ballot.UnguardedDecision.
func (t *ErrorTally) AddPair(votes []Vote, decision Decision, tolerance float64) {
	var counted VendorSet
	for index := range votes {
		v := &votes[index]
		if v.State != StateLive || v.Vendors&counted != 0 || bits.OnesCount32(uint32(v.Vendors)) != 1 {
			continue
		}
		counted |= v.Vendors

		vendorIndex := bits.TrailingZeros32(uint32(v.Vendors))
		t.liveCounts[vendorIndex]++
		if v.isNoisyBesideAny(votes, tolerance) {
			t.noiseCounts[vendorIndex]++
		}
		if v.hasOutvotedSkippedOutlier(votes, decision.Value) {
			t.skippedOutlierCounts[vendorIndex]++
		}
		// The error of a rate is common to all vendors that it converts, and one vendor of the rate can cause it.
		exceedsRateError := math.Abs(decision.Value/v.Value-1) > v.getRadius(tolerance)+v.getRateWidth()
		if decision.SupportCount >= 2 && !v.acceptsPrice(decision.Value) {
			t.errors[vendorIndex] = append(t.errors[vendorIndex], 1-decision.Value/v.Value)
			if len(v.moves.jumps) > 0 && !isWithin(v.Value, decision.Value, outlierRatio) {
				t.outlierCounts[vendorIndex]++
			} else if exceedsRateError && v.rejectsTwoVendors(votes, tolerance) && !wasAgreedAtOldestObservation(votes, tolerance) {
				t.dispersedCounts[vendorIndex]++
			}
		}
	}
}

// rejectsTwoVendors is false for every right quote while at most one vendor is wrong, wherever that one has moved the price.
func (v *Vote) rejectsTwoVendors(votes []Vote, tolerance float64) bool {
	return v.countOtherVendors(votes, func(other *Vote) bool {
		// One wrong vendor of a rate can displace a right quote within the bounds of that rate, and by any amount if it has no price.
		var rateError float64
		if v.Rate != other.Rate {
			rateError = v.getRateError() + other.getRateError()
		}
		if v.Rate != nil {
			// That vendor also sets the margin, which getGap subtracts from the radius of v.
			rateError += v.Rate.margin
		}
		if other.State != StateLive || v.getGap(other, v.Value, other.Value, tolerance) <= rateError {
			return false
		}
		// Two right quotes differ by any move between their polls.
		observedAt := min(v.ObservedAt, other.ObservedAt)
		value, isKnown := v.findValue(observedAt)
		otherValue, isOtherKnown := other.findValue(observedAt)
		return isKnown && isOtherKnown && v.getGap(other, value, otherValue, tolerance) > rateError
	}) >= 2
}

// wasAgreedAtOldestObservation reports whether the live votes differ only by a move between the polls of their sources.
func wasAgreedAtOldestObservation(votes []Vote, tolerance float64) bool {
	observedAt := endOfTime
	for index := range votes {
		if v := &votes[index]; v.State == StateLive {
			observedAt = min(observedAt, v.ObservedAt)
		}
	}
	low, high := 0.0, math.Inf(1)
	for index := range votes {
		if v := &votes[index]; v.State == StateLive {
			value, isKnown := v.findValue(observedAt)
			if !isKnown {
				return false
			}
			low, high = max(low, value*(1-v.getRadius(tolerance))), min(high, value*(1+v.getRadius(tolerance)))
		}
	}
	return low <= high
}

// FindDissent names no vendor if several are outvoted on many pairs.
func (t *ErrorTally) FindDissent() (dissent Dissent) {
	var outvotedCount, dispersedCount int
	var outlierVendors, skippedOutlierVendors, noisyVendors VendorSet
	for vendorIndex, errors := range &t.errors {
		if t.outlierCounts[vendorIndex] >= minGroupSize {
			outlierVendors |= 1 << vendorIndex
		}
		if t.skippedOutlierCounts[vendorIndex] >= minGroupSize {
			skippedOutlierVendors |= 1 << vendorIndex
		}
		if t.noiseCounts[vendorIndex] >= minGroupSize {
			noisyVendors |= 1 << vendorIndex
		}
		minCount := max(minGroupSize, int(minOutvotedShare*float64(t.liveCounts[vendorIndex])))
		if len(errors) < minCount {
			continue
		}

		outvotedCount++
		if t.dispersedCounts[vendorIndex] >= minCount {
			dispersedCount++
		}
		slices.Sort(errors)
		dissent = Dissent{vendor: 1 << vendorIndex, maxExcess: errors[len(errors)-minCount], maxShortfall: -errors[minCount-1]}
	}
	if outvotedCount != 1 {
		dissent = Dissent{isDispersed: dispersedCount >= minDispersedCount}
	}
	dissent.outlierVendors, dissent.skippedOutlierVendors, dissent.noisyVendors = outlierVendors, skippedOutlierVendors, noisyVendors
	return dissent
}
