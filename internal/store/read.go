package store

import (
	"errors"
	"fmt"

	"github.com/pico-markets/oracle/chain"
)

// getFirstIntactRecord returns the headerPart of the first of indexes that is not damaged. If all are, the error wraps ErrDamaged.
func (s *Store) getFirstIntactRecord(current *tip, indexes []uint64) (stored *record, err error) {
	for _, index := range indexes {
		stored, err = s.getRecordPart(current, index, headerPart)
		if !errors.Is(err, ErrDamaged) {
			break
		}
	}
	return stored, err
}

func (s *Store) getRecord(current *tip, index uint64) (*record, error) {
	return s.getRecordPart(current, index, wholeRecord)
}

// getRecordPart is readCheckedRecord that reports damage.
func (s *Store) getRecordPart(current *tip, index uint64, part recordPart) (*record, error) {
	stored, err := s.readCheckedRecord(current, index, part)
	if isRecordDamage(err) {
		s.reportDamage(index, err)
	}
	return stored, err
}

// readCheckedRecord returns the record at index only if its leaf shows that it is in the chain.
func (s *Store) readCheckedRecord(current *tip, index uint64, part recordPart) (*record, error) {
	stored, err := s.readUncheckedRecord(current, index, part)
	if err != nil || stored == current.record {
		return stored, err
	}
	err = s.reportTreeError(s.checkLeaf(&stored.round.Header))
	if current.header.FormatVersion == chain.Format1 {
		err = s.applyFormat1LinkRule(index, err)
	}
	if errors.Is(err, ErrHistoryMissing) {
		err = errUnlinked
		if len(current.gaps) > 0 && index < current.gaps[len(current.gaps)-1].First {
			err = errUnlinkedBeforeGap
		}
	}
	if err != nil {
		return nil, fmt.Errorf("round at height %d: %w", 2*index, err)
	}
	return stored, nil
}

func (s *Store) readUncheckedRecord(current *tip, index uint64, part recordPart) (*record, error) {
	switch position := current.findGap(index); {
	case index == 0 || index > current.index():
		return nil, fmt.Errorf("round at height %d: %w, the newest has height %d", 2*index, ErrNotPublished, current.header.Height)
	case position >= 0:
		return nil, fmt.Errorf("round at height %d %w", 2*index, current.gaps[position].getError())
	case index == current.index():
		return current.record, nil
	}
	stored, err := s.segments.readRecordPart(index, part)
	if leading := s.tip.Load().getLeadingGap(); err != nil && leading.contains(index) {
		// The round was pruned during the read.
		err = fmt.Errorf("round at height %d %w", 2*index, leading.getError())
	}
	if err != nil {
		return nil, err
	}
	return s.applyCertificate(stored), nil
}
