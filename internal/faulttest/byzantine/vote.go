package byzantine

import (
	"google.golang.org/protobuf/proto"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// signVote returns the member's valid vote, whatever else it has signed.
func (m *machine) signVote(r *round, height uint64, vote chain.Vote) *wire.Message {
	signed := r.heights[height%2].votes
	if signed[vote] != nil {
		return signed[vote]
	}
	share := m.node.Signer.SignShare(vote.Message(r.tip.Scope(), height))
	body := &wire.Vote{Kind: uint32(vote.Kind), View: vote.View, Share: share[:]}
	if vote.Kind != chain.Nullify {
		body.BlockHash = vote.BlockHash[:]
	}
	signed[vote] = &wire.Message{Height: height, Body: &wire.Message_Vote{Vote: body}}
	return signed[vote]
}

// signCompressed returns the member's chain.BLSSignature of message.
func (m *machine) signCompressed(message []byte) []byte {
	signature, _ := m.node.Verifier.Aggregate(m.node.Signer.SignShare(message)) // An own share is well formed.
	return signature[:]
}

// endorseBlock sends both votes for a block, without waiting for a notarization.
func (m *machine) endorseBlock(behavior Behavior, r *round, to []chain.MemberKey, height uint64, view uint32, hash chain.Hash) {
	for _, kind := range []chain.VoteKind{chain.Notarize, chain.Finalize} {
		m.sendFaulty(behavior, to, m.signVote(r, height, chain.Vote{Kind: kind, View: view, BlockHash: hash}))
	}
}

// mirrorVote agrees with whatever an honest peer votes, which brings every faction as close to a
// certificate as the faulty weight can.
func (m *machine) mirrorVote(r *round, peer chain.MemberKey, height uint64, vote *wire.Vote) {
	if m.drawBehavior(r, voteBehaviors) != Equivocate || m.isColluder(peer) {
		return
	}
	to := []chain.MemberKey{peer}
	switch chain.VoteKind(vote.GetKind()) {
	case chain.Notarize:
		m.endorseBlock(Equivocate, r, to, height, vote.View, toHash(vote.BlockHash))
	case chain.Nullify:
		m.sendFaulty(Equivocate, to, m.signVote(r, height, chain.Vote{Kind: chain.Nullify, View: vote.View}))
	}
}

func (m *machine) rewriteVote(r *round, to []chain.MemberKey, message *wire.Message) {
	vote := message.GetVote()
	first, second := m.splitPeers(to, message.Height)
	switch m.drawBehavior(r, voteBehaviors) {
	case Equivocate:
		// The second half gets mirrored votes, and a nullify that contradicts the finalize among them.
		m.sendMessage(first, message)
		m.sendFaulty(Equivocate, second, m.signVote(r, message.Height, chain.Vote{Kind: chain.Nullify, View: vote.View}))
	case BadSignature:
		// Valid curve points, so that only the pairing check of the aggregate finds them.
		forged := proto.CloneOf(message)
		share := m.node.Signer.SignShare(vote.Share)
		forged.GetVote().Share = share[:]
		m.sendFaulty(BadSignature, to, forged)
	default:
		m.sendMessage(to, message)
	}
}

func (m *machine) rewriteCertificate(to []chain.MemberKey, message *wire.Message) {
	if !m.hasBehavior(BadSignature) {
		if m.hasBehavior(SelectiveSend) && message.GetCertificate().View == 0 {
			m.config.CountFiring(SelectiveSend)
		} else {
			m.sendMessage(to, message)
		}
		return
	}
	// A finalization that the listed signers never signed.
	forged := proto.CloneOf(message)
	certificate := forged.GetCertificate()
	if certificate.Kind == uint32(chain.Notarize) {
		certificate.Kind = uint32(chain.Finalize)
	} else {
		certificate.View++
	}
	m.sendFaulty(BadSignature, to, forged)
}
