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
	var child *chain.Round
	committeeErrors := map[chain.Hash]error{s.options.Genesis.Committee.Hash(): nil}
	err := s.scrubRounds(ctx, pause, func(round *chain.Round) int {
		if child != nil && chain.CheckSameChain(&round.Header, &child.Header) != nil {
			isRejected := s.reportContradiction(round, child)
			if isRejected {
				return 0
			}
		}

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
		s.saveLinkRecord()
	}
	return err
}

// reportContradiction handles intact rounds of two branches, as after a restore from two backups.
// Expired keys prove no fork, so their round counts as damage, which is not served and can be repaired.
// So do all earlier rounds, because the start of the forged run is unknown.
func (s *Store) reportContradiction(round, child *chain.Round) (isRejected bool) {
	// Those keys can also choose the timestamp of their round.
	err := s.checkKeysUnexpired(round.Header.CommitteeHash, min(round.Header.TimestampMs, child.Header.TimestampMs))
	if err == nil {
		_ = s.saveFork(round, child) // It logs the fork.
		return false
	}

	index := round.Header.Height / 2
	s.repairMutex.Lock()
	defer s.repairMutex.Unlock()
	s.segments.lastUnlinkedIndex.Store(max(index, s.segments.lastUnlinkedIndex.Load()))
	s.removeLinkRecord()
	s.reportDamage(index, errors.Join(chain.CheckSameChain(&round.Header, &child.Header), err))
	return true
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
	for index := current.header.Height / 2; index >= current.checkpoint.firstIndex() && ctx.Err() == nil; index-- {
		stored, err := s.readRecord(index)
		if err == nil {
			byteCount += visit(stored.round)
		} else if !errors.Is(err, ErrDamaged) {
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
