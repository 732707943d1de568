// Package schema defines the bodies of the HTTP API, for both the server and the SDK.
package schema

import (
	"fmt"

	"github.com/pico-markets/oracle/chain"
)

// The statuses of a result. In a response filtered by pairs, a pair that the round does not list
// has CodeDelisted or CodeUnknownPair as its status.
const (
	StatusPriced  = "priced"
	StatusNoPrice = "no_price"
)

// CertifiedHeader is a header with the proof that it is final.
type CertifiedHeader = chain.CertifiedHeader

// PairResult is one pair's outcome. Only a priced result has the price and weight fields.
type PairResult struct {
	Pair          string      `json:"pair"`
	Status        string      `json:"status"`
	Price         chain.Price `json:"price,omitzero"`
	Low           chain.Price `json:"low,omitzero"`
	High          chain.Price `json:"high,omitzero"`
	CountedWeight uint64      `json:"counted_weight,omitzero"`
	// MerklePath is nil in a whole round, whose results give the root.
	MerklePath []chain.Hash `json:"merkle_path,omitzero"`
}

// NewPairResult returns result without a Merkle path.
func NewPairResult(pair string, result chain.Result) PairResult {
	status := StatusNoPrice
	if result.IsPriced() {
		status = StatusPriced
	}
	return PairResult{
		Pair: pair, Status: status, Price: result.Price, Low: result.Low, High: result.High, CountedWeight: result.CountedWeight,
	}
}

// ToResult returns the hashed fields, and checks that Status agrees with them.
func (p *PairResult) ToResult() (chain.Result, error) {
	result := chain.Result{Price: p.Price, Low: p.Low, High: p.High, CountedWeight: p.CountedWeight}
	if expected := NewPairResult(p.Pair, result).Status; p.Status != expected {
		return chain.Result{}, fmt.Errorf("pair %.50q has status %.20q, expected %q", p.Pair, p.Status, expected)
	}
	return result, nil
}

// Round is a published round.
type Round struct {
	CertifiedHeader
	Prices []PairResult `json:"prices"`
	// Stale is set in responses for the latest value and in stream events.
	Stale *bool `json:"stale,omitempty"`
}

// NewRound returns round, whose committee lists pairs.
func NewRound(round *chain.Round, pairs []string) *Round {
	prices := make([]PairResult, len(pairs))
	for index, pair := range pairs {
		prices[index] = NewPairResult(pair, round.Results[index])
	}
	return &Round{CertifiedHeader: chain.NewCertifiedHeader(round), Prices: prices}
}

// ToRound returns the unverified round, and checks the redundant fields against pairs.
func (r *Round) ToRound(pairs []string) (*chain.Round, error) {
	if len(r.Prices) != len(pairs) {
		return nil, fmt.Errorf("round %d has %d prices, expected %d", r.Round, len(r.Prices), len(pairs))
	}
	round := &chain.Round{Header: r.Header, Certificate: r.Certificate, Results: make([]chain.Result, len(pairs))}
	for index, pair := range pairs {
		if r.Prices[index].Pair != pair {
			return nil, fmt.Errorf("prices[%d].pair of round %d is %.50q, expected %s", index, r.Round, r.Prices[index].Pair, pair)
		}
		var err error
		round.Results[index], err = r.Prices[index].ToResult()
		if err != nil {
			return nil, err
		}
	}
	return round, r.CheckHash()
}

// Price is one pair's result with its proof.
type Price struct {
	CertifiedHeader
	PairResult
	// Next is the successor's header in an answer for a time, which proves that no later round precedes
	// that time. It is nil while the round is the node's latest.
	Next *CertifiedHeader `json:"next,omitempty"`
	// LastListedRound is set if last_priced has returned the price of a delisted pair.
	LastListedRound uint64 `json:"last_listed_round,omitzero"`
	// Stale is set unless the request names a round. In an answer for a time, it applies to that time.
	Stale *bool `json:"stale,omitempty"`
}

// CrossRate is a rate with the proofs of its legs.
type CrossRate struct {
	Round
	// Rate is nil if a leg is no_price.
	Rate *chain.Rate `json:"rate,omitempty"`
	// Next is as in Price.
	Next *CertifiedHeader `json:"next,omitempty"`
}

// Fork holds two valid certificates that contradict each other.
type Fork struct {
	// Stored is the header of the node's own chain.
	Stored      CertifiedHeader `json:"stored"`
	Conflicting CertifiedHeader `json:"conflicting"`
}

// ForkList holds a node's unresolved forks, by increasing round.
type ForkList struct {
	Forks []Fork `json:"forks"`
}

// RoundList holds consecutive published rounds.
type RoundList struct {
	Rounds []Round `json:"rounds"`
}

// HandoverList holds, in order, headers whose next committee differs from their own.
type HandoverList struct {
	Handovers []CertifiedHeader `json:"handovers"`
}

// Reveal is a counted reveal with the commit that it opens.
type Reveal struct {
	chain.Reveal
	Commit chain.Hash `json:"commit"`
}

// Transcript holds the seal and the counted reveals of a round.
type Transcript struct {
	Seal    chain.Seal `json:"seal"`
	Reveals []Reveal   `json:"reveals"`
}

// NewTranscript pairs each reveal with its sealed commit.
func NewTranscript(transcript *chain.Transcript) *Transcript {
	digests, reveals := indexDigests(transcript.Seal), make([]Reveal, len(transcript.Reveals))
	for index, reveal := range transcript.Reveals {
		reveals[index] = Reveal{*reveal, digests[reveal.Member]}
		// Without this, no approvals would be null instead of [].
		reveals[index].Approvals = append([]chain.Hash{}, reveal.Approvals...)
	}
	return &Transcript{*transcript.Seal, reveals}
}

// ToTranscript returns the unverified transcript, and checks the redundant commit fields.
func (t *Transcript) ToTranscript() (*chain.Transcript, error) {
	digests, reveals := indexDigests(&t.Seal), make([]*chain.Reveal, len(t.Reveals))
	for index := range t.Reveals {
		reveal := &t.Reveals[index]
		if reveal.Commit != digests[reveal.Member] {
			return nil, fmt.Errorf("reveals[%d].commit is %s, the seal has %s", index, reveal.Commit, digests[reveal.Member])
		}
		reveals[index] = &reveal.Reveal
	}
	return &chain.Transcript{Seal: &t.Seal, Reveals: reveals}, nil
}

func indexDigests(seal *chain.Seal) map[int]chain.Hash {
	digests := make(map[int]chain.Hash, len(seal.Commits))
	for _, commit := range seal.Commits {
		digests[commit.Member] = commit.Digest
	}
	return digests
}
