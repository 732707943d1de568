package store

import (
	"cmp"
	"encoding/json"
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
)

type evidenceSet struct {
	// writeMutex serializes the writers of sorted, which is copied on write.
	writeMutex sync.Mutex
	sorted     atomic.Pointer[[]*chain.Evidence]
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
	payload, err := json.Marshal(evidence)
	if err == nil {
		err = s.files.writeSyncedFile(s.getEvidencePath(evidence), payload)
	}
	if err != nil {
		return fmt.Errorf("store evidence against member %d: %w", evidence.Member, err)
	}
	index, _ := slices.BinarySearchFunc(s.Evidence(), evidence, compareEvidence)
	sorted := slices.Insert(slices.Clone(s.Evidence()), index, evidence)
	if len(sorted) > maxEvidenceCount {
		err, sorted = os.RemoveAll(s.getEvidencePath(sorted[0])), sorted[1:]
	}
	s.evidence.sorted.Store(&sorted)
	return err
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
