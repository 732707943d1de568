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

// segmentSet is the rounds directory, with its segments and archives. A record in a segment takes precedence, so a repair
// needs no write to an archive. Files are opened per operation, so their number is not bounded by the descriptor limit.
type segmentSet struct {
	directory string
	// networkID, unless it is zero, is required of every record.
	networkID chain.Hash
	readAt    readAtFunc
	spanSize  uint64
	caches    archiveCaches
	// writeSynced and syncPath are nil in a set that only reads.
	writeSynced func(*os.File, []byte, int64) error
	syncPath    func(string) error
	// createMutex serializes the writers of sorted and archives, which are copied on write.
	createMutex sync.Mutex
	sorted      atomic.Pointer[[]segment]
	archives    atomic.Pointer[[]indexRange]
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
	set := &segmentSet{directory: directory, readAt: (*os.File).ReadAt, spanSize: defaultSpanSize, caches: newArchiveCaches()}
	set.archives.Store(new(parseArchiveNames(entries)))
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
	if source, isFound := s.findSegment(newest.index()); isFound {
		return disk.RewriteTail(s.getPath(source), evictedTailSize)
	}
	return nil
}

// getFirstIndex returns the index at which the first file starts, or 1 without a file.
func (s *segmentSet) getFirstIndex() uint64 {
	var firstIndexes []uint64
	if sorted := *s.sorted.Load(); len(sorted) > 0 {
		firstIndexes = append(firstIndexes, sorted[0].firstIndex)
	}
	if spans := *s.archives.Load(); len(spans) > 0 {
		archived, _ := s.getArchivedRange(spans[0]) // A damaged archive may start with its span.
		firstIndexes = append(firstIndexes, max(archived.First, spans[0].First))
	}
	if len(firstIndexes) == 0 {
		return 1
	}
	return slices.Min(firstIndexes)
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

// readRecord returns the whole record at index, or ErrDamaged.
func (s *segmentSet) readRecord(index uint64) (*record, error) {
	return s.readRecordPart(index, wholeRecord)
}

// readRecordPart returns at least part of the record at index, without a check of its leaf. It tries the archive after the segment,
// because compaction lists an archive before it removes the segment.
func (s *segmentSet) readRecordPart(index uint64, part recordPart) (*record, error) {
	stored, err := s.readPlainRecord(index, part)
	if span, isArchived := s.findArchive(index); isArchived && errors.Is(err, ErrDamaged) {
		var archiveErr error
		if stored, archiveErr = s.readArchivedRecord(span, index, part); archiveErr == nil || !errors.Is(err, syscall.EIO) {
			err = archiveErr
		}
	}
	return stored, err
}

// readPlainRecord returns the record at index from the last segment that starts at or before it, or ErrDamaged.
func (s *segmentSet) readPlainRecord(index uint64, part recordPart) (*record, error) {
	source, isFound := s.findSegment(index)
	if !isFound {
		return nil, fmt.Errorf("round at height %d: %w: %w", 2*index, ErrDamaged, fs.ErrNotExist)
	}
	return s.readSegmentRecord(source, index, part)
}

func (s *segmentSet) readSegmentRecord(source segment, index uint64, part recordPart) (*record, error) {
	frame := framePool.Get().(*[]byte)
	defer framePool.Put(frame)
	err := s.readSegmentFrame(source, index, frame)
	if errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) {
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	var stored *record
	if err == nil {
		stored, err = decodeRecord(*frame, index, part)
	}
	if err = cmp.Or(err, s.checkNetwork(stored, source.getName())); err != nil {
		return nil, fmt.Errorf("round at height %d: %w", 2*index, err)
	}
	return stored, nil
}

// checkNetwork returns errOtherNetwork if stored, a record of the file fileName, belongs to another network. stored may be nil.
func (s *segmentSet) checkNetwork(stored *record, fileName string) error {
	if stored == nil || s.networkID.IsZero() || stored.round.Header.NetworkID == s.networkID {
		return nil
	}
	return fmt.Errorf("%w: %s holds rounds of network %s, the genesis file is of network %s",
		errOtherNetwork, fileName, stored.round.Header.NetworkID, s.networkID)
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
		startsSpan := s.getArchiveSpan(stored.index()).First == stored.index() && next.firstIndex != stored.index()
		// A segment ends with its span, so that compaction can remove it. Those of earlier releases may continue.
		isNew := !isFound || next.recordSize != int64(len(frame)) || next != target && s.endsBefore(next, stored.index()) ||
			startsSpan && s.endsBefore(next, stored.index()+1)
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

// removeSegment durably removes source. Its caller holds repairMutex.
func (s *segmentSet) removeSegment(source segment) error {
	s.createMutex.Lock()
	s.sorted.Store(new(slices.DeleteFunc(slices.Clone(*s.sorted.Load()), func(listed segment) bool { return listed == source })))
	s.createMutex.Unlock()
	return cmp.Or(os.RemoveAll(s.getPath(source)), s.syncPath(s.directory))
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
