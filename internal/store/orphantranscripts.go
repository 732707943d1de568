package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/pico-markets/oracle/chain"
)

const transcriptSuffix = ".transcript"

// linkFile gives the file at source the further name target, unless source is missing or target exists. The caller syncs the directory.
// It reads nothing and takes no space, unless the file system has no hard link between the two paths.
func (s *Store) linkFile(source, target string) error {
	if err := os.Link(source, target); err == nil || errors.Is(err, fs.ErrExist) {
		return nil
	}
	original, err := os.Open(source)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	defer original.Close()
	temporaryPath, err := s.files.prepareFile(func(file *os.File) error {
		_, err := io.Copy(file, original)
		return err
	})
	if err != nil {
		return err
	}
	return s.files.commitFile(temporaryPath, target)
}

// getOrphanPackPrefix returns the start of the paths of the linked packs that can hold the transcript of number.
func (s *Store) getOrphanPackPrefix(number uint64) string {
	return filepath.Join(s.directory, orphansDirectoryName, fmt.Sprintf("%012d.", s.getPackStart(number)))
}

// linkTranscript exempts the stored transcript of an orphan from retention and replacement. All orphans of a pack share one link.
// It takes the pack last, because compaction writes that before it removes the file.
func (s *Store) linkTranscript(id orphanID) error {
	if err := s.linkFile(s.getTranscriptPath(id.round), s.getOrphanPath(id)+transcriptSuffix); err != nil {
		return err
	}
	info, err := os.Stat(s.getPackPath(id.round))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	version := fmt.Sprintf("%d.%d", info.Size(), info.ModTime().UnixNano())
	return s.linkFile(s.getPackPath(id.round), s.getOrphanPackPrefix(id.round)+version+packSuffix)
}

// readOrphanTranscript returns nil if the store never held the transcript of header, or ErrDamaged.
func (s *Store) readOrphanTranscript(header *chain.Header) (_ *chain.Transcript, failure error) {
	isMatch := func(transcript *chain.Transcript, err error) bool {
		if !errors.Is(err, ErrNotFound) {
			failure = cmp.Or(failure, err)
		}
		return err == nil && checkTranscript(transcript, header) == nil
	}
	path := s.getOrphanPath(orphanID{header.Round, header.Hash()})
	if transcript, err := readFile(s, path+transcriptSuffix, decodeTranscriptFile); isMatch(transcript, err) {
		return transcript, nil
	}

	entries, err := os.ReadDir(filepath.Dir(path))
	for _, entry := range entries {
		packPath := filepath.Join(filepath.Dir(path), entry.Name())
		if !strings.HasPrefix(packPath, s.getOrphanPackPrefix(header.Round)) {
			continue
		}
		if transcript, err := s.readTranscriptFromPack(packPath, header.Round); isMatch(transcript, err) {
			return transcript, nil
		}
	}
	return nil, cmp.Or(failure, err)
}
