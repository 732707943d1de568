package store

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"sort"
	"strings"
	"time"
)

const (
	// treeBytesPerRound is the size of a leaf and an inner hash. No retention removes them.
	treeBytesPerRound = 72
	// MaxForecast is the result of EstimateTimeUntilFull for a disk that lasts at least that long.
	MaxForecast = 100 * 365 * 24 * time.Hour
)

// Usage describes the files of the rounds and the transcripts in a data directory.
type Usage struct {
	RoundBytes, TranscriptBytes int64
	// BytesPerRound and BytesPerTranscript come from the newest compressed file. Without one, they are the uncompressed sizes.
	BytesPerRound, BytesPerTranscript int64
	// HasCompressedFile is false in a new store, whose growth those sizes overstate several times.
	HasCompressedFile bool
}

// ReadUsage takes no lock and changes no file, so a node may be running. A missing directory is empty.
func ReadUsage(dataDirectory string) (usage Usage, _ error) {
	var rounds, transcripts sizeSamples
	roundsErr := visitFiles(filepath.Join(dataDirectory, roundsDirectoryName), func(path string, size int64) {
		usage.RoundBytes += size
		var firstIndex, recordSize int64
		if _, err := fmt.Sscanf(filepath.Base(path), "%d-%d", &firstIndex, &recordSize); err == nil {
			rounds.addFile(path, firstIndex, recordSize, strings.HasSuffix(path, archiveSuffix))
		}
	})
	transcriptsErr := visitFiles(filepath.Join(dataDirectory, transcriptsDirectoryName), func(path string, size int64) {
		usage.TranscriptBytes += size
		var number int64
		if _, err := fmt.Sscanf(filepath.Base(path), "%d", &number); err == nil {
			transcripts.addFile(path, number, size, strings.HasSuffix(path, packSuffix))
		}
	})
	usage.BytesPerRound = rounds.computeItemSize(func(file archiveFile) (count int64) {
		if directory, err := file.ReadRoundDirectory(); err == nil {
			count = int64(directory.LastIndex() - directory.Blocks[0].FirstIndex + 1)
		}
		return count
	})
	usage.BytesPerTranscript = transcripts.computeItemSize(func(file archiveFile) int64 {
		directory, _ := file.ReadTranscriptDirectory() // A damaged file is no sample.
		return int64(len(directory))
	})
	usage.HasCompressedFile = rounds.compressedPath != "" || transcripts.compressedPath != ""
	return usage, errors.Join(roundsErr, transcriptsErr)
}

// visitFiles calls visit for each file below root. It skips the files that are removed during the walk.
func visitFiles(root string, visit func(path string, size int64)) error {
	return filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			var info fs.FileInfo
			if info, err = entry.Info(); err == nil {
				visit(path, info.Size())
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

// sizeSamples holds the newest compressed and uncompressed file of one kind.
type sizeSamples struct {
	compressedPath                string
	compressedNumber, plainNumber int64
	plainItemSize                 int64
}

func (s *sizeSamples) addFile(path string, number, plainItemSize int64, isCompressed bool) {
	if isCompressed && number >= s.compressedNumber {
		s.compressedPath, s.compressedNumber = path, number
	} else if !isCompressed && number >= s.plainNumber {
		s.plainItemSize, s.plainNumber = plainItemSize, number
	}
}

func (s *sizeSamples) computeItemSize(countItems func(archiveFile) int64) int64 {
	itemSize := s.plainItemSize
	// Without a readable compressed file, the uncompressed size remains.
	_ = useArchiveFile(s.compressedPath, (*os.File).ReadAt, func(file archiveFile) error {
		if count := countItems(file); count > 0 {
			itemSize = file.Size / count
		}
		return nil
	})
	return itemSize
}

// EstimateTimeUntilFull returns when the data will have grown by freeBytes if no round is skipped, or MaxForecast.
// It uses the Genesis and the retentions of options.
func (u Usage) EstimateTimeUntilFull(freeBytes uint64, options Options) time.Duration {
	computeGrowth := func(elapsed, retention time.Duration, bytesPerRound, storedBytes int64) float64 {
		bytesPerNs, limit := float64(bytesPerRound)/float64(options.Genesis.Period()), math.Inf(1)
		if retention > 0 {
			limit = max(0, bytesPerNs*float64(retention)-float64(storedBytes))
		}
		return min(bytesPerNs*float64(elapsed), limit)
	}
	return time.Minute * time.Duration(sort.Search(int(MaxForecast/time.Minute), func(minutes int) bool {
		elapsed := time.Duration(minutes) * time.Minute
		return computeGrowth(elapsed, 0, treeBytesPerRound, 0)+
			computeGrowth(elapsed, options.RoundRetention, u.BytesPerRound+int64(proofSlotBytes), u.RoundBytes)+
			computeGrowth(elapsed, options.getTranscriptRetention(), u.BytesPerTranscript, u.TranscriptBytes) >= float64(freeBytes)
	}))
}
