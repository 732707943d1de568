package replica

import (
	"encoding/binary"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// maxAdoptedVotes bounds the signature checks that one recovery response can cause.
const maxAdoptedVotes = 16

// recovery is the handshake of every start: a member cannot tell an old disk from a current one,
// so it votes only after a quorum has told it the height in progress and its own votes there.
type recovery struct {
	nonce       uint64
	isDone      bool
	requestedAt time.Duration
}

func (r *Replica) startRecovery() {
	var nonce [8]byte
	r.readRandom(nonce[:])
	r.recovery.nonce = binary.BigEndian.Uint64(nonce[:])
}

// requestRecovery asks p, unless it has given an answer that counts in full.
func (r *Replica) requestRecovery(p *peer) {
	answer := p.recoveryResponse
	isAnswered := answer != nil && !answer.GetRecoveryResponse().GetHasLostVotes() && answer.GetHeight() <= r.current.number
	if !r.recovery.isDone && p.isConnected && !isAnswered {
		r.send(p, &wire.Message{Height: r.current.number, Body: &wire.Message_RecoveryRequest{RecoveryRequest: r.recovery.nonce}})
	}
}

// repeatRecoveryRequests has its own timer, because that of a height restarts with each round that is synced.
func (r *Replica) repeatRecoveryRequests() {
	for !r.recovery.isDone && r.clock.HasReached(r.clock.Mark(&r.recovery.requestedAt)+r.getMinRetransmitInterval()) {
		r.recovery.requestedAt = r.clock.Now
		for _, p := range r.roster.peers {
			r.requestRecovery(p)
		}
	}
}

func (r *Replica) answerRecoveryRequest(p *peer, nonce uint64) {
	if !r.admitReply(&p.controlAllowance, smallReplyCost) {
		return
	}
	h := r.current
	response := &wire.RecoveryResponse{Nonce: nonce, HasLostVotes: r.hasLostVotes()}
	if member := h.roster.committee.FindMember(p.key); member >= 0 {
		response.Votes = h.agreement.FindVotes(member)
		if entry := h.pool.Entry(member); entry != nil && h.isSeal() {
			response.Commit = entry.Encoded
		}
	}
	r.send(p, &wire.Message{Height: h.number, Body: &wire.Message_RecoveryResponse{RecoveryResponse: response}})
}

func (r *Replica) hasLostVotes() bool {
	return r.current.number < max(r.log.lostBelowHeight, r.log.startHeight)
}

func (r *Replica) receiveRecoveryResponse(p *peer, message *wire.Message) {
	switch response := message.GetRecoveryResponse(); {
	case response.GetNonce() != r.recovery.nonce || r.recovery.isDone && p.recoveryResponse != nil:
		r.reportDrop(wire.DropUnsolicited)
	case len(response.GetVotes()) > maxAdoptedVotes:
		r.reportDrop(wire.DropMalformed)
	case r.admitReply(&p.controlAllowance, stateReplyCost):
		p.recoveryResponse = message
		r.adoptOwnMessages(p)
	}
}

// adoptOwnMessages takes over the votes and the commit that p holds and the log lacks, so that
// this member does not contradict them.
func (r *Replica) adoptOwnMessages(p *peer) {
	h, response := r.current, p.recoveryResponse.GetRecoveryResponse()
	if response == nil || p.recoveryResponse.GetHeight() != h.number || h.roster.self < 0 {
		return
	}
	for _, vote := range response.GetVotes() {
		if h.agreement.AdoptVote(vote) {
			h.LogVote(vote)
			r.markVotesLost()
		}
	}
	if h.isSeal() && h.ownCommit == nil {
		if entry, _, err := h.pool.Add(response.GetCommit()); err == nil && entry.Member == h.roster.self {
			h.ownCommit = &wire.OwnCommit{Commit: entry.Encoded}
			r.logNow(&wire.Record{Height: h.number, Body: &wire.Record_OwnCommit{OwnCommit: h.ownCommit}})
			r.markVotesLost()
		}
	}
}

// checkOwnSignature finds an old log by a synced certificate that holds a vote which the log lacks.
func (r *Replica) checkOwnSignature(synced *chain.Round) {
	height := synced.Header.Height
	if !r.recovery.isDone && height >= r.log.startHeight && height > r.log.highestVoteHeight && synced.Certificate.Signers.Has(r.tip.Committee.FindMember(r.key)) {
		r.markVotesLost()
	}
}

// markVotesLost makes this member sit out the height in progress and the next: a quorum's answers
// show that it cannot have voted any later.
func (r *Replica) markVotesLost() {
	lostBelowHeight := uint64(unknownHeight)
	if r.recovery.isDone {
		lostBelowHeight = r.current.number + 2
	}
	if r.log.lostBelowHeight != lostBelowHeight {
		r.log.lostBelowHeight = lostBelowHeight
		r.logNow(r.newLogStart())
	}
}

// advanceRecovery counts the answers from heights that this node has reached. A false claim of a
// later height therefore only fails to count.
func (r *Replica) advanceRecovery() {
	if r.recovery.isDone {
		return
	}
	committee := r.roster.committee
	var answeredWeight, intactWeight uint64
	for member, p := range r.roster.peers {
		hasLostVotes := p.recoveryResponse.GetRecoveryResponse().GetHasLostVotes()
		if member == r.roster.self {
			hasLostVotes = r.hasLostVotes()
		} else if p.recoveryResponse == nil || p.recoveryResponse.GetHeight() > r.current.number {
			continue
		}
		answeredWeight += committee.Members[member].Weight
		if !hasLostVotes {
			intactWeight += committee.Members[member].Weight
		}
	}
	if committee.IsQuorum(answeredWeight) && (committee.ExceedsThird(intactWeight) || answeredWeight == committee.TotalWeight()) {
		r.recovery.isDone = true
		if r.log.lostBelowHeight == unknownHeight {
			r.markVotesLost()
		}
	}
}

// isSittingOut is true while this member may have lost votes, unless the height is still
// undecided half a period after its pulse and so appears to need it.
func (r *Replica) isSittingOut() bool {
	if r.current.number >= r.log.lostBelowHeight {
		return false
	}
	pulseAt := r.current.findPulseTime()
	return pulseAt == 0 || !r.clock.HasReached(pulseAt+r.config.Genesis.Period()/2)
}
