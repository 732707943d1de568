// Package broadcast moves the votes, entries and blocks of one height between members. Agreement
// depends on none of its choices: what one route loses, a timeout sends to every member.
package broadcast

import (
	"cmp"
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/peers"
)

const (
	// fastAggregatorCount aggregators serve each member on the fast path, so a slow or faulty one costs nothing.
	fastAggregatorCount = 3
	// slowAggregatorCount is higher, because a bare quorum needs an aggregator that has lost no vote.
	slowAggregatorCount = 4
	// subscriptionCount candidates are all absent in 1 of 6,500 cases, if a third of the members are.
	subscriptionCount = 8
	// neighborDivisor makes the nearest eighth of the committee a member's neighbors. That gives about
	// 20 aggregators on any topology and at any size.
	neighborDivisor = 8
)

// Roles is a member's part in the leaderless views, as its status announces it.
type Roles struct {
	// IsAggregator asks for every vote.
	IsAggregator bool
	// Subscriptions are the candidates for this member's aggregators, and may include this member.
	Subscriptions chain.Bitmap
}

// ElectRoles subscribes this member to the heaviest of its responsive neighbors, among which it counts itself.
func ElectRoles(m *peers.Members, responsive chain.Bitmap) Roles {
	if m.Self < 0 || len(m.ByDistance) == 0 {
		return Roles{IsAggregator: true, Subscriptions: m.NewBitmap()}
	}

	// The margin keeps one region together, and the cap bounds the delay that an aggregator adds.
	radius := min(m.Peers[m.ByDistance[len(m.ByDistance)/neighborDivisor]].MinRoundTrip, m.Timing.Unit/4) + m.Timing.Unit/32
	neighbors := m.Select(func(p *peers.Peer) bool { return p.MinRoundTrip <= radius }).Intersect(responsive)
	neighbors.Set(m.Self)

	candidates := sortByWeight(m, neighbors)
	return Roles{
		IsAggregator:  slices.Index(candidates, m.Self) < fastAggregatorCount,
		Subscriptions: m.NewBitmap(candidates[:min(len(candidates), subscriptionCount)]...),
	}
}

// sortByWeight lists members, heaviest first, and by index among equal weights.
func sortByWeight(m *peers.Members, members chain.Bitmap) []int {
	sorted := slices.Collect(members.All())
	slices.SortStableFunc(sorted, func(a, b int) int { return cmp.Compare(m.GetWeight(b), m.GetWeight(a)) })
	return sorted
}

// aggregatorRule derives each member's aggregators from its subscriptions. Every member applies it to its own set of
// live members, so a fault during a round needs no new status.
type aggregatorRule struct {
	members *peers.Members
	live    chain.Bitmap
	// liveCount is the number of live aggregators per member.
	liveCount int
}

// listAggregators returns the heaviest members of subscriptions, up to the last of liveCount live ones. It includes the
// others before that one, so a voter that knows of fewer live members sends to more aggregators, and omits none.
func (rule aggregatorRule) listAggregators(subscriptions chain.Bitmap) []int {
	if !subscriptions.Fits(len(rule.members.Peers)) || subscriptions.Count() > subscriptionCount {
		return nil
	}

	candidates := sortByWeight(rule.members, subscriptions)
	liveCount := 0
	for index, candidate := range candidates {
		if rule.live.Has(candidate) {
			liveCount++
		}
		if liveCount == rule.liveCount {
			return candidates[:index+1]
		}
	}
	return candidates
}

// findAggregators returns the aggregators of all members. ownSubscriptions are this member's.
func (rule aggregatorRule) findAggregators(ownSubscriptions chain.Bitmap) chain.Bitmap {
	// A member that has sent no status may have nobody else to get the votes from.
	aggregators := rule.members.Select(func(p *peers.Peer) bool { return p.Status == nil || p.Status.GetIsAggregator() })
	addAggregators := func(subscriptions chain.Bitmap) {
		for _, aggregator := range rule.listAggregators(subscriptions) {
			aggregators.Set(aggregator)
		}
	}

	addAggregators(ownSubscriptions)
	for _, p := range rule.members.Peers {
		if p.IsConnected {
			addAggregators(p.Status.GetSubscriptions())
		}
	}
	return aggregators
}

// findSubscribers returns the members that have this one as an aggregator.
func (rule aggregatorRule) findSubscribers() chain.Bitmap {
	self := rule.members.Self
	return rule.members.Select(func(p *peers.Peer) bool {
		subscriptions := chain.Bitmap(p.Status.GetSubscriptions())
		return subscriptions.Has(self) && slices.Contains(rule.listAggregators(subscriptions), self)
	})
}
