package store

import (
	"bytes"
	"fmt"
	"math/bits"
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/store/disk"
)

const (
	// minFrontierCapacity keeps the first 65,536 rounds of a committee in one file.
	minFrontierCapacity = 16
	// restartFieldBytes is the size of the incarnation in the certificate of a restart.
	restartFieldBytes = 8
)

// record is a round as stored. Its index is Height/2, which counts the published rounds from 1.
type record struct {
	round *chain.Round
	// lastPriced holds, per pair of a format 1 round, the index of the newest round up to this one that priced it, or 0.
	// After a repair without the parent, it can be a later index, at which the search continues.
	lastPriced []uint64
}

// recordPart says how much of a record a read needs.
type recordPart int

const (
	wholeRecord recordPart = iota
	// headerPart allows a record without results, which costs a fifth in a segment, and a hundredth in an archive.
	headerPart
	// checkedHeaderPart is headerPart, but fails if the checksum of the results does.
	checkedHeaderPart
)

func (r *record) index() uint64 { return r.round.Header.Height / 2 }

// newRecord derives the record of round from that of its parent, which is nil for the first stored round.
func (s *Store) newRecord(parent *record, round *chain.Round) (*record, error) {
	if round.Header.FormatVersion != chain.Format1 {
		return &record{round: round}, nil
	}
	r := &record{round, make([]uint64, len(round.Results))}
	if parent != nil {
		if err := s.inheritLastPriced(r, parent); err != nil {
			return nil, err
		}
	}
	for pair, result := range round.Results {
		if result.IsPriced() {
			r.lastPriced[pair] = r.index()
		} else if result != (chain.Result{}) {
			return nil, fmt.Errorf("result %d of round %d has no price and is not zero: %+v", pair, round.Header.Round, result)
		}
	}
	return r, nil
}

// newParentStub replaces the missing parent of round in newRecord. It refers each search for a price to that parent.
func newParentStub(round *chain.Round) *record {
	return &record{round, slices.Repeat([]uint64{round.Header.Height/2 - 1}, len(round.Results))}
}

func (s *Store) inheritLastPriced(child, parent *record) error {
	if child.round.Header.CommitteeHash == parent.round.Header.CommitteeHash {
		copy(child.lastPriced, parent.lastPriced)
		return nil
	}
	parentCommittee, err := s.getResultCommittee(parent.round)
	if err != nil {
		return err
	}
	committee, err := s.getResultCommittee(child.round)
	if err != nil {
		return err
	}
	for pair, name := range committee.Pairs {
		if parentPair := parentCommittee.FindPair(name); parentPair >= 0 {
			child.lastPriced[pair] = parent.lastPriced[parentPair]
		}
	}
	return nil
}

// getResultCommittee returns the committee whose pairs index the results of round.
func (s *Store) getResultCommittee(round *chain.Round) (*chain.Committee, error) {
	committee, err := s.Committee(round.Header.CommitteeHash)
	if err == nil && len(committee.Pairs) != len(round.Results) {
		return nil, fmt.Errorf("round %d has %d results, expected %d", round.Header.Round, len(round.Results), len(committee.Pairs))
	}
	return committee, err
}

// encode returns one frame, whose size is the same for all records of one committee.
func (r *record) encode() []byte {
	stored := r.pack()
	if stored.Header.FormatVersion != chain.Format1 {
		// The padding leaves room for the certificate of a restart, and for the longest frontier below the next power of two.
		paddingSize := hashBytes * (max(minFrontierCapacity, bits.Len64(stored.Header.HistorySize())) - len(stored.Frontier))
		if stored.IsCertified() {
			paddingSize += restartFieldBytes
		}
		return append(disk.AppendFrame(nil, stored.Encode()), make([]byte, max(0, paddingSize))...)
	}
	return disk.AppendFrame(nil, stored.Encode())
}

// pack returns the round as it is stored. A result of format 1 without a price has no counted weight, so that field carries lastPriced.
func (r *record) pack() *chain.Round {
	if r.round.Header.FormatVersion != chain.Format1 {
		return r.round
	}
	stored := *r.round
	stored.Results = slices.Clone(stored.Results)
	for pair := range stored.Results {
		if !stored.Results[pair].IsPriced() {
			stored.Results[pair].CountedWeight = r.lastPriced[pair]
		}
	}
	return &stored
}

func decodeRecord(frame []byte, index uint64, part recordPart) (*record, error) {
	payload, err := disk.ParseFrame(frame)
	if err != nil {
		return nil, err
	}
	if padding := frame[disk.FrameHeaderSize+len(payload):]; bytes.Count(padding, []byte{0}) != len(padding) {
		return nil, fmt.Errorf("%w: the padding of the record is not zero", ErrDamaged)
	}
	var round *chain.Round
	if part == wholeRecord {
		round, err = chain.DecodeRound(payload)
	} else {
		round, _, err = chain.DecodeRoundResult(payload, func(*chain.Header) int { return -1 })
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return unpackRecord(round, index)
}

// unpackRecord is the inverse of pack. It modifies round.
func unpackRecord(round *chain.Round, index uint64) (*record, error) {
	if round.Header.Height != 2*index {
		return nil, fmt.Errorf("%w: record has height %d", ErrDamaged, round.Header.Height)
	}
	if round.Header.FormatVersion != chain.Format1 {
		return &record{round: round}, nil
	}
	r := &record{round, make([]uint64, len(round.Results))}
	for pair := range round.Results {
		if result := &round.Results[pair]; result.IsPriced() {
			r.lastPriced[pair] = index
		} else {
			r.lastPriced[pair], result.CountedWeight = result.CountedWeight, 0
		}
	}
	return r, nil
}
