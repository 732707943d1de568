package store

import "errors"

// reportDamage marks the round at index as damaged, and signals DamageFound. It logs one line for each run of damaged rounds, and
// ignores a round that a concurrent Truncate has removed.
func (s *Store) reportDamage(index uint64, cause error) {
	if index > s.tip.Load().index() || !s.damage.add(index) {
		return
	}
	if !s.damage.contains(index-1) && !s.damage.contains(index+1) {
		s.options.Logger.Warn("found damaged history", "height", 2*index, "error", cause)
	}
	s.damageFound.Notify()
}

// DamageFound holds a signal, for one receiver, once ListGaps, FindMissingHistory or TakeDamagedTranscripts has a new entry.
func (s *Store) DamageFound() <-chan struct{} { return s.damageFound }

// HasDamagedRounds reports whether known damage awaits repair. Unlike DamagedHeights it reads no file, so a hung disk cannot block it.
func (s *Store) HasDamagedRounds() bool { return len(s.damage.list()) > 0 }

// DamagedHeights returns the FirstHeight of each entry of ListGaps that is damaged.
func (s *Store) DamagedHeights() (heights []uint64) {
	for _, run := range s.listDamagedRuns() {
		heights = append(heights, 2*run.First)
	}
	return heights
}

func (s *Store) listDamagedRuns() []indexRange {
	for _, run := range s.damage.list() {
		s.updateRunEnds(run)
	}
	return s.damage.list()
}

// updateRunEnds adds the damaged neighbors of run, and removes the rounds at its ends that need no repair any more.
func (s *Store) updateRunEnds(run indexRange) {
	for index := run.First - 1; s.isRecordDamaged(index) && s.damage.add(index); {
		index--
	}
	for index := run.Last + 1; s.isRecordDamaged(index) && s.damage.add(index); {
		index++
	}
	for ; run.First <= run.Last && !s.needsRepair(run.First); run.First++ {
		s.damage.remove(run.First)
	}
	for ; run.First < run.Last && !s.needsRepair(run.Last); run.Last-- {
		s.damage.remove(run.Last)
	}
}

func (s *Store) isRecordDamaged(index uint64) bool {
	_, err := s.readCheckedRecord(s.tip.Load(), index, wholeRecord)
	return isRecordDamage(err)
}

func (s *Store) needsRepair(index uint64) bool {
	stored, err := s.readCheckedRecord(s.tip.Load(), index, wholeRecord)
	if err != nil {
		return isRecordDamage(err) || ignoreAbsence(err) != nil
	}
	return s.checkCommittees(&stored.round.Header) != nil
}

// isRecordDamage reports whether err, from readCheckedRecord, requires a replacement of the record.
func isRecordDamage(err error) bool {
	return errors.Is(err, ErrDamaged) && !errors.Is(err, errUnlinked)
}
