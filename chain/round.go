package chain

import (
	"encoding/binary"
	"fmt"
	"slices"
)

const (
	resultSize        = 3*4 + 8
	batchGrowthFactor = 16
)

// Result is one pair's outcome. The zero value is `no_price`.
type Result struct {
	// Price is the lower weighted median. Low and High are the first values, from below and from
	// above, whose cumulative weight reaches W/3.
	Price, Low, High Price
	// CountedWeight is the weight of the counted reveals that priced the pair.
	CountedWeight uint64
}

// IsPriced reports whether the pair has a price.
func (r Result) IsPriced() bool { return r.Price != NoPrice }

func (r Result) encode(e encoder) encoder {
	return e.uint32(uint32(r.Price)).uint32(uint32(r.Low)).uint32(uint32(r.High)).uint64(r.CountedWeight)
}

// Round is a published round. Nodes may hold different certificates for one header.
type Round struct {
	Header      Header
	Certificate Certificate
	// Results are in the pair order of the header's committee.
	Results []Result
}

// CheckResults checks the results against the header's Merkle root.
func (r *Round) CheckResults(committee *Committee) error {
	if len(r.Results) != len(committee.Pairs) {
		return fmt.Errorf("round %d has %d results, expected %d", r.Header.Round, len(r.Results), len(committee.Pairs))
	}
	if NewResultTree(committee.Pairs, r.Results).Root() != r.Header.ResultsRoot {
		return fmt.Errorf("results of round %d do not match results_root %s", r.Header.Round, r.Header.ResultsRoot)
	}
	return nil
}

// Verify checks the results and the certificate, under the conditions of Header.Verify.
func (r *Round) Verify(networkID Hash, committee *Committee) error {
	if err := r.Header.Verify(networkID, committee, &r.Certificate); err != nil {
		return err
	}
	return r.CheckResults(committee)
}

// VerifyChain checks that rounds consecutively extend the trusted header parent, each with valid
// results and a valid certificate. getCommittee returns the committee with a given hash.
//
// Anyone can build a chain that is valid but for its signatures. Batches therefore grow with the
// verified prefix, which bounds the work that a forgery causes.
func VerifyChain(verifier Verifier, parent *Header, rounds []*Round, getCommittee func(Hash) (*Committee, error)) error {
	for start, end := 0, 1; start < len(rounds); start, end = end, min(batchGrowthFactor*end, len(rounds)) {
		if err := verifyBatch(verifier, parent, rounds[start:end], getCommittee); err != nil {
			return err
		}
		parent = &rounds[end-1].Header
	}
	return nil
}

func verifyBatch(verifier Verifier, parent *Header, rounds []*Round, getCommittee func(Hash) (*Committee, error)) error {
	claims := make([]Claim, len(rounds))
	for index, round := range rounds {
		if err := round.Header.CheckParent(parent); err != nil {
			return err
		}
		committee, err := getCommittee(round.Header.CommitteeHash)
		if err != nil {
			return fmt.Errorf("committee of round %d: %w", round.Header.Round, err)
		}
		if claims[index], err = round.Header.FinalityClaim(parent.NetworkID, committee, &round.Certificate); err != nil {
			return err
		}
		parent = &round.Header
	}
	checkResults := func(index int) error { return rounds[index].CheckResults(claims[index].Committee) }
	if index := findFailure(len(rounds), func(index int) bool { return checkResults(index) == nil }); index >= 0 {
		return checkResults(index)
	}
	if !verifier.VerifyClaims(claims...) {
		return fmt.Errorf("a certificate of rounds %d to %d: %w", rounds[0].Header.Round, parent.Round, ErrInvalidSignature)
	}
	return nil
}

// Encode returns the canonical encoding, which starts with the header's format version.
func (r *Round) Encode() []byte {
	e := r.Certificate.encode(r.Header.encode(make(encoder, 0, 512))).uint16(len(r.Results))
	e = slices.Grow(e, resultSize*len(r.Results))
	for _, result := range r.Results {
		e = result.encode(e)
	}
	return e
}

// DecodeRound decodes the output of Round.Encode. The result is not verified.
func DecodeRound(data []byte) (*Round, error) {
	return decodeAll("round", data, func(r *Round, d *decoder) {
		r.Header.decode(d)
		r.Certificate.decode(d)
		r.Results = make([]Result, d.count(resultSize))
		fields := d.take(resultSize * len(r.Results))
		for index := range r.Results {
			field, order := fields[resultSize*index:], binary.BigEndian
			r.Results[index] = Result{Price(order.Uint32(field)), Price(order.Uint32(field[4:])), Price(order.Uint32(field[8:])),
				order.Uint64(field[12:])}
		}
	})
}
