package store

import (
	"slices"
	"sort"
	"sync"
)

// maxRangeCount bounds a rangeSet. The lowest ranges go first, because sources most often lack old rounds.
// A read or the next scrub finds them again.
const maxRangeCount = 1024

// indexRange includes both ends.
type indexRange struct {
	First uint64 `json:"first_index"`
	Last  uint64 `json:"last_index"`
}

func (r indexRange) isEmpty() bool { return r.First > r.Last }

func (r indexRange) contains(index uint64) bool { return r.First <= index && index <= r.Last }

func (r indexRange) overlaps(other indexRange) bool { return !r.intersect(other).isEmpty() }

func (r indexRange) intersect(other indexRange) indexRange {
	return indexRange{max(r.First, other.First), min(r.Last, other.Last)}
}

// rangeSet is a set of positive indexes with a bounded number of ranges.
type rangeSet struct {
	mutex sync.Mutex
	// ranges are sorted, and no two are adjacent.
	ranges []indexRange
}

// findOverlap returns the positions, from start to end-1, of the ranges that overlap target. It requires mutex.
func (r *rangeSet) findOverlap(target indexRange) (start, end int) {
	return sort.Search(len(r.ranges), func(i int) bool { return r.ranges[i].Last >= target.First }),
		sort.Search(len(r.ranges), func(i int) bool { return r.ranges[i].First > target.Last })
}

// add reports whether index is new, and fits into the set.
func (r *rangeSet) add(index uint64) (isAdded bool) {
	if r.contains(index) {
		return false
	}
	r.addRange(indexRange{index, index})
	return r.contains(index)
}

func (r *rangeSet) addRange(added indexRange) {
	if added.isEmpty() {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	start, end := r.findOverlap(indexRange{added.First - 1, added.Last + 1})
	if start < end {
		added = indexRange{min(added.First, r.ranges[start].First), max(added.Last, r.ranges[end-1].Last)}
	}
	r.replaceRanges(start, end, added)
}

func (r *rangeSet) remove(index uint64) { r.removeRange(indexRange{index, index}) }

func (r *rangeSet) removeRange(removed indexRange) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if start, end := r.findOverlap(removed); start < end && !removed.isEmpty() {
		parts := []indexRange{{r.ranges[start].First, removed.First - 1}, {removed.Last + 1, r.ranges[end-1].Last}}
		r.replaceRanges(start, end, slices.DeleteFunc(parts, indexRange.isEmpty)...)
	}
}

// replaceRanges replaces ranges[start:end], and drops the lowest ranges beyond maxRangeCount. It requires mutex.
func (r *rangeSet) replaceRanges(start, end int, replacements ...indexRange) {
	r.ranges = slices.Replace(r.ranges, start, end, replacements...)
	r.ranges = r.ranges[max(0, len(r.ranges)-maxRangeCount):]
}

func (r *rangeSet) contains(index uint64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	start, end := r.findOverlap(indexRange{index, index})
	return start < end
}

func (r *rangeSet) list() []indexRange {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return append([]indexRange(nil), r.ranges...)
}
