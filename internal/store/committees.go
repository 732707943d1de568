package store

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"

	"github.com/pico-markets/oracle/chain"
)

const (
	// committeeCopyCount is 2 because a node cannot use any round of a committee that it has lost.
	committeeCopyCount  = 2
	maxCachedCommittees = 32
)

// committeeCache holds committees that are durable.
type committeeCache struct {
	mutex  sync.RWMutex
	byHash map[chain.Hash]*chain.Committee
	// writeMutexes serialize the writers of the copies of a committee, by the first byte of its hash.
	writeMutexes [256]sync.Mutex
}

func (c *committeeCache) getWriteMutex(hash chain.Hash) *sync.Mutex { return &c.writeMutexes[hash[0]] }

func (c *committeeCache) get(hash chain.Hash) *chain.Committee {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.byHash[hash]
}

// add evicts no committee of keptHashes.
func (c *committeeCache) add(committee *chain.Committee, keptHashes []chain.Hash) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byHash == nil {
		c.byHash = map[chain.Hash]*chain.Committee{}
	}
	for hash := range c.byHash {
		if len(c.byHash) < maxCachedCommittees {
			break
		}
		if !slices.Contains(keptHashes, hash) {
			delete(c.byHash, hash)
		}
	}
	c.byHash[committee.Hash()] = committee
}

// cacheCommittee keeps the committees that the next Append can need, so that the loss of their files fails none.
func (s *Store) cacheCommittee(committee *chain.Committee) {
	var keptHashes []chain.Hash
	if current := s.tip.Load(); current != nil {
		keptHashes = []chain.Hash{current.header.NextCommitteeHash, current.header.PendingCommitteeHash}
	}
	s.committees.add(committee, keptHashes)
}

// Committee returns the genesis committee or a stored one, or ErrNotFound or ErrDamaged.
// The loss of a committee of the chain starts its repair.
func (s *Store) Committee(hash chain.Hash) (*chain.Committee, error) {
	committee, err := s.readCommittee(hash)
	if isLost(err) {
		s.handovers.previousHashes.Delete(hash)
		s.committeeMissed.Notify()
	}
	return committee, err
}

// readCommittee is Committee without the repair.
func (s *Store) readCommittee(hash chain.Hash) (*chain.Committee, error) {
	if committee := s.getCachedCommittee(hash); committee != nil {
		return committee, nil
	}
	return s.loadCommittee(hash)
}

// GetCommitteeOfRound is Committee for a stored header. It reports a loss before it returns.
func (s *Store) GetCommitteeOfRound(header *chain.Header) (*chain.Committee, error) {
	committee, err := s.Committee(header.CommitteeHash)
	if isLost(err) {
		s.reportLostCommittee(header.CommitteeHash, err, func(later *chain.Header) bool { return later.Height >= header.Height })
	}
	return committee, err
}

// reportLostAncestor follows previous_hash from the active committee, and reports the first one that is lost.
// It reads only committees that it has not read before or that a read has missed since, so an invented hash costs no I/O.
func (s *Store) reportLostAncestor(context.Context) error {
	var successors []chain.Hash
	for hash := s.LatestHeader().NextCommitteeHash; hash != s.options.Genesis.Committee.Hash(); {
		previousHash, err := s.getPreviousCommitteeHash(hash)
		if err != nil {
			s.reportLostCommittee(hash, err, func(later *chain.Header) bool { return slices.Contains(successors, later.NextCommitteeHash) })
			return ignoreAbsence(err)
		}
		successors, hash = append(successors, hash), previousHash
	}
	return nil
}

// reportLostCommittee reports the first stored round that names a committee as damaged, because peers send the document
// with that round. isLater must hold for all rounds after the committee's term, and for none before it.
func (s *Store) reportLostCommittee(hash chain.Hash, cause error, isLater func(*chain.Header) bool) {
	isNamed := func(header *chain.Header) bool { return slices.Contains(ListCommitteeHashes(header), hash) }
	first, err := s.findFirstRound(s.tip.Load(), func(header *chain.Header) bool { return isNamed(header) || isLater(header) })
	if err == nil && isNamed(&first.Header) {
		s.reportDamage(first.Header.Height/2, cause)
	} else if s.lastMissedAncestor.Swap(hash) != hash {
		// The term lies in a gap, and FindCommitteeWithoutHandover returns the successor.
		s.damageFound.Notify()
	}
}

