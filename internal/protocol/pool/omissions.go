package pool

import (
	"slices"

	"github.com/pico-markets/oracle/chain"
)

// GetWaived returns the members whose entries a block may lack although the own frozen set has them:
// proven equivocators, and those that a timely member has not awaited. It is empty at a price height.
func (p *Pool) GetWaived() chain.Bitmap { return p.equivocators.Union(p.Absences.Waived) }

// GetOmitted returns the members for which a closed set may have no commit or another one. GetWaived contains them.
func (p *Pool) GetOmitted() chain.Bitmap { return p.equivocators.Union(p.Absences.Absent) }

// HasEquivocator reports whether a member has signed two conflicting commits.
func (p *Pool) HasEquivocator() bool { return p.equivocators.Count() > 0 }

// Omit returns members without omitted. If no quorum would remain, it returns all of members, since a seal needs one.
func (p *Pool) Omit(members, omitted chain.Bitmap) chain.Bitmap {
	committee := p.tip.Committee
	if remaining := members.Subtract(omitted); committee.IsQuorum(committee.SumWeights(remaining)) {
		return remaining
	}
	return members
}

// BuildProposal is BuildAll without the entries that a closed set may refuse.
func (p *Pool) BuildProposal() *Block { return p.Build(p.Omit(p.Members, p.GetOmitted())) }

// ListEquivocations returns two conflicting commits of each equivocator that block lacks.
func (p *Pool) ListEquivocations(block *Block) (equivocations [][2]*Entry) {
	for member := range p.equivocators.Subtract(block.Members).All() {
		equivocations = append(equivocations, [2]*Entry{p.entries[member], p.secondCommits[member]})
	}
	return equivocations
}

// ContainsCommits reports whether the seal b has the commitment of each commit of the seal other.
func (b *Block) ContainsCommits(other *Block) bool {
	return !slices.ContainsFunc(other.Entries, func(entry *Entry) bool {
		index, isFound := slices.BinarySearchFunc(b.Entries, entry.Member, func(own *Entry, member int) int { return own.Member - member })
		return !isFound || b.Entries[index].Commit.ConflictsWith(entry.Commit)
	})
}
