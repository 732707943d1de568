package pacemaker

import (
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/broadcast"
)

// The first views have no leader. In frozenView a member votes for its frozen set. If the sets differ, usually by an
// entry that arrived as the grace interval ended, it votes in unionView for all entries that any member has frozen.
// That block contains each voter's frozen set, so the inclusion rule applies unchanged.
const (
	frozenView = 0
	unionView  = 1
	// FirstLedView is the first view with a leader.
	FirstLedView = broadcast.FirstLedView
)

// notarizeFrozenSet votes in frozenView. An announcement carries that vote to every member, unless it has preceded the parent.
func (p *Pacemaker) notarizeFrozenSet() (hasVoted bool) {
	if p.isAheadOfParent && !p.Pool.IsAwaitingParent() {
		p.Router.ForwardCertificates()
	}
	return p.notarizeHeld(p.Agreement.Frozen())
}

// findFrozenViewEnd returns when to nullify frozenView, which starts unionView.
func (p *Pacemaker) findFrozenViewEnd() (endAt time.Duration, isKnown bool) {
	// Without the parent there are no votes, and the announcements show whether those will differ.
	if p.isAheadOfParent && p.Exchange.IsAnySetDifferent(p.Agreement.Frozen().Members) {
		return p.Members.Clock.Now, true
	}

	tally := p.Agreement.GetTally()
	if tally.LeadingWeight == tally.VotedWeight && tally.NullifyWeight == 0 {
		return p.findPostQuorumEnd()
	}

	// No union needs the remaining announcements, and the nullification overlaps the leader's collection.
	if p.skipsUnion() {
		return p.Members.Clock.Now, true
	}

	// Members that finalize a notarization of frozenView are locked, and unionView then fails. Members whose announcements
	// are still in transit may add to the union. Once neither is possible, waiting gains nothing.
	committee := p.Members.Committee
	expected := p.Pool.Possible.Intersect(p.Members.FindResponsive(0))
	pendingWeight := max(committee.SumWeights(expected), tally.VotedWeight) - tally.VotedWeight
	canBeNotarized := committee.IsQuorum(tally.LeadingWeight + pendingWeight)
	if !canBeNotarized && p.getUnion().Contains(expected) {
		return p.Members.Clock.Now, true
	}
	// Regions freeze up to one delay apart. Members that left at different times would see different announcements and notarizations.
	endAt = p.slowAt + p.Members.Timing.Unit
	if sentAt, isKnown := p.Exchange.FindMedianAnnouncementTime(); isKnown {
		endAt = min(endAt, sentAt+p.Members.Timing.Announcement)
	}
	return endAt, true
}

func (p *Pacemaker) getUnion() chain.Bitmap {
	return p.Exchange.Announced.Union(p.Agreement.Frozen().Members)
}

// notarizeUnion votes for the union, or for the notarized block of frozenView, on which members may be locked.
// That vote shares the packets of the finalize vote. It is needed if others have nullified frozenView, which only aggregators see.
func (p *Pacemaker) notarizeUnion() (hasVoted bool) {
	if notarization := p.Agreement.Notarization(); notarization != nil {
		return p.notarizeBlock(notarization.BlockHash, notarization.Signers)
	}

	union := p.Pool.Omit(p.getUnion(), p.Pool.Absences.Absent)
	if !p.Pool.Members.Contains(union) {
		return false
	}
	return p.Agreement.Notarize(p.Pool.Build(union).Hash)
}
