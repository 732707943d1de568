package chain

import (
	"fmt"
	"slices"
)

const batchGrowthFactor = 16

// Round is a published round. Nodes may hold different certificates for one header.
type Round struct {
	Header      Header
	Certificate Certificate
	// Results are in the pair order of the header's committee.
	Results []Result
	// Frontier is that of Header.HistoryRoot, and nil in format 1. With it, one round suffices to build the next.
	Frontier Frontier
}

// CheckResults checks the results and the frontier against the header's Merkle roots.
func (r *Round) CheckResults(committee *Committee) error {
	if len(r.Results) != len(committee.Pairs) {
		return fmt.Errorf("round %d has %d results, expected %d", r.Header.Round, len(r.Results), len(committee.Pairs))
	}
	for index, result := range r.Results {
		if err := result.checkForm(r.Header.FormatVersion); err != nil {
			return fmt.Errorf("%s does not match results_root of round %d: %w", committee.Pairs[index], r.Header.Round, err)
		}
	}
	frontierSize := r.Header.HistorySize()
	if r.Header.FormatVersion == Format1 {
		frontierSize = 0
	}
	if !r.Frontier.Fits(frontierSize) || r.Frontier.Root() != r.Header.HistoryRoot {
		return fmt.Errorf("history_frontier of round %d does not match history_root %s", r.Header.Round, r.Header.HistoryRoot)
	}
	if NewResultTree(r.Header.FormatVersion, committee, r.Results).Root() != r.Header.ResultsRoot {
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
// results and a certificate that VerifyLink accepts. getCommittee returns the committee with a given hash.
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
		if claims[index], err = round.Header.LinkClaim(parent.NetworkID, committee, &round.Certificate); err != nil {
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
	e = slices.Grow(e, resultSize*len(r.Results)+2+len(Hash{})*len(r.Frontier))
	if r.Header.FormatVersion == Format1 {
		for _, result := range r.Results {
			e = result.encodeFormat1(e)
		}
		return e
	}
	for _, result := range r.Results {
		e = result.encode(e)
	}
	return e.hashes(r.Frontier)
}

// DecodeRound decodes the output of Round.Encode. The result is not verified.
func DecodeRound(data []byte) (*Round, error) { return decodeAll("round", data, (*Round).decode) }

// DecodeRoundResult is DecodeRound for a reader of one pair, and takes no time for the others. The round lacks its results.
// findPair returns the index of the result under a header, or -1 for the zero result.
func DecodeRoundResult(data []byte, findPair func(*Header) int) (round *Round, result Result, err error) {
	round, err = decodeAll("round", data, func(r *Round, d *decoder) {
		r.Header.decode(d)
		r.Certificate.decode(d)
		size, decode := resultSize, (*Result).decode
		if r.Header.FormatVersion == Format1 {
			size, decode = format1ResultSize, (*Result).decodeFormat1
		}
		fields := d.take(size * d.count(size))
		if r.Header.FormatVersion != Format1 {
			r.decodeFrontier(d)
		}
		if d.err != nil {
			return
		}
		if index := findPair(&r.Header); index*size >= len(fields) {
			d.fail(fmt.Errorf("result %d is beyond the %d results", index, len(fields)/size))
		} else if index >= 0 {
			decode(&result, fields[index*size:])
		}
	})
	return round, result, err
}

func (r *Round) decode(d *decoder) {
	r.Header.decode(d)
	r.Certificate.decode(d)
	if r.Header.FormatVersion == Format1 {
		r.Results = decodeResults(d, format1ResultSize, (*Result).decodeFormat1)
		return
	}
	r.Results = decodeResults(d, resultSize, (*Result).decode)
	r.decodeFrontier(d)
}

func (r *Round) decodeFrontier(d *decoder) {
	if frontier := d.hashes(); len(frontier) > 0 {
		r.Frontier = frontier
	}
}

func decodeResults(d *decoder, size int, decode func(*Result, []byte)) []Result {
	results := make([]Result, d.count(size))
	fields := d.take(size * len(results))
	for index := range results {
		decode(&results[index], fields[size*index:])
	}
	return results
}
