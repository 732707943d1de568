package consensus

import (
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// FindVotes returns member's votes within the window, for its recovery.
func (i *Instance) FindVotes(member int) (votes []*wire.Vote) {
	for _, state := range i.listViews() {
		for kind := range state.tallies {
			if v := state.tallies[kind].getVote(member); v != nil {
				votes = append(votes, v.message)
			}
		}
	}
	return votes
}

// ProvesLostVote reports whether votes, which peer attributes to this member, include a valid one
// that the log lacks. It checks one signature at most: an honest peer's first unknown vote is valid.
// It ignores pairingBudget, because this member must not vote before the result is known.
func (i *Instance) ProvesLostVote(peer int, votes []*wire.Vote) bool {
	if i.config.Offenders.Has(peer) {
		return false
	}

	for _, message := range votes {
		vote, ok := message.Parse()
		// Below the window a logged vote is forgotten, and a replay of it would prove nothing.
		if !ok || vote.View < i.getFirstView() || i.isOwnVote(vote) {
			continue
		}

		return i.verifyOwnVote(peer, vote, message)
	}
	return false
}

// AdoptVotes applies and records the valid ones among votes, which peer attributes to this member, so that it never
// contradicts them. It skips those that conflict with a vote in the log.
func (i *Instance) AdoptVotes(peer int, votes []*wire.Vote) {
	for _, message := range votes {
		vote, ok := message.Parse()
		if !ok || vote.View < i.getFirstView() || i.isOwnVote(vote) || i.conflictsWithOwnVote(vote) {
			continue
		}
		if !i.verifyOwnVote(peer, vote, message) {
			return
		}
		i.RestoreVote(message)
		i.config.Effects.RecordVote(message, i.config.GetBlock(vote.BlockHash))
	}
}

// verifyOwnVote marks peer as an offender unless this member has signed message.
func (i *Instance) verifyOwnVote(peer int, vote chain.Vote, message *wire.Vote) bool {
	_, isValid := i.aggregateVotes([]*receivedVote{{Vote: vote, member: i.config.Self, message: message}})
	if !isValid {
		i.markOffender(peer)
	}
	return isValid
}

func (i *Instance) conflictsWithOwnVote(vote chain.Vote) bool {
	state := i.views[vote.View]
	return state != nil && state.findConflict(i.config.Self, vote) != nil
}

func (i *Instance) isOwnVote(vote chain.Vote) bool {
	if !i.HasVoted(vote.View, vote.Kind) {
		return false
	}
	own, _ := i.views[vote.View].ownVotes[vote.Kind].Parse()
	return own == vote
}
