package liveness

import (
	"math/bits"
	"time"
)

const (
	// minDisagreeingShare of a vendor's live quotes exceeds those whose ticker means another asset there, or that trade at a premium.
	minDisagreeingShare = 0.05
	// minDispersedVendorCount exceeds the vendors that one or two faults make disagree.
	minDispersedVendorCount = 3
	// A book that is at most maxDispersedDateLag older than the newest disagrees even if its widened bounds do not. With a fast clock
	// every book looks late, and most are widened until they overlap.
	maxDispersedDateLag = 2 * time.Second
)

// DispersionTally finds whether the venues differ in many pairs of one sample, so that those which agree in one may do so by chance.
type DispersionTally struct {
	// liveCounts and disagreeingCounts count pairs, and are indexed by the bit of a vendor.
	liveCounts, disagreeingCounts [maxTermCount]int
}

// AddPair takes a pair after Fusion.FuseTerms.
func (d *DispersionTally) AddPair(f *Fusion) {
	bookCenter, newestAt := f.findBookCenter()
	var vendors vendorCounter
	for index := range f.Terms {
		t := &f.Terms[index]
		if t.Reading.State != StateLive || t.Value == 0 || bits.OnesCount32(uint32(t.Vendors)) != 1 || !vendors.addTerm(t) {
			continue
		}
		vendorIndex := bits.TrailingZeros32(uint32(t.Vendors))
		d.liveCounts[vendorIndex]++
		if t.bounds.contradictsBook(f.center, f.limits.Tolerance) ||
			t.isEvidence() && newestAt.Sub(t.datedAt) <= maxDispersedDateLag && t.book.contradictsBook(bookCenter, f.limits.Tolerance) {
			d.disagreeingCounts[vendorIndex]++
		}
	}
}

// IsDispersed follows the last AddPair.
func (d *DispersionTally) IsDispersed() bool {
	var vendorCount, liveVendorCount int
	for vendorIndex, pairCount := range &d.disagreeingCounts {
		if pairCount >= minGroupSize && float64(pairCount) >= minDisagreeingShare*float64(d.liveCounts[vendorIndex]) {
			vendorCount++
		}
		liveVendorCount += min(1, d.liveCounts[vendorIndex])
	}
	// Of three vendors, one may be in the middle of most pairs.
	return vendorCount >= minDispersedVendorCount || vendorCount == 2 && liveVendorCount == minDispersedVendorCount
}

// findBookCenter returns the central range of the books with evidence, and their newest date. Without any, it is unbounded.
func (f *Fusion) findBookCenter() (center interval, newestAt Instant) {
	for index := range f.Terms {
		if t := &f.Terms[index]; t.isEvidence() {
			newestAt = max(newestAt, t.datedAt)
		}
	}
	if newestAt == 0 {
		return unbounded, 0
	}
	return f.findCentralRange(func(t *Term) interval { return t.book }), newestAt
}
