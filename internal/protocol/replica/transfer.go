package replica

import (
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// revealTransfer decides how long a price height waits for large reveals to cross the links. A member sends every other the closure
// or the finalization of the seal ahead of its reveal, so one that has sent neither has no reveal in transit.
type revealTransfer struct {
	// senders have sent this member such a certificate.
	senders chain.Bitmap
	// sentAt is the time of the own reveal.
	sentAt time.Duration
	// certificatesDueAt is when the uplinks have passed those certificates, and revealsDueAt when the links have passed the reveals.
	certificatesDueAt, revealsDueAt time.Duration
}

// observeCertificate takes in a certificate of the seal height, unverified. A false one only lengthens the wait for its sender.
func (t *revealTransfer) observeCertificate(member int, certificate *wire.Certificate) {
	if kind := certificate.GetKind(); kind == uint32(chain.Close) || kind == uint32(chain.Finalize) {
		t.senders.Set(member)
	}
}

// startRevealTransfer follows the own reveal of the slot of seal. The members reveal in the order of the slots.
func (r *Replica) startRevealTransfer(seal *height) {
	m, t := r.members, seal.transfer
	t.sentAt = seal.revealedAt
	// The certificate and the reveal queue behind the window's earlier reveals, which may be uncoded, and which a late seal
	// releases together. Timely links carry those of a period within it.
	uplinkTime := m.GetRevealUplinkTime()
	idleAt := min(max(r.uplinksIdleAt, seal.revealedAt), seal.revealedAt+time.Duration(r.config.Genesis.WindowSize())*uplinkTime)
	t.revealsDueAt = idleAt + m.GetRevealTransferTime()
	t.certificatesDueAt = min(idleAt+m.Timing.GetCertificateTransferTime(), t.revealsDueAt)
	r.uplinksIdleAt = max(idleAt+min(uplinkTime, 3*r.config.Genesis.Period()/4), seal.revealedAt+uplinkTime)
}

// updateRevealsDue precedes each attempt to freeze a price height.
func (h *height) updateRevealsDue(awaited chain.Bitmap) {
	t, m := h.transfer, h.members
	dueAt, missing := t.revealsDueAt, awaited.Subtract(h.pool.Members)
	isShorter := t.certificatesDueAt < dueAt && missing.Count() > 0
	if isShorter && missing.Intersect(t.senders).Count() == 0 && !m.Committee.ReachesThird(m.Committee.SumWeights(missing)) {
		// A certificate can wait behind the other reveals on the own link.
		dueAt = min(max(t.certificatesDueAt, h.exchange.FindIdleTime()-m.Timing.Grace), dueAt)
	}
	h.setRevealsDue(dueAt)
}

func (h *height) setRevealsDue(dueAt time.Duration) {
	h.dueAt = dueAt
	// After a closure, missing reveals can be requested only once the seal is final.
	h.startAt = max(dueAt, h.enteredAt-h.members.Timing.MinGrace)
}
