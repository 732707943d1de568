package client

import (
	"fmt"

	"github.com/pico-markets/oracle/chain"
)

// Snapshot is one verified round. It must not be modified.
type Snapshot struct {
	// Round holds Header, Certificate, and Results in the order of Committee.Pairs.
	*chain.Round
	Committee *chain.Committee

	verifier *verifier
}

// Price is one pair's verified price.
type Price struct {
	Pair        string `json:"pair"`
	Round       uint64 `json:"round"`
	TimestampMs int64  `json:"timestamp_ms"`
	// Value is the weighted median. Low and High also lie within the honest members' reports.
	Value         chain.Price `json:"price"`
	Low           chain.Price `json:"low"`
	High          chain.Price `json:"high"`
	CountedWeight uint64      `json:"counted_weight"`
	TotalWeight   uint64      `json:"total_weight"`
}

// GetPrice returns the price of pair in this round, whatever its age. It fails with a
// *NoPriceError, ErrNotListed, or ErrDelisted if the client has seen the pair in an earlier committee.
func (s *Snapshot) GetPrice(pair string) (*Price, error) {
	pair, err := chain.NormalizePair(pair)
	if err != nil {
		return nil, err
	}
	index := s.Committee.FindPair(pair)
	if index < 0 {
		return nil, newNotListedError(pair, s.Header.Round, s.verifier.wasListedBefore(pair, s.Header.Round))
	}
	return newPrice(&s.Header, s.Committee, pair, s.Results[index])
}

// CheckAge returns a *StaleError if the snapshot is stale by now. Call it before acting on a
// snapshot that was kept for a while.
func (s *Snapshot) CheckAge() error {
	if stale := s.verifier.checkAge(&s.Header); stale != nil {
		stale.Snapshot = s
		return stale
	}
	return nil
}

func newPrice(header *chain.Header, committee *chain.Committee, pair string, result chain.Result) (*Price, error) {
	if !result.IsPriced() {
		return nil, &NoPriceError{pair, header.Round, header.TimestampMs}
	}
	return &Price{pair, header.Round, header.TimestampMs, result.Price, result.Low, result.High, result.CountedWeight, committee.TotalWeight()}, nil
}

func newNotListedError(pair string, round uint64, isDelisted bool) error {
	cause := ErrNotListed
	if isDelisted {
		cause = ErrDelisted
	}
	return fmt.Errorf("pair %s is %w in round %d", pair, cause, round)
}
