package chain

import (
	"fmt"
	"slices"
)

// Transcript holds the inputs from which anyone can recompute a round.
type Transcript struct {
	Seal *Seal `json:"seal"`
	// Reveals are the counted ones, in increasing member order.
	Reveals []*Reveal `json:"reveals"`
}

// Encode returns the versioned canonical encoding.
func (t *Transcript) Encode() []byte { return t.AppendEncoding(nil) }

// AppendEncoding appends the output of Encode to buffer.
func (t *Transcript) AppendEncoding(buffer []byte) []byte {
	e := t.Seal.encode(encoder(buffer).uint16(int(t.Seal.FormatVersion()))).uint16(len(t.Reveals))
	if len(t.Reveals) > 0 {
		e = slices.Grow(e, len(t.Reveals)*(64+ReportSize(len(t.Reveals[0].Prices))))
	}
	for _, reveal := range t.Reveals {
		e = reveal.encode(e)
	}
	return e
}

// DecodeTranscript decodes the output of Transcript.Encode.
func DecodeTranscript(data []byte) (*Transcript, error) {
	return decodeAll("transcript", data, func(t *Transcript, d *decoder) {
		version, decodeReveal := d.version("format version"), (*Reveal).decode
		if version == Format1 {
			decodeReveal = (*Reveal).decodeFormat1
		}
		t.Seal = new(Seal)
		t.Seal.decode(d, version)
		t.Reveals = make([]*Reveal, d.count(len(Salt{})))
		for index := range t.Reveals {
			t.Reveals[index] = new(Reveal)
			decodeReveal(t.Reveals[index], d)
		}
	})
}

// Verify checks that t holds exactly the seal and the counted reveals that a certified header
// commits to. It needs no signature check, because the seal hash covers the signatures.
func (t *Transcript) Verify(header *Header, committee *Committee) error {
	if t.Seal == nil || t.Seal.Hash() != header.SealHash || t.Seal.Incarnation != header.Incarnation {
		return fmt.Errorf("seal does not match seal_hash %s of round %d", header.SealHash, header.Round)
	}
	// The seal hash covers only 16 bits of a member index, and JSON can carry more.
	for index := range t.Seal.Commits {
		if member := t.Seal.Commits[index].Member; member < 0 || member >= len(committee.Members) {
			return fmt.Errorf("commits[%d] has member_index %d, the committee has %d members", index, member, len(committee.Members))
		}
	}
	if len(t.Reveals) != header.Counted.Count() {
		return fmt.Errorf("transcript has %d reveals, round %d counts %d", len(t.Reveals), header.Round, header.Counted.Count())
	}
	for index, member := range slices.Collect(header.Counted.All()) {
		if t.Reveals[index] == nil || t.Reveals[index].Member != member {
			return fmt.Errorf("reveals[%d] is not from member %d, which round %d counts", index, member, header.Round)
		}
		if err := t.Seal.VerifyReveal(header.Scope(), committee, t.Reveals[index]); err != nil {
			return err
		}
	}
	return nil
}

// VerifyReveal checks that reveal is well formed and opens its member's commit for the seal's round.
func (s *Seal) VerifyReveal(scope Scope, committee *Committee, reveal *Reveal) error {
	if err := reveal.validate(scope.FormatVersion, committee); err != nil {
		return err
	}
	index, isSealed := slices.BinarySearchFunc(s.Commits, reveal.Member, func(c Commit, member int) int { return c.Member - member })
	if !isSealed || s.Commits[index].Round != s.Round {
		return fmt.Errorf("member %d has no sealed commit for round %d", reveal.Member, s.Round)
	}
	if reveal.Digest(scope, committee, s.Height, s.Round) != s.Commits[index].Digest {
		return fmt.Errorf("reveal of member %d does not open its commit for round %d", reveal.Member, s.Round)
	}
	return nil
}
