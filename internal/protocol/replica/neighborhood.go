package replica

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// neighborRoundTrip bounds the delay that an aggregator adds. Aggregators serve twice that
	// distance, because the two ends of a link measure it differently.
	neighborRoundTrip = 8 * time.Millisecond
	// queueingPerMember is how much a burst of messages can add to a neighbor's measured round trip.
	queueingPerMember = 250 * time.Microsecond
	// aggregatorCount aggregators serve each neighborhood, so a slow or faulty one costs nothing.
	aggregatorCount = 3
	// minGroupSize is the smallest group that gets its entries through a relay.
	minGroupSize = 3
	// minRelayMembers is the committee size from which relays save more than half of the entries' packets.
	minRelayMembers = 64
	// minLargeMembers is the committee size from which an all-to-all step can take longer than a round trip.
	minLargeMembers = 400
)

func (r *Replica) getRoutingMemberCount() int {
	return cmp.Or(r.config.RoutingMemberCount, len(r.roster.peers))
}

// isLargeCommittee reports whether all-to-all steps are reserved for failed views.
func (r *Replica) isLargeCommittee() bool { return r.getRoutingMemberCount() >= minLargeMembers }

// isNeighbor reports whether the link to p is short, and not degraded.
func (r *roster) isNeighbor(p *peer) bool {
	return p.baseRoundTrip <= neighborRoundTrip && p.roundTrip <= neighborRoundTrip+queueingPerMember*time.Duration(len(r.peers))
}

// isPreferred orders members by weight, and then by index.
func (r *roster) isPreferred(member, other int) bool {
	return cmp.Or(cmp.Compare(r.committee.Members[member].Weight, r.committee.Members[other].Weight), other-member) > 0
}

// electRoles makes this member an aggregator unless enough preferred neighbors are, and names its
// neighborhood after the most preferred one. The roles settle within two ticks of any change.
func (r *Replica) electRoles() {
	roster := r.roster
	if r.isAggregator, r.neighborhood = true, 0; roster.self < 0 {
		return
	}
	// If every short link is degraded, so is the own one, and the votes of all members would saturate it.
	isOwnLinkDegraded := !slices.ContainsFunc(roster.peers, func(p *peer) bool { return p.isConnected && roster.isNeighbor(p) })
	center, count := roster.self, 0
	for member, p := range roster.peers {
		isNear := roster.isNeighbor(p) || isOwnLinkDegraded && p.baseRoundTrip <= neighborRoundTrip
		if p.isAggregator && r.isResponsive(p) && roster.isPreferred(member, roster.self) && isNear {
			if count++; roster.isPreferred(member, center) {
				center = member
			}
		}
	}
	r.isAggregator, r.neighborhood = count < aggregatorCount || r.current.number < r.aggregateBelowHeight, uint32(center+1)
	// Storing 0 keeps a member that has withdrawn from joining before the next announcement.
	r.neighborhood = r.getRelayNeighborhood()
}

// getRelayNeighborhood returns the neighborhood in which this member takes part in relaying, or 0.
func (r *Replica) getRelayNeighborhood() uint32 {
	if r.getRoutingMemberCount() < minRelayMembers || r.current.number < r.directBelowHeight || r.isPassive() {
		return 0
	}
	return r.neighborhood
}

func (r *Replica) isRelaying(p *peer) bool { return p.neighborhood != 0 && r.isResponsive(p) }

// isResponsive reports whether p has ticked the round before the one that is due. The pulse bounds
// that round, because the own clock may be far ahead.
func (r *Replica) isResponsive(p *peer) bool {
	return p.isConnected && !p.isPassive && p.tick+1 >= min(r.pacer.OwnTick(), r.pacer.Pulse()+1)
}

// formGroups splits the other members of each neighborhood, and this member in its own, into groups
// of about the square root of the committee size, which minimizes the packets per member.
func (r *Replica) formGroups() (groups [][]int) {
	neighborhoods := map[uint32][]int{}
	for member, p := range r.roster.peers {
		if member == r.roster.self {
			neighborhoods[r.neighborhood] = append(neighborhoods[r.neighborhood], member)
		} else if r.isRelaying(p) {
			neighborhoods[p.neighborhood] = append(neighborhoods[p.neighborhood], member)
		}
	}
	size := r.roster.getGroupSize()
	for _, members := range neighborhoods {
		count := max(1, (len(members)+size/2)/size)
		for index := range count {
			groups = append(groups, members[index*len(members)/count:(index+1)*len(members)/count])
		}
	}
	slices.SortFunc(groups, func(a, b []int) int { return a[0] - b[0] })
	return groups
}

// getGroupSize returns the target size. Every group is less than twice as large.
func (r *roster) getGroupSize() int { return max(minGroupSize, int(math.Sqrt(float64(len(r.peers))))) }
