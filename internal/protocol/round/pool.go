package round

import (
	"bytes"
	"fmt"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// Entry is a commit or a reveal with its encoding.
type Entry struct {
	Member  int
	Encoded []byte
	// Exactly one of Commit and Reveal is set.
	Commit *chain.Commit
	Reveal *chain.Reveal
}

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

// Describe returns the block's hash and members, with the entries that isExplicit selects.
func (b *Block) Describe(isExplicit func(*Entry) bool) *wire.Block {
	description := &wire.Block{Hash: b.Hash[:], Members: b.Members}
	for _, entry := range b.Entries {
		if isExplicit(entry) {
			description.Entries = append(description.Entries, entry.Encoded)
		}
	}
	return description
}

// Transcript returns the inputs of a price block.
func (b *Block) Transcript() *chain.Transcript {
	return &chain.Transcript{Seal: b.Seal, Reveals: collectReveals(b.Entries)}
}

// phase is what differs between commits and reveals.
type phase interface {
	decode(encoded []byte) (*Entry, error)
	verify(entry *Entry) error
	// count is called once for each member's first entry.
	count(entry *Entry)
	// build fills in the block's hash and content from its entries.
	build(block *Block) error
	// isEnough reports whether waiting for the expected members can no longer change the coverage.
	isEnough(pool *Pool, expected chain.Bitmap) bool
}

// Pool holds the first verified entry of each member at one height, and the blocks built there.
type Pool struct {
	// Possible members can have an entry. Members have one. Neither may be modified.
	Possible, Members chain.Bitmap
	// OnConflict, if set, is called with two conflicting commits of one member.
	OnConflict func(first, second *chain.Commit)

	committee *chain.Committee
	phase     phase
	entries   []*Entry
	weight    uint64
	blocks    map[chain.Hash]*Block
}

func newPool(committee *chain.Committee, possible chain.Bitmap, phase phase) *Pool {
	return &Pool{Possible: possible, Members: chain.NewBitmap(len(committee.Members)), committee: committee, phase: phase,
		entries: make([]*Entry, len(committee.Members)), blocks: map[chain.Hash]*Block{}}
}

// Add verifies an entry and returns it. The pool keeps it if it is its member's first.
func (p *Pool) Add(encoded []byte) (entry *Entry, isFirst bool, err error) {
	if entry, err = p.phase.decode(encoded); err != nil {
		return nil, false, err
	}
	if !p.Possible.Has(entry.Member) {
		return nil, false, fmt.Errorf("member %d can have no entry at this height", entry.Member)
	}
	first := p.entries[entry.Member]
	if first != nil && bytes.Equal(first.Encoded, encoded) {
		return first, false, nil
	}
	if err := p.phase.verify(entry); err != nil {
		return nil, false, err
	}
	if first != nil {
		if p.OnConflict != nil && entry.Commit != nil && entry.Commit.ConflictsWith(first.Commit) {
			p.OnConflict(first.Commit, entry.Commit)
		}
		return entry, false, nil
	}
	p.entries[entry.Member] = entry
	p.Members.Set(entry.Member)
	p.weight += p.committee.Members[entry.Member].Weight
	p.phase.count(entry)
	return entry, true, nil
}

// Entry returns a member's first entry, or nil.
func (p *Pool) Entry(member int) *Entry { return p.entries[member] }

// HasQuorum reports whether the entries have quorum weight.
func (p *Pool) HasQuorum() bool { return p.committee.IsQuorum(p.weight) }

// Block returns a block that was built in this pool, or nil.
func (p *Pool) Block(hash chain.Hash) *Block { return p.blocks[hash] }

// Build returns the block of members, which must all have an entry. overrides, which Add
// returned, replace the first entries of their members.
func (p *Pool) Build(members chain.Bitmap, overrides ...*Entry) (*Block, error) {
	entries := p.entries
	if len(overrides) > 0 {
		entries = append([]*Entry(nil), entries...)
		for _, entry := range overrides {
			entries[entry.Member] = entry
		}
	}
	block := &Block{Members: bytes.Clone(members), Entries: make([]*Entry, 0, members.Count())}
	for member := range members.All() {
		block.Entries = append(block.Entries, entries[member])
	}
	if err := p.phase.build(block); err != nil {
		return nil, err
	}
	p.blocks[block.Hash] = block
	return block, nil
}
