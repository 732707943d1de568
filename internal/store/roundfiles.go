package store

import (
	"cmp"
	"errors"
	"io/fs"
	"math"
	"os"
	"slices"
)

// This file holds the operations on all files of the rounds directory.

// listCoveredRanges returns, by their start, the part of run from the first to the last intact record of each file.
func (s *segmentSet) listCoveredRanges(run indexRange) (ranges []indexRange) {
	isIntact := func(index uint64) bool {
		_, err := s.readRecordPart(index, headerPart)
		return err == nil
	}
	// A file that cannot be examined covers nothing.
	var spans []indexRange
	for _, source := range *s.sorted.Load() {
		span, _ := s.getSpan(source)
		spans = append(spans, span)
	}
	for _, span := range *s.archives.Load() {
		if span.overlaps(run) {
			archived, _ := s.getArchivedRange(span)
			spans = append(spans, archived)
		}
	}
	for _, span := range spans {
		covered := run.intersect(span)
		for !covered.isEmpty() && !isIntact(covered.First) {
			covered.First++
		}
		for !covered.isEmpty() && !isIntact(covered.Last) {
			covered.Last--
		}
		if !covered.isEmpty() {
			ranges = append(ranges, covered)
		}
	}
	slices.SortFunc(ranges, func(a, b indexRange) int { return cmp.Compare(a.First, b.First) })
	return ranges
}

// visitRecordsAfter visits every intact record that truncate(lastIndex) would remove, also those that another file hides.
// It fails at an I/O error, because that record may be intact.
func (s *segmentSet) visitRecordsAfter(lastIndex uint64, visit func(*record) error) error {
	removed := indexRange{lastIndex + 1, math.MaxUint64}
	for _, span := range *s.archives.Load() {
		if err := s.visitArchivedRecords(span, removed, visit); err != nil {
			return err
		}
	}
	for _, source := range *s.sorted.Load() {
		span, err := s.getSpan(source)
		if err == nil {
			err = visitIntactRecords(span.intersect(removed), visit, func(index uint64) (*record, error) {
				return s.readSegmentRecord(source, index)
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func visitIntactRecords(run indexRange, visit func(*record) error, read func(uint64) (*record, error)) error {
	for index := run.First; index <= run.Last; index++ {
		stored, err := read(index)
		if err == nil {
			err = visit(stored)
		} else if isIrrecoverable(err) {
			continue
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// truncate durably removes the records after lastIndex, after extractArchivePrefix. It starts with the newest file,
// so a crash leaves a prefix of the chain.
func (s *segmentSet) truncate(lastIndex uint64) error {
	for _, span := range slices.Backward(*s.archives.Load()) {
		if span.Last <= lastIndex {
			break
		}
		if err := s.truncateSegments(max(lastIndex, span.First-1)); err != nil {
			return err
		}
		if err := s.removeArchive(span); err != nil {
			return err
		}
	}
	return s.truncateSegments(lastIndex)
}

func (s *segmentSet) truncateSegments(lastIndex uint64) error {
	for _, target := range slices.Backward(*s.sorted.Load()) {
		path := s.getPath(target)
		info, err := os.Stat(path)
		if target.firstIndex > lastIndex {
			err = s.removeSegment(target)
		} else if size := target.getOffset(lastIndex + 1); err == nil && info.Size() > size {
			err = cmp.Or(os.Truncate(path, size), s.syncPath(path))
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (s *segmentSet) removeArchive(span indexRange) error {
	s.setArchived(span, false)
	return cmp.Or(os.RemoveAll(s.getArchivePath(span)), s.syncPath(s.directory))
}

// removeFilesUpTo durably removes the files that end at or before lastIndex, oldest first.
func (s *segmentSet) removeFilesUpTo(lastIndex uint64) error {
	for _, span := range *s.archives.Load() {
		if span.Last > lastIndex {
			break
		}
		if err := s.removeArchive(span); err != nil {
			return err
		}
	}
	for _, source := range *s.sorted.Load() {
		covered, err := s.getSpan(source)
		if err == nil && max(covered.First, covered.Last) <= lastIndex {
			err = s.removeSegment(source)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
