package store

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/pico-markets/oracle/chain"
)

// handoverSet holds the handovers that are in the store's gaps, by their next committee. With them, a
// node that started at a checkpoint proves its committees to audit bundles and to clients with an older root of trust.
type handoverSet struct {
	mutex           sync.Mutex
	byNextCommittee map[chain.Hash]*chain.CertifiedHeader
	// previousHashes caches the previous_hash of committees of the chain, by their hash.
	previousHashes sync.Map
}

// ListHandoversBefore returns, in order, the consecutive handovers from PutHandover that lead to a committee.
func (s *Store) ListHandoversBefore(committeeHash chain.Hash) (handovers []chain.CertifiedHeader) {
	// PutHandover has checked that each step follows a previous_hash, so the loop ends.
	for handover := s.getGapHandover(committeeHash); handover != nil; handover = s.getGapHandover(handover.CommitteeHash) {
		handovers = append(handovers, *handover)
	}
	slices.Reverse(handovers)
	return handovers
}

// FindCommitteeWithoutHandover returns the newest committee whose activating handover is in a gap, and for which the
// store lacks that handover or the predecessor. It returns nil if there is none.
func (s *Store) FindCommitteeWithoutHandover() (*chain.Committee, error) {
	current := s.tip.Load()
	if current.record == nil {
		return nil, ErrNotPublished
	}
	for _, skipped := range slices.Backward(current.gaps) {
		firstHash := s.options.Genesis.Committee.Hash()
		if skipped.First > 1 {
			before, err := s.getRecordPart(current, skipped.First-1, headerPart)
			if err != nil {
				return nil, err
			}
			firstHash = before.round.Header.NextCommitteeHash
		}
		after, err := s.getRecordPart(current, skipped.Last+1, headerPart)
		if err != nil {
			return nil, err
		}
		committee, err := s.Committee(after.round.Header.CommitteeHash)
		if err != nil {
			return nil, err
		}
		// A backfill calls this after each handover, so the search decodes no committee twice.
		for hash, previousHash := committee.Hash(), committee.PreviousHash; hash != firstHash; {
			earlierHash, err := s.getPreviousCommitteeHash(previousHash)
			if err != nil || s.getGapHandover(hash) == nil {
				return s.Committee(hash)
			}
			hash, previousHash = previousHash, earlierHash
		}
	}
	return nil, nil
}

// getGapHandover returns the handover from PutHandover to a committee, or nil. Retired keys can sign another header than the
// chain's, so it ignores one that a leaf has contradicted since.
func (s *Store) getGapHandover(nextHash chain.Hash) *chain.CertifiedHeader {
	s.handovers.mutex.Lock()
	handover := s.handovers.byNextCommittee[nextHash]
	s.handovers.mutex.Unlock()
	if handover == nil || errors.Is(s.checkLeaf(&handover.Header), errOtherBranch) {
		return nil
	}
	return handover
}

// ListHandovers returns up to limit consecutive handovers, from the one that ends the term of a committee. The list ends early
// at one that the store lacks. If that is the first, it returns an error: ErrNotFound if the committee has never been active.
func (s *Store) ListHandovers(committeeHash chain.Hash, limit int) (handovers []chain.CertifiedHeader, _ error) {
	current := s.tip.Load()
	var successors []chain.Hash
	for hash := current.header.NextCommitteeHash; hash != committeeHash; {
		if hash == s.options.Genesis.Committee.Hash() {
			return nil, fmt.Errorf("the term of committee %s: %w", committeeHash, ErrNotFound)
		}
		previousHash, err := s.getPreviousCommitteeHash(hash)
		if err != nil {
			s.committeeMissed.Notify()
			return nil, err
		}
		successors, hash = append(successors, hash), previousHash
	}
	for ; len(successors) > 0 && len(handovers) < limit; successors = successors[:len(successors)-1] {
		handover, err := s.findHandover(current, successors)
		if err != nil && len(handovers) == 0 {
			return nil, fmt.Errorf("the handover of committee %s: %w", committeeHash, err)
		}
		if handover == nil {
			break
		}
		handovers = append(handovers, *handover)
	}
	return handovers, nil
}

