package replica

import (
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/peers"
)

// maxAnnouncementDelayUnits bounds how long the announcement of a round waits for a tick. It covers a period of 1 s.
const maxAnnouncementDelayUnits = 2

// announceRound sends a status to the peers that may lack the tip: those outside committee, and its members that have not signed.
// Their sync starts only on a claim of the next height, and Timing.CatchUp counts from now.
func (r *Replica) announceRound(committee *chain.Committee) {
	switch {
	// While catching up, a status for each response could exceed the members' frame rate.
	case r.isBehind():
		r.roundAnnouncementAt = 0
	case r.canTickAnnounceRound():
		if r.roundAnnouncementAt == 0 {
			r.roundAnnouncementAt = r.clock.Now + r.getMaxAnnouncementDelay()
		}
	default:
		r.announceRoundToMembers(committee)
	}
	r.peers.SendToConnected(r.newStatus(), func(p *peers.Peer) bool { return committee.FindMember(p.Key) < 0 })
}

func (r *Replica) announceRoundToMembers(committee *chain.Committee) {
	r.roundAnnouncementAt = 0
	followsRestart := r.tipRound == nil || !r.tipRound.IsCertified() || r.tip.Incarnation != r.tip.Header.Incarnation
	r.peers.SendToConnected(r.newStatus(), func(p *peers.Peer) bool {
		member := committee.FindMember(p.Key)
		return member >= 0 && (followsRestart || !r.tipRound.Certificate.Signers.Has(member))
	})
}

// announceRoundIfDue replaces a tick that canTickAnnounceRound has expected, and that has not come.
func (r *Replica) announceRoundIfDue() {
	if r.roundAnnouncementAt == 0 {
		return
	}
	r.clock.ScheduleAt(r.roundAnnouncementAt)
	if r.clock.HasReached(r.roundAnnouncementAt) {
		r.announceRoundToMembers(r.members.Committee)
	}
}

// canTickAnnounceRound reports whether the next tick, which is a status to every member, comes early enough to announce the tip.
// That needs a round without any sign of a fault, and Timing.CatchUp between the tick and the first commit that depends on the tip.
func (r *Replica) canTickAnnounceRound() bool {
	isOrdinary := r.published != nil && !r.published.price.router.IsSlow() && r.tip.Incarnation == r.tip.Header.Incarnation &&
		!r.tip.Header.IsHandover() && r.tip.PendingCommitteeHash().IsZero()
	if !isOrdinary {
		return false
	}
	genesis, timing := r.config.Genesis, r.members.Timing
	tickDelay := r.pacer.GetNextTickTime(r.wall) - r.clock.Now
	spareSlotCount := genesis.WindowSize() - len(r.slots) - 1
	return tickDelay >= 0 && tickDelay < r.getMaxAnnouncementDelay() &&
		time.Duration(spareSlotCount)*genesis.Period() >= timing.CatchUp+timing.Unit
}

func (r *Replica) getMaxAnnouncementDelay() time.Duration {
	return maxAnnouncementDelayUnits * r.members.Timing.Unit
}
