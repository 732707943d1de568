package store

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
)

const linkRecordName = "linked-history"

// linkRecord says that a pass has found no round of expired keys from FirstHeight on that its child contradicts.
// Appends and repairs keep that true, but the repairs of release 0fe89c5 did not.
type linkRecord struct {
	FirstHeight uint64 `json:"first_height"`
}

func (s *Store) getLinkRecordPath() string { return filepath.Join(s.directory, linkRecordName) }

func (s *Store) hasLinkRecord() bool {
	stored, err := readFile(s, s.getLinkRecordPath(), decodeJSON[linkRecord])
	return err == nil && stored.FirstHeight <= s.FirstHeight()
}

// checkUnrecordedLinks reads all rounds before any is served, unless a pass has covered them or no keys have retired.
func (s *Store) checkUnrecordedLinks() {
	if s.LatestHeight() == 0 || s.LatestHeader().CommitteeHash == s.options.Genesis.Committee.Hash() || s.hasLinkRecord() {
		return
	}
	s.options.Logger.Info("checking the hash links of the stored rounds", "round_count", (s.LatestHeight()-s.FirstHeight())/2+1)
	if err := s.FindDamage(context.Background()); err != nil {
		s.options.Logger.Warn("cannot check the hash links of the stored rounds", "error", err)
	}
}

// saveLinkRecord follows a complete pass over a store that was not empty. A failure only repeats that pass at the next start.
func (s *Store) saveLinkRecord() {
	s.repairMutex.Lock()
	defer s.repairMutex.Unlock()
	if 2*s.segments.lastUnlinkedIndex.Load() >= s.FirstHeight() || s.hasLinkRecord() {
		return
	}
	payload, err := json.Marshal(linkRecord{s.FirstHeight()})
	if err == nil {
		err = s.files.writeSyncedFile(s.getLinkRecordPath(), payload)
	}
	if err != nil {
		s.options.Logger.Warn("cannot write the record of the hash links", "error", err)
	}
}

// removeLinkRecord requires repairMutex. The next start then finds the unlinked rounds before it serves them.
func (s *Store) removeLinkRecord() {
	err := os.RemoveAll(s.getLinkRecordPath())
	if err == nil {
		err = s.files.syncDirectory(s.directory)
	}
	if err != nil {
		s.options.Logger.Warn("cannot remove the record of the hash links", "error", err)
	}
}
