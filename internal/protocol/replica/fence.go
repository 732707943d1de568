package replica

import (
	"cmp"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/peers"
	"github.com/pico-markets/oracle/internal/protocol/restart"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// clockStepTolerance is the largest step of the wall clock that is ignored before the first signature.
const clockStepTolerance = time.Second

// handshake is the state of the requests that follow each start.
type handshake struct {
	requestedAt time.Duration
	// positions holds where each peer was when it first answered.
	positions map[chain.MemberKey]position
	// caughtUpAt is where this node was when it had reached the positions of a quorum.
	caughtUpAt position
	// originBeforeStep is the WallOrigin before the last forward step of the clock, or zero if the clock has returned there.
	originBeforeStep time.Time
}

// position orders the heights of one network.
type position struct {
	incarnation, height uint64
}

func (p position) exceeds(other position) bool {
	return cmp.Or(cmp.Compare(p.incarnation, other.incarnation), cmp.Compare(p.height, other.height)) > 0
}

func getNamedPosition(message *wire.Message) position {
	return position{message.GetIncarnation(), message.GetHeight()}
}

func (r *Replica) getPosition() position { return position{r.tip.Incarnation, r.current.number} }

// observeClock passes the wall clock to the fence, as round numbers.
func (r *Replica) observeClock() {
	r.fence.Observe(r.pacer.GetHorizon(r.wall), max(r.pacer.OwnTick(), r.restarts.requester.Requested))
	if r.fence.IsBeyondHorizon() && r.isClockConfirmed() {
		r.fence.LowerLimit()
	}
}

// isClockConfirmed reports whether the claimed clocks of a quorum are at most twice max_clock_skew ahead of the own.
func (r *Replica) isClockConfirmed() bool {
	confirming := r.members.Select(func(p *peers.Peer) bool {
		return p.IsConnected && p.Status != nil && p.GetClaimedLag(&r.clock) >= -r.pacer.GetClockSpread()
	})
	if r.members.Self >= 0 {
		confirming.Set(r.members.Self)
	}
	return r.members.Committee.IsQuorum(r.members.Committee.SumWeights(confirming))
}

// observeClockStep treats a large forward step from previousOrigin like a start. Before the first signature it may correct the clock
// that has set the fence. Later it may follow the resumption of a memory snapshot, unless two correct clocks can differ that much.
func (r *Replica) observeClockStep(previousOrigin time.Time) {
	tolerance := clockStepTolerance
	if r.signing.HasSigned() {
		tolerance += r.pacer.GetClockSpread()
	}
	switch origin := r.clock.WallOrigin; {
	case origin.Sub(previousOrigin).Abs() <= tolerance:
	// Even a step that ends near an earlier origin may follow a snapshot.
	case origin.After(previousOrigin):
		r.handshake.originBeforeStep = previousOrigin
		r.fence.Save()
		r.startFence()
		r.signing.ObserveFenceStart()
		r.requestFenceAnswers()
	case origin.Sub(r.handshake.originBeforeStep).Abs() <= tolerance:
		r.handshake.originBeforeStep = time.Time{}
		r.fence.Restore()
	}
}

func (r *Replica) startFence() {
	r.observeClock()
	dueRound, minMemberCount := r.pacer.GetClockRound(r.wall)
	r.fence.Start(r.drawRandom(), restart.TickBound{Round: dueRound, MinMemberCount: minMemberCount})
}

func (r *Replica) requestFenceAnswers() {
	r.handshake.requestedAt = r.clock.Now
	r.peers.SendToConnected(r.newFenceRequest(), r.needsFenceAnswer)
}

func (r *Replica) newFenceRequest() *wire.Message {
	return &wire.Message{Height: r.current.number, Body: &wire.Message_FenceRequest{FenceRequest: r.fence.Nonce()}}
}

func (r *Replica) needsFenceAnswer(p *peers.Peer) bool {
	return r.isHandshakeOpen() && p.IsInMesh && !r.fence.HasAnswer(p.Key)
}

// isHandshakeOpen reports whether a further answer can still change anything.
func (r *Replica) isHandshakeOpen() bool {
	return !r.isCaughtUp || r.signing.GetStamp() <= r.fence.Limit()
}

// repeatFenceRequests has its own timer, because that of a height restarts with each round that is synced.
func (r *Replica) repeatFenceRequests() {
	r.clock.SetOnce(&r.handshake.requestedAt)
	if r.isHandshakeOpen() && r.clock.HasReached(r.handshake.requestedAt+r.members.Timing.Retransmission) {
		r.requestFenceAnswers()
	}
	if !r.isCaughtUp || r.signing.GetRefusal().IsFenced() {
		r.clock.ScheduleAt(r.handshake.requestedAt + r.members.Timing.Retransmission)
	}
}

func (r *Replica) answerFenceRequest(p *peers.Peer, nonce uint64) {
	if r.peers.Admit(p, peers.ReplyFence) {
		answer := &wire.Message{Height: r.current.number, Body: &wire.Message_FenceAnswer{FenceAnswer: r.fence.NewAnswer(nonce)}}
		r.peers.ScheduleMessage(p, peers.Transfer{Kind: peers.TransferFence}, answer)
	}
}

func (r *Replica) receiveFenceAnswer(p *peers.Peer, message *wire.Message) {
	switch {
	case !p.IsInMesh:
		r.reportDrop(wire.DropNonMember)
	case !r.fence.ReceiveAnswer(p.Key, message.GetFenceAnswer()):
		r.reportDrop(wire.DropUnsolicited)
	default:
		r.handshake.positions[p.Key] = getNamedPosition(message)
	}
}

// checkCaughtUp sets isCaughtUp once this node has reached the positions of a quorum. A member that may have lost rounds does not count.
func (r *Replica) checkCaughtUp() {
	if r.isCaughtUp {
		return
	}
	reached := r.members.Select(func(p *peers.Peer) bool {
		answered, hasAnswered := r.handshake.positions[p.Key]
		return hasAnswered && !answered.exceeds(r.getPosition()) && !p.Status.GetSigning().GetMayLackRounds()
	})
	if r.members.Self >= 0 && !r.mayLackRounds() {
		reached.Set(r.members.Self)
	}
	r.isCaughtUp = r.members.Committee.IsQuorum(r.members.Committee.SumWeights(reached))
	r.handshake.caughtUpAt = r.getPosition()
}

func (r *Replica) mayLackRounds() bool { return r.members.Self >= 0 && r.signing.GetMinRestart() == 0 }

// newSigningStatus returns where this node may sign.
func (r *Replica) newSigningStatus() *wire.SigningStatus {
	status := &wire.SigningStatus{
		CommitteeTag:     r.members.CommitteeTag,
		Fence:            r.getOpenFence(r.signing.GetFence(r.tip.Committee)),
		IsFenced:         r.signing.GetRefusal().IsFenced(),
		MayLackRounds:    r.mayLackRounds(),
		HasLagProof:      r.expectsLaterRounds(),
		MinRestart:       r.signing.GetMinRestart(),
		RequestedRestart: r.restarts.requester.Requested,
		EnteredRestart:   r.signing.GetEnteredRestart(),
		IsRestarting:     r.signing.IsRestarting(),
	}
	// A node that is a few rounds behind may not know the pending committee yet. The answers of the current one
	// do not limit a loss there, and no restart ends that without the operators.
	status.PendingFence = max(status.Fence, r.getOpenFence(r.signing.GetLossLimit()))
	if pending := r.documents.byHash[r.tip.Header.PendingCommitteeHash]; pending != nil {
		status.PendingFence = r.getOpenFence(r.signing.GetFence(pending))
	}
	return status
}

// getOpenFence returns fence, or 0 if the chain has passed it.
func (r *Replica) getOpenFence(fence uint64) uint64 {
	if fence >= r.signing.GetStamp() {
		return fence
	}
	return 0
}
