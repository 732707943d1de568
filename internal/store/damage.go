package store

import (
	"errors"
	"maps"
	"slices"
	"sync"
)

// maxDamagedCount bounds the damage set. A repair and the next scrub find what did not fit.
const maxDamagedCount = 1024

// damageSet is a bounded set of round indexes.
type damageSet struct {
	mutex   sync.Mutex
	indexes map[uint64]bool
}

func (d *damageSet) add(index uint64) (isAdded bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.indexes == nil {
		d.indexes = map[uint64]bool{}
	}
	isAdded = !d.indexes[index] && len(d.indexes) < maxDamagedCount
	if isAdded {
		d.indexes[index] = true
	}
	return isAdded
}

func (d *damageSet) remove(index uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.indexes, index)
}

func (d *damageSet) contains(index uint64) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.indexes[index]
}

func (d *damageSet) list() []uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Sorted(maps.Keys(d.indexes))
}

func (s *Store) reportDamage(index uint64, cause error) {
	isNew := s.damage.add(index)
	if isNew {
		s.options.Logger.Warn("found damaged history", "height", 2*index, "error", cause)
		s.damageFound.Notify()
	}
}

// DamageFound holds a signal, for one receiver, once DamagedHeights or TakeDamagedTranscripts has a new round.
func (s *Store) DamageFound() <-chan struct{} { return s.damageFound }

// DamagedHeights returns, in increasing order, the first height of each run of damaged rounds that
// reads or the scrub have found. Pass one to StartRepair. It does no I/O if nothing is damaged.
func (s *Store) DamagedHeights() (heights []uint64) {
	firstIndex := s.FirstHeight() / 2
	var previous uint64
	for _, index := range s.damage.list() {
		start := index
		for start > max(firstIndex, previous+1) && s.isRecordDamaged(start-1) {
			start--
		}

		isNewRun := previous == 0 || start > previous+1
		if isNewRun {
			heights = append(heights, 2*start)
		}
		// Moving the entry to the start of its run keeps the next call from reading the run again.
		if start < index && s.isRecordDamaged(index) {
			s.damage.remove(index)
			if isNewRun {
				s.damage.add(start)
			}
		}
		previous = index
	}
	return heights
}

func (s *Store) isRecordDamaged(index uint64) bool {
	_, err := s.segments.readRecord(index)
	return errors.Is(err, ErrDamaged)
}
