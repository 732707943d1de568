package signing

import (
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// NewRecoveryAnswer answers the recovery request of peer with this height, which must be the one in progress,
// and with peer's own votes and commit here.
func (h *Height) NewRecoveryAnswer(peer chain.MemberKey, nonce uint64) *wire.Message {
	// After a loss this node's height may have gone back, so its answer must not count towards peer's quorum.
	answer := &wire.RecoveryResponse{Nonce: nonce, HasLostVotes: h.config.Recovery.HasLostVotes(h.number)}
	answer.IsUnconfirmed = h.config.Recovery.IsUnconfirmed()

	roundHash := h.tip.Header.Hash()
	if block := h.GetDecidedBlock(); block != nil && block.Round != nil {
		roundHash = block.Hash
	}
	answer.RoundHash = roundHash[:]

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

// AdvanceRecovery ends the handshake if the answers allow it; see recovery.Recovery.Advance.
func (h *Height) AdvanceRecovery(hasTimedOut bool) {
	hasEnded := h.config.Recovery.Advance(h.tip.Committee, h.self, h.number, hasTimedOut)
	if hasEnded && h.config.Recovery.IsOverridden() {
		h.checkEarlierAnswers()
	}
}

// ReceiveCertificate passes a certificate that member forwarded to the agreement, unless an override excludes it.
func (h *Height) ReceiveCertificate(member int, certificate *wire.Certificate) {
	if h.config.Recovery.AcceptsCertificates(h.tip.Committee.Members[member].PublicKey, h.number) {
		h.Agreement.ReceiveCertificate(member, certificate)
	}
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
		// Only an override still signs.
		if h.canSign() {
			h.adoptCommit()
			h.Agreement.AdoptVotes(member, answer.GetVotes())
		}
	}
}

// checkOwnCommit finds an old copy of the disk by an own commit in Pool that the log lacks. No answer from the price height has it.
func (h *Height) checkOwnCommit() {
	if h.self >= 0 && h.Pool.GetEntry(h.self) != nil && !h.HasCommitted() && !h.config.Recovery.HasLostVotes(h.number) {
		h.config.Recovery.MarkVotesLost()
	}
}

// adoptCommit logs the own commit that a peer has returned, because a second one would be an equivocation. Its report is lost.
func (h *Height) adoptCommit() {
	if entry := h.Pool.GetEntry(h.self); entry != nil && h.Pool.IsSeal() && !h.HasCommitted() {
		h.logCommit(&wire.OwnCommit{Commit: entry.Encoded})
	}
}

// provesLostCommit reports whether encoded is a valid commit of this member that the log lacks.
func (h *Height) provesLostCommit(encoded []byte) bool {
	if !h.Pool.IsSeal() {
		return false
	}
	first, _, err := h.Pool.Add(encoded)
	if err != nil || first.Member != h.self {
		return false
	}
	// Other bytes prove nothing: Pool does not verify a repetition, whose signature any peer could alter.
	return !h.HasCommitted() || h.Pool.HasEquivocated(h.self)
}
