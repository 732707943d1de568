package replica

import (
	"bytes"

	"github.com/pico-markets/oracle/internal/protocol/peers"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

func (r *Replica) requestRecovery(p *peers.Peer) {
	if request := r.recovery.NewRequest(p.Key, r.current.number); request != nil && p.IsConnected && p.IsInMesh {
		r.peers.Send(p, request)
	}
}

// repeatRecoveryRequests has its own timer, because that of a height restarts with each round that is synced.
func (r *Replica) repeatRecoveryRequests() {
	if r.recovery.IsDone() {
		return
	}
	if r.clock.HasReached(r.clock.Mark(&r.recoveryRequestedAt) + r.members.Timing.Retransmission) {
		r.recoveryRequestedAt = r.clock.Now
		for _, p := range r.members.Peers {
			r.requestRecovery(p)
		}
	}
	r.clock.ScheduleAt(r.recoveryRequestedAt + r.members.Timing.Retransmission)
}

func (r *Replica) answerRecoveryRequest(p *peers.Peer, nonce uint64) {
	if !r.peers.Admit(p, peers.ReplyState) {
		return
	}
	h := r.current
	response := &wire.RecoveryResponse{Nonce: nonce, HasLostVotes: r.recovery.HasLostVotes(h.number)}
	if member := r.members.Committee.FindMember(p.Key); member >= 0 {
		response.Votes = h.agreement.FindVotes(member)
		if entry := h.pool.GetEntry(member); entry != nil && h.pool.IsSeal() {
			response.Commit = entry.Encoded
		}
	}
	r.peers.Send(p, &wire.Message{Height: h.number, Body: &wire.Message_RecoveryResponse{RecoveryResponse: response}})
}

func (r *Replica) receiveRecoveryAnswer(p *peers.Peer, message *wire.Message) {
	switch {
	case !p.IsInMesh:
		r.reportDrop(wire.DropNonMember)
	case !r.peers.Admit(p, peers.ReplyBlock):
	case !r.recovery.ReceiveAnswer(p.Key, message):
		r.reportDrop(wire.DropUnsolicited)
	default:
		r.checkRecoveryAnswer(p)
	}
}

// checkRecoveryAnswer finds an old copy of the disk by an own vote or commit that p holds and the log lacks.
func (r *Replica) checkRecoveryAnswer(p *peers.Peer) {
	h := r.current
	answer := r.recovery.GetAnswer(p.Key, h.number)
	member := r.members.Committee.FindMember(p.Key)
	if answer == nil || r.members.Self < 0 || member < 0 || r.recovery.HasLostVotes(h.number) {
		return
	}
	hasLostCommit := false
	if commit := answer.GetCommit(); h.pool.IsSeal() && len(commit) > 0 && !bytes.Equal(commit, h.ownCommit.GetCommit()) {
		entry, _, err := h.pool.Add(commit)
		hasLostCommit = err == nil && entry.Member == r.members.Self
	}
	if hasLostCommit || h.agreement.ProvesLostVote(member, answer.GetVotes()) {
		r.recovery.MarkVotesLost()
	}
}
