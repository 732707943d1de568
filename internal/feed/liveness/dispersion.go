package liveness

import (
	"math"
	"math/bits"
	"slices"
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
	// minRangePairCount pairs show the range of the venues. In most pairs, a validator's vendors span only a part of it.
	minRangePairCount = 3
	// maxDispersedRange limits the range of the venues, so that the wild errors of one vendor leave the bounds within 5%.
	maxDispersedRange = 1.04
	// An offset is persistent once samples at most maxOffsetGap apart have shown it for minPersistentTime.
	minPersistentTime = 3 * time.Minute
	maxOffsetGap      = 70 * time.Second
)

// offset is the time in which one vendor alone has disagreed in a pair.
type offset struct {
	vendor            VendorSet
	startedAt, lastAt Instant
}

// Offsets is keyed by pair. It is immutable once its DispersionTally is complete.
type Offsets map[string]offset

// DispersionTally finds whether the venues differ in many pairs of one sample, so that those which agree in one may do so by chance.
type DispersionTally struct {
	// PreviousOffsets are the Offsets of the previous sample, or nil.
	PreviousOffsets, Offsets Offsets
	// These count pairs, and are indexed by the bit of a vendor. persistentCounts has the disagreeing ones with a persistent offset.
	liveCounts, disagreeingCounts, persistentCounts [maxTermCount]int
	// ranges has the ratio of the highest and the lowest midpoint of each pair in which a vendor disagrees.
	ranges []float64
}

// AddPair takes a pair after Fusion.FuseTerms.
func (d *DispersionTally) AddPair(pair string, f *Fusion) {
	bookCenter, newestAt := f.findBookCenter()
	var vendors vendorCounter
	var disagreeingVendors VendorSet
	lowest, highest := math.Inf(1), 0.0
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
			disagreeingVendors |= t.Vendors
		}
		if t.book.getWidth() <= maxActiveWidth {
			lowest, highest = min(lowest, t.Value), max(highest, t.Value)
		}
	}
	if disagreeingVendors != 0 {
		d.ranges = append(d.ranges, highest/lowest)
	}
	d.recordOffset(pair, disagreeingVendors, f.Now)
}

func (d *DispersionTally) recordOffset(pair string, disagreeingVendors VendorSet, now Instant) {
	recorded, isRecent := d.PreviousOffsets[pair]
	isRecent = isRecent && now.Sub(recorded.lastAt) <= maxOffsetGap
	switch bits.OnesCount32(uint32(disagreeingVendors)) {
	case 0:
		if !isRecent {
			return
		}
	case 1:
		if !isRecent || recorded.vendor != disagreeingVendors {
			recorded = offset{vendor: disagreeingVendors, startedAt: now}
		}
		if recorded.lastAt = now; now.Sub(recorded.startedAt) >= minPersistentTime {
			d.persistentCounts[bits.TrailingZeros32(uint32(disagreeingVendors))]++
		}
	default:
		return
	}
	if d.Offsets == nil {
		d.Offsets = Offsets{}
	}
	d.Offsets[pair] = recorded
}

// MeasureRange follows the last AddPair. It returns 0 unless the venues are dispersed, and otherwise the ratio by which they differ
// in minRangePairCount pairs.
func (d *DispersionTally) MeasureRange() float64 {
	if !d.isDispersed() {
		return 0
	}
	slices.Sort(d.ranges)
	return min(max(1, d.ranges[len(d.ranges)-minRangePairCount]), maxDispersedRange)
}

func (d *DispersionTally) isDispersed() bool {
	var vendorCount, recentVendorCount, liveVendorCount int
	for vendorIndex, pairCount := range &d.disagreeingCounts {
		minPairCount := max(minGroupSize, minDisagreeingShare*float64(d.liveCounts[vendorIndex]))
		if float64(pairCount) >= minPairCount {
			vendorCount++
		}
		if float64(pairCount-d.persistentCounts[vendorIndex]) >= minPairCount {
			recentVendorCount++
		}
		liveVendorCount += min(1, d.liveCounts[vendorIndex])
	}
	// Of three vendors, one may be in the middle of most pairs. Two that have long been wrong in different pairs show no dispersion.
	return vendorCount >= minDispersedVendorCount || recentVendorCount == 2 && liveVendorCount == minDispersedVendorCount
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
