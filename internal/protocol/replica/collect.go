package replica

import (
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/round"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// collect freezes the pool when the collector says so. Commits wait for a quorum in any case.
func (h *height) collect() {
	h.repairBareQuorum()
	if h.pool.HasQuorum() {
		h.replica.clock.Mark(&h.quorumAt)
	} else if h.isSeal() {
		return
	}
	conditions := h.computeFreezeConditions()
	dueAt := conditions.GraceFrom
	conditions.GraceFrom = max(dueAt, h.relaying.graceFrom)
	reason := h.collector.Check(conditions)
	if reason == "" {
		// An entry that is this late was probably lost or sent selectively, and a neighbor may hold it.
		if enoughAt := h.collector.EnoughAt; enoughAt != 0 && h.replica.clock.HasReached(max(enoughAt, dueAt)+conditions.Grace/3) {
			h.fetcher.overdue, h.lateAt = conditions.Awaited, max(enoughAt, dueAt)+2*conditions.Grace/3
			h.lateMembers = h.lateMembers.Union(conditions.Awaited.Intersect(h.roster.otherMembers).Subtract(h.pool.Members))
			h.pushing.requestEntries()
		}
		return
	}
	missedCutoff := h.replica.missedRevealCutoff
	if h.isSeal() {
		missedCutoff = h.replica.missedCommitCutoff
	}
	missedCutoff.Remove(h.roster.committee, h.pool.Members)
	if reason == round.FreezeCutoff {
		missedCutoff.Add(h.roster.committee, conditions.Expected.Subtract(h.pool.Members), h.number)
	}
	if reason != round.FreezeComplete && !h.replica.isLargeCommittee() {
		// The sets probably differ, and aggregators would only delay that finding.
		h.switchToDirect()
		h.avoidRelays(lateEntryRounds)
	}
	h.freeze(reason)
}

// repairBareQuorum asks the neighbors for the few lost entries that keep the grace interval from
// starting. If many are missing, they are still in transit.
func (h *height) repairBareQuorum() {
	if h.dueAt == 0 || h.collector.EnoughAt != 0 || !h.replica.clock.HasReached(h.findLatestStart()+h.getGrace()) {
		return
	}
	if awaited := h.findAwaitedMembers(); awaited.Subtract(h.pool.Members).Count() <= max(1, awaited.Count()/4) {
		h.fetcher.overdue = awaited
	}
}

func (h *height) computeFreezeConditions() round.FreezeConditions {
	r := h.replica
	period, grace, startedAt := r.config.Genesis.Period(), h.getGrace(), r.clock.Mark(&h.collectingFrom)
	pulseAt := h.findPulseTime()
	if pulseAt == 0 {
		pulseAt = startedAt
	}
	if !h.isSeal() {
		return round.FreezeConditions{
			Awaited:  h.findAwaitedMembers(),
			Expected: h.pool.Possible.Subtract(h.missedCutoff),
			Grace:    grace, CutoffAt: max(pulseAt+period/2, startedAt+max(period/4, 2*grace)),
		}
	}
	return round.FreezeConditions{
		// A slow member's tick is late too, so the previous one is enough to be expected.
		Awaited: h.findAwaitedMembers(), Expected: h.selectTicked(h.getRound() - 1).Subtract(h.missedCutoff),
		// Under clock skew honest members sample up to one lead after the pulse.
		Grace: grace, GraceFrom: pulseAt + r.pacer.Lead(), CutoffAt: max(pulseAt+period/2, startedAt+grace),
	}
}

// findAwaitedMembers returns the members whose entries get the grace interval.
func (h *height) findAwaitedMembers() chain.Bitmap {
	if !h.isSeal() {
		return h.roster.selectMembers(func(p *peer) bool { return p.isConnected }).Intersect(h.pool.Possible)
	}
	awaited := h.selectTicked(h.getRound())
	// If one lost tick excluded a member, packet loss would give most members different sets.
	if parent := h.replica.tip.Header; !parent.IsHandover() {
		awaited = awaited.Union(h.selectTicked(h.getRound() - 1).Intersect(parent.Sealed))
	}
	return awaited
}

// FindUnreliableMembers implements consensus.Host: the members that are unresponsive, late at this
// height or offenders, and those whose reveal the previous round lacks.
func (h *height) FindUnreliableMembers() chain.Bitmap {
	members := h.roster.selectMembers(func(p *peer) bool { return !h.replica.isResponsive(p) }).Union(h.lateMembers).Union(h.roster.offenders)
	if parent := h.replica.tip.Header; parent.Round > 0 && !parent.IsHandover() {
		return members.Union(parent.Sealed.Subtract(parent.Counted).Intersect(h.roster.otherMembers))
	}
	return members
}

// selectTicked returns this member, and the voting ones that have ticked round.
func (h *height) selectTicked(round uint64) chain.Bitmap {
	members := h.roster.selectMembers(func(p *peer) bool { return p.isConnected && !p.isPassive && p.tick >= round })
	members.Set(h.roster.self)
	return members
}

// freeze fixes this member's set for the height, permanently: it is logged before any vote that depends on it.
func (h *height) freeze(reason string) {
	block, err := h.pool.Build(h.pool.Members)
	if err != nil {
		panic("replica: verified entries of quorum weight do not build a block: " + err.Error())
	}
	h.frozen, h.fetcher.overdue, h.retransmittedAt = block, nil, 0
	h.replica.logNow(&wire.Record{Height: h.number, Body: &wire.Record_Frozen{Frozen: block.Describe(withAllEntries)}})
	h.Broadcast(h.newAnnouncement())
	h.pushing.answerNominee()
	h.reportEvent(EventFreeze, reason)
}

func (h *height) newAnnouncement() *wire.Message {
	return &wire.Message{Height: h.number, Body: &wire.Message_Frozen{Frozen: h.frozen.Describe(withNoEntries)}}
}

func (h *height) receiveAnnouncement(member int, description *wire.Block) {
	switch {
	case !description.IsWellFormed(len(h.roster.peers)) || len(description.GetEntries()) > 0 || !h.pool.Possible.Contains(description.GetMembers()):
		h.ReportDrop(wire.DropMalformed)
	case h.announcers.Has(member):
		h.ReportDrop(wire.DropDuplicate)
	default:
		h.announcers.Set(member)
		if !h.announcedUnion.Contains(description.GetMembers()) {
			h.announcedUnion = h.announcedUnion.Union(description.GetMembers())
		}
		h.addCandidate(member, description)
	}
}

func withAllEntries(*round.Entry) bool { return true }
func withNoEntries(*round.Entry) bool  { return false }
