package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/pico-markets/oracle/chain"
)

// reservedBytes of free space are left to appends when rounds are backfilled.
const reservedBytes = 256 << 20

// Backfill durably stores untrusted, consecutive rounds that fill or repair a part of an entry of ListGaps.
// committees supplies the documents that the rounds name and the store lacks.
//
// Certificates do not suffice, because retired keys can certify any round of their term. So only the rounds up to the last
// one that matches its leaf are stored, and a caller proceeds from the end of a gap to its start. The error wraps ErrConflict
// for rounds of another branch, and ErrGap if the store knows the leaf of none.
func (s *Store) Backfill(rounds []*chain.Round, committees ...*chain.Committee) error {
	if len(rounds) == 0 {
		return nil
	}
	s.repairMutex.Lock()
	defer s.repairMutex.Unlock()
	linked, err := s.takeLinkedRounds(rounds)
	if err == nil {
		err = s.verifyRounds(linked, committees)
	}
	if err == nil {
		err = s.storeNamedCommittees(linked, committees)
	}
	if err == nil {
		err = s.storeLinkedRounds(linked)
	}
	if err != nil {
		return fmt.Errorf("backfill from height %d: %w", rounds[0].Header.Height, err)
	}
	return nil
}

// takeLinkedRounds returns the longest prefix of rounds whose last header is known to be in the stored chain.
func (s *Store) takeLinkedRounds(rounds []*chain.Round) ([]*chain.Round, error) {
	newest := s.LatestHeader()
	for position, round := range slices.Backward(rounds) {
		var err error
		switch header := &round.Header; {
		case header.Height > newest.Height:
			continue
		case header.Height < newest.Height:
			err = s.checkLeaf(header)
		case header.Height == 0 || header.Hash() != newest.Hash():
			err = errOtherBranch
		}
		if errors.Is(err, errOtherBranch) {
			return nil, fmt.Errorf("round %d with hash %s %w", round.Header.Round, round.Header.Hash(), ErrConflict)
		}
		if !errors.Is(err, ErrHistoryMissing) {
			return rounds[:position+1], err
		}
	}
	s.treeDamageFound.Notify()
	return nil, fmt.Errorf("round %d: %w", rounds[len(rounds)-1].Header.Round, ErrGap)
}

// verifyRounds checks the hash links of rounds, and then their certificates and results.
func (s *Store) verifyRounds(rounds []*chain.Round, committees []*chain.Committee) error {
	getCommittee := func(hash chain.Hash) (*chain.Committee, error) {
		if index := slices.IndexFunc(committees, func(c *chain.Committee) bool { return c.Hash() == hash }); index >= 0 {
			return committees[index], nil
		}
		return s.Committee(hash)
	}
	for position, round := range rounds[1:] {
		if err := round.Header.CheckParent(&rounds[position].Header); err != nil {
			return fmt.Errorf("%w: %w", ErrConflict, err)
		}
	}
	if err := s.checkRestartBases(rounds); err != nil {
		return err
	}
	first := rounds[0]
	committee, err := getCommittee(first.Header.CommitteeHash)
	if err != nil {
		return err
	}
	return errors.Join(first.Header.VerifyLink(s.segments.networkID, committee, &first.Certificate), first.CheckResults(committee),
		chain.VerifyChain(chain.StandardVerifier{}, &first.Header, rounds[1:], getCommittee))
}

// checkRestartBases rejects the certificate of a restart for a round whose child follows none. Retired keys could otherwise
// make any round of their term unknown. The child of a handover does not show a restart of the former committee.
func (s *Store) checkRestartBases(rounds []*chain.Round) error {
	for position, round := range rounds {
		header := &round.Header
		if round.IsCertified() || header.IsHandover() || header.Height == s.LatestHeight() {
			continue
		}
		leaf, err := s.tree.ReadLeaf(header.HistorySize())
		if position+1 < len(rounds) {
			leaf, err = rounds[position+1].Header.ParentLeaf(), nil
		}
		if err == nil && leaf != chain.HashHistoryLeaf(header.Hash(), true) {
			err = fmt.Errorf("round %d is no base of a restart, and its certificate %w", header.Round, ErrConflict)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) storeNamedCommittees(rounds []*chain.Round, committees []*chain.Committee) error {
	for _, committee := range committees {
		isNamed := func(round *chain.Round) bool {
			return slices.Contains(ListCommitteeHashes(&round.Header), committee.Hash())
		}
		if !slices.ContainsFunc(rounds, isNamed) {
			continue
		}
		if err := s.PutCommittee(committee); err != nil {
			return err
		}
	}
	return nil
}

// storeLinkedRounds durably stores consecutive, verified rounds of the chain, and their leaves. It does not rewrite an intact record
// of the same round, which a torn write could damage. It requires repairMutex.
func (s *Store) storeLinkedRounds(rounds []*chain.Round) error {
	records, err := s.newRecords(nil, rounds)
	if err != nil {
		return err
	}
	if err := s.addUncertifiedHeights(records...); err != nil {
		return err
	}
	if err := s.writeParentLeaves(rounds); err != nil {
		return err
	}
	start := 0
	for position, replacement := range records {
		stored, err := s.segments.readRecord(replacement.index())
		switch {
		case err != nil:
			err = ignoreAbsence(err)
		case stored.round.Header.Hash() != replacement.round.Header.Hash():
			err = s.saveOtherBranch(stored.round, replacement.round)
		default:
			err, start = s.replaceRecords(records[start:position]), position+1
		}
		if err != nil {
			return err
		}
	}
	if err := s.replaceRecords(records[start:]); err != nil {
		return err
	}
	s.damage.removeRange(indexRange{records[0].index(), records[len(records)-1].index()})
	s.shrinkGaps(records)
	s.proofs.unindexed.addRange(indexRange{records[0].index(), records[len(records)-1].index()})
	// The parent now has a leaf. This read reports it if it is of another branch, and otherwise it can restore earlier leaves.
	if _, err := s.getRecord(s.tip.Load(), records[0].index()-1); err == nil && s.missingLeaves.contains(records[0].index()-2) {
		s.treeDamageFound.Notify()
	}
	return nil
}

// replaceRecords durably writes consecutive records of the chain.
func (s *Store) replaceRecords(records []*record) error {
	if len(records) == 0 {
		return nil
	}
	isRepair := s.tip.Load().findGap(records[0].index()) < 0
	if err := s.checkFreeBytes(reservedBytes + uint64(len(records)*len(records[0].encode()))); err != nil && !isRepair {
		return err
	}
	err := s.segments.writeRecords(records)
	if isRepair && err == nil {
		s.options.Logger.Info("repaired damaged history", "height", 2*records[0].index(), "round_count", len(records))
	}
	return err
}

// checkFreeBytes returns ErrLowDiskSpace if the file system reports fewer than requiredBytes.
func (s *Store) checkFreeBytes(requiredBytes uint64) error {
	if freeBytes, err := s.options.getFreeBytes(s.directory); err == nil && freeBytes < requiredBytes {
		return fmt.Errorf("%w: %d bytes are free, expected %d", ErrLowDiskSpace, freeBytes, requiredBytes)
	}
	return nil
}
