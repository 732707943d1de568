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

		_, isValid := i.aggregateVotes([]*receivedVote{{Vote: vote, member: i.config.Self, message: message}})
		if !isValid {
			i.markOffender(peer)
		}
		return isValid
	}
	return false
}

func (i *Instance) isOwnVote(vote chain.Vote) bool {
	if !i.HasVoted(vote.View, vote.Kind) {
		return false
	}
	own, _ := i.views[vote.View].ownVotes[vote.Kind].Parse()
	return own == vote
}
