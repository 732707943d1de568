package replica

import (
	"time"

	"github.com/pico-markets/oracle/chain"
)

const (
	// maxRotationRounds bounds how rarely a member sends an implied tick anyway, with its clock reading.
	maxRotationRounds = 16
	// tickResolution groups the implied ticks into few steps.
	tickResolution = 10 * time.Millisecond
)

// findImpliedMembers returns the members whose tick of the next round follows from their last clock reading:
// in a large committee, those that the newest round sealed. Ticks would otherwise be the only
// all-to-all step (journal/relays.md). After a round that does not publish, every tick is sent.
func (r *Replica) findImpliedMembers() chain.Bitmap {
	switch parent := r.tip.Header; {
	case !r.isLargeCommittee() || r.roster.self < 0:
		return nil
	case parent.Round == 0:
		return r.current.pool.Possible
	case !parent.IsHandover():
		return parent.Sealed
	default:
		return nil
	}
}

// countImpliedTicks counts each when its member's clock reaches it, and the rest after the pulse.
func (r *Replica) countImpliedTicks() {
	round := r.tip.Header.Round + 1
	tickTime := time.UnixMilli(r.config.Genesis.SampleTimeMs(round)).Add(-r.pacer.Lead() - r.clockOrigin)
	for member := range r.findImpliedMembers().All() {
		p := r.roster.peers[member]
		if p.tick < round && p.isConnected && p.clockReadAt != 0 && (r.pacer.Pulse() >= round || r.clock.HasReached(tickTime.Sub(p.wallOrigin).Truncate(tickResolution))) {
			p.tick = round
			r.pacer.ReceiveTick(member, round)
		}
	}
}

// findStatusRecipients returns the peers that need a new status. isChanged means that it differs in more than the tick.
func (r *Replica) findStatusRecipients(isChanged bool) []chain.MemberKey {
	round, roster, genesis := r.pacer.OwnTick(), r.roster, r.config.Genesis
	// An echo of the others' ticks can come long before the own clock implies it.
	isImplied := !isChanged && round == r.tip.Header.Round+1 && r.findImpliedMembers().Has(roster.self) &&
		genesis.RoundAt(r.wall.Add(r.pacer.Lead()+roster.roundTrip/2).UnixMilli()) == round
	// Drift between two readings stays within a round trip, which the grace interval covers.
	rotation := uint64(min(max(roster.roundTrip*driftDivisor/genesis.Period(), 1), maxRotationRounds))
	return r.peers.findConnected(func(p *peer) bool {
		// A peer that counts no clock steps runs a release that does not imply ticks.
		if !isImplied || p.clockStepCount == 0 {
			return true
		}
		member := roster.committee.FindMember(p.key)
		return member < 0 || (uint64(member+roster.self)+round)%rotation == 0
	})
}
