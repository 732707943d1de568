package round

import (
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// Candidate is a peer's description of a block. Each is verified and built at most once.
type Candidate struct {
	Hash    chain.Hash
	Members chain.Bitmap
	// EntryCount is the number of entries that the description carried.
	EntryCount int
	// IsUnbuildable is set once the description turns out not to give its hash. An honest one can
	// fail too, if it leaves out a commit of which this pool holds an equivocated twin.
	IsUnbuildable bool

	unverified [][]byte
	overrides  []*Entry
}

// NewCandidate wraps a well-formed description.
func NewCandidate(description *wire.Block) *Candidate {
	return &Candidate{Hash: chain.Hash(description.GetHash()), Members: description.GetMembers(),
		EntryCount: len(description.GetEntries()), unverified: description.GetEntries()}
}

// Resolve returns the candidate's block, or nil if entries are missing or it is unbuildable.
func (p *Pool) Resolve(candidate *Candidate) *Block {
	if block := p.blocks[candidate.Hash]; block != nil || candidate.IsUnbuildable {
		return block
	}
	candidate.IsUnbuildable = !p.Possible.Contains(candidate.Members)
	for _, encoded := range candidate.unverified {
		entry, _, err := p.Add(encoded)
		if err != nil {
			candidate.IsUnbuildable = true
			break
		}
		candidate.overrides = append(candidate.overrides, entry)
	}
	candidate.unverified = nil
	if candidate.IsUnbuildable || !p.Members.Contains(candidate.Members) {
		return nil
	}
	if block, err := p.Build(candidate.Members, candidate.overrides...); err == nil && block.Hash == candidate.Hash {
		return block
	}
	candidate.IsUnbuildable = true
	return nil
}
