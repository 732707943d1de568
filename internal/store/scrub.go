package store

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

const (
	// scrubInterval separates two passes. The first starts with the store.
	scrubInterval = 24 * time.Hour
	// The scrub reads in bursts, because frequent wake-ups would cost more CPU than the checksums.
	scrubBurstBytes = 4 << 20
	scrubPause      = 16 * time.Second
	// minScrubReadBytes is the least that one read counts for.
	minScrubReadBytes = 4096
)

// scrubHistory reads all rounds with their committees, and then all transcripts, so that damage is
// found before a client asks.
func (s *Store) scrubHistory(ctx context.Context) error {
	if err := s.checkRounds(ctx, scrubPause); err != nil {
		return err
	}
	return s.scrubRounds(ctx, scrubPause, func(round *chain.Round) int {
		transcript, err := s.readTranscript(&round.Header)
		if err != nil || len(transcript.Reveals) == 0 {
			return 0
		}
		return 4 * len(transcript.Reveals) * len(transcript.Reveals[0].Prices)
	})
}

// FindDamage reads all rounds and committees without a pause, and updates DamagedHeights.
func (s *Store) FindDamage(ctx context.Context) error { return s.checkRounds(ctx, 0) }

func (s *Store) checkRounds(ctx context.Context, pause time.Duration) error {
	if err := s.repairTree(ctx); err != nil {
		return err
	}
	var child *chain.Round
	committeeErrors := map[chain.Hash]error{s.options.Genesis.Committee.Hash(): nil}
	err := s.scrubRounds(ctx, pause, func(round *chain.Round) int {
		hashes := ListCommitteeHashes(&round.Header)
		for _, hash := range hashes {
			if _, isChecked := committeeErrors[hash]; !isChecked {
				_, committeeErrors[hash] = s.loadCommittee(hash)
			}
		}
		s.reportLostCommittees(child, hashes, committeeErrors)
		child = round
		return 0
	})
	if err == nil && child != nil {
		s.reportLostCommittees(child, nil, committeeErrors)
	}
	return errors.Join(err, s.repairManifest())
}

// reportOtherBranch calls saveOtherBranch for the intact record at index that its leaf contradicts, if its child is in the chain.
func (s *Store) reportOtherBranch(current *tip, index uint64) error {
	stored, err := s.readUncheckedRecord(current, index)
	child, childErr := s.readCheckedRecord(current, index+1)
	if err := errors.Join(err, childErr); err != nil {
		return err
	}
	return s.saveOtherBranch(stored.round, child.round)
}

// saveOtherBranch keeps a stored round that inChain contradicts as an orphan. It raises the alarm unless a restart separates
// the two, or the round's keys have expired. A copied file can hold anything, so it ignores a round that does not verify.
func (s *Store) saveOtherBranch(round, inChain *chain.Round) error {
	if chain.CheckSameChain(&round.Header, &inChain.Header) == nil {
		return nil
	}
	committee, err := s.Committee(round.Header.CommitteeHash)
	if err != nil && !isIrrecoverable(err) {
		return err
	}
	if err != nil || round.Verify(s.segments.networkID, committee) != nil {
		return nil //nolint:nilerr // The round is damage, and no proof.
	}
	if _, err := s.findUnexpiredCommittee(committee.Hash()); err == nil || committee.Hash() == s.LatestHeader().NextCommitteeHash {
		_ = s.saveFork(inChain, round) // It logs the fork.
	}
	return s.saveOrphan(round)
}

// reportLostCommittees reports the round that hands over to a lost committee, because peers send
// the document with that round.
func (s *Store) reportLostCommittees(round *chain.Round, parentHashes []chain.Hash, committeeErrors map[chain.Hash]error) {
	if round == nil {
		return
	}
	for _, hash := range ListCommitteeHashes(&round.Header) {
		if err := committeeErrors[hash]; isLost(err) && !slices.Contains(parentHashes, hash) {
			s.reportDamage(round.Header.Height/2, err)
		}
	}
}

// scrubRounds visits the intact rounds, newest first. visit returns the number of bytes that it read.
func (s *Store) scrubRounds(ctx context.Context, pause time.Duration, visit func(*chain.Round) int) error {
	current, byteCount := s.tip.Load(), 0
	for index := current.header.Height / 2; index > 0 && ctx.Err() == nil; index-- {
		current = s.tip.Load()
		if position := current.findGap(index); position >= 0 {
			index = current.gaps[position].First
			continue
		}
		stored, err := s.getRecord(current, index)
		if errors.Is(err, errOtherBranch) {
			err = s.reportOtherBranch(current, index)
		}
		if stored != nil {
			byteCount += visit(stored.round)
		} else if ignoreAbsence(err) != nil {
			return err
		}
		source, _ := s.segments.findSegment(index)
		byteCount += max(int(source.recordSize), minScrubReadBytes)
		if byteCount >= scrubBurstBytes {
			ctxtime.Sleep(ctx, pause)
			byteCount = 0
		}
	}
	return ctx.Err()
}
