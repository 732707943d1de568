package store

import (
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/pico-markets/oracle/chain"
)

const manifestCopyCount = 2

// manifest is the metadata that the round files do not show. A value that has been stored is immutable.
type manifest struct {
	// Sequence grows with each change, and identifies the newer of two copies.
	Sequence uint64 `json:"sequence"`
	// Gaps are written before the round that follows one, and shrink after their rounds are durable.
	Gaps []gap `json:"gaps,omitempty"`
	// The first SyncedLeafCount leaves of the history tree are durable, except those of the rounds in MissingLeaves.
	SyncedLeafCount uint64       `json:"synced_leaf_count"`
	MissingLeaves   []indexRange `json:"missing_leaves,omitempty"`
	// EarlyArrival is that of the newest round that was dated in the future.
	EarlyArrival *arrival `json:"early_arrival,omitempty"`
	// Certificates replace, by header hash, those in the records of restarts' bases. A torn rewrite of a record would lose it.
	Certificates map[chain.Hash]chain.Certificate `json:"certificates,omitempty"`
	// UncertifiedHeights are sorted. Each is listed before its round is written, and until that round has its own certificate.
	UncertifiedHeights []uint64 `json:"uncertified_heights,omitempty"`
	// ScrubCursor is the index at which an interrupted scrub resumes, or 0.
	ScrubCursor uint64 `json:"scrub_cursor,omitempty"`
	// Format1Starts are the sorted indexes of the format 1 records that know no earlier price.
	Format1Starts []uint64 `json:"format_1_starts,omitempty"`
}

type manifestFile struct {
	// writeMutex serializes the writers of current.
	writeMutex sync.Mutex
	current    atomic.Pointer[manifest]
}

func (s *Store) getManifest() *manifest { return s.manifest.current.Load() }

func (s *Store) getManifestPath(copyIndex int) string {
	return filepath.Join(s.directory, fmt.Sprintf("manifest.%d", copyIndex))
}

// loadManifest selects the newest intact copy. Without one, it takes the rounds before the first file for a gap.
func (s *Store) loadManifest() error {
	var newest *manifest
	isDamaged := false
	for copyIndex := range manifestCopyCount {
		stored, err := readFile(s, s.getManifestPath(copyIndex), decodeJSON[manifest])
		switch {
		case errors.Is(err, ErrDamaged):
			isDamaged = true
			s.options.Logger.Warn("skipped a damaged file", "file", s.getManifestPath(copyIndex), "error", err)
		case errors.Is(err, ErrNotFound):
		case err != nil:
			return fmt.Errorf("%s: %w", s.getManifestPath(copyIndex), err)
		case newest == nil || stored.Sequence > newest.Sequence:
			newest = stored
		}
	}
	var err error
	if newest == nil {
		if newest, err = s.convertMarkerFiles(); isDamaged {
			newest = s.rebuildManifest(newest.Format1Starts)
		}
	}
	s.manifest.current.Store(newest)
	return err
}

// rebuildManifest replaces a damaged manifest. markedStarts are the checkpoints of an earlier release. Their gaps may be filled
// by now, but their records still know no earlier price.
func (s *Store) rebuildManifest(markedStarts []uint64) *manifest {
	rebuilt := &manifest{Format1Starts: markedStarts}
	if leading, isFound := s.findGapBefore(1, s.segments.getFirstIndex()); isFound {
		rebuilt.Gaps = []gap{leading}
		rebuilt.Format1Starts = slices.Compact(slices.Sorted(slices.Values(append(markedStarts, leading.Last+1))))
	}
	return rebuilt
}

// updateManifest returns once the effect of change is durable in all copies. change must replace the slices that it edits.
func (s *Store) updateManifest(change func(*manifest)) error {
	s.manifest.writeMutex.Lock()
	defer s.manifest.writeMutex.Unlock()
	changed := *s.getManifest()
	if change(&changed); reflect.DeepEqual(&changed, s.getManifest()) {
		return nil
	}
	changed.Sequence++
	if err := s.writeManifestCopies(&changed); err != nil {
		return err
	}
	s.manifest.current.Store(&changed)
	return nil
}

// repairManifest rewrites the copies that are missing, damaged or old.
func (s *Store) repairManifest() error {
	s.manifest.writeMutex.Lock()
	defer s.manifest.writeMutex.Unlock()
	return s.writeManifestCopies(s.getManifest())
}

// writeManifestCopies replaces, one after the other, the copies that differ from expected. It requires manifest.writeMutex.
func (s *Store) writeManifestCopies(expected *manifest) error {
	payload, err := json.Marshal(expected)
	for copyIndex := 0; copyIndex < manifestCopyCount && err == nil; copyIndex++ {
		stored, readErr := readFile(s, s.getManifestPath(copyIndex), decodeJSON[json.RawMessage])
		if readErr != nil || string(*stored) != string(payload) {
			err = s.files.writeSyncedFile(s.getManifestPath(copyIndex), payload)
		}
	}
	if err != nil {
		return fmt.Errorf("write the manifest: %w", err)
	}
	return nil
}
