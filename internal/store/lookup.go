package store

import (
	"cmp"
	"context"
	"fmt"
	"sort"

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

// Changed returns a channel that the next change of the chain, or a fork, closes. Call it before reading the store.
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

// RoundAtHeight returns the round at an even height, or ErrNotPublished, ErrPruned, ErrMissing or ErrDamaged.
func (s *Store) RoundAtHeight(height uint64) (*chain.Round, error) {
	return s.readAtHeight(height, wholeRecord)
}

// HeaderAtHeight is RoundAtHeight, except that the round may lack its results, which is much faster.
func (s *Store) HeaderAtHeight(height uint64) (*chain.Round, error) {
	return s.readAtHeight(height, headerPart)
}

// CheckRoundAtHeight is HeaderAtHeight, but also fails if the results of the round are damaged.
func (s *Store) CheckRoundAtHeight(height uint64) (*chain.Round, error) {
	return s.readAtHeight(height, checkedHeaderPart)
}

func (s *Store) readAtHeight(height uint64, part recordPart) (*chain.Round, error) {
	if height == 0 || height%2 != 0 {
		return nil, fmt.Errorf("round at height %d: %w, rounds have positive even heights", height, ErrNotFound)
	}
	stored, err := s.getRecordPart(s.tip.Load(), height/2, part)
	if err != nil {
		return nil, err
	}
	return stored.round, nil
}

// Round returns the round with a number, or *SkippedError, *UnknownError, ErrNotPublished, ErrPruned, ErrMissing or ErrDamaged.
func (s *Store) Round(number uint64) (*chain.Round, error) {
	if number == 0 {
		return nil, fmt.Errorf("round 0: %w, rounds count from 1", ErrNotPublished)
	}
	round, err := s.RoundAtOrAfter(number)
	switch {
	case err != nil:
		return nil, err
	case round.Header.IsUnknown(number):
		return nil, &UnknownError{number, round.Header.Round}
	case round.Header.Round != number:
		return nil, &SkippedError{number, round.Header.Round}
	}
	return s.requireCertified(round)
}

// RoundAtOrAfter returns the first published round from number on, or ErrNotPublished, ErrPruned, ErrMissing or ErrDamaged.
func (s *Store) RoundAtOrAfter(number uint64) (*chain.Round, error) {
	current := s.tip.Load()
	round, err := s.findRoundAtOrAfter(current, number)
	if err != nil {
		return nil, err
	}
	return s.readResults(current, round)
}

// readResults returns the whole round for the result of a search, which reads only headers.
func (s *Store) readResults(current *tip, found *chain.Round) (*chain.Round, error) {
	if len(found.Results) > 0 {
		return found, nil
	}
	whole, err := s.getRecord(current, found.Header.Height/2)
	if err != nil {
		return nil, err
	}
	if whole.round.Header.Hash() != found.Header.Hash() {
		return nil, fmt.Errorf("round %d: %w, the chain was truncated during the read", found.Header.Round, ErrNotPublished)
	}
	return whole.round, nil
}

// findRoundAtOrAfter is RoundAtOrAfter for the headerPart.
func (s *Store) findRoundAtOrAfter(current *tip, number uint64) (*chain.Round, error) {
	if number = max(number, 1); number > current.header.Round {
		return nil, fmt.Errorf("round %d: %w, the newest is %d", number, ErrNotPublished, current.header.Round)
	}
	// Round numbers grow at least as fast as indexes, so each probe bounds the index from both
	// sides. Without skipped rounds the first interval has one element.
	position := sort.Search(len(current.gaps), func(i int) bool { return current.gaps[i].LastRound >= number })
	latestIndex, stored := current.index(), current.getStoredRange(position)
	low := max(stored.First, latestIndex-min(latestIndex, current.header.Round-number))
	high := min(stored.Last, number)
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
	if position == len(current.gaps) {
		return nil, fmt.Errorf("round %d: %w, the chain was truncated during the read", number, ErrNotPublished)
	}
	return nil, fmt.Errorf("round %d %w", number, current.gaps[position].getError())
}

// RoundAtOrBeforeTime returns the newest stored round whose timestamp is at most timeMs, or
// ErrBeforeFirstRound, ErrNotPublished (in an empty store), ErrPruned, ErrMissing or ErrDamaged.
func (s *Store) RoundAtOrBeforeTime(timeMs int64) (*chain.Round, error) {
	current := s.tip.Load()
	if current.record == nil {
		return nil, fmt.Errorf("round at time %d: %w", timeMs, ErrNotPublished)
	}
	for position := len(current.gaps); position >= 0; position-- {
		stored := current.getStoredRange(position)
		found, err := s.searchTime(current, stored, timeMs)
		isBeforeGap := found != nil && found.Header.Height == 2*stored.Last && found.Header.TimestampMs < timeMs
		if position < len(current.gaps) && (isBeforeGap || stored.isEmpty()) {
			return nil, fmt.Errorf("time %d %w", timeMs, current.gaps[position].getError())
		}
		if err != nil {
			return nil, err
		}
		if found != nil {
			return s.readResults(current, found)
		}
	}
	return nil, fmt.Errorf("time %d is %w", timeMs, ErrBeforeFirstRound)
}

// searchTime returns the newest round of stored whose timestamp is at most timeMs, or nil.
func (s *Store) searchTime(current *tip, stored indexRange, timeMs int64) (*chain.Round, error) {
	// Timestamps increase strictly and are close to the sample times, so the search gallops from
	// the scheduled round, and bisects once it has passed the time.
	low, high := stored.First, stored.Last
	next, step := high, uint64(1)
	if scheduled, err := s.findRoundAtOrAfter(current, s.options.Genesis.RoundAt(timeMs)); err == nil {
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
	return found, nil
}

// findFirstRound returns the headerPart of the oldest stored round that satisfies isReached, which must then hold for all later ones.
// The chain's oldest such round can be in or before a gap that directly precedes it. It returns ErrNotPublished if there is none.
func (s *Store) findFirstRound(current *tip, isReached func(*chain.Header) bool) (found *chain.Round, _ error) {
	for position := len(current.gaps); position >= 0; position-- {
		stored := current.getStoredRange(position)
		first, err := s.bisectRange(current, stored, isReached)
		if first == nil && found == nil {
			return nil, cmp.Or(err, ErrNotPublished)
		}
		if found = cmp.Or(first, found); found.Header.Height != 2*stored.First {
			break
		}
	}
	return found, nil
}

// bisectRange is findFirstRound within open. It returns nil if no round of open satisfies isReached.
func (s *Store) bisectRange(current *tip, open indexRange, isReached func(*chain.Header) bool) (found *chain.Round, _ error) {
	for !open.isEmpty() {
		probe, err := s.getFirstIntactRecord(current, []uint64{(open.First + open.Last) / 2, open.Last, open.First})
		switch {
		case err != nil:
			return nil, err
		case isReached(&probe.round.Header):
			found, open.Last = probe.round, probe.index()-1
		default:
			open.First = probe.index() + 1
		}
	}
	return found, nil
}
