package liveness

import (
	"math"
	"math/bits"
	"slices"
)

// minOutvotedShare of a vendor's live quotes exceeds those whose ticker means another asset there, or that trade at a premium.
const minOutvotedShare = 0.05

// WrongVendor is a vendor that the others outvote on many pairs at once. Its zero value means none.
//
// In one pair, a jump at one vendor looks like a crash that the quiet books have not followed yet. The busy pairs tell the two apart:
// in a crash their other books follow or are superseded, and otherwise they go on at the old price.
type WrongVendor struct {
	vendor VendorSet
	// maxError is a relative error that the vendor reaches on many pairs. A larger move still supersedes.
	maxError float64
}

// explainsGap reports whether the vendor's error accounts for the distance between other, if it is that vendor's, and v.
func (w WrongVendor) explainsGap(v, other *Vote, tolerance float64) bool {
	return other.Vendors == w.vendor && other.getGap(v, other.Value, v.Value, tolerance) <= w.maxError
}

// removeVote returns selected without the vendor's vote, unless no other would be left. It could choose any price inside wide books.
func (w WrongVendor) removeVote(votes []Vote, selected voteSet) voteSet {
	for index := range votes {
		if votes[index].Vendors == w.vendor && selected != 1<<index {
			return selected &^ (1 << index)
		}
	}
	return selected
}

// ErrorTally finds the WrongVendor of one sample. Its arrays are indexed by the bit of a vendor.
type ErrorTally struct {
	liveCounts [maxVoteCount]int
	errors     [maxVoteCount][]float64
}

// AddPair takes the votes of a pair after Ballot.Decide, and its result.
func (t *ErrorTally) AddPair(votes []Vote, decision Decision) {
	var counted VendorSet
	for index := range votes {
		v := &votes[index]
		if v.State != StateLive || v.Vendors&counted != 0 || bits.OnesCount32(uint32(v.Vendors)) != 1 {
			continue
		}
		counted |= v.Vendors

		vendorIndex := bits.TrailingZeros32(uint32(v.Vendors))
		t.liveCounts[vendorIndex]++
		if decision.SupportCount >= 2 && !v.acceptsPrice(decision.Value) {
			t.errors[vendorIndex] = append(t.errors[vendorIndex], math.Abs(decision.Value/v.Value-1))
		}
	}
}

// FindWrongVendor returns false unless exactly one vendor is outvoted on many pairs. Several are when venues disperse in a crash.
func (t *ErrorTally) FindWrongVendor() (wrong WrongVendor, isFound bool) {
	for vendorIndex, errors := range &t.errors {
		minCount := max(minGroupSize, int(minOutvotedShare*float64(t.liveCounts[vendorIndex])))
		if len(errors) < minCount {
			continue
		}
		if isFound {
			return WrongVendor{}, false
		}

		slices.Sort(errors)
		wrong = WrongVendor{vendor: 1 << vendorIndex, maxError: errors[len(errors)-minCount]}
		isFound = true
	}
	return wrong, isFound
}
