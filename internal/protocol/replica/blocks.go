package replica

import (
	"bytes"
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/consensus"
	"github.com/pico-markets/oracle/internal/protocol/round"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// addCandidate records a well-formed description by member, who thereby claims to hold its entries.
func (h *height) addCandidate(member int, description *wire.Block) *round.Candidate {
	h.fetcher.noteHolder(member, description.GetMembers())
	hash := chain.Hash(description.GetHash())
	if len(description.GetEntries()) == 0 {
		isEqual := func(known *round.Candidate) bool { return bytes.Equal(known.Members, description.GetMembers()) }
		if index := slices.IndexFunc(h.candidates[hash], isEqual); index >= 0 && h.candidates[hash][index].EntryCount == 0 {
			return h.candidates[hash][index]
		}
	}
	candidate := round.NewCandidate(description)
	h.candidates[hash] = append(h.candidates[hash], candidate)
	return candidate
}

func (h *height) receiveBlock(member int, description *wire.Block) {
	switch {
	case !description.IsWellFormed(len(h.roster.peers)):
		h.ReportDrop(wire.DropMalformed)
	case !h.fetcher.takeBlockRequest(member, chain.Hash(description.GetHash())):
		h.ReportDrop(wire.DropUnsolicited)
	default:
		h.addCandidate(member, description)
	}
}

// resolveBlock tries the descriptions of hash. isPending means that one of them only lacks entries.
func (h *height) resolveBlock(hash chain.Hash) (block *round.Block, isPending bool) {
	if block := h.pool.Block(hash); block != nil {
		return block, false
	}
	for _, candidate := range h.candidates[hash] {
		if block := h.pool.Resolve(candidate); block != nil {
			return block, false
		}
		isPending = isPending || !candidate.IsUnbuildable
	}
	return nil, isPending
}

// FrozenHash implements consensus.Host.
func (h *height) FrozenHash() (chain.Hash, bool) {
	if h.frozen == nil {
		return chain.Hash{}, false
	}
	return h.frozen.Hash, true
}

// RequireBlock implements consensus.Host.
func (h *height) RequireBlock(hash chain.Hash, holders chain.Bitmap) bool {
	block, isPending := h.resolveBlock(hash)
	if block == nil {
		h.fetcher.requestBlock(hash, holders, isPending)
	}
	return block != nil
}

// IsFastFinal implements consensus.Host. It never holds for a seal, where an equivocated commit
// gives a second block with the same members.
func (h *height) IsFastFinal(hash chain.Hash) bool {
	return !h.isSeal() && h.pool.Block(hash).Round.Header.CountsAllSealed()
}

// CheckProposal implements consensus.Host.
func (h *height) CheckProposal(proposer int, description *wire.Block) consensus.Verdict {
	if !satisfiesInclusion(description.GetMembers(), h.frozen) {
		return consensus.Rejected
	}
	if h.proposals[description] == nil {
		h.proposals[description] = h.addCandidate(proposer, description)
		h.pool.Resolve(h.proposals[description])
		// Nearer members may claim the entries falsely, while an honest proposer is certain to hold them.
		if missing := chain.Bitmap(description.GetMembers()).Subtract(h.pool.Members); missing.Count() > 0 && h.measureCongestion() == 0 {
			h.fetcher.sendEntryRequest(proposer, missing)
		}
	}
	candidate := h.proposals[description]
	block, isPending := h.resolveBlock(candidate.Hash)
	switch {
	case block != nil && bytes.Equal(block.Members, candidate.Members):
		return consensus.Accepted
	case block == nil && isPending:
		return consensus.Pending
	case block == nil && h.isSeal() && candidate.EntryCount < candidate.Members.Count():
		// The proposer may hold another commit of a member that is not yet known to equivocate.
		holder := chain.NewBitmap(len(h.roster.peers))
		holder.Set(proposer)
		h.fetcher.requestBlock(candidate.Hash, holder, false)
		return consensus.Pending
	default:
		return consensus.Rejected
	}
}

// satisfiesInclusion is the inclusion rule: a new proposal has an entry of every member in the frozen set.
func satisfiesInclusion(proposed chain.Bitmap, frozen *round.Block) bool {
	return proposed.Contains(frozen.Members)
}

// BuildProposal implements consensus.Host. It proposes the union of the announced sets rather than
// the whole pool: voters are already fetching that union, and other leaders arrive at the same block.
func (h *height) BuildProposal(isDue bool) *wire.Block {
	if !h.isReadyToPropose(isDue) {
		return nil
	}
	block, err := h.pool.Build(h.announcedUnion.Union(h.frozen.Members).Intersect(h.pool.Members))
	if err != nil {
		panic("replica: a superset of the frozen set does not build a block: " + err.Error())
	}
	return h.DescribeBlock(block.Hash)
}

// isReadyToPropose reports whether the pool holds the frozen sets of all reliable members. Once the
// proposal is due, only sets that were announced are awaited, for one more round trip, unless
// their entries would have been pushed.
func (h *height) isReadyToPropose(isDue bool) bool {
	clock, committee := &h.replica.clock, h.roster.committee
	voters := h.roster.otherMembers.Subtract(h.FindUnreliableMembers())
	if !committee.IsQuorum(committee.SumWeights(voters) + committee.Members[h.roster.self].Weight) {
		voters = h.roster.selectMembers(h.replica.isResponsive)
	}
	if !isDue && !h.announcers.Contains(voters) {
		return false
	}
	for voter := range voters.Intersect(h.announcers).All() {
		if !h.pool.Members.Contains(h.fetcher.holdings[voter]) {
			return isDue && (h.pushing.isComplete() || clock.HasReached(clock.Mark(&h.proposalDueAt)+h.roster.roundTrip))
		}
	}
	return true
}

// DescribeBlock implements consensus.Host. Only the commits of known equivocators travel with it:
// all commits would be 13 KB per recipient, which takes a slow link out for seconds.
func (h *height) DescribeBlock(hash chain.Hash) *wire.Block {
	equivocators := h.replica.equivocators.Find(h.roster.committee, h.number)
	return h.pool.Block(hash).Describe(func(entry *round.Entry) bool { return h.isSeal() && equivocators.Has(entry.Member) })
}
