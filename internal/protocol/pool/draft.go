package pool

import (
	"crypto/sha256"
	"slices"

	"github.com/pico-markets/oracle/chain"
)

// AwaitParent makes Build return drafts until SetParent. A draft is the set of reveals of a price block, without a header.
// Members can freeze, announce, propose and fetch it like a block. GetBlock never returns one, so no vote names it.
func (p *Pool) AwaitParent() { p.isAwaitingParent = true }

// IsAwaitingParent reports whether this price height can build only drafts so far.
func (p *Pool) IsAwaitingParent() bool { return p.isAwaitingParent }

// SetParent replaces the placeholder of chain.Tip.LookAhead by the published tip, on which price blocks can be built.
func (p *Pool) SetParent(tip chain.Tip) { p.tip, p.isAwaitingParent = tip, false }

// ComputeDraftHash returns the hash of the draft of members. A reveal has one valid encoding, so its member identifies it.
func ComputeDraftHash(members chain.Bitmap) chain.Hash {
	return sha256.Sum256(slices.Concat([]byte("oracle/draft"), members))
}

// IsDraft reports whether b is a set of reveals without a header.
func (b *Block) IsDraft() bool { return b.isDraft }

// GetBlockOrDraft returns a block or a draft that was built in this pool, or nil. Each price block has a draft too.
func (p *Pool) GetBlockOrDraft(hash chain.Hash) *Block {
	if draft := p.drafts[hash]; draft != nil {
		return draft
	}
	return p.blocks[hash]
}

// Complete returns the price block of a draft, or nil until SetParent. It returns any other block unchanged.
func (p *Pool) Complete(block *Block) *Block {
	if !block.isDraft {
		return block
	}
	if block.completed == nil && !p.isAwaitingParent {
		block.completed = p.Build(block.Members)
	}
	return block.completed
}

// buildDraft returns the draft of members, which all have a reveal.
func (p *Pool) buildDraft(members chain.Bitmap) *Block {
	hash := ComputeDraftHash(members)
	if p.drafts[hash] == nil {
		draft := p.collectEntries(members, p.entries)
		draft.Hash, draft.isDraft = hash, true
		p.drafts[hash] = draft
	}
	return p.drafts[hash]
}

// addBlock keeps block, which is not a draft. A member that awaits the parent requests a price block by its draft.
func (p *Pool) addBlock(block *Block) {
	p.blocks[block.Hash] = block
	if !p.IsSeal() {
		p.buildDraft(block.Members).completed = block
	}
}
