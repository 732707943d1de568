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

// Report is a member's sample of every pair, in the committee's order. A report of format 1 has only Prices.
type Report struct {
	// Prices are the estimates. NoPrice is an abstention.
	Prices []Price `json:"prices"`
	// Bounds has one entry per pair. That of an abstention has no effect.
	Bounds []Bounds `json:"bounds,omitzero"`
	// Closed is a bitmap over the pairs. An abstention in it has a closed market, and any other has no sources.
	Closed Bitmap `json:"closed,omitzero"`
}

// NewReport returns a report that abstains on each of pairCount pairs.
func NewReport(pairCount int) Report { return NewExactReport(make([]Price, pairCount)) }

// NewExactReport returns a report whose bounds equal prices, with evidence of age zero.
func NewExactReport(prices []Price) Report {
	return Report{prices, make([]Bounds, len(prices)), NewBitmap(len(prices))}
}

// ReportSize returns the bytes that a report of pairCount pairs takes in a reveal.
func ReportSize(pairCount int) int { return (4+boundsSize)*pairCount + (pairCount+7)/8 }

// Reveal is a member's report with the salt that opens its commit.
type Reveal struct {
	Member      int   `json:"member_index"`
	Salt        Salt  `json:"salt"`
	SampledAtMs int64 `json:"sampled_at_ms"`
	// Approvals are hashes of committee documents, in increasing order.
	Approvals []Hash `json:"approvals"`
	Report
}

// Digest returns the commitment to r in the seal at height, for round. r.Member must be in committee.
func (r *Reveal) Digest(scope Scope, committee *Committee, height, round uint64) Hash {
	buffer := digestBuffers.Get().(*encoder)
	defer digestBuffers.Put(buffer)
	e := (*buffer)[:0].fixed(scope.newMessage("commitment", height)).uint64(round).fixed(committee.Members[r.Member].PublicKey[:])
	*buffer = r.encodeOpening(e)
	return buffer.hash()
}

// digestBuffers save a copy of each reveal, which is megabytes of garbage per round at 4,000 pairs.
var digestBuffers = sync.Pool{New: func() any { return new(encoder) }}

// Validate checks that r is a well-formed report of a member of committee.
func (r *Reveal) Validate(committee *Committee) error { return r.validate(FormatVersion, committee) }

func (r *Reveal) validate(formatVersion uint16, committee *Committee) error {
	switch {
	case r.Member < 0 || r.Member >= len(committee.Members):
		return fmt.Errorf("reveal has member_index %d, the committee has %d members", r.Member, len(committee.Members))
	case len(r.Prices) != len(committee.Pairs):
		return fmt.Errorf("reveal of member %d has %d prices, expected %d", r.Member, len(r.Prices), len(committee.Pairs))
	case formatVersion == Format1 && len(r.Bounds)+len(r.Closed) != 0,
		formatVersion != Format1 && (len(r.Bounds) != len(r.Prices) || !r.Closed.Fits(len(r.Prices))):
		return fmt.Errorf("bounds or closed of the reveal of member %d do not fit %d pairs in format %d", r.Member, len(r.Prices),
			formatVersion)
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

// AppendEncoding appends the output of Encode to buffer.
func (r *Reveal) AppendEncoding(buffer []byte) []byte { return r.encode(buffer) }

// DecodeReveal decodes the output of Reveal.Encode.
func DecodeReveal(data []byte) (*Reveal, error) { return decodeAll("reveal", data, (*Reveal).decode) }

// DecodeRevealInPlace is DecodeReveal for a caller that keeps data and never modifies it. The Bounds share its memory.
func DecodeRevealInPlace(data []byte) (*Reveal, error) {
	return decodeAll("reveal", data, (*Reveal).decodeInPlace)
}

func (r *Reveal) encode(e encoder) encoder { return r.encodeOpening(e.uint16(r.Member)) }

func (r *Reveal) encodeOpening(e encoder) encoder {
	e = slices.Grow(e, 64+len(Hash{})*len(r.Approvals)+ReportSize(len(r.Prices)))
	e = e.fixed(r.Salt[:]).int64(r.SampledAtMs).hashes(r.Approvals).uint16(len(r.Prices))
	codes := e[len(e) : len(e)+4*len(r.Prices)]
	for index, price := range r.Prices {
		binary.BigEndian.PutUint32(codes[4*index:4*index+4], uint32(price))
	}
	return e[:len(e)+len(codes)].fixed(viewBounds(r.Bounds)).fixed(r.Closed)
}

func (r *Reveal) decode(d *decoder) {
	r.decodeInPlace(d)
	r.Bounds = slices.Clone(r.Bounds)
}

// decodeInPlace leaves r.Bounds in the memory of d.
func (r *Reveal) decodeInPlace(d *decoder) {
	r.decodeFormat1(d)
	r.Bounds = viewCodes(d.take(boundsSize * len(r.Prices)))
	r.Closed = NewBitmap(len(r.Prices))
	d.fixed(r.Closed)
}

// decodeFormat1 reads the fields that both formats have.
func (r *Reveal) decodeFormat1(d *decoder) {
	r.Member = d.uint16()
	d.fixed(r.Salt[:])
	r.SampledAtMs, r.Approvals = d.int64(), d.hashes()
	prices := make([]Price, d.count(4))
	codes := d.take(4 * len(prices))
	for index := range prices {
		prices[index] = Price(binary.BigEndian.Uint32(codes[4*index : 4*index+4]))
	}
	r.Prices = prices
}
