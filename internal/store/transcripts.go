package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/store/archive"
	"github.com/pico-markets/oracle/internal/store/disk"
	"github.com/pico-markets/oracle/internal/store/revealset"
)

const (
	// roundsPerBucket bounds the entries of one transcript directory.
	roundsPerBucket = 4096
	damagedSuffix   = ".damaged"
	// recentBucketCount exceeds the number of buckets in which a process writes at one time.
	recentBucketCount = 32
)

// PutTranscript stores the verified transcript of any round, before or after its Append, and
// returns once it is durable. One that is past retention is ignored.
func (s *Store) PutTranscript(transcript *chain.Transcript) error {
	return s.PutPackedTranscript(transcript, nil)
}

// PutPackedTranscript is PutTranscript, but reuses candidate if that has the same reveals. candidate may be nil.
func (s *Store) PutPackedTranscript(transcript *chain.Transcript, candidate *revealset.Set) error {
	number := transcript.Seal.Round
	if number < s.FirstRetainedRound() {
		return nil
	}

	buffer := transcriptBuffers.Get().(*[]byte)
	defer transcriptBuffers.Put(buffer)
	parts := encodeTranscriptFile(buffer, transcript, candidate)
	s.packs.getFileMutex(number).Lock()
	defer s.packs.getFileMutex(number).Unlock()
	defer s.packs.markUnpacked(number)
	if err := s.files.writeSyncedFile(s.getTranscriptPath(number), parts...); err != nil {
		return fmt.Errorf("store the transcript of round %d: %w", number, err)
	}
	// Few transcripts are read soon. Cached ones would take 1.5 MB of new pages per round at 4,000 pairs, which can
	// cost more than the write itself (journal/cpu-per-round.md). A failure only leaves them cached.
	_ = disk.EvictFile(s.getTranscriptPath(number))
	s.unreadableTranscripts.remove(number)
	return nil
}

// RemoveForeignTranscript removes the transcript file with the round number of header if it belongs to another block.
func (s *Store) RemoveForeignTranscript(header *chain.Header) error {
	s.packs.getFileMutex(header.Round).Lock()
	defer s.packs.getFileMutex(header.Round).Unlock()
	path := s.getTranscriptPath(header.Round)
	if transcript, err := readFile(s, path, decodeTranscriptFile); err == nil && checkTranscript(transcript, header) != nil {
		return os.Remove(path)
	}
	return nil
}

// Transcript returns the transcript of a round. The error is ErrPruned after retention, ErrNotFound
// if the store never held it or found it damaged, ErrDamaged after an I/O error, or one of those of Round.
func (s *Store) Transcript(number uint64) (*chain.Transcript, error) {
	round, err := s.Round(number)
	if err != nil {
		return nil, err
	}
	if number < s.FirstRetainedRound() {
		return nil, fmt.Errorf("transcript of round %d is older than %s: %w", number, s.options.TranscriptRetention, ErrPruned)
	}
	return s.readTranscript(&round.Header)
}

// HasTranscript reports whether the transcript of a round is stored and is not known to be unreadable. It does not read it.
func (s *Store) HasTranscript(number uint64) bool {
	_, err := os.Stat(s.getTranscriptPath(number))
	if err != nil {
		err = s.usePackEntry(s.getPackPath(number), number, func(archiveFile, archive.TranscriptDirectory, int) error { return nil })
	}
	return err == nil && !s.unreadableTranscripts.contains(number)
}

// TakeDamagedTranscripts returns the heights whose transcripts were found damaged since the last call.
func (s *Store) TakeDamagedTranscripts() (heights []uint64) {
	for _, run := range s.damagedTranscripts.list() {
		for index := run.First; index <= run.Last; index++ {
			s.damagedTranscripts.remove(index)
			heights = append(heights, 2*index)
		}
	}
	return heights
}

// FirstRetainedRound returns the lowest round number whose transcript is not pruned.
func (s *Store) FirstRetainedRound() uint64 {
	return s.findFirstRetainedRound(s.options.TranscriptRetention)
}

// readStoredTranscript returns the unchecked transcript of a round number, or ErrNotFound or ErrDamaged.
// It tries the pack last, because compaction writes that before it removes the file.
func (s *Store) readStoredTranscript(number uint64) (*chain.Transcript, error) {
	transcript, err := readFile(s, s.getTranscriptPath(number), decodeTranscriptFile)
	if isLost(err) {
		if packed, packErr := s.readPackedTranscript(number); packErr == nil || errors.Is(err, ErrNotFound) {
			return packed, packErr
		}
	}
	return transcript, err
}

