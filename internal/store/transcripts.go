package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/pico-markets/oracle/chain"
)

const (
	// roundsPerBucket bounds the entries of one transcript directory.
	roundsPerBucket = 4096
	pruneInterval   = 10 * time.Minute
	damagedSuffix   = ".damaged"
)

// transcriptBuffers save an allocation of 2 MB per round at 4,000 pairs.
var transcriptBuffers = sync.Pool{New: func() any { return new([]byte) }}

// PutTranscript stores the verified transcript of any round, before or after its Append, and
// returns once it is durable. One that is past retention is ignored.
func (s *Store) PutTranscript(transcript *chain.Transcript) error {
	number := transcript.Seal.Round
	if number < s.FirstRetainedRound() {
		return nil
	}

	payload := transcriptBuffers.Get().(*[]byte)
	defer transcriptBuffers.Put(payload)
	*payload = transcript.AppendEncoding((*payload)[:0])
	if err := s.files.writeSyncedFile(s.getTranscriptPath(number), *payload); err != nil {
		return fmt.Errorf("store the transcript of round %d: %w", number, err)
	}
	s.unreadableTranscripts.remove(number)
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

// HasTranscript reports whether a transcript file exists for a round and is not known to be unreadable. It does not read it.
func (s *Store) HasTranscript(number uint64) bool {
	_, err := os.Stat(s.getTranscriptPath(number))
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
	if s.options.TranscriptRetention == 0 {
		return 0
	}
	latest := s.LatestHeader().Round
	return latest - min(latest, uint64(s.options.TranscriptRetention/s.options.Genesis.Period()))
}

// readTranscript renames a damaged file, which keeps its bytes and lets a gateway fetch it again.
// An unreadable file keeps its name, because it may be intact.
func (s *Store) readTranscript(header *chain.Header) (*chain.Transcript, error) {
	path := s.getTranscriptPath(header.Round)
	transcript, err := readFile(s, path, chain.DecodeTranscript)
	if errors.Is(err, ErrNotFound) {
		// Release 4f00945 also renamed intact files, after an I/O error.
		renamed, readErr := readFile(s, path+damagedSuffix, chain.DecodeTranscript)
		if readErr == nil && checkTranscript(renamed, header) == nil {
			return renamed, nil
		}
	}
	if err == nil {
		err = checkTranscript(transcript, header)
	}
	if errors.Is(err, ErrDamaged) {
		defer s.damageFound.Notify()
		defer s.damagedTranscripts.add(header.Height / 2)
	}
	switch {
	case err == nil:
		s.unreadableTranscripts.remove(header.Round)
	case errors.Is(err, syscall.EIO):
		if s.unreadableTranscripts.add(header.Round) {
			s.options.Logger.Warn("cannot read a transcript", "round", header.Round, "error", err)
		}
	case errors.Is(err, ErrDamaged):
		s.options.Logger.Warn("found a damaged transcript", "round", header.Round, "error",
			errors.Join(err, os.Rename(path, path+damagedSuffix)))
		err = ErrNotFound
	}
	if err != nil {
		return nil, fmt.Errorf("transcript of round %d: %w", header.Round, err)
	}
	return transcript, nil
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

// pruneTranscripts relies on buckets and files being named after their lowest round.
func (s *Store) pruneTranscripts(ctx context.Context) error {
	firstRetained, root := s.FirstRetainedRound(), filepath.Join(s.directory, transcriptsDirectoryName)
	return filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		err = errors.Join(err, ctx.Err())
		if err != nil || path == root {
			return err
		}
		number, parseErr := strconv.ParseUint(strings.TrimSuffix(entry.Name(), damagedSuffix), 10, 64)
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
