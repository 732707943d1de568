package store

import (
	"fmt"

	"github.com/pico-markets/oracle/chain"
)

// Append stores consecutive rounds that extend the newest one, and makes them visible once they
// are durable. The caller has verified their certificates and stored their ListCommitteeHashes.
// If a round is not the next one, nothing is stored, and the error wraps ErrDuplicate, ErrConflict or ErrGap.
func (s *Store) Append(rounds ...*chain.Round) error {
	if len(rounds) == 0 {
		return nil
	}
	if err := s.saveContradictedTail(rounds); err != nil {
		return err
	}
	s.appendMutex.Lock()
	defer s.appendMutex.Unlock()
	current := s.tip.Load()
	if first := &rounds[0].Header; first.Height <= current.header.Height {
		return s.classifyOldHeader(first)
	}
	parent := current.header
	for _, round := range rounds {
		if round.Header.Height > parent.Height+2 {
			return fmt.Errorf("round %d at height %d follows height %d: %w", round.Header.Round, round.Header.Height, parent.Height, ErrGap)
		}
		if err := round.Header.CheckParent(parent); err != nil {
			return fmt.Errorf("%w: %w", ErrConflict, err)
		}
		parent = &round.Header
	}
	return s.extendTip(*current, rounds)
}

// SetIncomingRound announces a certified round, if other writes precede its Append.
func (s *Store) SetIncomingRound(round uint64) { s.incomingRound.Store(round) }

// GetIncomingRound returns the newest round whose write has begun. Behind a hung disk, it can be stored at any later time.
func (s *Store) GetIncomingRound() uint64 { return s.incomingRound.Load() }

func (s *Store) classifyOldHeader(header *chain.Header) error {
	stored, err := s.RoundAtHeight(header.Height)
	if err != nil {
		return err
	}
	if stored.Header.Hash() != header.Hash() {
		return fmt.Errorf("round %d with hash %s %w, which has %s at height %d",
			header.Round, header.Hash(), ErrConflict, stored.Header.Hash(), header.Height)
	}
	return fmt.Errorf("round %d: %w", header.Round, ErrDuplicate)
}

// extendTip publishes next with rounds added. It requires appendMutex.
func (s *Store) extendTip(next tip, rounds []*chain.Round) error {
	s.SetIncomingRound(rounds[len(rounds)-1].Header.Round)
	records, err := s.newRecords(next.record, rounds)
	if err != nil {
		return err
	}
	newest := records[len(records)-1]
	arrived, err := s.recordArrival(&newest.round.Header)
	if err == nil {
		err = s.addUncertifiedHeights(records...)
	}
	if err == nil {
		err = s.writeParentLeaves(rounds)
	}
	if err == nil {
		err = s.segments.writeRecords(records)
	}
	if err != nil {
		return fmt.Errorf("store round %d: %w", newest.round.Header.Round, err)
	}
	next.record, next.header, next.replaced = newest, &newest.round.Header, make(chan struct{})
	for _, round := range rounds {
		if round.IsCertified() {
			next.certified = round
		}
	}
	previous := s.tip.Swap(&next)
	s.arrival.Store(arrived)
	close(previous.replaced)
	return nil
}

func (s *Store) newRecords(parent *record, rounds []*chain.Round) (records []*record, err error) {
	if parent == nil {
		parent = newParentStub(rounds[0])
	}
	for _, round := range rounds {
		if err := s.checkCommittees(&round.Header); err != nil {
			return nil, fmt.Errorf("store round %d: %w", round.Header.Round, err)
		}
		if parent, err = s.newRecord(parent, round); err != nil {
			return nil, err
		}
		records = append(records, parent)
	}
	return records, nil
}
