package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/store/archive"
)

const (
	packSuffix = ".pack"
	// defaultPackSize round numbers share a pack, which is a file of compressed transcripts. It divides roundsPerBucket.
	defaultPackSize = 256
	// A pack is written once packSize/packLagDivisor later rounds are due, because transcripts can follow their rounds.
	packLagDivisor = 4

	cachedPackCount = 16
	// cachedTranscriptCount makes sequential reads decode each frame once, and takes 28 MB at 120 members and 4,000 pairs.
	cachedTranscriptCount = 2 * archive.TranscriptGroupSize
)

// packSet holds the state of the packs. The file of a single transcript takes precedence over its pack.
type packSet struct {
	directories partCache[archive.TranscriptDirectory]
	transcripts partCache[*chain.Transcript]
	// firstUnpackedRound is a lower bound of the numbers that have their own file, or whose pack needs a rewrite.
	firstUnpackedRound atomic.Uint64
	// stale holds the first round number, plus 1, of each pack with a damaged copy of its directory.
	stale rangeSet
	// fileMutexes keep the removal of a packed file from racing with its replacement. Each is shared by few round numbers,
	// so that a removal does not delay the newest transcript.
	fileMutexes [1024]sync.Mutex
}

func (p *packSet) getFileMutex(number uint64) *sync.Mutex {
	return &p.fileMutexes[number%uint64(len(p.fileMutexes))]
}

// markUnpacked makes the next pass examine the pack of number.
func (p *packSet) markUnpacked(number uint64) {
	for old := p.firstUnpackedRound.Load(); number < old && !p.firstUnpackedRound.CompareAndSwap(old, number); {
		old = p.firstUnpackedRound.Load()
	}
}

func (s *Store) getPackStart(number uint64) uint64 { return number - number%s.options.packSize }

func (s *Store) getPackPath(number uint64) string {
	return s.getTranscriptPath(s.getPackStart(number)) + packSuffix
}

// usePackEntry calls use with the position of a round number in the pack at path, or returns ErrNotFound.
func (s *Store) usePackEntry(path string, number uint64, use func(archiveFile, archive.TranscriptDirectory, int) error) error {
	err := useArchiveFile(path, s.options.readAt, func(file archiveFile) error {
		directory, err := s.packs.directories.getPart(file, 0, file.ReadTranscriptDirectory)
		if position, isFound := directory.FindRound(number); err == nil && isFound {
			return use(file, directory, position)
		}
		return cmp.Or(err, ErrNotFound)
	})
	if errors.Is(err, fs.ErrNotExist) {
		return ErrNotFound
	}
	return err
}

// readPackedTranscript returns ErrNotFound or ErrDamaged if the pack of number cannot supply it.
func (s *Store) readPackedTranscript(number uint64) (*chain.Transcript, error) {
	return s.readTranscriptFromPack(s.getPackPath(number), number)
}

func (s *Store) readTranscriptFromPack(path string, number uint64) (transcript *chain.Transcript, _ error) {
	err := s.usePackEntry(path, number, func(file archiveFile, directory archive.TranscriptDirectory, position int) (err error) {
		transcript, err = s.decodePackEntry(file, directory, position)
		return err
	})
	return transcript, err
}

func (s *Store) decodePackEntry(file archiveFile, directory archive.TranscriptDirectory, position int) (*chain.Transcript, error) {
	return s.packs.transcripts.getPart(file, uint64(position), func() (previous *chain.Transcript, err error) {
		if position%archive.TranscriptGroupSize != 0 {
			if previous, err = s.decodePackEntry(file, directory, position-1); err != nil {
				return nil, err
			}
		}
		return file.ReadTranscript(directory[position], previous)
	})
}

// packTranscripts moves the files of old transcripts into packs.
func (s *Store) packTranscripts(pacer *compactionPacer) (failures error) {
	latest := s.LatestHeader().Round
	endRound := s.getPackStart(latest - min(latest, s.options.packSize/packLagDivisor))
	firstRound := s.getPackStart(max(s.packs.firstUnpackedRound.Swap(math.MaxUint64), s.FirstRetainedRound()))
	s.packs.markUnpacked(max(firstRound, endRound))
	buckets, err := listNumbers(filepath.Join(s.directory, transcriptsDirectoryName))
	for _, bucket := range buckets {
		if bucket+roundsPerBucket <= firstRound || bucket >= endRound {
			continue
		}
		numbers, listErr := listNumbers(filepath.Dir(s.getTranscriptPath(bucket)))
		err = cmp.Or(err, listErr)
		for start := max(bucket, firstRound); start < min(bucket+roundsPerBucket, endRound); start += s.options.packSize {
			from, _ := slices.BinarySearch(numbers, start)
			to, _ := slices.BinarySearch(numbers, start+s.options.packSize)
			if from == to && !s.packs.stale.contains(start+1) {
				continue
			}
			if err := cmp.Or(pacer.pause(), s.writePack(pacer, start, numbers[from:to])); err != nil {
				s.packs.markUnpacked(start)
				failures = cmp.Or(failures, fmt.Errorf("compress the transcripts from round %d: %w", start, err))
			}
			if pacer.ctx.Err() != nil {
				return failures
			}
		}
	}
	if err != nil {
		s.packs.markUnpacked(firstRound)
	}
	return errors.Join(failures, err)
}

