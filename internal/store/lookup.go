package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/pico-markets/oracle/chain"
)

// boundaryProbeCount is how many probes of a search go to the ends of its interval before it bisects.
const boundaryProbeCount = 4

// LatestHeight returns the height of the newest round, or 0.
func (s *Store) LatestHeight() uint64 { return s.tip.Load().header.Height }

// LatestHeader returns the header of the newest round, or the genesis header.
func (s *Store) LatestHeader() *chain.Header { return s.tip.Load().header }

// Latest returns the newest round from memory, or nil if there is none.
func (s *Store) Latest() *chain.Round {
	if current := s.tip.Load(); current.record != nil {
		return current.record.round
	}
	return nil
}

// Changed returns a channel that the next Append or fork closes. Call it before reading the store, so that no round is missed.
func (s *Store) Changed() <-chan struct{} { return s.tip.Load().replaced }

// WaitForHeight returns once the round at height is visible, or with the error of ctx.
func (s *Store) WaitForHeight(ctx context.Context, height uint64) error {
	for current := s.tip.Load(); current.header.Height < height; current = s.tip.Load() {
		select {
		case <-current.replaced:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// RoundAtHeight returns the round at an even height, or ErrNotPublished, ErrPruned or ErrDamaged.
func (s *Store) RoundAtHeight(height uint64) (*chain.Round, error) {
	if height == 0 || height%2 != 0 {
		return nil, fmt.Errorf("round at height %d: %w, rounds have positive even heights", height, ErrNotFound)
	}
	stored, err := s.getRecord(s.tip.Load(), height/2)
	if err != nil {
		return nil, err
	}
	return stored.round, nil
}

// Round returns the round with a number, or *SkippedError, ErrNotPublished, ErrPruned or ErrDamaged.
func (s *Store) Round(number uint64) (*chain.Round, error) {
	if number == 0 {
		return nil, fmt.Errorf("round 0: %w, rounds count from 1", ErrNotPublished)
	}
	round, err := s.RoundAtOrAfter(number)
	if err == nil && round.Header.Round != number {
		return nil, &SkippedError{number, round.Header.Round}
	}
	return round, err
}

// RoundAtOrAfter returns the first published round from number on, or ErrNotPublished, ErrPruned or ErrDamaged.
func (s *Store) RoundAtOrAfter(number uint64) (*chain.Round, error) {
	current, number := s.tip.Load(), max(number, 1)
	if number > current.header.Round {
		return nil, fmt.Errorf("round %d: %w, the newest is %d", number, ErrNotPublished, current.header.Round)
	}
	// Round numbers grow at least as fast as indexes, so each probe bounds the index from both
	// sides. Without skipped rounds the first interval has one element.
	latestIndex := current.header.Height / 2
	low := max(current.checkpoint.firstIndex(), latestIndex-min(latestIndex, current.header.Round-number))
	high := min(latestIndex, number)
	for probeCount := 0; low <= high; probeCount++ {
		candidates := []uint64{low + (high-low)/2, high, low}
		if probeCount < boundaryProbeCount {
			choice := 1 + probeCount%2
			candidates[0], candidates[choice] = candidates[choice], candidates[0]
		}
		probe, err := s.getFirstIntactRecord(current, candidates)
		if err != nil {
			return nil, err
		}
		switch header, index := &probe.round.Header, probe.index(); {
		case number > header.Round:
			low, high = index+1, min(high, index+number-header.Round)
		case number > header.PreviousRound:
			return probe.round, nil
		default:
			low, high = max(low, index-1-min(index-1, header.PreviousRound-number)), index-1
		}
	}
	return nil, fmt.Errorf("round %d %w", number, ErrBeforeCheckpoint)
}

// RoundAtTime returns the newest stored round whose timestamp is at most timeMs, or
// ErrBeforeFirstRound, ErrNotPublished (in an empty store), ErrPruned or ErrDamaged.
func (s *Store) RoundAtTime(timeMs int64) (*chain.Round, error) {
	current := s.tip.Load()
	if current.record == nil {
		return nil, fmt.Errorf("round at time %d: %w", timeMs, ErrNotPublished)
	}
	// Timestamps increase strictly and are close to the sample times, so the search gallops from
	// the scheduled round, and bisects once it has passed the time.
	low, high := current.checkpoint.firstIndex(), current.record.index()
	next, step := high, uint64(1)
	if scheduled, err := s.RoundAtOrAfter(s.options.Genesis.RoundAt(timeMs)); err == nil {
		next = scheduled.Header.Height / 2
	}
	var found *chain.Round
	for ; low <= high; step = min(2*step, high) {
		if next < low || next > high {
			next = low + (high-low)/2
		}
		probe, err := s.getFirstIntactRecord(current, []uint64{next, high, low})
		if err != nil {
			return nil, err
		}
		if index := probe.index(); probe.round.Header.TimestampMs <= timeMs {
			found, low, next = probe.round, index+1, index+step
		} else {
			high, next = index-1, index-min(index, step)
		}
	}
	switch {
	case found != nil:
		return found, nil
	case current.checkpoint.firstIndex() > 1:
		return nil, fmt.Errorf("time %d %w", timeMs, ErrBeforeCheckpoint)
	}
	return nil, fmt.Errorf("time %d is %w", timeMs, ErrBeforeFirstRound)
}

// LastPriced returns the newest round up to the stored one at height in which a normalized pair has a
// price, usually in two reads. It returns ErrNotFound if the pair is not listed at height, or has had no
// price since it was last listed or since the store's checkpoint.
func (s *Store) LastPriced(pair string, height uint64) (*chain.Round, error) {
	for index := height / 2; ; {
		stored, err := s.getRecord(s.tip.Load(), index)
		if err != nil {
			return nil, err
		}
		committee, err := s.getResultCommittee(stored.round)
		if err != nil {
			return nil, err
		}
		index = 0
		if pairIndex := committee.FindPair(pair); pairIndex >= 0 {
			if index = stored.lastPriced[pairIndex]; index == 0 {
				index, err = s.findIndexBeforeCheckpoint(pair, stored.index(), committee)
			}
		}
		if err != nil {
			return nil, err
		}
		if index == 0 {
			return nil, fmt.Errorf("price of %.50q up to round %d: %w", pair, stored.round.Header.Round, ErrNotFound)
		}
		if index >= stored.index() {
			return stored.round, nil
		}
	}
}

// findIndexBeforeCheckpoint returns where the search for a price continues if the record at index, of committee, knows none.
// It returns 0 unless the listing of pair reaches back to one of laterCheckpoints.
func (s *Store) findIndexBeforeCheckpoint(pair string, index uint64, committee *chain.Committee) (uint64, error) {
	for _, later := range slices.Backward(s.laterCheckpoints) {
		if later.index > index {
			continue
		}
		first, err := s.getRecord(s.tip.Load(), later.index)
		for err == nil && committee.FindPair(pair) >= 0 {
			if committee.Hash() == first.round.Header.CommitteeHash {
				return later.index - 1, nil
			}
			if committee, err = s.Committee(committee.PreviousHash); isLost(err) {
				err = fmt.Errorf("a committee before height %d: %w", 2*index, ErrDamaged)
			}
		}
		return 0, err
	}
	return 0, nil
}

func (s *Store) getFirstIntactRecord(current *tip, indexes []uint64) (stored *record, err error) {
	for _, index := range indexes {
		stored, err = s.getRecord(current, index)
		if !errors.Is(err, ErrDamaged) {
			break
		}
	}
	return stored, err
}

func (s *Store) getRecord(current *tip, index uint64) (*record, error) {
	switch {
	case index > current.header.Height/2:
		return nil, fmt.Errorf("round at height %d: %w, the newest has height %d", 2*index, ErrNotPublished, current.header.Height)
	case index < current.checkpoint.firstIndex():
		return nil, fmt.Errorf("round at height %d %w", 2*index, ErrBeforeCheckpoint)
	case index == current.record.index():
		return current.record, nil
	}
	return s.readRecord(index)
}

// readRecord reads from disk and reports damage.
func (s *Store) readRecord(index uint64) (*record, error) {
	stored, err := s.segments.readRecord(index)
	if errors.Is(err, ErrDamaged) {
		s.reportDamage(index, err)
	}
	return stored, err
}
