package pacemaker

import (
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

const (
	// maxLedRoundSurplus bounds by how many the recent rounds in which both heights needed a leader outnumber the others.
	// Slow links make a tenth of the rounds do so, and skipping unionView then costs each of their split heights a leader.
	maxLedRoundSurplus = 4
	// skipWindow heights end the skipping of unionView at all members at once. No member can tell earlier whether it would succeed.
	skipWindow = 1024
)

// History is what a member has learned from the earlier heights. The zero value is valid.
// Members whose histories differ lose one view per height at most.
type History struct {
	previousLeaders previousLeaders
	// wasLed means that the previous height needed a leader. ledRounds counts the rounds in which both did.
	wasLed    bool
	ledRounds leakyBucket
	// wasPriceLed is wasLed of the previous price height.
	wasPriceLed bool
	// isPriceAttacked means that the previous price height needed a leader, and either the one before it did, or a reveal was withheld.
	isPriceAttacked bool
}

// skipsUnion reports whether unionView has failed so often that members leave it without a vote.
func (h History) skipsUnion() bool { return h.ledRounds > maxLedRoundSurplus }

// MoveTo returns h, which belongs to the committee previous, with the member indexes of next.
// The round after a handover starts late, and has no time to find a leader and to try unionView again.
func (h History) MoveTo(previous, next *chain.Committee) History {
	leaders := h.previousLeaders.members
	h.previousLeaders.members = nil
	for _, leader := range leaders {
		if member := next.FindMember(previous.Members[leader].PublicKey); member >= 0 {
			h.previousLeaders.members = append(h.previousLeaders.members, member)
		}
	}
	return h
}

// ExpectsLeader reports whether the next price height will probably need a leader, and so should not wait for its parent.
func (h History) ExpectsLeader() bool { return h.skipsUnion() || h.isPriceAttacked }

// GetNextHistory returns the History of the next height, at the moment when this one is decided in decidedView.
func (p *Pacemaker) GetNextHistory(decidedView uint32) History {
	next := History{previousLeaders: p.choosePreviousLeaders(decidedView), wasLed: p.wasLed(decidedView), ledRounds: p.History.ledRounds}
	if wire.IsSealHeight(p.Height) {
		next.wasPriceLed, next.isPriceAttacked = p.History.wasPriceLed, p.History.isPriceAttacked
	} else {
		// Late reveals would have completed every set by the parent. Counting such a height would make each later one freeze early too.
		isWithheld := p.isAnyRevealWithheld()
		next.wasLed = next.wasLed && (isWithheld || !p.isAheadOfParent)
		next.wasPriceLed, next.isPriceAttacked = next.wasLed, next.wasLed && (isWithheld || p.History.wasPriceLed)
	}
	switch {
	case p.Height%skipWindow == 0:
		next.ledRounds = 0
	// Beside a member that has proven faulty, slow links are not the likely cause.
	case next.wasLed && (p.ExcludedMembers.Count() > 0 || p.Pool.HasEquivocator()):
		next.ledRounds = maxLedRoundSurplus + 1
	case !wire.IsSealHeight(p.Height) && !p.History.skipsUnion():
		next.ledRounds = next.ledRounds.record(p.History.wasLed && next.wasLed, 1)
	}
	return next
}

// isAnyRevealWithheld reports whether this member has got a reveal only from other members than its author.
func (p *Pacemaker) isAnyRevealWithheld() bool {
	return !p.Exchange.DirectSenders.Contains(p.Pool.Members.Intersect(p.Members.Others))
}

// wasLed also counts an earlier view's finalization that faulty members have withheld during FirstLedView.
func (p *Pacemaker) wasLed(decidedView uint32) bool {
	return decidedView >= FirstLedView || p.firstLedAt != 0 && p.Members.Clock.HasReached(p.firstLedAt+p.Members.Timing.Overdue)
}

// NeedsLeader reports whether a price height that needed a leader has delayed this one, which then goes to its leader at once.
// Price heights are sequential, so under attack each must take less than a period.
func (p *Pacemaker) NeedsLeader() bool { return p.HasBacklog && p.History.wasPriceLed }

func (p *Pacemaker) skipsUnion() bool {
	return p.History.skipsUnion() || p.NeedsLeader() || p.isAheadOfParent
}

// isUnionSkipped reports whether to nullify unionView now. The nomination travels with that vote, so it waits for the first candidate.
func (p *Pacemaker) isUnionSkipped() bool {
	return p.skipsUnion() && p.hasAnnounced(p.listCandidates(FirstLedView)[0])
}

// toleratedFailureCount failures in a row do not fill a leakyBucket.
const toleratedFailureCount = 2

// leakyBucket detects failures that recur. Each failure adds a penalty, and each success subtracts 1.
type leakyBucket int

func (b leakyBucket) record(isFailure bool, penalty leakyBucket) leakyBucket {
	if isFailure {
		return b + penalty
	}
	return max(b-1, 0)
}

func (b leakyBucket) isFull(penalty leakyBucket) bool { return b > toleratedFailureCount*penalty }
