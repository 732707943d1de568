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

// errorKind is a deviation from the other vendors that a healthy one shows in few pairs.
type errorKind int

const (
	errorOutlier errorKind = iota
	errorSkippedOutlier
	errorNoise
	errorDisagreement
	errorKindCount
)

// VendorErrors has, for each errorKind, the vendors that show it in at least minGroupSize pairs of one sample.
type VendorErrors [errorKindCount]VendorSet

// ErrorTally finds the VendorErrors of one sample.
type ErrorTally struct {
	// liveCounts is indexed by the bit of a vendor.
	liveCounts [maxTermCount]int
	// pairCounts is indexed by errorKind, and then by the bit of a vendor.
	pairCounts [errorKindCount][maxTermCount]int
}

// AddPair takes a pair after Fusion.FuseTerms. Only narrow bounds refute an outlier.
func (e *ErrorTally) AddPair(f *Fusion) {
	isNarrow := f.bounds.getWidth() <= 1+2*f.limits.Tolerance
	bookCenter, newestAt := f.findBookCenter()
	var vendors vendorCounter
	for index := range f.Terms {
		t := &f.Terms[index]
		if t.Reading.State != StateLive || t.Value == 0 || bits.OnesCount32(uint32(t.Vendors)) != 1 || !vendors.addTerm(t) {
			continue
		}
		e.liveCounts[bits.TrailingZeros32(uint32(t.Vendors))]++
		if t.bounds.contradictsBook(f.center, f.limits.Tolerance) ||
			t.isEvidence() && newestAt.Sub(t.datedAt) <= maxDispersedDateLag && t.book.contradictsBook(bookCenter, f.limits.Tolerance) {
			e.addError(errorDisagreement, t)
		}
		if isNarrow && len(t.moves.jumps) > 0 && t.book.measureGap(f.bounds) > outlierRatio {
			e.addError(errorOutlier, t)
		}
		if isNarrow && t.hasSkippedOutlier() {
			e.addError(errorSkippedOutlier, t)
		}
		if t.isNoisyBesideAny(f.Terms, f.limits.Tolerance) {
			e.addError(errorNoise, t)
		}
	}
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

func (e *ErrorTally) addError(kind errorKind, t *Term) {
	e.pairCounts[kind][bits.TrailingZeros32(uint32(t.Vendors))]++
}

// FindVendorErrors follows the last AddPair.
func (e *ErrorTally) FindVendorErrors() (found VendorErrors) {
	for kind := range errorKindCount {
		for vendorIndex, pairCount := range &e.pairCounts[kind] {
			isRare := kind == errorDisagreement && float64(pairCount) < minDisagreeingShare*float64(e.liveCounts[vendorIndex])
			if pairCount >= minGroupSize && !isRare {
				found[kind] |= 1 << vendorIndex
			}
		}
	}
	if bits.OnesCount32(uint32(found[errorDisagreement])) < minDispersedVendorCount {
		found[errorDisagreement] = 0
	}
	return found
}

// isDispersed reports whether the venues differ in many pairs, so that those which agree in one may do so by chance.
func (e VendorErrors) isDispersed() bool { return e[errorDisagreement] != 0 }

// isVendorError reports whether the move of other that contradicts t is an outlier or noise. That takes errors of its vendor
// which later orders have refuted: in many pairs, or for a current t in this one. Otherwise t may have frozen just before a crash.
func (f *Fusion) isVendorError(t, other *Term, since Instant, isCurrent bool) bool {
	if other.Vendors&^f.VendorErrors[errorOutlier] == 0 && other.isOutlierFrom(t) {
		return true
	}
	return isCurrent && other.isErratic(t, since) || other.Vendors&^f.VendorErrors[errorNoise] == 0 &&
		other.isNoisy(t, f.limits.Tolerance, false) && other.isNoisyBesideAny(f.Terms, f.limits.Tolerance)
}
