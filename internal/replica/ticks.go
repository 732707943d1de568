package replica

import (
	"time"

	"github.com/pico-markets/oracle/chain"
)

const (
	// maxRotationRounds bounds how rarely a member sends an implied tick anyway, with its clock reading.
	maxRotationRounds = 16
	// driftDivisor is the reciprocal of the largest tolerated drift between two clocks.
	driftDivisor = 500
	// tickResolution groups the implied ticks into few steps.
	tickResolution = 10 * time.Millisecond
)

// getClockOffset returns the own wall clock minus p's. A step of the own clock shows at once.
func (r *Replica) getClockOffset(p *peer) time.Duration {
	if p.key == r.key {
		return 0
	}
	return r.getWallOrigin().Sub(p.wallOrigin)
}

// getWallOrigin returns the wall time at the driver's monotonic time 0.
func (r *Replica) getWallOrigin() time.Time { return r.wall.Round(0).Add(-r.clock.Now - r.clockOrigin) }

// findImplied returns the members whose tick of the next round follows from their last clock reading:
// in a large committee, those that the newest round sealed. Ticks would otherwise be the only
// all-to-all step (journal/relays.md). After a round that does not publish, every tick is sent.
func (r *Replica) findImplied() chain.Bitmap {
	switch parent := r.tip.Header; {
	case !r.isLargeCommittee() || r.roster.self < 0:
		return nil
	case parent.Round == 0:
		return r.current.pool.Possible
	case parent.CommitteeHash == parent.NextCommitteeHash:
		return parent.Sealed
	default:
		return nil
	}
}

// countImpliedTicks counts each when its member's clock reaches it, and the rest after the pulse.
func (r *Replica) countImpliedTicks() {
	round := r.tip.Header.Round + 1
	tickTime := time.UnixMilli(r.config.Genesis.SampleTimeMs(round)).Add(-r.pacer.Lead() - r.clockOrigin)
	for member := range r.findImplied().All() {
		p := r.roster.peers[member]
		if p.tick < round && p.isConnected && (r.pacer.Pulse() >= round || r.clock.HasReached(tickTime.Sub(p.wallOrigin).Truncate(tickResolution))) {
			p.tick = round
			r.pacer.ReceiveTick(member, round)
		}
	}
}

// renewClockReadings asks for new ones if the pulse is late. A reading that a pause or the network
// delayed implies its ticks too late.
func (r *Replica) renewClockReadings() {
	if r.readingsDueAt != 0 && r.pacer.Pulse() < r.pacer.OwnTick() && r.clock.HasReached(r.readingsDueAt) {
		r.readingsDueAt = 0
		r.requestState()
	}
}

// findTickRecipients returns the peers that need a status whose only news is the tick.
func (r *Replica) findTickRecipients() []chain.MemberKey {
	round, roster, genesis := r.pacer.OwnTick(), r.roster, r.config.Genesis
	// An echo of the others' ticks can come long before the own clock implies it.
	isImplied := round == r.tip.Header.Round+1 && r.findImplied().Has(roster.self) &&
		genesis.RoundAt(r.wall.Add(r.pacer.Lead()+roster.roundTrip/2).UnixMilli()) == round
	// Drift between two readings stays within a round trip, which the grace interval covers.
	rotation := uint64(min(max(roster.roundTrip*driftDivisor/genesis.Period(), 1), maxRotationRounds))
	return r.peers.findConnected(func(p *peer) bool {
		if !isImplied {
			return true
		}
		member := roster.committee.FindMember(p.key)
		return member < 0 || (uint64(member+roster.self)+round)%rotation == 0
	})
}