// PutCommittee returns once committee is durable.
func (s *Store) PutCommittee(committee *chain.Committee) error {
	if _, err := s.readCommittee(committee.Hash()); !isLost(err) {
		return err
	}
	s.committeeWriteCount.Add(1)
	defer s.committeeWriteCount.Add(-1)
	s.committees.getWriteMutex(committee.Hash()).Lock()
	defer s.committees.getWriteMutex(committee.Hash()).Unlock()
	for copyIndex := range committeeCopyCount {
		if err := s.writeCommitteeCopy(committee, copyIndex); err != nil {
			return err
		}
	}
	s.cacheCommittee(committee)
	return nil
}

// IsWritingCommittee reports whether PutCommittee is writing. Behind a hung disk, rounds can be queued after that write.
func (s *Store) IsWritingCommittee() bool { return s.committeeWriteCount.Load() > 0 }

// ListCommitteeHashes returns the current and next committee of header, which must be stored before
// its round is. A pending one need not be: a member that did not approve it fetches it afterwards.
func ListCommitteeHashes(header *chain.Header) []chain.Hash {
	return slices.Compact([]chain.Hash{header.CommitteeHash, header.NextCommitteeHash})
}

// CheckLatestCommittees returns ErrNotFound or ErrDamaged if a committee of the newest round is lost.
// Its hash is in that round, so any node can supply it for PutCommittee.
func (s *Store) CheckLatestCommittees() error {
	if latest := s.Latest(); latest != nil {
		return s.checkCommittees(&latest.Header)
	}
	return nil
}

func (s *Store) checkCommittees(header *chain.Header) error {
	for _, hash := range ListCommitteeHashes(header) {
		if _, err := s.Committee(hash); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) getCachedCommittee(hash chain.Hash) *chain.Committee {
	if genesisCommittee := s.options.Genesis.Committee; hash == genesisCommittee.Hash() {
		return genesisCommittee
	}
	return s.committees.get(hash)
}

// loadCommittee reads every copy, and rewrites the lost ones if the document is known.
func (s *Store) loadCommittee(hash chain.Hash) (*chain.Committee, error) {
	committee, lostCopies, err := s.readCommitteeCopies(hash)
	if len(lostCopies) > 0 {
		// PutCommittee may still be writing those copies.
		s.committees.getWriteMutex(hash).Lock()
		defer s.committees.getWriteMutex(hash).Unlock()
		committee, lostCopies, err = s.readCommitteeCopies(hash)
	}
	if err != nil {
		return nil, err
	}
	for _, copyIndex := range lostCopies {
		// A failed write must not hide the intact copy. The next scrub repeats it.
		err := s.writeCommitteeCopy(committee, copyIndex)
		s.options.Logger.Warn("rewriting a damaged copy of a committee", "hash", hash, "copy", copyIndex, "error", err)
	}
	s.cacheCommittee(committee)
	return committee, nil
}

// readCommitteeCopies returns the document from the cache or from any copy, and the indexes of the lost copies.
func (s *Store) readCommitteeCopies(hash chain.Hash) (committee *chain.Committee, lostCopies []int, _ error) {
	committee = s.committees.get(hash)
	lostErr := ErrNotFound
	for copyIndex := range committeeCopyCount {
		stored, err := readFile(s, s.getCommitteePath(hash, copyIndex), chain.DecodeCommittee)
		switch {
		case err == nil && stored.Hash() == hash:
			committee = stored
			continue
		case err == nil || errors.Is(err, ErrDamaged):
			lostErr = ErrDamaged
		case !errors.Is(err, ErrNotFound):
			return nil, nil, fmt.Errorf("committee %s: %w", hash, err)
		}
		lostCopies = append(lostCopies, copyIndex)
	}
	if committee == nil {
		return nil, nil, fmt.Errorf("committee %s: %w", hash, lostErr)
	}
	return committee, lostCopies, nil
}

func (s *Store) writeCommitteeCopy(committee *chain.Committee, copyIndex int) error {
	if err := s.files.writeSyncedFile(s.getCommitteePath(committee.Hash(), copyIndex), committee.Encode()); err != nil {
		return fmt.Errorf("store committee %s: %w", committee.Hash(), err)
	}
	return nil
}

func (s *Store) getCommitteePath(hash chain.Hash, copyIndex int) string {
	return filepath.Join(s.directory, committeesDirectoryName, fmt.Sprintf("%s.%d", hash, copyIndex))
}
