package store

import (
	"errors"
	"slices"
	"sort"
	"sync"
)

// maxDamagedCount bounds the ranges of a damage set. The lowest go first, because sources most often lack old rounds.
// A read or the next scrub finds them again.
const maxDamagedCount = 1024

// indexRange includes both ends.
type indexRange struct{ first, last uint64 }

// damageSet is a set of round indexes with a bounded number of ranges.
type damageSet struct {
	mutex sync.Mutex
	// ranges are sorted, and no two are adjacent.
	ranges []indexRange
}

// searchRange returns the position of the first range that ends at or after index. It requires mutex.
func (d *damageSet) searchRange(index uint64) (position int, containsIndex bool) {
	position = sort.Search(len(d.ranges), func(i int) bool { return d.ranges[i].last >= index })
	return position, position < len(d.ranges) && d.ranges[position].first <= index
}

func (d *damageSet) add(index uint64) (isAdded bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	start, isKnown := d.searchRange(index)
	if isKnown {
		return false
	}
	merged, end := indexRange{index, index}, start
	if start > 0 && d.ranges[start-1].last+1 == index {
		start--
		merged.first = d.ranges[start].first
	}
	if end < len(d.ranges) && d.ranges[end].first == index+1 {
		merged.last = d.ranges[end].last
		end++
	}
	d.replaceRanges(start, end, merged)
	return d.ranges[0].first <= index
}

func (d *damageSet) remove(index uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if position, isKnown := d.searchRange(index); isKnown {
		parts := []indexRange{{d.ranges[position].first, index - 1}, {index + 1, d.ranges[position].last}}
		d.replaceRanges(position, position+1, slices.DeleteFunc(parts, func(part indexRange) bool { return part.first > part.last })...)
	}
}

// replaceRanges requires mutex.
func (d *damageSet) replaceRanges(start, end int, replacements ...indexRange) {
	d.ranges = slices.Replace(d.ranges, start, end, replacements...)
	d.ranges = d.ranges[max(0, len(d.ranges)-maxDamagedCount):]
}

// findLastIndex returns the end of the range that contains index, or 0.
func (d *damageSet) findLastIndex(index uint64) uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if position, isKnown := d.searchRange(index); isKnown {
		return d.ranges[position].last
	}
	return 0
}

func (d *damageSet) contains(index uint64) bool { return d.findLastIndex(index) != 0 }

func (d *damageSet) list() []indexRange {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Clone(d.ranges)
}

// reportDamage logs one line for each run.
func (s *Store) reportDamage(index uint64, cause error) {
	if !s.damage.add(index) {
		return
	}
	if !s.damage.contains(index-1) && !s.damage.contains(index+1) {
		s.options.Logger.Warn("found damaged history", "height", 2*index, "error", cause)
	}
	s.damageFound.Notify()
}

// DamageFound holds a signal, for one receiver, once DamagedHeights or TakeDamagedTranscripts has a new round.
func (s *Store) DamageFound() <-chan struct{} { return s.damageFound }

// DamagedHeights returns, in increasing order, the first height of each run of damaged rounds that
// reads or the scrub have found. Pass one to StartRepair. It does no I/O if nothing is damaged.
func (s *Store) DamagedHeights() (heights []uint64) {
	for _, run := range s.damage.list() {
		s.updateRunEnds(run)
	}
	for _, run := range s.damage.list() {
		heights = append(heights, 2*run.first)
	}
	return heights
}

// CountDamagedRounds returns the number of rounds from height to the end of its run, or 0 if it is in none.
func (s *Store) CountDamagedRounds(height uint64) uint64 {
	if lastIndex := s.damage.findLastIndex(height / 2); lastIndex != 0 {
		return lastIndex + 1 - height/2
	}
	return 0
}

// updateRunEnds adds the damaged neighbors of run, and removes the rounds at its ends that have become readable.
func (s *Store) updateRunEnds(run indexRange) {
	for index := run.first - 1; 2*index >= s.FirstHeight() && s.isRecordDamaged(index) && s.damage.add(index); {
		index--
	}
	for index := run.last + 1; 2*index < s.LatestHeight() && s.isRecordDamaged(index) && s.damage.add(index); {
		index++
	}
	for ; run.first <= run.last && s.isRoundUsable(run.first); run.first++ {
		s.damage.remove(run.first)
	}
	for ; run.first < run.last && s.isRoundUsable(run.last); run.last-- {
		s.damage.remove(run.last)
	}
}

func (s *Store) isRecordDamaged(index uint64) bool {
	_, err := s.segments.readRecord(index)
	return errors.Is(err, ErrDamaged)
}

func (s *Store) isRoundUsable(index uint64) bool {
	stored, err := s.segments.readRecord(index)
	return err == nil && s.checkCommittees(&stored.round.Header) == nil
}
