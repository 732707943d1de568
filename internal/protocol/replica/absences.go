package replica

import (
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/absence"
	"github.com/pico-markets/oracle/internal/protocol/pacemaker"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// findUnawaitedMembers returns those whose commits get no grace interval. It returns nil if there are none, or the others are no quorum.
func (r *Replica) findUnawaitedMembers() chain.Bitmap {
	committee, awaited := r.members.Committee, r.findAwaitedMembers(r.getNewestSlot().seal)
	unawaited := r.members.Others.Subtract(awaited)
	if unawaited.Count() == 0 || !committee.IsQuorum(committee.SumWeights(awaited)) {
		return nil
	}
	return unawaited
}

// announceAbsences precedes the own commit at h. It lists the members that neither this one nor a quorum awaits.
// Without the quorum, faulty members and one failed link between honest ones could have a commit omitted.
func (r *Replica) announceAbsences(h *height) {
	absent := r.members.NewBitmap()
	if unawaited := r.findUnawaitedMembers(); unawaited != nil {
		absent = unawaited.Intersect(h.tallyUnawaited().Absent).Subtract(h.pool.Members)
	}
	h.sendAbsenceNotice(absent)
}

// tallyUnawaited counts the members that each member's newest status does not await. The own one counts as the others have seen it.
func (h *height) tallyUnawaited() *absence.Tally {
	statuses := absence.NewTally(h.members.Committee)
	for sender, p := range h.members.Peers {
		statuses.Add(sender, p.Status.GetUnawaited())
	}
	statuses.Add(h.members.Self, h.getOwnStatus().GetUnawaited())
	return statuses
}

// closeIfAwaited asks to close, unless the statuses of a third do not await a member of the frozen set. An honest notice
// that lists this member may then be in transit, behind a copy of its sender's commit.
func (h *height) closeIfAwaited() {
	if h.signing.CanClose() && h.agreement.Frozen().Members.Intersect(h.tallyUnawaited().Waived).Count() == 0 {
		h.signing.Close()
	}
}

// repeatAbsences lists the members that a third has listed, so that all honest members find one absent if any does.
// Each notice goes to every member, and faulty ones could cause one per absent member, so they are Timing.Idle apart.
// It also repeats the notice after each failed led view, since no member requests state while the views advance.
func (h *height) repeatAbsences() {
	if !h.signing.HasCommitted() {
		return
	}
	isComplete := h.pool.Absences.GetNotice(h.members.Self).Contains(h.pool.Absences.Waived)
	if isComplete && h.agreement.View() <= max(h.noticeView, pacemaker.FirstLedView) {
		return
	}
	dueAt := h.noticeSentAt + h.members.Timing.Idle
	h.members.Clock.ScheduleAt(dueAt)
	if h.members.Clock.HasReached(dueAt) {
		h.sendAbsenceNotice(h.pool.Absences.Waived)
	}
}

// sendAbsenceNotice adds absent and the waived members to the own notice, and sends that unless it is empty.
func (h *height) sendAbsenceNotice(absent chain.Bitmap) {
	h.pool.Absences.Add(h.members.Self, absent.Union(h.pool.Absences.Waived))
	h.noticeView = h.agreement.View()
	if notice := h.describeAbsences(); notice != nil {
		h.noticeSentAt = h.members.Clock.Now
		h.members.SendToMembers(h.members.Others, notice...)
	}
}

// describeAbsences returns the own notice, or nil if it is empty.
func (h *height) describeAbsences() []*wire.Message {
	if h.members.Self < 0 || h.pool.Absences.GetNotice(h.members.Self).Count() == 0 {
		return nil
	}
	return []*wire.Message{{Height: h.number, Body: &wire.Message_Absent{Absent: h.pool.Absences.GetNotice(h.members.Self)}}}
}

func (h *height) receiveAbsenceNotice(member int, absent chain.Bitmap) {
	if !h.pool.IsSeal() || !h.pool.Absences.Add(member, absent) {
		h.members.ReportDrop(wire.DropMalformed)
	}
}
