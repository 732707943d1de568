package sim

import (
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// closingState is what the checker knows about the closure of one seal height.
type closingState struct {
	// listed members are in the absence notice of an honest member.
	listed chain.Bitmap
	// frozenSets holds the commits of each seal that an honest member has frozen.
	frozenSets map[chain.Hash][][]byte
	// closedHash is the seal of the closure, if that has released the first honest reveal.
	closedHash chain.Hash
	isRevealed bool
}

func (c *closingState) noteFrozenSet(frozen *wire.Block) {
	if c.frozenSets == nil {
		c.frozenSets = map[chain.Hash][][]byte{}
	}
	c.frozenSets[chain.Hash(frozen.Hash)] = frozen.Entries
}

func (c *closingState) noteAbsences(absent chain.Bitmap) {
	if c.listed != nil {
		absent = absent.Union(c.listed)
	}
	c.listed = absent
}

// noteReveal reports whether an honest reveal may follow the votes at the seal height h.
func (h *heightState) noteReveal() (isAllowed bool) {
	if c := &h.closing; !c.isRevealed && h.finalHash.IsZero() {
		c.closedHash = h.findClosedHash()
	}
	h.closing.isRevealed = true
	return !h.finalHash.IsZero() || !h.closing.closedHash.IsZero()
}

// findClosedHash returns the seal for which the faulty members could complete a closure, or zero.
func (h *heightState) findClosedHash() chain.Hash {
	for _, vote := range slices.Concat(h.votes...) {
		if vote.Kind == chain.Close && h.couldCertify(func(id int) bool { return slices.Contains(h.votes[id], vote) }) {
			return vote.BlockHash
		}
	}
	return chain.Hash{}
}

// isLate reports whether a sealed commit was not fixed by the first honest reveal.
func (c *closingState) isLate(sealed *chain.Commit) bool {
	commits, isClosed := c.frozenSets[c.closedHash]
	return isClosed && !slices.ContainsFunc(commits, func(entry []byte) bool {
		commit, err := chain.DecodeCommit(entry)
		return err == nil && commit.Member == sealed.Member && commit.Round == sealed.Round && commit.Digest == sealed.Digest
	})
}

// findWaivable returns the members whose frozen entries a block may lack: at a seal height, the faulty and the listed ones.
func (h *heightState) findWaivable() chain.Bitmap {
	waivable := chain.NewBitmap(len(h.committee.Members))
	for member := range h.committee.Members {
		if h.seal == nil && (h.isFaulty[h.getMemberNode(member)] || h.closing.listed.Has(member)) {
			waivable.Set(member)
		}
	}
	return waivable
}
