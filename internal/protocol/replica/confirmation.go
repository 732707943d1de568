package replica

import (
	"bytes"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/peers"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// minOverdueTime keeps ordinary delays at short periods from making a round overdue.
const minOverdueTime = 20 * time.Second

// confirmation asks the members for their decisions before an overdue round is stored. Its votes may have been delayed
// while their signers lost them, and certified another round under an override.
type confirmation struct {
	// overdueAt is on the driver's monotonic clock, which includes the pauses of this process.
	overdueAt time.Duration
	// confirmers have decided the same block. It is nil until the first request.
	confirmers chain.Bitmap
	// isStoredByPeer is as good as a quorum, because sync accepts a round from any one peer.
	isStoredByPeer bool
	nonce          uint64
	// expiresAt ends the validity of nonce and its answers, on whichever of the driver's clocks reaches it first.
	expiresAt     Instant
	nextRequestAt time.Duration
}

// getOverdueTime returns how long after its parent a round needs confirmation. An override waits as long for a silent
// member, so every vote that this member holds is overdue by the time that another round can be certified.
func (r *Replica) getOverdueTime() time.Duration {
	return max(2*r.config.Genesis.Period(), minOverdueTime)
}

// resetConfirmation follows the start of a seal height. A commit that the log has restored is of unknown age.
func (r *Replica) resetConfirmation() {
	r.confirmation = confirmation{}
	if !r.current.signing.HasCommitted() {
		r.confirmation.overdueAt = r.clock.Now + r.clockOrigin + r.getOverdueTime()
	}
}

// isOverdue also reads the wall clock, which covers a suspended machine and a parent that arrived late.
func (r *Replica) isOverdue(round uint64) bool {
	age := r.wall.Sub(time.UnixMilli(r.config.Genesis.SampleTimeMs(round)))
	return age >= r.getOverdueTime() || r.hasReachedOverdueTime()
}

func (r *Replica) hasReachedOverdueTime() bool {
	return r.clock.Now+r.clockOrigin >= r.confirmation.overdueAt
}

// confirmRound reports whether the decided price block of round may be stored, and otherwise requests confirmations.
func (r *Replica) confirmRound(round uint64) bool {
	c := &r.confirmation
	if c.confirmers == nil && !r.isOverdue(round) {
		return true
	}
	if c.confirmers == nil || r.isConfirmationExpired() {
		r.renewConfirmation()
	}
	if c.isStoredByPeer || r.members.Committee.IsQuorum(r.members.Committee.SumWeights(c.confirmers)) {
		return true
	}

	if h := r.current; r.clock.HasReached(c.nextRequestAt) {
		c.nextRequestAt = r.clock.Now + r.members.Timing.Retransmission
		decision := wire.NewCertificateMessage(h.number, h.agreement.Decision().Message)
		request := &wire.Message{Height: h.number, Body: &wire.Message_RecoveryRequest{RecoveryRequest: c.nonce}}
		r.members.SendToMembers(r.members.Others.Subtract(c.confirmers), decision, request)
	}
	r.clock.ScheduleAt(c.nextRequestAt)
	return false
}

func (r *Replica) isConfirmationExpired() bool {
	expiresAt := r.confirmation.expiresAt
	return r.clock.Now+r.clockOrigin >= expiresAt.Monotonic || r.wall.UnixMilli() >= expiresAt.Wall.UnixMilli()
}

// renewConfirmation discards all answers, and makes a request with a new nonce due at once. A member that answers the
// nonce and then loses its log waits getOverdueTime under an override, so the answer expires before it votes again.
func (r *Replica) renewConfirmation() {
	lifetime := r.getOverdueTime()
	r.confirmation = confirmation{
		confirmers: r.members.NewBitmap(),
		nonce:      r.drawRandom(),
		expiresAt:  Instant{Monotonic: r.clock.Now + r.clockOrigin + lifetime, Wall: r.wall.Add(lifetime)},
	}
	if r.members.Self >= 0 {
		r.confirmation.confirmers.Set(r.members.Self)
	}
}

func (c *confirmation) isAnsweredBy(message *wire.Message) bool {
	return c.confirmers != nil && message.GetRecoveryResponse().GetNonce() == c.nonce
}

func (r *Replica) receiveConfirmation(p *peers.Peer, message *wire.Message) {
	member := r.members.Committee.FindMember(p.Key)
	decidedHash := r.current.agreement.Decision().BlockHash
	if member < 0 || !bytes.Equal(message.GetRecoveryResponse().GetRoundHash(), decidedHash[:]) {
		return
	}
	r.confirmation.confirmers.Set(member)
	if message.GetHeight() > r.current.number {
		r.confirmation.isStoredByPeer = true
	}
}
