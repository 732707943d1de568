package replica

import (
	"cmp"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/peers"
	"github.com/pico-markets/oracle/internal/protocol/round"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// sampleEstimateTolerance is the least change of the estimated sample time that the driver is told of.
const sampleEstimateTolerance = 10 * time.Millisecond

// advancePacer ticks, and chooses the round and the sample time of the newest slot.
func (r *Replica) advancePacer() {
	h := r.getNewestSlot().seal
	previousTickQuorum, progress := r.pacer.TickQuorum(), r.getProgress()
	r.pacer.Advance(r.wall, progress)

	tickQuorum := r.pacer.TickQuorum()
	if tickQuorum > previousTickQuorum {
		r.output.Events = append(r.output.Events, Event{Kind: EventTickQuorum, Height: h.number, Round: tickQuorum})
	}
	if progress.IsSealed || progress.HasCommitted {
		return
	}
	// Beside commits of more than W/3, the honest members can form no quorum for a later tick quorum.
	h.round = cmp.Or(progress.CommitRound, max(tickQuorum, progress.ParentRound+1))
	switch {
	case r.pacer.HasTickQuorum(progress):
		h.sampleAt = r.pacer.GetSampleTime(r.wall)
	// The parent has passed that round. The seal needs this commit to end, after which the committee restarts.
	case progress.CommitRound != 0:
		h.sampleAt = r.clock.Now
	default:
		h.sampleAt = 0
	}
}

func (r *Replica) getProgress() round.Progress {
	newest, parent := r.getNewestSlot(), r.tip.Header
	progress := round.Progress{
		ParentRound:   max(r.getParentRound(newest.seal), r.tip.MinRound()-1),
		IsSealed:      newest.price != nil,
		FollowsGap:    len(r.slots) == 1 && (parent.Round > parent.PreviousRound+1 || r.tip.Incarnation > parent.Round),
		IsOverlapping: len(r.slots) > 1,
		IsRecovering:  !r.isCaughtUp,
	}
	if !progress.IsSealed {
		progress.HasCommitted, progress.CommitRound = newest.seal.signing.HasCommitted(), newest.seal.pool.GetCommitRound()
	}
	return progress
}

func (r *Replica) hasTickQuorum() bool { return r.pacer.HasTickQuorum(r.getProgress()) }

// estimateSampleTime tells the driver when to have fresh quotes.
func (r *Replica) estimateSampleTime() {
	if r.pacer.TickQuorum() == 0 {
		return
	}

	sampleAt := r.pacer.GetSampleTime(r.wall)
	if sampleAt < r.clock.Now && r.pacer.TickQuorum() == r.pacer.OwnTick() {
		sampleAt += r.config.Genesis.Period()
	}
	if sampleAt >= r.clock.Now && (sampleAt-r.estimatedSampleAt).Abs() > sampleEstimateTolerance {
		r.estimatedSampleAt = sampleAt
		r.output.SampleAt = sampleAt + r.clockOrigin
	}
}

// sampleAndCommit commits once per seal height, at the sample time of the round that has a tick quorum.
func (r *Replica) sampleAndCommit(h *height) {
	if !h.pool.IsSeal() || h.signing.HasCommitted() || h.sampleAt == 0 || r.awaitsLaterRounds(h) {
		return
	}
	if r.awaitsScheduledChange(h) {
		return
	}
	// Rounds of the former committee that the handover would hide were due when this slot was opened.
	if h.signing.LeavesGapAfterHandover(h.round) {
		r.signing.FenceLateHandover(min(h.round, r.config.Genesis.RoundAt(r.wall.Add(h.enteredAt-r.clock.Now).UnixMilli())))
		return
	}
	h.signing.Reserve()
	sampleAt := h.sampleAt
	// The others may have committed for a skipped round. A member that has fetched the parent learns that from its state request.
	if r.published == nil && h.followsTip && h.round > r.getParentRound(h)+1 {
		sampleAt = max(sampleAt, h.enteredAt+r.members.Timing.Unit)
	}
	r.clock.ScheduleAt(sampleAt)
	if !r.clock.HasReached(sampleAt) {
		return
	}

	report := chain.Reveal{
		SampledAtMs: r.wall.UnixMilli(),
		Approvals:   r.findApprovals(h.round),
		Report:      r.config.Sample(r.members.Committee.Pairs),
	}
	// The round's timestamp is at most its due time. The member still commits, because the height needs a quorum to end.
	if r.pacer.IsPastDeadline(h.round, r.wall) {
		report.Report = chain.NewReport(len(report.Prices))
	}
	isCommitted := h.signing.Commit(h.round, report)
	if !isCommitted {
		return
	}

	h.dueAt = r.clock.Now
	h.startAt = r.clock.Now
	if h.round == r.pacer.TickQuorum() || h == r.getNewestSlot().seal {
		h.startAt = max(h.startAt, r.pacer.GetCollectionStart())
	}
	if h.followsTip {
		// A round that faster clocks have started early has time for the whole fetch of the tip.
		earlyStartAt := min(h.enteredAt+r.members.Timing.HandoverCatchUp, r.pacer.GetScheduledStart(h.round, r.wall))
		h.startAt = max(h.startAt, earlyStartAt)
	}
	h.startAt = max(h.startAt, r.findCatchUpEnd(h))
	r.announceAbsences(h)
	r.members.SendToMembers(r.members.Others, wire.NewEntryMessage(h.number, h.signing.GetOwnEntry()))
	h.reportEvent(EventEntry, "")
}

// awaitsScheduledChange reports whether the commit at the seal height h must wait for an earlier slot.
// The report of a handover must approve the change again, which an unpublished slot may have scheduled.
func (r *Replica) awaitsScheduledChange(h *height) bool {
	return r.tip.PendingCommitteeHash().IsZero() && r.signing.MayHandOver(h.signing, h.round)
}

// freezeOrRepairEntries freezes the pool when the collector says so, and requests its missing entries until then.
func (r *Replica) freezeOrRepairEntries(h *height) {
	// Before the own commit the timers have no start. That commit is at most one lead after a quorum's.
	if h.pool.IsSeal() && !h.signing.HasCommitted() {
		return
	}

	r.clock.SetOnce(&h.startAt)
	awaited := r.findAwaitedMembers(h)
	if !h.pool.IsSeal() {
		h.updateRevealsDue(awaited)
	}
	extraGrace := r.getExtraGrace(h, awaited)

	// Announcers of a third include a timely honest member, whose set has every timely entry. The further entries of a
	// member that freezes after them would reach the others as they vote for the union, and split that view.
	// The only honest announcer may not have awaited a slow member that gets extraGrace, or that a pair needs.
	canUseUnion := extraGrace == 0 && h.exchange.HasTimelyAnnouncer() && h.pool.Members.Contains(h.exchange.Announced)
	if canUseUnion && !r.isUnionLosingPair(h, awaited) {
		isFrozen := h.freeze(h.exchange.Announced, round.FreezeAnnounced)
		if isFrozen {
			return
		}
	}

	reason := h.collector.FindFreezeReason(h.startAt, extraGrace, awaited)
	r.waitQuota.Record(r.config.Genesis, h.number, h.collector.Wait)
	// Until the parent is published, a longer wait for enough reveals delays nothing.
	if reason == "" || reason == round.FreezeCutoff && h.pool.IsAwaitingParent() {
		r.clock.SetOnce(&h.dueAt)
		h.exchange.RepairEntries(h.dueAt, awaited)
		return
	}

	h.freeze(h.pool.Members, reason)
}

// freeze reports whether the rules allowed the entries of members as the frozen set.
func (h *height) freeze(members chain.Bitmap, reason string) (isFrozen bool) {
	isFrozen = h.signing.Freeze(members)
	if isFrozen {
		h.freezeReason = reason
		h.reportEvent(EventFreeze, reason)
	}
	return isFrozen
}

// findAwaitedMembers returns the members whose entries get the grace interval.
func (r *Replica) findAwaitedMembers(h *height) chain.Bitmap {
	if !h.pool.IsSeal() {
		connected := r.members.Select(func(p *peers.Peer) bool { return p.IsConnected })
		return connected.Intersect(h.pool.Possible)
	}
	// A member's tick for this round can come after a quorum of commits, if its clock is slow.
	// So can its ticks for the other open slots, if late rounds follow each other.
	awaited := r.responsiveToTip.find(r.members, r.tip.Header.Round).members
	if r.tip.Incarnation == r.tip.Header.Incarnation {
		return awaited
	}
	// A member is passive until it adopts the restart, which a timely one does before the seal height starts.
	return awaited.Union(r.members.Select(func(p *peers.Peer) bool {
		return p.IsConnected && p.Incarnation < r.tip.Incarnation && p.Status.GetSigning().GetFence() < r.tip.Incarnation
	}))
}
