package pool

import (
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
	// Round is set at a price height, without a certificate.
	Round *chain.Round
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

// Candidate is an unverified, well-formed description of a block. Each is built at most once.
type Candidate struct {
	Description *wire.Block
	// isUnbuildable can also be true of an honest description, if it leaves out a commit of an equivocator.
	isUnbuildable bool
	isAdded       bool
	overrides     []*Entry
}

// Resolve returns the candidate's block, or nil if entries are missing or they give another hash.
func (p *Pool) Resolve(candidate *Candidate) *Block {
	if !candidate.isAdded {
		candidate.isAdded = true
		for _, encoded := range candidate.Description.GetEntries() {
			entry, _, err := p.Add(encoded)
			if candidate.isUnbuildable = err != nil; candidate.isUnbuildable {
				break
			}
			candidate.overrides = append(candidate.overrides, entry)
		}
	}
	members := chain.Bitmap(candidate.Description.GetMembers())
	if candidate.isUnbuildable || !p.Members.Contains(members) {
		return nil
	}
	block := p.build(members, candidate.overrides)
	if candidate.isUnbuildable = block == nil || block.Hash != chain.Hash(candidate.Description.GetHash()); candidate.isUnbuildable {
		return nil
	}
	p.blocks[block.Hash] = block
	return block
}
