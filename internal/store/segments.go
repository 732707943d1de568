package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/store/disk"
)

const (
	segmentNameFormat = "%012d-%d.rounds"
	// maxRecordSize exceeds the record of chain.MaxPairs pairs and chain.MaxMembers members.
	maxRecordSize = 1 << 20
	// evictedTailSize exceeds one append, which comes from one response of at most 32 MiB.
	evictedTailSize = 64 << 20
)

// segment is a file of consecutive records of one size. Its name holds all the metadata, so a
// record's offset is computed and there is no index to damage or rebuild.
type segment struct {
	firstIndex uint64
	recordSize int64
}

func (s segment) getName() string { return fmt.Sprintf(segmentNameFormat, s.firstIndex, s.recordSize) }

func (s segment) getOffset(index uint64) int64 { return int64(index-s.firstIndex) * s.recordSize }

// segmentSet is the rounds directory. Files are opened per operation, so their number is not
// bounded by the descriptor limit.
type segmentSet struct {
	directory string
	// networkID, unless it is zero, is required of every record.
	networkID chain.Hash
	readAt    func(*os.File, []byte, int64) (int, error)
	// writeSynced and syncPath are nil in a set that only reads.
	writeSynced func(*os.File, []byte, int64) error
	syncPath    func(string) error
	// createMutex serializes the writers of sorted, which is copied on write.
	createMutex sync.Mutex
	sorted      atomic.Pointer[[]segment]
}

func openSegments(directory string) (*segmentSet, error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	var sorted []segment
	for _, entry := range entries {
		var parsed segment
		_, err := fmt.Sscanf(entry.Name(), "%d-%d", &parsed.firstIndex, &parsed.recordSize)
		if err == nil && parsed.getName() == entry.Name() && parsed.firstIndex > 0 &&
			parsed.recordSize > 0 && parsed.recordSize <= maxRecordSize {
			sorted = append(sorted, parsed)
		}
	}
	set := &segmentSet{directory: directory, readAt: (*os.File).ReadAt}
	set.sorted.Store(&sorted)
	return set, nil
}

func (s *segmentSet) getPath(target segment) string {
	return filepath.Join(s.directory, target.getName())
}

// getSpan returns the indexes of the records of source, including a partial one. It is empty for a deleted file.
func (s *segmentSet) getSpan(source segment) (indexRange, error) {
	span := indexRange{source.firstIndex, source.firstIndex - 1}
	info, err := os.Stat(s.getPath(source))
	if err == nil {
		span.Last += uint64((info.Size() + source.recordSize - 1) / source.recordSize)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return span, err
	}
	return span, nil
}

// syncTail makes later reads of the end of source return only durable records. A killed process can leave others in the page cache.
func (s *segmentSet) syncTail(source segment, span indexRange) error {
	return errors.Join(disk.SyncAndEvict(s.getPath(source), max(0, source.getOffset(span.Last+1)-evictedTailSize)),
		disk.SyncPath(s.directory))
}

// rewriteTail makes the readable records at the end of the file of newest durable. It requires the lock of the data directory.
func (s *segmentSet) rewriteTail(newest *record) error {
	source, _ := s.findSegment(newest.index())
	return disk.RewriteTail(s.getPath(source), evictedTailSize)
}

// getFirstIndex returns the index at which the first file starts, or 1 without a file.
func (s *segmentSet) getFirstIndex() uint64 {
	if sorted := *s.sorted.Load(); len(sorted) > 0 {
		return sorted[0].firstIndex
	}
	return 1
}

func (s *segmentSet) findSegment(index uint64) (found segment, isFound bool) {
	sorted := *s.sorted.Load()
	count := sort.Search(len(sorted), func(i int) bool { return sorted[i].firstIndex > index })
	if count == 0 {
		return segment{}, false
	}
	return sorted[count-1], true
}

// framePool removes a third of the garbage of a read. A decoded round does not alias its frame.
var framePool = sync.Pool{New: func() any { return new([]byte) }}

// readRecord returns the record at index from the last file that starts at or before it, or ErrDamaged.
func (s *segmentSet) readRecord(index uint64) (*record, error) {
	source, isFound := s.findSegment(index)
	if !isFound {
		return nil, fmt.Errorf("round at height %d: %w: %w", 2*index, ErrDamaged, fs.ErrNotExist)
	}
	return s.readSegmentRecord(source, index)
}

func (s *segmentSet) readSegmentRecord(source segment, index uint64) (*record, error) {
	frame := framePool.Get().(*[]byte)
	defer framePool.Put(frame)
	err := s.readSegmentFrame(source, index, frame)
	if errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) {
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	var stored *record
	if err == nil {
		stored, err = decodeRecord(*frame, index)
	}
	if err == nil && !s.networkID.IsZero() && stored.round.Header.NetworkID != s.networkID {
		err = fmt.Errorf("%w: %s holds rounds of network %s, the genesis file is of network %s",
			errOtherNetwork, source.getName(), stored.round.Header.NetworkID, s.networkID)
	}
	if err != nil {
		return nil, fmt.Errorf("round at height %d: %w", 2*index, err)
	}
	return stored, nil
}

