package pool

import (
	"bytes"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// Block is a seal or a price block with the entries that it was built from.
type Block struct {
	Hash    chain.Hash
	Members chain.Bitmap
	// Entries are in member order.
	Entries []*Entry
	// Seal is the block itself at a seal height, and its parent at a price height.
	Seal *chain.Seal
	// Round is set at a price height, without a certificate. A draft has none.
	Round *chain.Round

	isDraft bool
	// completed is the price block of a draft, once that is built.
	completed *Block
}

// Describe returns the block's hash and members, with the entries that isAttached selects, in member order.
func (b *Block) Describe(isAttached func(*Entry) bool) *wire.Block {
	description := &wire.Block{Hash: b.Hash[:], Members: b.Members}
	for _, entry := range b.Entries {
		if isAttached(entry) {
			description.Entries = append(description.Entries, entry.Encoded)
		}
	}
	return description
}

// GetTranscript returns the inputs of a price block.
func (b *Block) GetTranscript() *chain.Transcript {
	reveals := make([]*chain.Reveal, len(b.Entries))
	for index, entry := range b.Entries {
		reveals[index] = entry.Reveal
	}
	return &chain.Transcript{Seal: b.Seal, Reveals: reveals}
}

// FindTranscript returns the inputs of a certified round, or nil unless the pool holds its seal and counted reveals.
func (p *Pool) FindTranscript(header *chain.Header) *chain.Transcript {
	if p.IsSeal() || !p.tip.HasHistory() || p.seal.Hash() != header.SealHash || !p.Members.Contains(header.Counted) {
		return nil
	}
	transcript := &chain.Transcript{Seal: p.seal}
	for member := range header.Counted.All() {
		transcript.Reveals = append(transcript.Reveals, p.entries[member].Reveal)
	}
	return transcript
}

// Candidate is an unverified, well-formed description of a block. Each is built at most once.
type Candidate struct {
	Description *wire.Block
	// isUnbuildable can also be true of an honest description, if it leaves out a commit of an equivocator.
	isUnbuildable bool
	isDecoded     bool
	// commits are the attached ones, which are not verified yet.
	commits []*Entry
	// missing members have no attached commit.
	missing chain.Bitmap
}

// Resolve returns the candidate's block or draft, or nil if entries are missing or they give another hash.
func (p *Pool) Resolve(candidate *Candidate) *Block {
	if !candidate.isDecoded {
		err := p.decodeCandidate(candidate)
		candidate.isDecoded = true
		candidate.isUnbuildable = err != nil
	}
	hash := chain.Hash(candidate.Description.GetHash())
	if candidate.isUnbuildable || p.invalidSeals[hash] || !p.Members.Contains(candidate.missing) {
		return nil
	}

	members := candidate.Description.GetMembers()
	switch {
	case !p.IsSeal() && hash == ComputeDraftHash(members):
		return p.buildDraft(members)
	case p.isAwaitingParent:
		return nil
	}

	block := p.build(members, candidate.commits)
	if block == nil || block.Hash != hash {
		candidate.isUnbuildable = true
		return nil
	}

	// The hash covers the signatures, so they are checked once per seal. Checking those of every
	// description would let faulty members stall this member until its reveal is too late.
	for _, entry := range block.Entries {
		if err := p.insert(entry); err != nil {
			p.invalidSeals[hash] = true
			return nil
		}
	}
	p.addBlock(block)
	return block
}

// decodeCandidate adds attached reveals, which are cheap to verify, and sets attached commits aside.
func (p *Pool) decodeCandidate(candidate *Candidate) error {
	candidate.missing = bytes.Clone(candidate.Description.GetMembers())
	if !p.IsSeal() {
		return p.AddMissing(candidate.Description.GetEntries())
	}
	for _, encoded := range candidate.Description.GetEntries() {
		entry, err := p.decode(encoded)
		if err != nil {
			return err
		}
		candidate.commits = append(candidate.commits, entry)
		candidate.missing.Clear(entry.Member)
	}
	return nil
}

// ResolveLogged returns the block that description, a record of the own log, describes. It returns nil if description is
// malformed, or if Resolve cannot build the block.
func (p *Pool) ResolveLogged(description *wire.Block) *Block {
	if !description.IsWellFormed(len(p.entries)) {
		return nil
	}
	return p.Resolve(&Candidate{Description: description})
}
