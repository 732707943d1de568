// Package schema defines the bodies of the HTTP API, for both the server and the SDK.
package schema

import (
	"fmt"

	"github.com/pico-markets/oracle/chain"
)

// CertifiedHeader is a header with the proof that it is final.
type CertifiedHeader = chain.CertifiedHeader

// Ancestry holds the proofs that relate an answer's header to a client's checkpoint.
type Ancestry struct {
	// History answers proof=true with the last leaves under the header's history_root.
	History *chain.HistoryWindow `json:"history,omitempty"`
	// HistoryProof answers tree_size with the proof of the answer's last header.
	HistoryProof *chain.HistoryProof `json:"history_proof,omitempty"`
}

// Round is a published round.
type Round struct {
	CertifiedHeader
	Prices []PairResult `json:"prices"`
	// Frontier is set in a whole round.
	Frontier chain.Frontier `json:"history_frontier,omitempty"`
	Ancestry
	// Stale is set in responses for the latest value and in stream events.
	Stale *bool `json:"stale,omitempty"`
}

// NewRound returns round, whose committee lists pairs.
func NewRound(round *chain.Round, pairs []string) *Round {
	prices := make([]PairResult, len(pairs))
	for index, pair := range pairs {
		prices[index] = NewPairResult(pair, round.Results[index])
	}
	return &Round{CertifiedHeader: chain.NewCertifiedHeader(round), Prices: prices, Frontier: round.Frontier}
}

// ToRound returns the unverified round, and checks the redundant fields against pairs.
func (r *Round) ToRound(pairs []string) (*chain.Round, error) {
	if err := r.CheckFormat(); err != nil {
		return nil, err
	}
	if len(r.Prices) != len(pairs) {
		return nil, fmt.Errorf("round %d has %d prices, expected %d", r.Round, len(r.Prices), len(pairs))
	}
	round := &chain.Round{Header: r.Header, Certificate: r.Certificate, Results: make([]chain.Result, len(pairs)), Frontier: r.Frontier}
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
	Ancestry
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

// RestartList holds, in order, the first header after each restart.
type RestartList struct {
	Restarts []CertifiedHeader `json:"restarts"`
}

// OrphanList holds certified headers that a restart has left outside the chain, by increasing round.
type OrphanList struct {
	Orphans []CertifiedHeader `json:"orphans"`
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