func (s *segmentSet) readSegmentFrame(source segment, index uint64, frame *[]byte) error {
	file, err := os.Open(s.getPath(source))
	if err != nil {
		return err
	}
	defer file.Close()
	*frame = slices.Grow((*frame)[:0], int(source.recordSize))[:source.recordSize]
	_, err = s.readAt(file, *frame, source.getOffset(index))
	return err
}

// writeRecords durably writes consecutive records, with one write and one sync per segment.
func (s *segmentSet) writeRecords(records []*record) error {
	var target segment
	var firstIndex uint64
	var frames []byte
	for _, stored := range records {
		frame := stored.encode()
		next, isFound := s.findSegment(stored.index())
		isNew := !isFound || next.recordSize != int64(len(frame)) || next != target && s.endsBefore(next, stored.index())
		if isNew {
			next = segment{stored.index(), int64(len(frame))}
		}
		if next != target {
			// Only the last segment may hold unsynced records.
			if err := s.writeFrames(target, firstIndex, frames); err != nil {
				return err
			}
			target, firstIndex, frames = next, stored.index(), slices.Grow(frames[:0], len(frame)*len(records))
		}
		if isNew {
			if err := s.createSegment(next); err != nil {
				return err
			}
		}
		frames = append(frames, frame...)
	}
	return s.writeFrames(target, firstIndex, frames)
}

// endsBefore reports whether a record at index would leave a hole in target. The hole may stand for lost files, whose repair
// would hide that record.
func (s *segmentSet) endsBefore(target segment, index uint64) bool {
	info, err := os.Stat(s.getPath(target))
	return err == nil && info.Size() < target.getOffset(index)
}

func (s *segmentSet) writeFrames(target segment, firstIndex uint64, frames []byte) error {
	if len(frames) == 0 {
		return nil
	}
	file, err := os.OpenFile(s.getPath(target), os.O_WRONLY, 0)
	if errors.Is(err, fs.ErrNotExist) {
		// The file was deleted while the store was open.
		err = s.createSegment(target)
		if err == nil {
			file, err = os.OpenFile(s.getPath(target), os.O_WRONLY, 0)
		}
	}
	if err != nil {
		return err
	}
	return errors.Join(s.writeSynced(file, frames, target.getOffset(firstIndex)), file.Close())
}

func (s *segmentSet) createSegment(target segment) error {
	s.createMutex.Lock()
	defer s.createMutex.Unlock()
	// A file of a dropped branch with the same first index could hide target after a restart.
	var sorted []segment
	for _, existing := range *s.sorted.Load() {
		if existing.firstIndex != target.firstIndex {
			sorted = append(sorted, existing)
		} else if path := s.getPath(existing); existing != target {
			if err := os.Rename(path, path+damagedSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	file, err := os.OpenFile(s.getPath(target), os.O_WRONLY|os.O_CREATE, disk.FileMode)
	if err != nil {
		return err
	}
	if err := errors.Join(file.Close(), s.syncPath(s.directory)); err != nil {
		return err
	}
	sorted = append(sorted, target)
	slices.SortStableFunc(sorted, func(a, b segment) int { return cmp.Compare(a.firstIndex, b.firstIndex) })
	s.sorted.Store(&sorted)
	return nil
}

// listCoveredRanges returns, for each file, the part of run from its first to its last intact record.
func (s *segmentSet) listCoveredRanges(run indexRange) (ranges []indexRange) {
	isIntact := func(index uint64) bool {
		_, err := s.readRecord(index)
		return err == nil
	}
	for _, source := range *s.sorted.Load() {
		span, _ := s.getSpan(source) // A file that cannot be examined covers nothing.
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
	return ranges
}

// visitRecordsAfter visits every intact record that truncate(lastIndex) would remove, also those that another file hides.
// It fails at an I/O error, because that record may be intact.
func (s *segmentSet) visitRecordsAfter(lastIndex uint64, visit func(*record) error) error {
	for _, source := range *s.sorted.Load() {
		span, err := s.getSpan(source)
		for index := max(span.First, lastIndex+1); err == nil && index <= span.Last; index++ {
			var stored *record
			if stored, err = s.readSegmentRecord(source, index); err == nil {
				err = visit(stored)
			} else if isIrrecoverable(err) {
				err = nil
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// truncate durably removes the records after lastIndex. It starts with the newest file, so a crash leaves a prefix of the chain.
func (s *segmentSet) truncate(lastIndex uint64) error {
	s.createMutex.Lock()
	defer s.createMutex.Unlock()
	sorted := *s.sorted.Load()
	for position, target := range slices.Backward(sorted) {
		path := s.getPath(target)
		if target.firstIndex > lastIndex {
			s.sorted.Store(new(sorted[:position]))
			if err := cmp.Or(os.RemoveAll(path), s.syncPath(s.directory)); err != nil {
				return err
			}
			continue
		}
		info, err := os.Stat(path)
		if size := target.getOffset(lastIndex + 1); err == nil && info.Size() > size {
			err = cmp.Or(os.Truncate(path, size), s.syncPath(path))
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
