package round

import (
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/peers"
	"github.com/pico-markets/oracle/internal/protocol/pool"
)

// Reasons for freezing a set.
const (
	FreezeComplete = "complete"
	FreezeGrace    = "grace"
	FreezeCutoff   = "cutoff"
	// FreezeAnnounced takes the union of the announced sets, and needs no Collector.
	FreezeAnnounced = "announced"
)

// Collector decides when to freeze a pool, from this height's entries alone. Closing at the bare
// quorum would be fastest, but would let a faulty third push the median to the edge of the honest range.
type Collector struct {
	// SealWait is how long the seal of this price height has taken.
	SealWait time.Duration
	// ParentRound is that of the parent of a price height, once it is published.
	ParentRound uint64
	// Wait is the extra grace that the last call of FindFreezeReason has granted, as far as it is used or still ahead.
	Wait Wait

	members *peers.Members
	pool    *pool.Pool
	// addedCount arrivals of the pool are in coverage.
	addedCount int
	// coverage is nil at a seal height.
	coverage *pairCoverage
	enoughAt time.Duration
}

// NewCollector returns the collector of entries.
func NewCollector(members *peers.Members, entries *pool.Pool) *Collector {
	c := &Collector{members: members, pool: entries}
	if !entries.IsSeal() {
		c.coverage = newPairCoverage(members.Committee)
	}
	return c
}

func (c *Collector) addArrivals() {
	if c.pool.IsSeal() {
		return
	}
	for _, entry := range c.pool.Arrivals[c.addedCount:] {
		c.coverage.addReveal(entry.Reveal)
	}
	c.addedCount = len(c.pool.Arrivals)
}

// ObserveReveals replaces FindFreezeReason while a price height waits for its parent, so that Timing.MinGrace runs meanwhile.
func (c *Collector) ObserveReveals() {
	c.addArrivals()
	if c.enoughAt == 0 && c.canFreezeReveals() {
		c.enoughAt = c.members.Clock.Now
	}
}

// GetGraceEnd returns when the entries of all timely members have arrived, if they were due at startAt.
func (c *Collector) GetGraceEnd(startAt time.Duration) time.Duration {
	return max(startAt+c.members.Timing.Grace, c.enoughAt+c.members.Timing.MinGrace)
}

// FindFreezeReason returns the reason to freeze now, or "". awaited members get the grace interval and extraGrace.
func (c *Collector) FindFreezeReason(startAt, extraGrace time.Duration, awaited chain.Bitmap) string {
	c.addArrivals()
	c.Wait.EndAt = min(c.Wait.EndAt, c.members.Clock.Now)
	// A seal needs a quorum of commits. A price block may have fewer reveals, and then has no prices.
	if c.pool.IsSeal() && !c.pool.HasQuorum() {
		return ""
	}
	cutoffAt := startAt + c.members.Timing.GetCutoff(c.SealWait)
	if !c.hasEnoughEntries(awaited) {
		return c.freezeAt(cutoffAt, FreezeCutoff)
	}

	c.members.Clock.SetOnce(&c.enoughAt)
	if c.pool.Members.Contains(awaited) {
		return FreezeComplete
	}
	graceEnd := c.FindAwaitedGraceEnd(startAt, awaited)
	if extraGrace > 0 {
		c.Wait = Wait{graceEnd, graceEnd + extraGrace}
	}
	return c.freezeAt(graceEnd+extraGrace, FreezeGrace)
}

// FindAwaitedGraceEnd returns GetGraceEnd, extended for the missing members of awaited that are far away. Extra grace counts from it.
func (c *Collector) FindAwaitedGraceEnd(startAt time.Duration, awaited chain.Bitmap) time.Duration {
	return max(c.GetGraceEnd(startAt), startAt+c.findFarthestGrace(awaited))
}

// IsAnyPairPending reports whether the missing reveals of awaited members could give another pair a price.
func (c *Collector) IsAnyPairPending(awaited chain.Bitmap) bool {
	c.addArrivals()
	return c.coverage.isAnyPending(c.members.Committee.SumWeights(awaited.Subtract(c.pool.Members)))
}

// CanLosePair reports whether a set of only the reveals of members leaves a pair without a price that the other held or awaited
// reveals could give it.
func (c *Collector) CanLosePair(members, awaited chain.Bitmap) bool {
	if c.pool.IsSeal() {
		return false
	}
	c.addArrivals()
	coverage := c.coverage.clone()
	for member := range c.pool.Members.Subtract(members).All() {
		coverage.removeReveal(c.pool.GetEntry(member).Reveal)
	}
	return coverage.isAnyPending(c.members.Committee.SumWeights(awaited.Union(c.pool.Members).Subtract(members)))
}

// freezeAt returns reason from the time at on, and schedules a step for that time.
func (c *Collector) freezeAt(at time.Duration, reason string) string {
	c.members.Clock.ScheduleAt(at)
	if !c.members.Clock.HasReached(at) {
		return ""
	}
	return reason
}

// findFarthestGrace covers the round trip to each missing member.
func (c *Collector) findFarthestGrace(awaited chain.Bitmap) (grace time.Duration) {
	for member := range awaited.Intersect(c.members.Others).Subtract(c.pool.Members).All() {
		grace = max(grace, c.members.GetGrace(member))
	}
	return grace
}

func (c *Collector) hasEnoughEntries(awaited chain.Bitmap) bool {
	if c.pool.IsSeal() {
		return c.canFreezeCommits(awaited)
	}
	return c.canFreezeReveals()
}

// canFreezeCommits reports whether one round has a quorum, or the awaited members cannot complete one.
func (c *Collector) canFreezeCommits(awaited chain.Bitmap) bool {
	committee := c.members.Committee
	weight := c.pool.GetLeadingRoundWeight()
	missingWeight := committee.SumWeights(awaited.Subtract(c.pool.Members))
	return committee.IsQuorum(weight) || !committee.IsQuorum(weight+missingWeight)
}

// canFreezeReveals reports whether at least as many pairs have a quorum as could still get one. A few
// pairs must not hold up the rest, and within budget most pairs never wait beyond the grace interval.
func (c *Collector) canFreezeReveals() bool {
	if c.pool.Members.Union(c.findLostReveals()).Contains(c.pool.Possible) {
		return true
	}
	// Unsealed weight counts as missing too. The round then shows the exclusion; see ExclusionHistory.
	return !c.coverage.isMostlyPending(c.members.Committee.TotalWeight() - c.coverage.revealedWeight)
}

// findLostReveals returns the members that claim to have lost their own reveals, which they could as well withhold.
func (c *Collector) findLostReveals() chain.Bitmap {
	return c.members.Select(func(p *peers.Peer) bool { return p.Status.GetIsRevealLost() && p.Status.GetTipRound() == c.ParentRound })
}
