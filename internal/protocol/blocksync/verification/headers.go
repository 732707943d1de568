package verification

import (
	"errors"
	"fmt"
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// Succession holds consecutive verified handovers, each with the committee that it activates. Each of those committees
// has signed a later header, so honest members hold every handover.
type Succession struct {
	Handovers  []chain.CertifiedHeader
	Committees []*chain.Committee
}

// TrimToTip returns the part of s that follows tip.
func (s Succession) TrimToTip(tip *chain.Header) Succession {
	first := slices.IndexFunc(s.Handovers, func(handover chain.CertifiedHeader) bool {
		return handover.CommitteeHash == tip.NextCommitteeHash
	})
	if first < 0 {
		return Succession{}
	}
	return Succession{s.Handovers[first:], s.Committees[first:]}
}

// GetLastHeader returns the last handover of s, or tip if there is none.
func (s Succession) GetLastHeader(tip *chain.Header) *chain.Header {
	if len(s.Handovers) == 0 {
		return tip
	}
	return &s.Handovers[len(s.Handovers)-1].Header
}

// IsSuccession reports whether response has handovers and one later header instead of rounds.
func IsSuccession(response *wire.SyncResponse) bool {
	return len(response.GetRounds()) == 0 && len(response.GetHeaders()) > 1
}

// verifySuccession returns c.Succession with the handovers of response, which precede the last header of response.
func (c Chain) verifySuccession(response *wire.SyncResponse) (Succession, error) {
	headers, err := DecodeHeaders(response)
	if err != nil || len(response.GetCommittees()) > len(headers) {
		return Succession{}, errors.Join(err, fmt.Errorf("%d headers come with %d committees", len(headers), len(response.GetCommittees())))
	}
	handovers, later := headers[:len(headers)-1], &headers[len(headers)-1]
	if later.Height > c.JumpRange.MaxHeight {
		return Succession{}, fmt.Errorf("height %d exceeds the highest target of a jump, %d", later.Height, c.JumpRange.MaxHeight)
	}
	decoded := wrapResponse(response, nil)
	getCommittee := func(hash chain.Hash) (*chain.Committee, error) { return c.findCommittee(decoded, hash) }
	last := c.Succession.GetLastHeader(c.findPredecessor(&handovers[0].Header))
	if err := VerifyHandovers(c.Verifier, last, handovers, getCommittee); err != nil {
		return Succession{}, err
	}
	extended := c.Succession.extend(handovers, getCommittee)
	_, err = verifyInNextTerm(c.Verifier, extended.GetLastHeader(nil), &later.Header, &later.Certificate, getCommittee)
	return extended, err
}

// extend returns a copy of s with the verified handovers.
func (s Succession) extend(handovers []chain.CertifiedHeader, getCommittee func(chain.Hash) (*chain.Committee, error)) Succession {
	s.Handovers, s.Committees = slices.Concat(s.Handovers, handovers), slices.Clip(s.Committees)
	for _, handover := range handovers {
		committee, _ := getCommittee(handover.NextCommitteeHash) // The caller verifies a later header with it.
		s.Committees = append(s.Committees, committee)
	}
	return s
}

// LagProof shows, without any ancestry, that the committee of a tip has signed a later header.
type LagProof struct {
	// Headers are one header of that committee, or its handover and a header of the next committee.
	Headers []chain.CertifiedHeader
	// Message is the encoding of the proof.
	Message *wire.SyncResponse
}

// HasHandover reports whether p shows the end of the committee's term.
func (p *LagProof) HasHandover() bool { return p.Headers[0].IsHandover() }

// IsBeyondChild reports whether honest members of more than W/3 have published a round or a restart after tip. The child of tip
// does not count: a faulty member can be its only holder, and withhold its results. p may be nil.
func (p *LagProof) IsBeyondChild(tip *chain.Tip) bool {
	if p == nil || p.Headers[0].CommitteeHash != tip.Committee.Hash() {
		return false
	}
	last := &p.Headers[len(p.Headers)-1]
	return last.Incarnation > tip.Incarnation || last.Incarnation == tip.Incarnation && last.Height > tip.Header.Height+2
}

// DecodeLagProof returns the unverified proof of the first two headers of message.
func DecodeLagProof(message *wire.SyncResponse) (*LagProof, error) {
	headers, committees := message.GetHeaders(), message.GetCommittees()
	headers, committees = headers[:min(len(headers), 2)], committees[:min(len(committees), 1)]
	proof := &LagProof{Message: &wire.SyncResponse{Headers: headers, Committees: committees}}
	var err error
	if proof.Headers, err = DecodeHeaders(proof.Message); err != nil {
		return nil, err
	}
	if len(proof.Headers) == 0 || len(proof.Headers) == 2 && !proof.HasHandover() {
		return nil, fmt.Errorf("a lag proof has %d headers and no handover", len(proof.Headers))
	}
	return proof, nil
}

// VerifyLagProof checks the certificates of proof, starting with the committee of the tip.
func (c Chain) VerifyLagProof(proof *LagProof) error {
	first := &proof.Headers[0]
	if err := verifyLink(c.Verifier, c.Tip.Header.NetworkID, c.Tip.Committee, &first.Header, &first.Certificate); err != nil {
		return err
	}
	if len(proof.Headers) == 1 {
		return nil
	}
	decoded, later := wrapResponse(proof.Message, nil), &proof.Headers[1]
	getCommittee := func(hash chain.Hash) (*chain.Committee, error) { return c.findCommittee(decoded, hash) }
	_, err := verifyInNextTerm(c.Verifier, &first.Header, &later.Header, &later.Certificate, getCommittee)
	return err
}
