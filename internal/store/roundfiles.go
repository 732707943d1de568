package store

import (
	"cmp"
	"errors"
	"io/fs"
	"math"
	"os"
	"slices"
	"syscall"

	"github.com/pico-markets/oracle/internal/store/disk"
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
// It continues after an I/O error, and then returns that, because the record may be intact.
func (s *segmentSet) visitRecordsAfter(lastIndex uint64, visit func(*record) error) (firstErr error) {
	removed := indexRange{lastIndex + 1, math.MaxUint64}
	for _, span := range *s.archives.Load() {
		unreadableErr, err := s.visitArchivedRecords(span, removed, visit)
		if firstErr = cmp.Or(firstErr, unreadableErr); err != nil {
			return err
		}
	}
	for _, source := range *s.sorted.Load() {
		span, spanErr := s.getSpan(source)
		unreadableErr, err := visitReadableRecords(span.intersect(removed), visit, func(index uint64) (*record, error) {
			return s.readSegmentRecord(source, index, wholeRecord)
		})
		if firstErr = cmp.Or(firstErr, spanErr, unreadableErr); err != nil {
			return err
		}
	}
	return firstErr
}

// visitReadableRecords visits the intact records of run, until visit fails. unreadableErr is the first error of read
// after which the record may be readable again.
func visitReadableRecords(run indexRange, visit func(*record) error, read func(uint64) (*record, error)) (unreadableErr, _ error) {
	for index := run.First; index <= run.Last; index++ {
		if stored, err := read(index); err != nil {
			unreadableErr = cmp.Or(unreadableErr, ignoreIrrecoverable(err))
		} else if err := visit(stored); err != nil {
			return nil, err
		}
	}
	return unreadableErr, nil
}

// listPathsAfter returns the files that may hold a record after lastIndex.
func (s *segmentSet) listPathsAfter(lastIndex uint64) (paths []string) {
	for _, span := range *s.archives.Load() {
		if span.Last > lastIndex {
			paths = append(paths, s.getArchivePath(span))
		}
	}
	for _, source := range *s.sorted.Load() {
		if span, err := s.getSpan(source); err != nil || span.Last > lastIndex {
			paths = append(paths, s.getPath(source))
		}
	}
	return paths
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
			err = s.shortenSegment(target, info, size)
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

// shortenSegment durably cuts the file of target to size. Its other hard links keep their content.
func (s *segmentSet) shortenSegment(target segment, info fs.FileInfo, size int64) error {
	path := s.getPath(target)
	if info.Sys().(*syscall.Stat_t).Nlink == 1 {
		return cmp.Or(os.Truncate(path, size), s.syncPath(path))
	}

	shortened, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, disk.FileMode)
	if err != nil {
		return err
	}
	var frame []byte
	for index := target.firstIndex; err == nil && target.getOffset(index) < size; index++ {
		// An unreadable record leaves a hole, which the backfill repairs like any damage.
		if s.readSegmentFrame(target, index, &frame) == nil {
			_, err = shortened.WriteAt(frame, target.getOffset(index))
		}
	}
	if err = errors.Join(err, shortened.Truncate(size), shortened.Close(), s.syncPath(shortened.Name())); err != nil {
		return errors.Join(err, os.Remove(shortened.Name()))
	}
	return cmp.Or(os.Rename(shortened.Name(), path), s.syncPath(s.directory))
}
