package store

import (
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"

	"github.com/pico-markets/oracle/chain"
)

// handoverSet holds the handovers that precede the store's checkpoint, by their next committee. With them, a
// node that started at a checkpoint proves its committees to audit bundles and to clients with an older root of trust.
type handoverSet struct {
	mutex           sync.Mutex
	byNextCommittee map[chain.Hash]*chain.CertifiedHeader
}

// ListHandoversBefore returns, in order, the consecutive handovers from PutHandover that lead to a committee.
func (s *Store) ListHandoversBefore(committeeHash chain.Hash) (handovers []chain.CertifiedHeader) {
	s.handovers.mutex.Lock()
	defer s.handovers.mutex.Unlock()
	byNext := s.handovers.byNextCommittee
	for handover := byNext[committeeHash]; handover != nil && len(handovers) < len(byNext); handover = byNext[handover.CommitteeHash] {
		handovers = append(handovers, *handover)
	}
	slices.Reverse(handovers)
	return handovers
}

// FindCommitteeWithoutHandover returns the newest committee, up to that of the first stored round, whose
// activating handover or predecessor the store lacks. It returns nil if they reach back to genesis.
func (s *Store) FindCommitteeWithoutHandover() (*chain.Committee, error) {
	first, err := s.RoundAtHeight(s.FirstHeight())
	if err != nil {
		return nil, err
	}
	committee, err := s.Committee(first.Header.CommitteeHash)
	if err != nil {
		return nil, err
	}
	for range s.ListHandoversBefore(committee.Hash()) {
		previous, err := s.Committee(committee.PreviousHash)
		if err != nil {
			break
		}
		committee = previous
	}
	if committee.Hash() == s.options.Genesis.Committee.Hash() {
		return nil, nil
	}
	return committee, nil
}

// PutHandover verifies and durably stores the untrusted handover from previous to the stored committee next.
// next names previous by hash, so retired keys cannot introduce a committee.
func (s *Store) PutHandover(handover *chain.CertifiedHeader, previous, next *chain.Committee) error {
	if previous.Hash() != next.PreviousHash || handover.NextCommitteeHash != next.Hash() || handover.Round >= s.FirstRound() {
		return fmt.Errorf("round %d is not the handover from committee %s to %s", handover.Round, next.PreviousHash, next.Hash())
	}
	if err := errors.Join(handover.CheckHash(), handover.Verify(s.LatestHeader().NetworkID, previous, &handover.Certificate)); err != nil {
		return fmt.Errorf("handover in round %d: %w", handover.Round, err)
	}

	if err := s.PutCommittee(previous); err != nil {
		return err
	}
	payload, err := json.Marshal(handover)
	if err == nil {
		err = s.files.writeSyncedFile(filepath.Join(s.directory, handoversDirectoryName, next.Hash().String()), payload)
	}
	if err != nil {
		return fmt.Errorf("store the handover in round %d: %w", handover.Round, err)
	}

	s.handovers.mutex.Lock()
	defer s.handovers.mutex.Unlock()
	s.handovers.byNextCommittee[next.Hash()] = handover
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
