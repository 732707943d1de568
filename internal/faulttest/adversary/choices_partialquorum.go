package adversary

import (
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// sharesRole has one share per signer of a partial quorum.
var sharesRole = role{phase: phaseSignature, choices: []choice{
	{"available", func(b *builder) any { return b.concatenateShares(b.getStatement()) }},
	{"invalid", func(b *builder) any { return b.concatenateShares(chain.Vote{View: b.getStatement().View}) }},
}}

// concatenateShares uses the observed share of vote where there is one. Otherwise only a faulty signer's verifies.
func (b *builder) concatenateShares(vote chain.Vote) (shares []byte) {
	signers := chain.Bitmap(b.parent.Interface().(*wire.PartialQuorum).GetSigners())
	for index, member := range b.tip.Committee.Members {
		if !signers.Has(index) {
			continue
		}
		node := sim.GetKeyNode(member.PublicKey)
		share, hasVoted := b.known.shares[vote][node]
		if !hasVoted {
			share = b.signVote(node, vote)
		}
		shares = append(shares, share[:]...)
	}
	return shares
}
