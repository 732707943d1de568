package store

import (
	"cmp"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sort"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/store/archive"
)

const (
	archiveSuffix     = ".archive"
	archiveNameFormat = "%012d-%012d" + archiveSuffix
	// defaultSpanSize rounds share an archive. A read of one pair reads all of each uncompressed round, which bounds this size.
	defaultSpanSize = 4096

	// The caches take up to 3 MB, 2 MB and 38 MB.
	cachedDirectoryCount = 256
	cachedHeadersCount   = 32
	cachedResultsCount   = 12
)

// archiveCaches hold the decoded parts of the archives of rounds.
type archiveCaches struct {
	directories partCache[*archive.RoundDirectory]
	headers     partCache[archive.Headers]
	results     partCache[*archive.Results]
}

func newArchiveCaches() archiveCaches {
	return archiveCaches{
		newPartCache[*archive.RoundDirectory](cachedDirectoryCount), newPartCache[archive.Headers](cachedHeadersCount),
		newPartCache[*archive.Results](cachedResultsCount),
	}
}

// purge empties the caches, so that later reads find any new damage on the disk.
func (c archiveCaches) purge() {
	c.directories.Purge()
	c.headers.Purge()
	c.results.Purge()
}

// getArchiveName returns the file name of the archive of span. The archive can lack some indexes of span.
func getArchiveName(span indexRange) string {
	return fmt.Sprintf(archiveNameFormat, span.First, span.Last)
}

// parseArchiveNames returns the sorted spans of the archives among entries.
func parseArchiveNames(entries []fs.DirEntry) (spans []indexRange) {
	for _, entry := range entries {
		var span indexRange
		_, err := fmt.Sscanf(entry.Name(), "%d-%d", &span.First, &span.Last)
		if err == nil && getArchiveName(span) == entry.Name() && span.First > 0 && !span.isEmpty() {
			spans = append(spans, span)
		}
	}
	return spans
}

func (s *segmentSet) getArchivePath(span indexRange) string {
	return filepath.Join(s.directory, getArchiveName(span))
}

// getArchiveSpan returns the span that contains index, whether or not its archive exists.
func (s *segmentSet) getArchiveSpan(index uint64) indexRange {
	first := index - (index-1)%s.spanSize
	return indexRange{first, first + s.spanSize - 1}
}

func (s *segmentSet) findArchive(index uint64) (span indexRange, isFound bool) {
	spans := *s.archives.Load()
	position := sort.Search(len(spans), func(i int) bool { return spans[i].Last >= index })
	if position == len(spans) || !spans[position].contains(index) {
		return span, false
	}
	return spans[position], true
}

// setArchived adds span to the list of archives, or removes it.
func (s *segmentSet) setArchived(span indexRange, isArchived bool) {
	s.createMutex.Lock()
	defer s.createMutex.Unlock()
	spans := slices.DeleteFunc(slices.Clone(*s.archives.Load()), func(listed indexRange) bool { return listed == span })
	if isArchived {
		spans = append(spans, span)
		slices.SortFunc(spans, func(a, b indexRange) int { return cmp.Compare(a.First, b.First) })
	}
	s.archives.Store(&spans)
}

func (s *segmentSet) useArchive(span indexRange, use func(archiveFile, *archive.RoundDirectory) error) error {
	return useArchiveFile(s.getArchivePath(span), s.readAt, func(file archiveFile) error {
		directory, err := s.caches.directories.getPart(file, 0, file.ReadRoundDirectory)
		if err != nil {
			return fmt.Errorf("%s: %w", getArchiveName(span), err)
		}
		return use(file, directory)
	})
}

// getArchivedRange returns the indexes from the first to the last round of the archive of span.
func (s *segmentSet) getArchivedRange(span indexRange) (archived indexRange, _ error) {
	err := s.useArchive(span, func(_ archiveFile, directory *archive.RoundDirectory) error {
		archived = indexRange{directory.Blocks[0].FirstIndex, directory.LastIndex()}
		return nil
	})
	return archived, err
}

// readArchivedRecord returns ErrDamaged if the archive of span lacks the round at index.
func (s *segmentSet) readArchivedRecord(span indexRange, index uint64, part recordPart) (stored *record, _ error) {
	err := s.useArchive(span, func(file archiveFile, directory *archive.RoundDirectory) error {
		round, err := s.decodeArchivedRound(file, directory.FindBlock(index), index, part)
		if err == nil {
			stored, err = unpackRecord(round, index)
		}
		return cmp.Or(err, s.checkNetwork(stored, getArchiveName(span)))
	})
	if err != nil {
		return nil, fmt.Errorf("round at height %d: %w", 2*index, err)
	}
	return stored, nil
}

func (s *segmentSet) decodeArchivedRound(file archiveFile, block *archive.Block, index uint64, part recordPart) (*chain.Round, error) {
	if block == nil {
		return nil, fmt.Errorf("%w: its archive lacks it", ErrDamaged)
	}
	headers, err := s.caches.headers.getPart(file, block.FirstIndex, func() (archive.Headers, error) { return file.ReadHeaders(block) })
	if err != nil {
		return nil, err
	}
	position := int(index - block.FirstIndex)
	round, err := headers.DecodeRound(position)
	if err == nil && part == checkedHeaderPart {
		_, err = file.CheckBlock(block)
	}
	if err != nil || part != wholeRecord {
		return round, err
	}
	results, err := s.caches.results.getPart(file, block.FirstIndex, func() (*archive.Results, error) { return file.ReadResults(block) })
	if err != nil {
		return nil, err
	}
	round.Results = results.ListResults(position)
	return round, nil
}

// visitArchivedRecords is visitReadableRecords for the records of run in the archive of span.
func (s *segmentSet) visitArchivedRecords(span, run indexRange, visit func(*record) error) (unreadableErr, _ error) {
	return visitReadableRecords(span.intersect(run), visit, func(index uint64) (*record, error) {
		return s.readArchivedRecord(span, index, wholeRecord)
	})
}

// extractArchivePrefix copies the rounds up to lastIndex out of an archive that continues beyond it, so that truncate can remove that.
// unreadableErr is that of visitReadableRecords.
func (s *segmentSet) extractArchivePrefix(lastIndex uint64) (unreadableErr, _ error) {
	span, isFound := s.findArchive(lastIndex + 1)
	if !isFound {
		return nil, nil
	}
	var batch []*record
	unreadableErr, err := s.visitArchivedRecords(span, indexRange{1, lastIndex}, func(archived *record) error {
		if _, err := s.readPlainRecord(archived.index(), headerPart); err == nil {
			return nil
		}
		if len(batch) == writeBatchSize || len(batch) > 0 && batch[len(batch)-1].index()+1 != archived.index() {
			if err := s.writeRecords(batch); err != nil {
				return err
			}
			batch = nil
		}
		batch = append(batch, archived)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return unreadableErr, s.writeRecords(batch)
}