// listNumbers returns the sorted names in directory that are numbers. A missing directory is empty.
func listNumbers(directory string) (numbers []uint64, _ error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if number, err := strconv.ParseUint(entry.Name(), 10, 64); err == nil {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return numbers, err
}

// writePack durably replaces the pack that begins at start with its intact transcripts and those in the files of numbers,
// and then removes these files. It fails at an I/O error, because the hidden transcript may be intact.
func (s *Store) writePack(pacer *compactionPacer, start uint64, numbers []uint64) error {
	packedFiles := map[uint64]fileVersion{}
	temporaryPath, err := s.prepareArchiveFile(func(target io.WriterAt) error {
		writer := archive.NewTranscriptWriter(target)
		for number := start; number < start+s.options.packSize; number++ {
			version, err := s.addToPack(writer, number, slices.Contains(numbers, number))
			if err = cmp.Or(err, pacer.pause()); err != nil {
				return err
			}
			if version != (fileVersion{}) {
				packedFiles[number] = version
			}
		}
		return writer.Finish()
	})
	if err == nil {
		err = s.files.commitFile(temporaryPath, s.getPackPath(start))
	}
	if err != nil {
		return err
	}
	s.packs.stale.remove(start + 1)
	for number, version := range packedFiles {
		err = cmp.Or(err, s.removePackedFile(number, version))
	}
	return err
}

// addToPack adds the transcript of number if there is an intact one. It returns the version of its own file if it has added that.
func (s *Store) addToPack(writer *archive.TranscriptWriter, number uint64, hasFile bool) (fileVersion, error) {
	if hasFile {
		path := s.getTranscriptPath(number)
		info, statErr := os.Stat(path)
		transcript, err := readFile(s, path, decodeTranscriptFile)
		if err == nil && statErr == nil && transcript.Seal.Round == number {
			if err = writer.AddTranscript(transcript); err == nil {
				return getFileVersion(info), nil
			}
		}
		// A file that cannot be packed stays in place.
		if err != nil && !isLost(err) && !errors.Is(err, archive.ErrUnsupported) {
			return fileVersion{}, err
		}
	}
	transcript, err := s.readPackedTranscript(number)
	if err != nil {
		return fileVersion{}, ignoreIrrecoverable(err)
	}
	return fileVersion{}, writer.AddTranscript(transcript)
}

func (s *Store) removePackedFile(number uint64, packed fileVersion) error {
	s.packs.getFileMutex(number).Lock()
	defer s.packs.getFileMutex(number).Unlock()
	if info, err := os.Stat(s.getTranscriptPath(number)); err == nil && getFileVersion(info) == packed {
		return os.Remove(s.getTranscriptPath(number))
	}
	return nil
}

// checkPackedTranscript verifies the checksum of a packed transcript, and returns the bytes that it has read.
// If that is damaged, it also returns the round numbers that depend on it.
func (s *Store) checkPackedTranscript(number uint64) (byteCount int64, lostNumbers []uint64) {
	lostNumbers = []uint64{number}
	path := s.getPackPath(number)
	err := s.usePackEntry(path, number, func(file archiveFile, directory archive.TranscriptDirectory, position int) (err error) {
		if position == 0 && file.CheckDirectoryCopies() != nil {
			s.packs.stale.add(s.getPackStart(number) + 1)
			s.packs.markUnpacked(number)
		}
		for later := position + 1; later < len(directory) && later%archive.TranscriptGroupSize != 0; later++ {
			lostNumbers = append(lostNumbers, directory[later].Round)
		}
		byteCount, err = file.CheckTranscript(directory[position])
		return err
	})
	if !errors.Is(err, ErrDamaged) {
		return byteCount, nil
	}
	s.packs.transcripts.Purge()
	return byteCount, lostNumbers
}