// readTranscript returns the stored transcript of header. It renames a damaged file, which keeps its bytes and lets a gateway fetch
// the transcript again. An unreadable file keeps its name, because it may be intact.
func (s *Store) readTranscript(header *chain.Header) (*chain.Transcript, error) {
	path := s.getTranscriptPath(header.Round)
	transcript, err := s.readStoredTranscript(header.Round)
	if errors.Is(err, ErrNotFound) {
		if renamed := s.readRenamedTranscript(header); renamed != nil {
			return renamed, nil
		}
	}
	// An intact transcript can belong to a block that has lost, because it is stored before the decision.
	isIntact := err == nil
	if isIntact {
		err = checkTranscript(transcript, header)
	}
	if err == nil {
		s.unreadableTranscripts.remove(header.Round)
		return transcript, nil
	}
	if errors.Is(err, ErrDamaged) {
		if isIrrecoverable(err) {
			_ = os.Rename(path, path+damagedSuffix) // A packed transcript has no file.
		}
		if s.unreadableTranscripts.add(header.Round) && !isIntact {
			s.options.Logger.Warn("found a damaged or unreadable transcript", "round", header.Round, "error", err)
		}
		s.damagedTranscripts.add(header.Height / 2)
		s.damageFound.Notify()
	}
	if isIrrecoverable(err) {
		err = ErrNotFound
	}
	return nil, fmt.Errorf("transcript of round %d: %w", header.Round, err)
}

// checkTranscript detects the transcript of another block with the number of header, which a restart has dropped.
func checkTranscript(transcript *chain.Transcript, header *chain.Header) error {
	if transcript.Seal.Hash() != header.SealHash {
		return fmt.Errorf("%w: seal does not match seal_hash %s", ErrDamaged, header.SealHash)
	}
	isFromMember := func(reveal *chain.Reveal, member int) bool { return reveal.Member == member }
	if !slices.EqualFunc(transcript.Reveals, slices.Collect(header.Counted.All()), isFromMember) {
		return fmt.Errorf("%w: the reveals are not those of the counted members", ErrDamaged)
	}
	return nil
}

func (s *Store) getTranscriptPath(number uint64) string {
	return filepath.Join(s.directory, transcriptsDirectoryName, strconv.FormatUint(number-number%roundsPerBucket, 10),
		strconv.FormatUint(number, 10))
}

// selectRecentBuckets returns the names of the buckets in which a killed process may have left an unsynced rename: the last modified ones,
// and the one with the highest rounds, in case the clock has stepped back. Each completed write has synced its bucket.
func selectRecentBuckets(entries []fs.DirEntry) (names []string) {
	type bucket struct {
		name       string
		number     uint64
		modifiedNs int64
	}
	var buckets []bucket
	for _, entry := range entries {
		number, err := strconv.ParseUint(entry.Name(), 10, 64)
		if err != nil {
			continue
		}
		modifiedNs := int64(math.MaxInt64)
		if info, err := entry.Info(); err == nil {
			modifiedNs = info.ModTime().UnixNano()
		}
		buckets = append(buckets, bucket{entry.Name(), number, modifiedNs})
	}
	slices.SortFunc(buckets, func(a, b bucket) int { return cmp.Compare(b.number, a.number) })
	slices.SortStableFunc(buckets[min(1, len(buckets)):], func(a, b bucket) int { return cmp.Compare(b.modifiedNs, a.modifiedNs) })
	for _, recent := range buckets[:min(recentBucketCount, len(buckets))] {
		names = append(names, recent.name)
	}
	return names
}

// pruneTranscripts removes the transcripts before FirstRetainedRound. Each bucket, pack and file must be named after its lowest
// round.
func (s *Store) pruneTranscripts(ctx context.Context) error {
	firstRetained, root := s.FirstRetainedRound(), filepath.Join(s.directory, transcriptsDirectoryName)
	return filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		err = errors.Join(err, ctx.Err())
		if err != nil || path == root {
			return err
		}
		name, isPack := strings.CutSuffix(strings.TrimSuffix(entry.Name(), damagedSuffix), packSuffix)
		number, parseErr := strconv.ParseUint(name, 10, 64)
		if isPack {
			number += s.options.packSize - 1
		}
		isExpired := parseErr == nil && number < firstRetained
		switch {
		case isExpired && !entry.IsDir():
			return os.Remove(path)
		case isExpired && number+roundsPerBucket <= firstRetained:
			if err := os.RemoveAll(path); err != nil {
				return err
			}
			return fs.SkipDir
		case !isExpired && entry.IsDir():
			return fs.SkipDir
		}
		return nil
	})
}
