package schema

import (
	"fmt"
	"time"

	"github.com/pico-markets/oracle/chain"
)

// The statuses of a result. In a response filtered by pairs, a pair that the round does not list
// has CodeDelisted or CodeUnknownPair as its status.
const (
	StatusPriced  = "priced"
	StatusNoPrice = "no_price"
)

// PairResult is one pair's outcome. Only a priced result has the price and weight fields.
type PairResult struct {
	Pair          string      `json:"pair"`
	Status        string      `json:"status"`
	Price         chain.Price `json:"price,omitzero"`
	Low           chain.Price `json:"low,omitzero"`
	High          chain.Price `json:"high,omitzero"`
	CountedWeight uint64      `json:"counted_weight,omitzero"`
	// Estimate, the bounds and EvidenceAgeMs are each absent if the round does not certify them.
	Estimate      chain.Price `json:"estimate,omitzero"`
	LowerBound    chain.Price `json:"lower_bound,omitzero"`
	UpperBound    chain.Price `json:"upper_bound,omitzero"`
	EvidenceAgeMs *int64      `json:"evidence_age_ms,omitzero"`
	// Reason and LastPricedRound belong to `no_price`.
	Reason          chain.Reason `json:"reason,omitzero"`
	LastPricedRound uint64       `json:"last_priced_round,omitzero"`
	// MerklePath is nil in a whole round, whose results give the root.
	MerklePath []chain.Hash `json:"merkle_path,omitzero"`
	// PairIndex and PairCount locate the path of a format 1 result, so that it verifies without its committee.
	PairIndex int `json:"pair_index,omitzero"`
	PairCount int `json:"pair_count,omitzero"`
}

// NewPairResult returns result without a Merkle path.
func NewPairResult(pair string, result chain.Result) PairResult {
	p := PairResult{
		Pair: pair, Status: StatusNoPrice, Price: result.Price, Low: result.Low, High: result.High, CountedWeight: result.CountedWeight,
		Estimate: result.Estimate, LowerBound: result.LowerBound(), UpperBound: result.UpperBound(),
		Reason: result.Reason, LastPricedRound: result.LastPricedRound,
	}
	if result.IsPriced() {
		p.Status = StatusPriced
	}
	if age, isKnown := result.EvidenceAge(); isKnown {
		p.EvidenceAgeMs = new(age.Milliseconds())
	}
	return p
}

// ToResult returns the hashed fields, and checks that they determine Status, the bounds and the age.
func (p *PairResult) ToResult() (chain.Result, error) {
	result := chain.Result{Price: p.Price, Low: p.Low, High: p.High, CountedWeight: p.CountedWeight,
		Estimate: p.Estimate, Reason: p.Reason, LastPricedRound: p.LastPricedRound}
	if p.Estimate != chain.NoPrice {
		result.Bounds = chain.NewBounds(p.Estimate, p.LowerBound, p.UpperBound, time.Duration(p.getAgeMs())*time.Millisecond)
		if p.EvidenceAgeMs == nil {
			result.Bounds.Age = chain.UnknownAge
		}
	}
	switch expected := NewPairResult(p.Pair, result); {
	case p.Status != expected.Status:
		return chain.Result{}, fmt.Errorf("pair %.50q has status %.20q, expected %q", p.Pair, p.Status, expected.Status)
	case p.LowerBound != expected.LowerBound || p.UpperBound != expected.UpperBound:
		return chain.Result{}, fmt.Errorf("pair %.50q has a lower_bound or upper_bound that no code gives for its estimate", p.Pair)
	case (p.EvidenceAgeMs == nil) != (expected.EvidenceAgeMs == nil) || p.getAgeMs() != expected.getAgeMs():
		return chain.Result{}, fmt.Errorf("pair %.50q has evidence_age_ms %d, which no code gives", p.Pair, p.getAgeMs())
	default:
		return result, nil
	}
}

func (p *PairResult) getAgeMs() int64 {
	if p.EvidenceAgeMs == nil {
		return 0
	}
	return *p.EvidenceAgeMs
}
