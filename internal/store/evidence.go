package store

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/pico-markets/oracle/chain"
)

const (
	// maxEvidencePerMember applies per committee. It keeps one equivocator from displacing the proofs against others.
	maxEvidencePerMember = 8
	maxEvidenceCount     = 4096
	// evidenceCopySuffix names the second file of a proof. Validators exchange no evidence, so no peer could replace a damaged one.
	evidenceCopySuffix = ".copy"
)

type evidenceSet struct {
	// writeMutex serializes the writers of sorted, which is copied on write.
	writeMutex sync.Mutex
	sorted     atomic.Pointer[[]*chain.Evidence]
	// areCopiesChecked is false until repairEvidence has covered all of sorted.
	areCopiesChecked atomic.Bool
}

// Evidence returns all stored evidence, by increasing height and member.
func (s *Store) Evidence() []*chain.Evidence { return *s.evidence.sorted.Load() }

// NeedsEvidence reports whether PutEvidence would store evidence. The store keeps one proof per member,
// incarnation, height and kind (commits or votes), the first 8 per member and committee, and the newest 4096 in all.
func (s *Store) NeedsEvidence(evidence *chain.Evidence) bool {
	sorted, memberCount := s.Evidence(), 0
	for _, stored := range sorted {
		if stored.Member == evidence.Member && stored.CommitteeHash == evidence.CommitteeHash {
			if compareEvidence(stored, evidence) == 0 {
				return false
			}
			memberCount++
		}
	}
	return memberCount < maxEvidencePerMember && (len(sorted) < maxEvidenceCount || compareEvidence(sorted[0], evidence) < 0)
}

// PutEvidence durably stores verified evidence if NeedsEvidence.
func (s *Store) PutEvidence(evidence *chain.Evidence) error {
	s.evidence.writeMutex.Lock()
	defer s.evidence.writeMutex.Unlock()
	if !s.NeedsEvidence(evidence) {
		return nil
	}
	err := s.writeEvidenceFile(evidence, "")
	if err != nil {
		return fmt.Errorf("store evidence against member %d: %w", evidence.Member, err)
	}
	index, _ := slices.BinarySearchFunc(s.Evidence(), evidence, compareEvidence)
	sorted := slices.Insert(slices.Clone(s.Evidence()), index, evidence)
	if len(sorted) > maxEvidenceCount {
		oldestPath := s.getEvidencePath(sorted[0])
		err, sorted = errors.Join(os.RemoveAll(oldestPath), os.RemoveAll(oldestPath+evidenceCopySuffix)), sorted[1:]
	}
	s.evidence.sorted.Store(&sorted)
	s.evidence.areCopiesChecked.Store(false)
	return err
}

// writeEvidenceFile writes the file of evidence with suffix. It requires evidence.writeMutex.
func (s *Store) writeEvidenceFile(evidence *chain.Evidence, suffix string) error {
	payload, err := json.Marshal(evidence)
	if err != nil {
		return err
	}
	return s.files.writeSyncedFile(s.getEvidencePath(evidence)+suffix, payload)
}

// repairEvidence writes the missing and damaged files of all proofs from memory, after a start and after each new proof.
func (s *Store) repairEvidence(ctx context.Context) error {
	if s.evidence.areCopiesChecked.Swap(true) {
		return nil
	}
	for _, evidence := range s.Evidence() {
		if err := cmp.Or(ctx.Err(), s.repairProof(evidence)); err != nil {
			s.evidence.areCopiesChecked.Store(false)
			return err
		}
	}
	return nil
}

// repairProof does nothing if a newer proof has displaced evidence.
func (s *Store) repairProof(evidence *chain.Evidence) error {
	s.evidence.writeMutex.Lock()
	defer s.evidence.writeMutex.Unlock()
	if _, isKept := slices.BinarySearchFunc(s.Evidence(), evidence, compareEvidence); !isKept {
		return nil
	}
	for _, suffix := range []string{"", evidenceCopySuffix} {
		if _, err := readFile(s, s.getEvidencePath(evidence)+suffix, decodeJSON[chain.Evidence]); err == nil {
			continue
		}
		if err := s.writeEvidenceFile(evidence, suffix); err != nil {
			return err
		}
	}
	return nil
}

// loadEvidence adds the readable files to the evidence in memory.
func (s *Store) loadEvidence() error {
	s.evidence.writeMutex.Lock()
	defer s.evidence.writeMutex.Unlock()
	sorted, err := readDirectory[chain.Evidence](s, evidenceDirectoryName)
	if known := s.evidence.sorted.Load(); known != nil {
		sorted = append(sorted, *known...)
	}
	slices.SortFunc(sorted, compareEvidence)
	s.evidence.sorted.Store(new(slices.CompactFunc(sorted, func(a, b *chain.Evidence) bool { return compareEvidence(a, b) == 0 })))
	return err
}

func compareEvidence(a, b *chain.Evidence) int {
	return cmp.Or(cmp.Compare(a.Height, b.Height), cmp.Compare(a.Member, b.Member), cmp.Compare(a.Incarnation, b.Incarnation),
		chain.CompareHashes(a.CommitteeHash, b.CommitteeHash), cmp.Compare(getEvidenceKind(a), getEvidenceKind(b)))
}

func getEvidenceKind(evidence *chain.Evidence) string {
	if len(evidence.Commits) > 0 {
		return "commits"
	}
	return "votes"
}

func (s *Store) getEvidencePath(evidence *chain.Evidence) string {
	name := fmt.Sprintf("%d-%d-%s-%s", evidence.Height, evidence.Member, getEvidenceKind(evidence), evidence.CommitteeHash)
	if evidence.Incarnation != 0 {
		name += fmt.Sprintf("-%d", evidence.Incarnation)
	}
	return filepath.Join(s.directory, evidenceDirectoryName, name)
}