// getPreviousCommitteeHash reads a committee of the chain at most once, so that a request for an invented hash costs little.
func (s *Store) getPreviousCommitteeHash(hash chain.Hash) (chain.Hash, error) {
	if previousHash, isKnown := s.handovers.previousHashes.Load(hash); isKnown {
		return previousHash.(chain.Hash), nil
	}
	committee, err := s.readCommittee(hash)
	if errors.Is(err, ErrNotFound) {
		err = fmt.Errorf("committee %s %w", hash, ErrMissing)
	}
	if err != nil {
		return chain.Hash{}, err
	}
	s.handovers.previousHashes.Store(hash, committee.PreviousHash)
	return committee.PreviousHash, nil
}

// findHandover returns the handover to the last of committees, which lists them from the active one backwards.
func (s *Store) findHandover(current *tip, committees []chain.Hash) (*chain.CertifiedHeader, error) {
	nextHash := committees[len(committees)-1]
	isReached := func(header *chain.Header) bool { return slices.Contains(committees, header.NextCommitteeHash) }
	round, err := s.findFirstRound(current, isReached)
	if err == nil && round.Header.IsHandover() && round.Header.NextCommitteeHash == nextHash {
		return new(chain.NewCertifiedHeader(round)), nil
	}
	if handover := s.getGapHandover(nextHash); handover != nil {
		return handover, nil
	}
	return nil, cmp.Or(err, ErrMissing)
}

// PutHandover verifies and durably stores the untrusted handover from previous to the stored committee next.
// next names previous by hash, so retired keys cannot introduce a committee.
func (s *Store) PutHandover(handover *chain.CertifiedHeader, previous, next *chain.Committee) error {
	if previous.Hash() != next.PreviousHash || handover.NextCommitteeHash != next.Hash() || s.tip.Load().findGap(handover.Height/2) < 0 {
		return fmt.Errorf("round %d is not the handover from committee %s to %s", handover.Round, next.PreviousHash, next.Hash())
	}
	if err := errors.Join(handover.CheckHash(), handover.VerifyLink(s.segments.networkID, previous, &handover.Certificate)); err != nil {
		return fmt.Errorf("handover in round %d: %w", handover.Round, err)
	}

	if errors.Is(s.checkLeaf(&handover.Header), errOtherBranch) {
		return fmt.Errorf("the handover in round %d %w", handover.Round, ErrConflict)
	}
	if err := s.PutCommittee(previous); err != nil {
		return err
	}
	return s.writeHandover(handover)
}

// writeHandover durably stores a verified handover.
func (s *Store) writeHandover(handover *chain.CertifiedHeader) error {
	payload, err := json.Marshal(handover)
	if err == nil {
		err = s.files.writeSyncedFile(s.getHandoverPath(handover.NextCommitteeHash), payload)
	}
	if err != nil {
		return fmt.Errorf("store the handover in round %d: %w", handover.Round, err)
	}

	s.handovers.mutex.Lock()
	defer s.handovers.mutex.Unlock()
	s.handovers.byNextCommittee[handover.NextCommitteeHash] = handover
	return nil
}

func (s *Store) getHandoverPath(nextHash chain.Hash) string {
	return filepath.Join(s.directory, handoversDirectoryName, nextHash.String())
}

// removeHandoversAfter durably removes the handovers above height. Another branch can activate the same committees in other rounds.
func (s *Store) removeHandoversAfter(height uint64) error {
	s.handovers.mutex.Lock()
	defer s.handovers.mutex.Unlock()
	for nextHash, handover := range s.handovers.byNextCommittee {
		if handover.Height <= height {
			continue
		}
		path := s.getHandoverPath(nextHash)
		if err := cmp.Or(os.RemoveAll(path), s.files.syncPath(filepath.Dir(path))); err != nil {
			return err
		}
		delete(s.handovers.byNextCommittee, nextHash)
	}
	return nil
}

func (s *Store) loadHandovers() error {
	handovers, err := readDirectory[chain.CertifiedHeader](s, handoversDirectoryName)
	s.handovers.mutex.Lock()
	defer s.handovers.mutex.Unlock()
	for _, handover := range handovers {
		s.handovers.byNextCommittee[handover.NextCommitteeHash] = handover
	}
	return err
}
