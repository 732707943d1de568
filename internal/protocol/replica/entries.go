package replica

import (
	"io"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// commit samples and commits once per seal height, at the round's sample time.
func (h *height) commit() {
	r := h.replica
	if !h.isSeal() || h.ownCommit != nil {
		return
	}
	number := h.getRound()
	if sampleAt := r.pacer.FindSampleTime(number, r.wall); sampleAt == 0 || !r.clock.HasReached(sampleAt) {
		return
	}
	reveal := &chain.Reveal{Member: h.roster.self, SampledAtMs: r.wall.UnixMilli(), Approvals: r.findApprovals(number), Prices: r.config.Sample(h.roster.committee.Pairs)}
	r.readRandom(reveal.Salt[:])
	h.ownCommit = &wire.OwnCommit{Commit: r.tip.SignCommit(r.config.Signer, number, reveal).Encode(), Reveal: reveal.Encode()}
	r.logNow(&wire.Record{Height: h.number, Body: &wire.Record_OwnCommit{OwnCommit: h.ownCommit}})
	h.startCollecting()
	h.sendEntry(h.ownCommit.GetCommit())
}

func (h *height) startCollecting() {
	h.dueAt = h.replica.clock.Now
	h.relaying.start()
}

func (r *Replica) readRandom(destination []byte) {
	if _, err := io.ReadFull(r.config.Random, destination); err != nil {
		panic("replica: Config.Random failed, and a predictable salt would disclose the report: " + err.Error())
	}
}

// sendEntry broadcasts this member's commit or reveal, if it is valid at this height.
func (h *height) sendEntry(encoded []byte) {
	if entry, _, err := h.pool.Add(encoded); err == nil && entry.Member == h.roster.self {
		h.ownEntry, h.entrySentAt = encoded, h.replica.clock.Now
		h.relaying.sendOwnEntry()
		h.reportEvent(EventEntry, "")
	}
}

func (h *height) receiveEntry(sender int, encoded []byte, relayTo chain.Bitmap) {
	entry, isFirst, err := h.pool.Add(encoded)
	switch {
	case err != nil:
		h.ReportDrop(wire.DropInvalid)
		return
	case !isFirst:
		h.ReportDrop(wire.DropDuplicate)
	default:
		h.countCommit(entry.Commit)
		// Arrivals postpone a retransmission, but not for as long as faulty members could space them.
		if h.fetcher.lastArrivalAt = h.replica.clock.Now; h.fetcher.lastArrivalAt < h.dueAt+2*minRetransmitInterval {
			h.retransmittedAt = 0
		}
	}
	// A whole region can be overdue because it started last.
	if sender == entry.Member && h.replica.clock.Now < h.lateAt {
		h.lateMembers.Clear(sender)
	}
	if len(relayTo) > 0 {
		h.relaying.queueEntry(sender, entry, relayTo)
	}
}

// countCommit takes commits of more than W/3 as the pulse, since an honest member commits only after it.
// Commits for a later round than the due one follow an outage, and are one round behind the pulse.
func (h *height) countCommit(commit *chain.Commit) {
	if commit == nil || commit.Round != h.getDueRound() {
		return
	}
	committee := h.roster.committee
	if h.dueCommitWeight += committee.Members[commit.Member].Weight; committee.ExceedsThird(h.dueCommitWeight) {
		h.replica.pacer.ProvePulse(commit.Round)
	}
}
