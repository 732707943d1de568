package peers

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/timer"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// Members is the table as one committee indexes it.
type Members struct {
	*Table
	Committee *chain.Committee
	// CommitteeTag names Committee in a status. It is never 0, and too long for a proposer to repeat in a successor.
	CommitteeTag uint64
	// Self is this node's member index, or -1.
	Self int
	// Peers is indexed by member. The own one is never connected.
	Peers []*Peer
	// Others holds every member but this one. ByDistance lists them, nearest first.
	Others     chain.Bitmap
	ByDistance []int
	// Timing follows the round trip within which a quorum answers.
	Timing timer.Timing
	Clock  *timer.Clock

	period time.Duration
}

// NewMembers returns committee as the node with key sees it.
func (t *Table) NewMembers(committee *chain.Committee, key chain.MemberKey, period time.Duration) *Members {
	count, hash := len(committee.Members), committee.Hash()
	m := &Members{
		Table: t, Committee: committee, CommitteeTag: binary.BigEndian.Uint64(hash[:]) | 1, Self: committee.FindMember(key),
		Clock: t.clock, Timing: timer.NewTiming(period, 0, count), period: period,
	}
	for offset, member := range committee.Members {
		m.Peers = append(m.Peers, t.getOrAdd(member.PublicKey))
		// Starting after this member spreads requests over peers at equal distance.
		if index := (m.Self + 1 + offset) % count; index != m.Self {
			m.ByDistance = append(m.ByDistance, index)
		}
	}
	t.setShares(committee)
	m.Others = m.Select(func(*Peer) bool { return true })
	return m
}

// Measure updates Timing and ByDistance. While honest members are a quorum, faulty ones can raise
// the round trip only to an honest member's, or to the floor of a global network.
func (m *Members) Measure() {
	var roundTrips []chain.Weighted[time.Duration]
	var farthestRoundTrip time.Duration
	for member, p := range m.Peers {
		if p.IsConnected || member == m.Self {
			roundTrips = append(roundTrips, chain.Weighted[time.Duration]{Value: p.RoundTrip, Weight: m.GetWeight(member)})
			farthestRoundTrip = max(farthestRoundTrip, min(p.MinRoundTrip, p.RoundTrip))
		}
	}
	if roundTrip, hasQuorum := chain.FindWeightedQuantile(roundTrips, m.Committee.IsQuorum); hasQuorum {
		m.Timing = timer.NewTiming(m.period, max(roundTrip, timer.GetRoundTripFloor(m.period, farthestRoundTrip)), len(m.Peers))
	}
	slices.SortStableFunc(m.ByDistance, func(a, b int) int { return cmp.Compare(m.Peers[a].MinRoundTrip, m.Peers[b].MinRoundTrip) })
}

// HasLargeReveals reports whether the uncoded copies of one reveal exceed timer.MaxJointRevealBytes.
func (m *Members) HasLargeReveals() bool {
	return m.GetRevealTransferTime() > m.Timing.GetCertificateTransferTime()
}

// GetRevealUplinkTime returns timer.GetRevealUplinkTime for this committee.
func (m *Members) GetRevealUplinkTime() time.Duration {
	return timer.GetRevealUplinkTime(len(m.Peers), len(m.Committee.Pairs))
}

// GetRevealTransferTime returns Timing.GetRevealTransferTime for this committee.
func (m *Members) GetRevealTransferTime() time.Duration {
	return m.Timing.GetRevealTransferTime(len(m.Peers), len(m.Committee.Pairs))
}

// GetPairWaitLimit returns Timing.GetPairWaitLimit for this committee.
func (m *Members) GetPairWaitLimit(isSeal bool) time.Duration {
	return m.Timing.GetPairWaitLimit(isSeal, len(m.Peers), len(m.Committee.Pairs))
}

// GetStallTimeout returns Timing.GetSlowestRound for this committee, and at least chain.MinDeadline.
func (m *Members) GetStallTimeout() time.Duration {
	return max(m.Timing.GetSlowestRound(len(m.Peers), len(m.Committee.Pairs)), chain.MinDeadline)
}

// GetGrace returns the round trip to member with processing, up to Timing.MaxGrace. That to a quorum can be much shorter.
func (m *Members) GetGrace(member int) time.Duration {
	peer := m.Peers[member]
	return min(peer.MinRoundTrip, peer.RoundTrip, m.Timing.MaxGrace-m.Timing.Margin) + m.Timing.Margin
}

// GetWeight returns a member's weight.
func (m *Members) GetWeight(member int) uint64 { return m.Committee.Members[member].Weight }

// NewBitmap returns the set of members.
func (m *Members) NewBitmap(members ...int) chain.Bitmap {
	bitmap := chain.NewBitmap(len(m.Peers))
	for _, member := range members {
		bitmap.Set(member)
	}
	return bitmap
}

// Select returns the other members that isSelected accepts.
func (m *Members) Select(isSelected func(*Peer) bool) chain.Bitmap {
	members := m.NewBitmap()
	for member, p := range m.Peers {
		if member != m.Self && isSelected(p) {
			members.Set(member)
		}
	}
	return members
}

// FindResponsive returns the connected, voting members that have ticked round, and this one.
func (m *Members) FindResponsive(round uint64) chain.Bitmap {
	members := m.Select(func(p *Peer) bool { return p.IsConnected && !p.Status.GetIsPassive() && p.Status.GetTick() >= round })
	if m.Self >= 0 {
		members.Set(m.Self)
	}
	return members
}

// IsHonestMemberAbove reports whether members of at least W/3 claim a height above limit.
func (m *Members) IsHonestMemberAbove(limit uint64) bool {
	if m.Claims.MaxHeight <= limit {
		return false
	}
	var weight uint64
	for member, p := range m.Peers {
		if p.Height > limit && p.IsConnected {
			weight += m.GetWeight(member)
		}
	}
	return m.Committee.ReachesThird(weight)
}

// SendToMembers queues messages for recipients other than this member.
func (m *Members) SendToMembers(recipients chain.Bitmap, messages ...*wire.Message) {
	var keys []chain.MemberKey
	for member := range recipients.All() {
		if member != m.Self {
			keys = append(keys, m.Peers[member].Key)
		}
	}
	m.enqueue(keys, messages)
}
