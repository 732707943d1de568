package replica

import (
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

const (
	minRetransmitInterval = time.Second
	maxRetransmitShift    = 2
	// offenderRetransmitCount retransmissions show that the members other than offenders do not suffice.
	offenderRetransmitCount = 3
)

func (r *Replica) newStatus() *wire.Message {
	status := &wire.Status{Tick: r.pacer.OwnTick(), IsPassive: r.isPassive(), WallTimeMs: r.wall.UnixMilli(),
		IsAggregator: r.isAggregator, Neighborhood: r.getRelayNeighborhood(), ClockStepCount: r.clocks.stepCount}
	return &wire.Message{Height: r.current.number, Body: &wire.Message_Status{Status: status}}
}

// isPassive reports whether this node must not commit or vote for now, even if it is a member.
func (r *Replica) isPassive() bool {
	return !r.recovery.isDone || r.current.number < r.log.startHeight || r.isSittingOut() || r.isBehind()
}

// announceStatus broadcasts each tick, change of role and step of the wall clock. Pending members
// tick too, so that their first round pulses on time.
func (r *Replica) announceStatus() {
	if self := r.peers.byKey[r.key]; self == nil || !self.isInMesh {
		return
	}
	previous := r.announced
	isChanged, hasTicked := r.detectClockStep() || previous.GetIsPassive() != r.isPassive(), previous.GetTick() != r.pacer.OwnTick()
	if isChanged || hasTicked && r.pacer.Pulse() < r.pacer.OwnTick() {
		r.scheduleRenewal(r.pacer.Lead() / 2)
	}
	// A large committee changes roles between rounds, where the broadcasts delay no commit.
	if isChanged || hasTicked || r.isLargeCommittee() && r.isBetweenRounds() && r.roster.measuredAt == r.clock.Now {
		r.electRoles()
	}
	isChanged = isChanged || previous.GetIsAggregator() != r.isAggregator || previous.GetNeighborhood() != r.neighborhood
	if isChanged || hasTicked {
		message := r.newStatus()
		r.announced = message.GetStatus()
		r.sendToAll(r.findStatusRecipients(isChanged), message)
	}
}

// notifyObservers tells the nodes that do not take part in agreement that there is a round to fetch.
func (r *Replica) notifyObservers() {
	voters := r.roster.committee
	if r.decided[0] != nil {
		voters = r.decided[0].roster.committee
	}
	r.sendToAll(r.peers.findConnected(func(p *peer) bool { return voters.FindMember(p.key) < 0 }), r.newStatus())
}

func (r *Replica) sendToAll(keys []chain.MemberKey, message *wire.Message) {
	if len(keys) > 0 {
		r.output.Messages = append(r.output.Messages, Envelope{keys, message})
	}
}

func (r *Replica) receiveStatus(p *peer, status *wire.Status) {
	p.tick, p.isPassive, p.isAggregator = max(p.tick, min(status.GetTick(), chain.MaxRound)), status.GetIsPassive(), status.GetIsAggregator()
	if p.neighborhood = status.GetNeighborhood(); p.neighborhood == 0 {
		r.current.relaying.bypassPeer(p)
	}
	r.recordClockReading(p, status)
	if member := r.roster.committee.FindMember(p.key); member >= 0 {
		r.pacer.ReceiveTick(member, p.tick)
	}
}

// retransmit asks the peers for their state while a height that is due makes no progress. It is
// the only recovery from lost messages, whatever the cause.
func (r *Replica) retransmit() {
	h := r.current
	if r.isBetweenRounds() {
		h.retransmittedAt = 0
		return
	}
	interval := min(minRetransmitInterval<<min(h.retransmitCount, maxRetransmitShift), r.config.Genesis.Period()/2)
	if !r.clock.HasReached(r.clock.Mark(&h.retransmittedAt) + max(interval, r.getMinRetransmitInterval())) {
		return
	}
	h.retransmittedAt = 0
	h.retransmitCount++
	if h.retransmitCount%offenderRetransmitCount == 0 {
		clear(r.roster.offenders)
	}
	r.requestState()
	r.retransmit()
}

func (r *Replica) getMinRetransmitInterval() time.Duration {
	return max(minRetransmitInterval, 6*r.roster.roundTrip)
}

func (r *Replica) requestState() {
	if r.roster.self >= 0 {
		r.current.sendToMembers(r.current.newStateRequest())
	}
}

func (r *Replica) answerStateRequest(p *peer, request *wire.Message) {
	if !r.admitReply(&p.controlAllowance, stateReplyCost) {
		return
	}
	r.send(p, r.newStatus())
	if h := r.findHeight(request.GetHeight()); h != nil && h.roster.committee.FindMember(p.key) >= 0 {
		r.send(p, h.describeState(p, request.GetStateRequest())...)
	}
}
