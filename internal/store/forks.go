package store

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/pico-markets/oracle/chain"
)

const (
	// maxForkCount bounds the disk space that a dishonest quorum can consume. One fork suffices as proof.
	maxForkCount = 16
	// resolvedSuffix marks a fork file that an operator has dealt with.
	resolvedSuffix = ".resolved"
)

var unresolvedForkName = regexp.MustCompile(`^\d+-[0-9a-f]{64}$`)

// ForkError holds two valid certificates that no chain can hold together.
type ForkError struct {
	Stored      chain.CertifiedHeader `json:"stored"`
	Conflicting chain.CertifiedHeader `json:"conflicting"`
}

func (e *ForkError) Error() string {
	return fmt.Sprintf("%s: certified round %d at height %d with hash %s contradicts the stored round %d at height %d with hash %s",
		ErrFork,
		e.Conflicting.Round, e.Conflicting.Height, e.Conflicting.HeaderHash, e.Stored.Round, e.Stored.Height, e.Stored.HeaderHash)
}

// Unwrap returns ErrFork.
func (e *ForkError) Unwrap() error { return ErrFork }

// GetRound returns the lower of the two round numbers. The branches diverge there or earlier.
func (e *ForkError) GetRound() uint64 { return min(e.Stored.Round, e.Conflicting.Round) }

func compareForks(a, b *ForkError) int { return cmp.Compare(a.GetRound(), b.GetRound()) }

type forkSet struct {
	// writeMutex serializes the writers of sorted, which is copied on write, and guards unsaved.
	writeMutex sync.Mutex
	sorted     atomic.Pointer[[]*ForkError]
	unsaved    []*ForkError
}

// Forks returns the unresolved forks by increasing round. It does no I/O.
func (s *Store) Forks() []*ForkError { return *s.forks.sorted.Load() }

// RecordFork checks the header and certificate of an unverified round against the stored chain.
// If the round is validly certified and contradicts it, both certificates are stored durably and
// the error is a *ForkError. The error is nil if nothing contradicts the round, if a restart has dropped it,
// or if an operator has resolved that fork. Any other error means that the round proves nothing.
func (s *Store) RecordFork(other *chain.Round) error {
	latest, header := s.Latest(), &other.Header
	if latest == nil {
		return nil
	}
	sameRound, err := s.RoundAtOrAfter(min(header.Round, latest.Header.Round))
	if err != nil {
		return err
	}
	// sameRound is the first round after such a restart. Only the committee that other names can drop it.
	isDropped := isDroppedBy(other, sameRound) && sameRound.Header.CommitteeHash == header.NextCommitteeHash
	if isDropped || chain.CheckSameChain(&sameRound.Header, header) == nil {
		return nil
	}
	stored := s.findConflictingRound(sameRound, other)
	if stored == nil {
		return fmt.Errorf("round %d follows a restart, and %w", header.Round, ErrConflict)
	}
	committee, err := s.findForkCommittee(stored, header)
	if err == nil {
		err = header.Verify(latest.Header.NetworkID, committee, &other.Certificate)
	}
	if err != nil {
		return fmt.Errorf("round %d %w, and proves no fork: %w", header.Round, ErrConflict, err)
	}
	return s.saveFork(stored, other)
}

// findConflictingRound returns the stored round whose certificate proves a fork beside that of other, which contradicts sameRound.
// It returns nil if other follows a restart that drops the stored rounds.
func (s *Store) findConflictingRound(sameRound, other *chain.Round) *chain.Round {
	header := &other.Header
	if isDroppedBy(sameRound, other) {
		// A committee cannot drop its own handover.
		handovers, _ := s.ListHandovers(header.CommitteeHash, 1)
		if len(handovers) == 0 || !handovers[0].Retires(header) || handovers[0].Certificate.Kind == chain.Restart {
			return nil
		}
		return &chain.Round{Header: handovers[0].Header, Certificate: handovers[0].Certificate}
	}
	// A branch that skipped the round of a handover keeps the old committee at that height.
	sameHeight, err := s.RoundAtHeight(header.Height)
	if err == nil && sameHeight.Header.CommitteeHash == header.CommitteeHash && !isDroppedBy(sameHeight, other) {
		return sameHeight
	}
	return sameRound
}

// RecordForkPair is RecordFork for two unverified rounds that contradict each other. They may precede the store's
// checkpoint, if the committee of each has been active on the stored chain and has not expired.
func (s *Store) RecordForkPair(first, second *chain.Round) error {
	areRivals := chain.CheckSameChain(&first.Header, &second.Header) != nil || dropsHandover(first, second) || dropsHandover(second, first)
	if !areRivals || s.isForkResolved(&first.Header) {
		return nil
	}
	for _, round := range []*chain.Round{first, second} {
		committee, err := s.findUnexpiredCommittee(round.Header.CommitteeHash)
		if err == nil {
			err = round.Header.VerifyLink(s.LatestHeader().NetworkID, committee, &round.Certificate)
		}
		if err != nil {
			return fmt.Errorf("round %d proves no fork: %w", round.Header.Round, err)
		}
	}
	return s.saveFork(first, second)
}

// findUnexpiredCommittee follows previous_hash from the active committee to the one with hash.
func (s *Store) findUnexpiredCommittee(hash chain.Hash) (*chain.Committee, error) {
	oldestHash := s.FindOldestUnexpiredCommittee()
	committee, err := s.Committee(s.LatestHeader().NextCommitteeHash)
	for err == nil && committee.Hash() != hash {
		if committee.Hash() == oldestHash {
			return nil, fmt.Errorf("committee %s has not been active within %s", hash, chain.MaxRetirementAge)
		}
		committee, err = s.Committee(committee.PreviousHash)
	}
	return committee, err
}

