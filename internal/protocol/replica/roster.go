package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
)

const (
	measurementInterval = time.Second
	// The floor of the timeout unit covers processing, which grows with the committee.
	baseRoundTripFloor      = 60 * time.Millisecond
	roundTripFloorPerMember = 500 * time.Microsecond
	maxRoundTrip            = time.Minute
)

// roster is one committee as this node sees it.
type roster struct {
	committee *chain.Committee
	// self is this node's member index, or -1.
	self int
	// peers is indexed by member. The own one is never connected.
	peers []*peer
	// recipients are the keys of otherMembers.
	otherMembers chain.Bitmap
	recipients   []chain.MemberKey
	offenders    chain.Bitmap
	// nominee is the last leader whose proposal was notarized, or -1.
	nominee int

	measuredAt  time.Duration
	roundTrip   time.Duration
	clockOffset time.Duration
	// byDistance lists the other members, nearest first.
	byDistance []int
}

func (r *Replica) newRoster(committee *chain.Committee) *roster {
	roster := &roster{committee: committee, self: committee.FindMember(r.key), nominee: -1, offenders: chain.NewBitmap(len(committee.Members))}
	ticks := make([]uint64, len(committee.Members))
	for index, member := range committee.Members {
		p := r.peers.getOrAdd(member.PublicKey)
		roster.peers, ticks[index] = append(roster.peers, p), p.tick
	}
	roster.otherMembers = roster.selectMembers(func(*peer) bool { return true })
	roster.recipients = roster.listKeys(roster.otherMembers)
	// Starting after this member spreads requests over peers at equal distance.
	for offset := range committee.Members {
		if member := (roster.self + 1 + offset) % len(committee.Members); member != roster.self {
			roster.byDistance = append(roster.byDistance, member)
		}
	}
	r.pacer.SetCommittee(committee, roster.self, ticks)
	return roster
}

// selectMembers returns the other members whose peer isSelected accepts.
func (r *roster) selectMembers(isSelected func(*peer) bool) chain.Bitmap {
	members := chain.NewBitmap(len(r.peers))
	for member, p := range r.peers {
		if member != r.self && isSelected(p) {
			members.Set(member)
		}
	}
	return members
}

// listKeys returns the keys of members, without this node's.
func (r *roster) listKeys(members chain.Bitmap) []chain.MemberKey {
	keys := make([]chain.MemberKey, 0, members.Count())
	for member := range members.All() {
		if member != r.self {
			keys = append(keys, r.peers[member].key)
		}
	}
	return keys
}

// findLiveMembers returns this member, and the connected ones that have kept up with the pulse.
func (r *Replica) findLiveMembers() chain.Bitmap {
	members := r.roster.selectMembers(func(p *peer) bool { return p.isConnected && p.tick+1 >= r.pacer.Pulse() })
	if r.roster.self >= 0 {
		members.Set(r.roster.self)
	}
	return members
}

// refreshMeasurements updates the timeout unit: the round trip within which a quorum answers.
// Faulty members can raise it only to that of an honest one.
func (r *Replica) refreshMeasurements() {
	roster := r.roster
	if roster.measuredAt != 0 && r.clock.Now < roster.measuredAt+measurementInterval {
		return
	}
	roster.measuredAt = r.clock.Now
	roundTrips := make([]chain.Weighted[time.Duration], 0, len(roster.peers))
	offsets := make([]chain.Weighted[time.Duration], 0, len(roster.peers))
	for member, p := range roster.peers {
		if weight := roster.committee.Members[member].Weight; p.isConnected || member == roster.self {
			roundTrips = append(roundTrips, chain.Weighted[time.Duration]{Value: p.roundTrip, Weight: weight})
			if member == roster.self || p.clockReadAt != 0 {
				offsets = append(offsets, chain.Weighted[time.Duration]{Value: r.getClockOffset(p), Weight: weight})
			}
		}
	}
	if roundTrip, hasQuorum := chain.FindWeightedQuantile(roundTrips, roster.committee.IsQuorum); hasQuorum || roster.roundTrip == 0 {
		roster.roundTrip = min(max(roundTrip, baseRoundTripFloor+roundTripFloorPerMember*time.Duration(len(roster.peers))), maxRoundTrip)
	}
	// Finding an offender again costs signature checks, so they are readmitted only when needed.
	if roster.offenders.Count() > 0 && !roster.committee.IsQuorum(roster.committee.SumWeights(r.findLiveMembers().Subtract(roster.offenders))) {
		clear(roster.offenders)
	}
	roster.clockOffset = chain.FindWeightedMedian(offsets)
	slices.SortStableFunc(roster.byDistance, func(a, b int) int { return cmp.Compare(roster.peers[a].roundTrip, roster.peers[b].roundTrip) })
}
