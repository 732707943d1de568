package client

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/pico-markets/oracle/chain"
)

// Bounds enclose the market price at the time of their evidence. A zero field is not certified, as in every round of format 1.
type Bounds struct {
	// Estimate is the weighted median of the members' estimates. It is no price unless the bounds are narrow enough.
	Estimate    chain.Decimal `json:"estimate,omitzero"`
	LowerBound  chain.Decimal `json:"lower_bound,omitzero"`
	UpperBound  chain.Decimal `json:"upper_bound,omitzero"`
	EvidenceAge EvidenceAge   `json:"evidence_age_ms,omitzero"`
}

// EvidenceAge is how old the quotes behind the bounds were when the round was sampled. Its JSON form is in milliseconds.
type EvidenceAge struct {
	Duration time.Duration
	IsKnown  bool
}

// MarshalJSON implements json.Marshaler.
func (a EvidenceAge) MarshalJSON() ([]byte, error) {
	if !a.IsKnown {
		return json.Marshal(nil)
	}
	return json.Marshal(a.Duration.Milliseconds())
}

// UnmarshalJSON implements json.Unmarshaler.
func (a *EvidenceAge) UnmarshalJSON(data []byte) error {
	var milliseconds *int64
	err := json.Unmarshal(data, &milliseconds)
	if milliseconds != nil {
		*a = EvidenceAge{convertMs(*milliseconds), true}
	}
	return err
}

func newBounds(result chain.Result) Bounds {
	age, isKnown := result.EvidenceAge()
	return Bounds{result.Estimate.Value(), result.LowerBound().Value(), result.UpperBound().Value(), EvidenceAge{age, isKnown}}
}

// Result is what one round certifies about one pair, with or without a firm price.
type Result struct {
	Pair        string `json:"pair"`
	Round       uint64 `json:"round"`
	TimestampMs int64  `json:"timestamp_ms"`
	// Price is zero unless it is firm.
	Price chain.Decimal `json:"price,omitzero"`
	Bounds
	// Reason says why Price is zero, and LastPricedRound is the newest round since the pair's listing with a price. Format 1 has neither.
	Reason          chain.Reason `json:"reason,omitzero"`
	LastPricedRound uint64       `json:"last_priced_round,omitzero"`
}

// GetResult returns the current result of pair. It fails as CheckAge does, or else as GetHistoricalResult.
func (s *Snapshot) GetResult(pair string) (*Result, error) {
	result, err := s.GetHistoricalResult(pair)
	if err := s.checkFreshRead(err); err != nil {
		return nil, err
	}
	return result, nil
}

// GetHistoricalResult returns the result of pair in this round, whatever its age. It fails with ErrNotListed or ErrDelisted.
func (s *Snapshot) GetHistoricalResult(pair string) (*Result, error) {
	index, err := s.findPair(pair)
	if err != nil {
		return nil, err
	}
	result := s.round.Results[index]
	return &Result{
		Pair: s.Committee.Pairs[index], Round: s.Header.Round, TimestampMs: s.TimestampMs(), Price: result.Price.Value(),
		Bounds: newBounds(result), Reason: result.Reason, LastPricedRound: result.LastPricedRound,
	}, nil
}

// GetPriceWithin is GetHistoricalPriceWithin for the current price. It first fails as CheckAge does.
func (s *Snapshot) GetPriceWithin(pair string, toleranceBps int, maxEvidenceAge time.Duration) (*Price, error) {
	return s.checkFreshPrice(s.GetHistoricalPriceWithin(pair, toleranceBps, maxEvidenceAge))
}

// GetHistoricalPriceWithin returns the estimate of pair as its price, if both bounds lie within toleranceBps of it and their
// evidence is at most maxEvidenceAge old. Low, High and CountedWeight are zero unless the price is also firm.
// Otherwise, as in every round of format 1, it fails with a *NoPriceError.
func (s *Snapshot) GetHistoricalPriceWithin(pair string, toleranceBps int, maxEvidenceAge time.Duration) (*Price, error) {
	if toleranceBps < 0 || maxEvidenceAge < 0 {
		return nil, fmt.Errorf("the tolerance is %d bps and the evidence age is %s, expected at least 0", toleranceBps, maxEvidenceAge)
	}
	index, err := s.findPair(pair)
	if err != nil {
		return nil, err
	}
	result := s.round.Results[index]
	if result.IsPriced() {
		result.Reason = chain.TooUncertain
	}
	result.Price = result.PriceWithin(toleranceBps, maxEvidenceAge)
	return s.client.fillPrice(new(Price), &s.Header, s.Committee.Pairs[index], result, s.Committee.TotalWeight())
}
