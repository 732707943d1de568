package replica

import (
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/peers"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// commit samples and commits once per seal height, at the sample time of the round that has pulsed.
func (r *Replica) commit() {
	h := r.current
	if !h.pool.IsSeal() || h.ownCommit != nil || r.pacer.Pulse() <= r.tip.Header.Round {
		return
	}
	sampleAt := r.pacer.GetSampleTime(r.wall)
	if r.clock.ScheduleAt(sampleAt); !r.clock.HasReached(sampleAt) {
		return
	}
	// The timestamp is the median of these times. The cap keeps late samples from lending theirs to
	// prices that other members took when the round was due.
	sampledAtMs := min(r.wall.UnixMilli(), r.config.Genesis.SampleTimeMs(h.round))
	reveal := &chain.Reveal{Member: r.members.Self, SampledAtMs: sampledAtMs, Approvals: r.findApprovals(h.round), Prices: r.config.Sample(r.members.Committee.Pairs)}
	r.readRandom(reveal.Salt[:])
	h.ownCommit = &wire.OwnCommit{Commit: r.tip.SignCommit(r.config.Signer, h.round, reveal).Encode(), Reveal: reveal.Encode()}
	r.recovery.Append(&wire.Record{Height: h.number, Body: &wire.Record_OwnCommit{OwnCommit: h.ownCommit}})
	// If rounds follow back to back, a timely member may still be fetching the previous one.
	h.dueAt, h.startAt = r.clock.Now, max(r.clock.Now, r.pacer.GetCollectionStart(), h.enteredAt+r.members.Timing.CatchUp)
	h.addOwnEntry(h.ownCommit.GetCommit())
	r.members.SendToMembers(r.members.Others, wire.NewEntryMessage(h.number, h.ownEntry))
	h.reportEvent(EventEntry, "")
}

// collect freezes the pool when the collector says so, and repairs it until then.
func (r *Replica) collect() {
	h := r.current
	var awaited chain.Bitmap
	var extraGrace time.Duration
	if h.pool.IsSeal() {
		// Before the own commit the timers have no start. It is at most one lead after a quorum's.
		if h.ownCommit == nil {
			return
		}
		// A member's tick for this round can come after a quorum of commits, if its clock is slow.
		awaited = r.members.FindResponsive(r.tip.Header.Round)
		extraGrace = r.exclusions.GetExtraGrace(r.config.Genesis.Period(), r.members.Committee, awaited.Subtract(h.pool.Members))
	} else {
		awaited = r.members.Select(func(p *peers.Peer) bool { return p.IsConnected }).Intersect(h.pool.Possible)
	}
	if reason := h.collector.Check(r.clock.Mark(&h.startAt), extraGrace, awaited); reason != "" {
		h.freeze(reason)
	} else {
		h.exchange.RepairEntries(r.clock.Mark(&h.dueAt), awaited)
	}
}
