// Package broadcast moves the votes, entries and blocks of one height between members. Agreement
// depends on none of its choices: what one route loses, a timeout sends to every member.
package broadcast

import (
	"cmp"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/peers"
)

const (
	// aggregatorCount aggregators serve each member, so a slow or faulty one costs nothing.
	aggregatorCount = 3
	// neighborDivisor makes the nearest eighth of the committee a member's neighbors. That gives about
	// 20 aggregators on any topology and at any size.
	neighborDivisor = 8
)

// Roles is a member's part in the fast path, as its status announces it.
type Roles struct {
	IsAggregator bool
	// Subscriptions are the aggregators that forward certificates to this member.
	Subscriptions chain.Bitmap
}

// ElectRoles makes this member an aggregator unless enough preferred neighbors are: heavier ones,
// and then those of lower index. The roles settle within two ticks of any change.
func ElectRoles(m *peers.Members, responsive chain.Bitmap) Roles {
	roles := Roles{IsAggregator: true, Subscriptions: m.NewBitmap()}
	if m.Self < 0 || len(m.ByDistance) == 0 {
		return roles
	}
	// The margin keeps one region together, and the cap bounds the delay that an aggregator adds.
	radius := min(m.Peers[m.ByDistance[len(m.ByDistance)/neighborDivisor]].MinRoundTrip, m.Timing.Unit/4) + m.Timing.Unit/32
	preferredCount := 0
	for _, member := range m.ByDistance {
		p := m.Peers[member]
		if !p.Status.GetIsAggregator() || !responsive.Has(member) || p.MinRoundTrip > radius {
			continue
		}
		if cmp.Or(cmp.Compare(m.GetWeight(member), m.GetWeight(m.Self)), m.Self-member) > 0 {
			preferredCount++
		}
		if roles.Subscriptions.Count() < aggregatorCount {
			roles.Subscriptions.Set(member)
		}
	}

	roles.IsAggregator = preferredCount < aggregatorCount
	if roles.IsAggregator {
		clear(roles.Subscriptions)
	}
	return roles
}
