package consensus

import (
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// After the deadline, timeouts double every viewsPerBackoff views. The cap bounds the view that is
// in progress when the network recovers.
const (
	viewsPerBackoff = 2
	maxBackoffShift = 4
)

// deadlines are the timers of the view in progress.
type deadlines struct {
	// openAt ends the wait for the previous view's finalization.
	openAt time.Duration
	// proposeAt ends a leader's wait for entries.
	proposeAt time.Duration
	// fallbackAt ends the wait for the best ticket's proposal.
	fallbackAt time.Duration
	// lastFallbackAt replaces it for the incumbent, and for a proposal that only lacks entries.
	lastFallbackAt time.Duration
	nullifyAt      time.Duration
	// stragglerWait is how long the remaining votes may take once a quorum has voted.
	stragglerWait time.Duration
}

func (i *Instance) computeDeadlines(state *viewState, conditions Conditions) deadlines {
	// Doubling from the first view would let a run of faulty leaders consume the whole period. The
	// shift depends only on the view, or a restarted member would nullify before the others vote.
	unit := conditions.RoundTrip
	if conditions.IsOverdue {
		unit <<= min(i.view/viewsPerBackoff, maxBackoffShift)
	}
	unit += conditions.RoundTrip * time.Duration(min(i.view, 32)/4) / 2
	openAt := i.config.Clock.Mark(&state.startedAt)
	if i.view > 0 && i.expectsFinalization(i.getView(i.view-1)) {
		openAt += max(2*conditions.RoundTrip, unit)
	}
	stragglerWait := 3 * unit / 4
	// Honest votes are further apart by the proposal's delay, and faulty ones can all come first.
	if i.view > 0 {
		stragglerWait *= 2
	}
	return deadlines{openAt: openAt, proposeAt: openAt + unit/2, fallbackAt: openAt + 3*unit/2,
		lastFallbackAt: openAt + 3*unit, nullifyAt: openAt + 5*unit, stragglerWait: stragglerWait}
}

// expectsFinalization reports whether the view can be finalized, after a nullify vote without the unreliable members.
func (i *Instance) expectsFinalization(state *viewState) bool {
	votes := &state.tallies[chain.Nullify]
	return i.canFinalize(state) && (votes.weight == 0 || i.config.Committee.IsQuorum(i.sumOutstandingWeight(votes, i.config.Host.FindUnreliableMembers())))
}

// sumOutstandingWeight returns the weight of the members that have not voted and are not ignored.
func (i *Instance) sumOutstandingWeight(votes *tally, ignored chain.Bitmap) uint64 {
	weight := i.config.Committee.TotalWeight() - votes.weight
	for member := range ignored.All() {
		if votes.getBallot(member) == nil {
			weight -= i.config.Committee.Members[member].Weight
		}
	}
	return weight
}

// canFinalize reports whether a finalization of the view is still possible.
func (i *Instance) canFinalize(state *viewState) bool {
	return state.certificates[chain.Nullify] == nil && !i.config.Committee.ReachesThird(state.tallies[chain.Nullify].weight)
}

// finalizeNotarized casts finalize for one notarized block that is held, unless this member nullified its view.
func (i *Instance) finalizeNotarized() bool {
	i.unfinalized = slices.DeleteFunc(i.unfinalized, func(notarization *wire.Certificate) bool {
		ownVotes := &i.getView(notarization.GetView()).ownVotes
		return ownVotes[chain.Nullify] != nil || ownVotes[chain.Finalize] != nil
	})
	index := slices.IndexFunc(i.unfinalized, i.requireBlock)
	if index >= 0 {
		i.castVote(chain.Vote{Kind: chain.Finalize, View: i.unfinalized[index].GetView(), BlockHash: chain.Hash(i.unfinalized[index].GetBlockHash())})
	}
	return index >= 0
}

// voteInView casts at most one vote in the view in progress, and reports whether it did.
func (i *Instance) voteInView(conditions Conditions) bool {
	frozenHash, isFrozen := i.config.Host.FrozenHash()
	state := i.getView(i.view)
	if !isFrozen || state.ownVotes[chain.Finalize] != nil {
		return false
	}
	if state.ownVotes[chain.Nullify] != nil {
		i.proposeEarly()
		return false
	}
	timers := i.computeDeadlines(state, conditions)
	if state.ownVotes[chain.Notarize] == nil {
		hash, isChosen := frozenHash, true
		if i.view > 0 {
			hash, isChosen = i.chooseBlock(state, timers)
		}
		if isChosen {
			i.castVote(chain.Vote{Kind: chain.Notarize, View: i.view, BlockHash: hash})
			return true
		}
	}
	if !i.hasViewFailed(state, timers) {
		return false
	}
	i.castVote(chain.Vote{Kind: chain.Nullify, View: i.view})
	return true
}

// chooseBlock returns the block to notarize after view 0. A view that follows a notarization needs
// no leader: every honest leader would repeat that block.
func (i *Instance) chooseBlock(state *viewState, timers deadlines) (chain.Hash, bool) {
	if notarization := i.getView(i.view - 1).certificates[chain.Notarize]; notarization != nil {
		return chain.Hash(notarization.GetBlockHash()), i.config.Clock.HasReached(timers.openAt) && i.requireBlock(notarization)
	}
	i.propose(state, timers)
	return i.chooseProposal(timers)
}

func (i *Instance) hasViewFailed(state *viewState, timers deadlines) bool {
	committee, clock, votes := i.config.Committee, i.config.Clock, &state.tallies[chain.Notarize]
	if i.isSplit(votes) || !i.canFinalize(state) {
		return true
	}
	// Faulty members can keep a split undecidable by not voting.
	if committee.IsQuorum(votes.weight) && clock.HasReached(clock.Mark(&state.quorumVotedAt)+timers.stragglerWait) {
		return true
	}
	return clock.HasReached(timers.nullifyAt)
}

// isSplit reports whether the votes that are still to be expected cannot bring any block to a quorum.
func (i *Instance) isSplit(votes *tally) bool {
	// Without two blocks there is no split, even if too many members are unreliable for now.
	if len(votes.blockWeights) < 2 {
		return false
	}
	committee, ignored := i.config.Committee, i.config.Offenders
	// Later views wait for slow members, whose votes a quorum may need.
	if i.view == 0 {
		ignored = i.config.Host.FindUnreliableMembers()
	}
	return !committee.IsQuorum(votes.leadingWeight + i.sumOutstandingWeight(votes, ignored))
}

func (i *Instance) castVote(vote chain.Vote) {
	message := wire.NewVote(vote, i.config.Signer.SignShare(vote.Message(i.config.NetworkID, i.config.Height)))
	if vote.Kind != chain.Finalize {
		message.Ticket = i.drawTicket(vote.View + 1)
	}
	if carriesNomination(vote) {
		message.Nominee = uint32(i.ChooseNominee() + 1)
	}
	i.RestoreVote(message)
	i.config.Host.LogVote(message)
	i.forwardCertificates()
	i.config.Host.Broadcast(i.wrapVote(message))
}
