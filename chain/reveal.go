package chain

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
)

// MaxApprovals is the number of committee documents that one report can approve.
const MaxApprovals = 16

// Reveal is a member's report with the salt that opens its commit.
type Reveal struct {
	Member      int   `json:"member_index"`
	Salt        Salt  `json:"salt"`
	SampledAtMs int64 `json:"sampled_at_ms"`
	// Approvals are hashes of committee documents, in increasing order.
	Approvals []Hash `json:"approvals"`
	// Prices are in the committee's pair order. NoPrice is an abstention.
	Prices []Price `json:"prices"`
}

// Digest returns the commitment to r in the seal at height, for round. r.Member must be in committee.
func (r *Reveal) Digest(networkID Hash, committee *Committee, height, round uint64) Hash {
	buffer := digestBuffers.Get().(*encoder)
	defer digestBuffers.Put(buffer)
	e := (*buffer)[:0].fixed(newMessage("commitment")).fixed(networkID[:]).fixed(committee.hash[:]).uint64(height).uint64(round).
		fixed(committee.Members[r.Member].PublicKey[:])
	*buffer = r.encodeOpening(e)
	return buffer.hash()
}

// digestBuffers save a copy of each reveal, which is megabytes of garbage per round at 4,000 pairs.
var digestBuffers = sync.Pool{New: func() any { return new(encoder) }}

// Validate checks that r is a well-formed report of a member of committee.
func (r *Reveal) Validate(committee *Committee) error {
	switch {
	case r.Member < 0 || r.Member >= len(committee.Members):
		return fmt.Errorf("reveal has member_index %d, the committee has %d members", r.Member, len(committee.Members))
	case len(r.Prices) != len(committee.Pairs):
		return fmt.Errorf("reveal of member %d has %d prices, expected %d", r.Member, len(r.Prices), len(committee.Pairs))
	case slices.Max(r.Prices) > MaxPrice:
		return fmt.Errorf("reveal of member %d has price code %d, the limit is %d", r.Member, uint32(slices.Max(r.Prices)),
			uint32(MaxPrice))
	case len(r.Approvals) > MaxApprovals:
		return fmt.Errorf("reveal of member %d has %d approvals, the limit is %d", r.Member, len(r.Approvals), MaxApprovals)
	}
	var previous Hash
	for _, approval := range r.Approvals {
		if CompareHashes(previous, approval) >= 0 {
			return fmt.Errorf("reveal of member %d has approval %s, which is zero or out of order", r.Member, approval)
		}
		previous = approval
	}
	return nil
}

// CompareHashes orders hashes by their bytes.
func CompareHashes(a, b Hash) int { return bytes.Compare(a[:], b[:]) }

// Encode returns the canonical encoding.
func (r *Reveal) Encode() []byte { return r.encode(nil) }

// DecodeReveal decodes the output of Reveal.Encode.
func DecodeReveal(data []byte) (*Reveal, error) { return decodeAll("reveal", data, (*Reveal).decode) }

func (r *Reveal) encode(e encoder) encoder { return r.encodeOpening(e.uint16(r.Member)) }

func (r *Reveal) encodeOpening(e encoder) encoder {
	e = slices.Grow(e, 64+len(Hash{})*len(r.Approvals)+4*len(r.Prices))
	e = e.fixed(r.Salt[:]).int64(r.SampledAtMs).uint16(len(r.Approvals))
	for _, approval := range r.Approvals {
		e = e.fixed(approval[:])
	}
	e = e.uint16(len(r.Prices))
	codes := e[len(e) : len(e)+4*len(r.Prices)]
	for index, price := range r.Prices {
		binary.BigEndian.PutUint32(codes[4*index:4*index+4], uint32(price))
	}
	return e[:len(e)+len(codes)]
}

func (r *Reveal) decode(d *decoder) {
	r.Member = d.uint16()
	d.fixed(r.Salt[:])
	r.SampledAtMs = d.int64()
	r.Approvals = make([]Hash, d.count(len(Hash{})))
	for index := range r.Approvals {
		d.fixed(r.Approvals[index][:])
	}
	r.Prices = make([]Price, d.count(4))
	codes := d.take(4 * len(r.Prices))
	for index := range r.Prices {
		r.Prices[index] = Price(binary.BigEndian.Uint32(codes[4*index:]))
	}
}
