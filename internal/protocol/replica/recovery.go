package replica

import (
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/peers"
	"github.com/pico-markets/oracle/internal/protocol/recovery"
	"github.com/pico-markets/oracle/internal/protocol/round"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// startRecovery loads the log, and checks it against the newest rounds that were stored without it, as `oracle restore` does.
func (r *Replica) startRecovery() {
	tipHeight := r.tip.Header.Height
	config := recovery.Config{
		Records: r.config.Log, IsLogLost: r.config.IsLogLost,
		IsLogCopied: r.config.IsLogCopied, IsLogPossibleBackup: r.config.IsLogPossibleBackup,
		IsOverridden: r.config.IsVoteLossOverridden, OverrideRefusal: r.config.OverrideRefusal,
		PublicKey: r.key, Tip: r.tip.Header, CheckpointHeight: r.config.CheckpointHeight, Nonce: r.drawRandom(),
	}
	if config.IsOverridden && tipHeight != r.storedHeight {
		config.IsOverridden = false
		config.OverrideRefusal = "its round is unreadable"
	}
	r.recovery = recovery.New(config)
	r.config.Log = nil

	for height := tipHeight; r.recovery.CoversStoredRound(height) && tipHeight-height < round.ExclusionHeights; height -= heightsPerRound {
		stored, err := r.config.History.RoundAtHeight(height)
		if err != nil {
			continue
		}
		if committee, err := r.loadDocument(stored.Header.CommitteeHash); err == nil {
			r.recovery.CheckCertificate(stored, committee.FindMember(r.key))
		}
	}
}

// advanceRecovery times the wait for the answers of all members, which one stopped or faulty member could prolong forever.
func (r *Replica) advanceRecovery() {
	timeout := r.getOverdueTime()
	if pending := r.findAwaitedCommittee(); pending != nil {
		r.recovery.AwaitPendingMembers(pending)
		// A pending member that starts within one timeout may need another for its own handshake.
		timeout *= 2
	}
	if r.tip.Header.PendingCommitteeHash.IsZero() {
		r.recovery.ClearPendingMembers()
	}
	hasTimedOut := r.allMembersAwaitedAt != 0 && r.clock.HasReached(r.allMembersAwaitedAt+timeout)
	r.current.signing.AdvanceRecovery(hasTimedOut)

	if r.recovery.AwaitsAllMembers() {
		r.clock.SetOnce(&r.allMembersAwaitedAt)
	} else {
		r.allMembersAwaitedAt = 0
	}
}

// findAwaitedCommittee returns the pending committee if the handshake waits for it, or nil.
func (r *Replica) findAwaitedCommittee() *chain.Committee {
	pendingHash := r.tip.Header.PendingCommitteeHash
	if pendingHash.IsZero() || !r.recovery.NeedsPendingAnswers(r.current.number) {
		return nil
	}
	return r.requireDocument(pendingHash)
}

func (r *Replica) requestRecovery(p *peers.Peer) {
	request := r.recovery.NewRequest(p.Key, r.current.number)
	if request != nil && p.IsConnected && p.IsInMesh {
		r.peers.Send(p, request)
	}
}

// repeatRecoveryRequests has its own timer, because that of a height restarts with each round that is synced.
func (r *Replica) repeatRecoveryRequests() {
	if !r.recovery.NeedsAnswers() {
		return
	}

	r.clock.SetOnce(&r.recoveryRequestedAt)
	if r.clock.HasReached(r.recoveryRequestedAt + r.members.Timing.Retransmission) {
		r.recoveryRequestedAt = r.clock.Now
		recipients := r.members.Peers
		if r.findAwaitedCommittee() != nil {
			recipients = r.peers.List
		}
		for _, p := range recipients {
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
	if r.confirmation.isAnsweredBy(message) {
		r.receiveConfirmation(p, message)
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
