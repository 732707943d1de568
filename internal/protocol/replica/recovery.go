package replica

import (
	"github.com/pico-markets/oracle/internal/protocol/peers"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

func (r *Replica) requestRecovery(p *peers.Peer) {
	request := r.recovery.NewRequest(p.Key, r.current.number)
	if request != nil && p.IsConnected && p.IsInMesh {
		r.peers.Send(p, request)
	}
}

// repeatRecoveryRequests has its own timer, because that of a height restarts with each round that is synced.
func (r *Replica) repeatRecoveryRequests() {
	if r.recovery.IsDone() {
		return
	}

	r.clock.SetOnce(&r.recoveryRequestedAt)
	if r.clock.HasReached(r.recoveryRequestedAt + r.members.Timing.Retransmission) {
		r.recoveryRequestedAt = r.clock.Now
		for _, p := range r.members.Peers {
			r.requestRecovery(p)
		}
	}
	r.clock.ScheduleAt(r.recoveryRequestedAt + r.members.Timing.Retransmission)
}

func (r *Replica) answerRecoveryRequest(p *peers.Peer, request *wire.Message) {
	isAdmitted := r.peers.Admit(p, peers.ReplyState)
	if isAdmitted {
		r.peers.Schedule(p, peers.Transfer{Kind: peers.TransferRecovery, Send: func() {
			r.peers.Send(p, r.current.signing.NewRecoveryAnswer(p.Key, request.GetRecoveryRequest()))
		}})
	}
}

func (r *Replica) receiveRecoveryAnswer(p *peers.Peer, message *wire.Message) {
	if !p.IsInMesh {
		r.reportDrop(wire.DropNonMember)
		return
	}
	isAdmitted := r.peers.Admit(p, peers.ReplyBlock)
	if !isAdmitted {
		return
	}

	isRequested := r.current.signing.ReceiveRecoveryAnswer(p.Key, message)
	if !isRequested {
		r.reportDrop(wire.DropUnsolicited)
	}
}
