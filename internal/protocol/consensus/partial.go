package consensus

import (
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// ListPartialQuorums returns the votes that have more than W/2 and no certificate, and the sum of their weights.
// It covers notarize in the current view, and finalize for the highest notarization.
func (i *Instance) ListPartialQuorums() (votes []chain.Vote, weight uint64) {
	candidates := []chain.Vote{{Kind: chain.Notarize, View: i.view, BlockHash: i.GetTally().LeadingHash}}
	if i.notarization != nil && i.notarization.View >= i.getFirstView() {
		candidates = append(candidates, chain.Vote{Kind: chain.Finalize, View: i.notarization.View, BlockHash: i.notarization.BlockHash})
	}

	for _, vote := range candidates {
		voteWeight := i.getTally(vote).blockWeights[vote.BlockHash]
		if voteWeight > i.config.Committee.TotalWeight()/2 && i.needsCertificate(vote) {
			votes = append(votes, vote)
			weight += voteWeight
		}
	}
	return votes, weight
}

// DescribePartialQuorum returns the unverified shares that this member holds of vote, which ListPartialQuorums has listed.
func (i *Instance) DescribePartialQuorum(vote chain.Vote) *wire.PartialQuorum {
	votes := i.getTally(vote).listVotes(vote.BlockHash)
	message := &wire.PartialQuorum{Kind: uint32(vote.Kind), View: vote.View, BlockHash: vote.BlockHash[:], Signers: i.collectSigners(votes)}
	for _, v := range votes {
		message.Shares = append(message.Shares, v.message.GetShare()...)
	}
	return message
}

// CompleteQuorum accepts the certificate that the shares of message and the held ones form, if their sum is valid.
// The shares of message enter no tally, and an invalid sum excludes no member: their sender has not verified them.
func (i *Instance) CompleteQuorum(message *wire.PartialQuorum) (isInvalid bool) {
	vote, shares, ok := message.Parse(len(i.config.Committee.Members))
	if !ok {
		i.config.Effects.ReportDrop(wire.DropMalformed)
		return false
	}
	if i.views[vote.View] == nil || !i.needsCertificate(vote) || i.pairingBudget == 0 {
		return false
	}

	votes := i.getTally(vote).listVotes(vote.BlockHash)
	held := i.collectSigners(votes)
	for index, member := range slices.Collect(chain.Bitmap(message.GetSigners()).All()) {
		if !held.Has(member) {
			votes = append(votes, &receivedVote{Vote: vote, member: member, message: wire.NewVote(vote, shares[index])})
		}
	}
	if !i.config.Committee.IsQuorum(i.config.Committee.SumWeights(i.collectSigners(votes))) {
		return false
	}

	i.pairingBudget--
	certificate, isValid := i.aggregateVotes(votes)
	if !isValid {
		i.config.Effects.ReportDrop(wire.DropInvalid)
		return true
	}
	i.acceptCertificate(newCertificate(certificate, vote.BlockHash))
	return false
}
