package signing

import (
	"bytes"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// NewRecoveryAnswer answers the recovery request of peer with this height, which must be the one in progress,
// and with peer's own votes and commit here.
func (h *Height) NewRecoveryAnswer(peer chain.MemberKey, nonce uint64) *wire.Message {
	// After a loss this node's height may have gone back, so its answer must not count towards peer's quorum.
	answer := &wire.RecoveryResponse{Nonce: nonce, HasLostVotes: h.config.Recovery.HasLostVotes(h.number)}

	if member := h.tip.Committee.FindMember(peer); member >= 0 {
		answer.Votes = h.Agreement.FindVotes(member)
		if entry := h.Pool.GetEntry(member); entry != nil && h.Pool.IsSeal() {
			answer.Commit = entry.Encoded
		}
	}
	return &wire.Message{Height: h.number, Body: &wire.Message_RecoveryResponse{RecoveryResponse: answer}}
}

// ReceiveRecoveryAnswer keeps and checks the answer of peer, and reports whether it was requested.
func (h *Height) ReceiveRecoveryAnswer(peer chain.MemberKey, message *wire.Message) bool {
	isRequested := h.config.Recovery.ReceiveAnswer(peer, message)
	if isRequested {
		h.checkRecoveryAnswer(peer)
	}
	return isRequested
}

// checkEarlierAnswers checks the answers for this height that arrived before it was entered.
func (h *Height) checkEarlierAnswers() {
	for _, member := range h.tip.Committee.Members {
		h.checkRecoveryAnswer(member.PublicKey)
	}
}

// checkRecoveryAnswer finds an old copy of the disk by an own vote or commit that peer holds and the log lacks.
func (h *Height) checkRecoveryAnswer(peer chain.MemberKey) {
	answer := h.config.Recovery.GetAnswer(peer, h.number)
	member := h.tip.Committee.FindMember(peer)
	if answer == nil || h.self < 0 || member < 0 || h.config.Recovery.HasLostVotes(h.number) {
		return
	}

	isLossProven := h.provesLostCommit(answer.GetCommit())
	if !isLossProven {
		isLossProven = h.Agreement.ProvesLostVote(member, answer.GetVotes())
	}
	if isLossProven {
		h.config.Recovery.MarkVotesLost()
	}
}

// provesLostCommit reports whether encoded is a valid commit of this member that the log lacks.
func (h *Height) provesLostCommit(encoded []byte) bool {
	if !h.Pool.IsSeal() || bytes.Equal(encoded, h.ownCommit.GetCommit()) {
		return false
	}
	entry, _, err := h.Pool.Add(encoded)
	return err == nil && entry.Member == h.self
}
