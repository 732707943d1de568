package consensus

import (
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/pool"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// lock is the block for which this member has cast finalize, while that vote may have decided the height.
type lock struct {
	blockHash chain.Hash
	// firstView and lastView span the finalize votes for it.
	firstView, lastView uint32
}

// Freeze fixes this member's set, which the caller has logged. A second set would let a block omit
// an entry of the first, on which a fast finality may rest.
func (i *Instance) Freeze(block *pool.Block) {
	if i.frozen == nil {
		i.frozen = block
	}
}

// Advance certifies the quorums of votes, and casts finalize if the rules allow it.
func (i *Instance) Advance() {
	i.certifyQuorums()
	i.checkFastFinality()
	if i.finalize() {
		i.certifyQuorums()
	}
}

// CanNotarize reports whether the rules allow a vote for the block in the current view.
func (i *Instance) CanNotarize(blockHash chain.Hash) bool {
	block := i.config.GetBlock(blockHash)
	switch {
	// Without the block a vote could certify a false price. Without the frozen set there is no inclusion rule.
	case block == nil || i.frozen == nil:
		return false
	// Two votes in one view would allow two notarizations.
	case i.HasVoted(i.view, chain.Notarize):
		return false
	// A finalization has locked more than W/3 of honest weight, so no other block gets a quorum after it.
	case i.lock != nil && i.lock.blockHash != blockHash:
		return false
	// Fast finality infers the voters' frozen sets from view 0.
	case i.view == 0:
		return blockHash == i.frozen.Hash
	// A notarized block has passed the inclusion rule at a quorum, and others may be locked on it.
	case i.notarization != nil && i.notarization.BlockHash == blockHash:
		return true
	// The inclusion rule: otherwise a leader could choose whose reports count.
	default:
		return block.Members.Contains(i.frozen.Members)
	}
}

// Notarize votes for the block in the current view, and reports whether the rules allowed it.
func (i *Instance) Notarize(blockHash chain.Hash) bool {
	return i.CanNotarize(blockHash) && i.castVote(chain.Vote{Kind: chain.Notarize, View: i.view, BlockHash: blockHash})
}

// Nullify votes to leave the current view, and reports whether the rules allowed it. A finalize vote
// starts the next view, so no member casts both in one: a nullification proves that its view has no finalization.
func (i *Instance) Nullify() bool {
	return !i.HasVoted(i.view, chain.Nullify) && i.castVote(chain.Vote{Kind: chain.Nullify, View: i.view})
}

// finalize votes for the highest notarization.
func (i *Instance) finalize() bool {
	if i.notarization == nil {
		return false
	}
	view, blockHash := i.notarization.View, i.notarization.BlockHash
	switch {
	// The own votes of that view are forgotten.
	case view < i.getFirstView():
		return false
	// A view must not get both a nullification and a finalization.
	case i.HasVoted(view, chain.Nullify) || i.HasVoted(view, chain.Finalize):
		return false
	// The lock would come too late for a vote that is already cast.
	case i.lastNotarizeView > view:
		return false
	// The signers of a finalization are the holders of its block.
	case i.config.GetBlock(blockHash) == nil:
		return false
	}
	return i.castVote(chain.Vote{Kind: chain.Finalize, View: view, BlockHash: blockHash})
}

// checkFastFinality decides a price block that counts every sealed member by its view-0 notarization:
// more than W/3 of honest weight froze that set, so the inclusion rule admits no other block. A seal
// never qualifies, because an equivocated commit gives a second one with the same members.
func (i *Instance) checkFastFinality() {
	if i.decision != nil || i.firstNotarization == nil {
		return
	}
	if block := i.config.GetBlock(i.firstNotarization.BlockHash); block != nil && block.Round != nil && block.Round.Header.CountsAllSealed() {
		i.decision = i.firstNotarization
	}
}

func (i *Instance) castVote(vote chain.Vote) bool {
	if i.decision != nil || !i.config.CanVote() {
		return false
	}
	message := wire.NewVote(vote, i.config.Signer.SignShare(vote.Message(i.config.Scope, i.config.Height)))
	i.RestoreVote(message)
	i.config.Effects.RecordVote(message, i.config.GetBlock(vote.BlockHash))
	return true
}

// RestoreVote applies a vote from this member's log.
func (i *Instance) RestoreVote(message *wire.Vote) {
	vote, _ := message.Parse()
	i.getView(vote.View).ownVotes[vote.Kind] = message
	i.addVote(&receivedVote{Vote: vote, member: i.config.Self, message: message})
	switch vote.Kind {
	case chain.Notarize:
		i.lastNotarizeView = max(i.lastNotarizeView, vote.View)
	case chain.Finalize:
		i.enterView(vote.View + 1)
		i.addLock(vote)
	}
}

// addLock accepts votes in any order, as a log of protocol 1 can hold them.
func (i *Instance) addLock(vote chain.Vote) {
	switch {
	case i.lock != nil && i.lock.blockHash == vote.BlockHash:
		i.lock.firstView, i.lock.lastView = min(i.lock.firstView, vote.View), max(i.lock.lastView, vote.View)
	case i.lock == nil || vote.View > i.lock.lastView:
		i.lock = &lock{vote.BlockHash, vote.View, vote.View}
	}
	i.releaseLock()
}

// releaseLock drops a lock that is proven not to have decided the height.
func (i *Instance) releaseLock() {
	if i.lock == nil {
		return
	}
	// After a finalization no other block is notarized.
	isSuperseded := i.notarization != nil && i.notarization.View > i.lock.lastView && i.notarization.BlockHash != i.lock.blockHash
	// The nullification of one view says nothing about a finalize vote in another.
	isNullified := i.lock.firstView == i.lock.lastView && i.IsNullified(i.lock.lastView)
	if isSuperseded || isNullified {
		i.lock = nil
	}
}
