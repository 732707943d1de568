package store

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/store/disk"
)

// markerListName is a second copy of the markers' names. Without a marker, a start at a checkpoint looks like the loss of a round file.
const markerListName = "checkpoint-markers"

// checkpoint is the first round of a store that does not start at genesis, or else zero.
// It is stored as the name of an empty file, its marker.
type checkpoint struct {
	index, round uint64
	hash         chain.Hash
}

func newCheckpoint(header *chain.Header) checkpoint {
	return checkpoint{header.Height / 2, header.Round, header.Hash()}
}

func (c checkpoint) firstIndex() uint64 { return max(c.index, 1) }

func (c checkpoint) getName() string {
	return fmt.Sprintf("checkpoint-%d-%d-%s", c.index, c.round, c.hash)
}

// StartAt makes a trusted round the first one of an empty store. Earlier rounds are ErrPruned.
// The caller has stored its ListCommitteeHashes.
func (s *Store) StartAt(round *chain.Round) error {
	s.appendMutex.Lock()
	defer s.appendMutex.Unlock()
	header, current := &round.Header, s.tip.Load()
	if current.record != nil || header.NetworkID != current.header.NetworkID || header.Height == 0 || header.Height%2 != 0 {
		return fmt.Errorf("checkpoint at height %d of network %s %w, which has height %d of network %s",
			header.Height, header.NetworkID, ErrConflict, current.header.Height, current.header.NetworkID)
	}
	start := newCheckpoint(header)
	if err := s.writeCheckpoints([]checkpoint{start}); err != nil {
		return err
	}
	return s.extendTip(nil, []*chain.Round{round}, start)
}

// FirstHeight returns the height of the oldest round that the store can hold: 2, or that of its checkpoint.
func (s *Store) FirstHeight() uint64 { return 2 * s.tip.Load().checkpoint.firstIndex() }

// FirstRound returns the lowest round number that the store can hold: 1, or that of its checkpoint.
func (s *Store) FirstRound() uint64 { return max(s.tip.Load().checkpoint.round, 1) }

// loadCheckpoints returns the start of a store that is not empty, and the checkpoints that follow it.
// A marker never hides earlier rounds, such as those of a backup that was copied back.
func (s *Store) loadCheckpoints(newest *record) (start checkpoint, later []checkpoint, err error) {
	checkpoints, err := s.listMarkers()
	if err != nil {
		return start, nil, err
	}
	var listed []checkpoint
	if names, err := readFile(s, filepath.Join(s.directory, markerListName), decodeJSON[[]string]); err == nil {
		listed = parseMarkerNames(*names)
	} else if !isLost(err) {
		return start, nil, err
	}
	if !slices.Equal(checkpoints, listed) {
		if len(checkpoints) == 0 {
			checkpoints = listed
		}
		if err := s.writeCheckpoints(checkpoints); err != nil {
			s.options.Logger.Warn("cannot write the second copy of the checkpoint marker", "error", err)
		}
	}
	if len(checkpoints) == 0 {
		return start, nil, nil
	}
	if first := checkpoints[0]; newest.index() >= first.index && !s.segments.hasRecordBefore(first.index) {
		return first, checkpoints[1:], nil
	}

	s.options.Logger.Info("the round files start before the checkpoint marker", "marker", checkpoints[0].getName())
	if s.segments.getFirstIndex() == 1 {
		return start, checkpoints, nil
	}
	for index := s.segments.getFirstIndex(); index < newest.index(); index++ {
		if oldest, err := s.segments.readRecord(index); err == nil {
			return newCheckpoint(&oldest.round.Header), checkpoints, nil
		}
	}
	return newCheckpoint(&newest.round.Header), checkpoints, nil
}

// hasRecordBefore samples each file at doubling offsets for a record below endIndex that is intact, or unreadable.
func (s *segmentSet) hasRecordBefore(endIndex uint64) bool {
	for _, source := range *s.sorted.Load() {
		for offset := uint64(0); source.firstIndex+offset < min(endIndex, chain.MaxRound); offset = max(1, 2*offset) {
			if _, err := s.readRecord(source.firstIndex + offset); err == nil || errors.Is(err, syscall.EIO) {
				return true
			}
		}
	}
	return false
}

func (s *Store) listMarkers() ([]checkpoint, error) {
	entries, err := os.ReadDir(s.segments.directory)
	var names []string
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return parseMarkerNames(names), err
}

// parseMarkerNames ignores other names, and sorts by index.
func parseMarkerNames(names []string) (checkpoints []checkpoint) {
	for _, name := range names {
		var parsed checkpoint
		var hashText []byte
		_, err := fmt.Sscanf(name, "checkpoint-%d-%d-%s", &parsed.index, &parsed.round, &hashText)
		if err == nil && parsed.hash.UnmarshalText(hashText) == nil {
			checkpoints = append(checkpoints, parsed)
		}
	}
	slices.SortStableFunc(checkpoints, func(a, b checkpoint) int { return cmp.Compare(a.index, b.index) })
	return checkpoints
}

// writeCheckpoints durably writes the markers and their list.
func (s *Store) writeCheckpoints(checkpoints []checkpoint) error {
	var names []string
	for _, start := range checkpoints {
		names = append(names, start.getName())
		if err := os.WriteFile(filepath.Join(s.segments.directory, start.getName()), nil, disk.FileMode); err != nil {
			return err
		}
	}
	payload, err := json.Marshal(names)
	if err != nil {
		return err
	}
	return errors.Join(disk.SyncPath(s.segments.directory), s.files.writeSyncedFile(filepath.Join(s.directory, markerListName), payload))
}

// removeCheckpoints lets a store without any intact round start anywhere.
func (s *Store) removeCheckpoints() error {
	checkpoints, err := s.listMarkers()
	for _, start := range checkpoints {
		err = errors.Join(err, os.Remove(filepath.Join(s.segments.directory, start.getName())))
	}
	return errors.Join(err, os.RemoveAll(filepath.Join(s.directory, markerListName)),
		disk.SyncPath(s.segments.directory), disk.SyncPath(s.directory))
}