// FindOldestUnexpiredCommittee returns the oldest committee that the readable data proves to be unexpired.
func (s *Store) FindOldestUnexpiredCommittee() chain.Hash {
	cutoffMs := s.getExpiryCutoffMs()
	if atCutoff, err := s.RoundAtOrBeforeTime(cutoffMs); err == nil {
		return atCutoff.Header.NextCommitteeHash
	}
	first, err := s.RoundAtHeight(s.FirstHeight())
	if err != nil || first.Header.TimestampMs < cutoffMs {
		return s.LatestHeader().NextCommitteeHash
	}
	oldestHash := first.Header.CommitteeHash
	for _, handover := range slices.Backward(s.ListHandoversBefore(oldestHash)) {
		// Retired keys can choose the timestamp of their handover, but not the expiry_round of their successor.
		next, err := s.Committee(oldestHash)
		if err != nil || handover.TimestampMs < cutoffMs || next.ExpiryRound < s.options.Genesis.RoundAt(cutoffMs) {
			break
		}
		oldestHash = handover.CommitteeHash
	}
	return oldestHash
}

func (s *Store) getExpiryCutoffMs() int64 {
	return max(s.options.Now().UnixMilli(), s.LatestHeader().TimestampMs) - chain.MaxRetirementAge.Milliseconds()
}

// findForkCommittee returns the committee of header if the stored chain authorizes it beside stored.
func (s *Store) findForkCommittee(stored *chain.Round, header *chain.Header) (*chain.Committee, error) {
	isSuccessor := header.Round > stored.Header.Round && header.CommitteeHash == stored.Header.NextCommitteeHash
	if !isSuccessor && header.CommitteeHash != stored.Header.CommitteeHash {
		return nil, fmt.Errorf("committee %s is not active in that round", header.CommitteeHash)
	}
	if err := s.checkKeysUnexpired(header.CommitteeHash, stored.Header.TimestampMs); err != nil {
		return nil, err
	}
	return s.Committee(header.CommitteeHash)
}

// checkKeysUnexpired fails if a committee that was active at activeAtMs retired more than chain.MaxRetirementAge ago.
func (s *Store) checkKeysUnexpired(committeeHash chain.Hash, activeAtMs int64) error {
	cutoffMs := s.getExpiryCutoffMs()
	if activeAtMs >= cutoffMs || committeeHash == s.LatestHeader().NextCommitteeHash {
		return nil
	}
	atCutoff, err := s.RoundAtOrBeforeTime(cutoffMs)
	if err != nil {
		return err
	}
	if atCutoff.Header.NextCommitteeHash != committeeHash {
		return fmt.Errorf("committee %s retired more than %s ago", committeeHash, chain.MaxRetirementAge)
	}
	return nil
}

// saveFork raises the alarm for two verified rounds that contradict each other, even if the write of their proof fails. It returns
// nil if a restart separates the rounds, or if an operator has resolved the fork.
func (s *Store) saveFork(stored, conflicting *chain.Round) error {
	fork := &ForkError{chain.NewCertifiedHeader(stored), chain.NewCertifiedHeader(conflicting)}
	path := s.getForkPath(&conflicting.Header)
	if isSeparatedByRestart(stored, conflicting) || s.isForkResolved(&conflicting.Header) {
		return nil
	}
	s.forks.writeMutex.Lock()
	defer s.forks.writeMutex.Unlock()
	forks := s.Forks()
	isSameFork := func(known *ForkError) bool { return known.Conflicting.HeaderHash == fork.Conflicting.HeaderHash }
	if len(forks) >= maxForkCount || slices.ContainsFunc(forks, isSameFork) {
		return fork
	}
	err := s.writeFork(fork)
	if err != nil {
		s.forks.unsaved = append(s.forks.unsaved, fork)
	}
	s.options.Logger.Error("the chain has forked, latest values are refused until an operator resolves it",
		"file", path, "error", errors.Join(fork, err))
	forks = append(slices.Clone(forks), fork)
	slices.SortStableFunc(forks, compareForks)
	s.forks.sorted.Store(&forks)
	s.wakeReaders()
	return errors.Join(fork, err)
}

func (s *Store) getForkPath(conflicting *chain.Header) string {
	return filepath.Join(s.directory, forksDirectoryName, fmt.Sprintf("%d-%s", conflicting.Round, conflicting.Hash()))
}

func (s *Store) isForkResolved(conflicting *chain.Header) bool {
	_, err := os.Stat(s.getForkPath(conflicting) + resolvedSuffix)
	return err == nil
}

// wakeReaders closes the channel of Changed without an append.
func (s *Store) wakeReaders() {
	s.appendMutex.Lock()
	defer s.appendMutex.Unlock()
	s.publishTip(*s.tip.Load())
}

// loadForks reads the unresolved forks. It fails on a damaged file, because skipping that file would clear the alarm.
func (s *Store) loadForks() error {
	directory := filepath.Join(s.directory, forksDirectoryName)
	entries, err := os.ReadDir(directory)
	forks := []*ForkError{}
	for _, entry := range entries {
		if !unresolvedForkName.MatchString(entry.Name()) {
			continue
		}
		path := filepath.Join(directory, entry.Name())
		fork, err := readFile(s, path, decodeJSON[ForkError])
		if errors.Is(err, ErrDamaged) {
			return fmt.Errorf("fork file %s: %w; append %s to its name once the fork is resolved", path, err, resolvedSuffix)
		} else if err != nil {
			return err
		}
		s.options.Logger.Error("the chain has an unresolved fork, latest values are refused", "file", path, "error", fork)
		forks = append(forks, fork)
	}
	slices.SortStableFunc(forks, compareForks)
	s.forks.sorted.Store(&forks)
	return err
}
