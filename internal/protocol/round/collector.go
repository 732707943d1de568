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
)

// Collector decides when to freeze a pool, from this height's entries alone. Closing at the bare
// quorum would be fastest, but would let a faulty third push the median to the edge of the honest range.
type Collector struct {
	members *peers.Members
	pool    *pool.Pool
	// countedCount arrivals of the pool are in the sums below.
	countedCount int
	weight       uint64
	// roundWeights has the commits' weight by round, and thirdRound the first to exceed W/3.
	roundWeights map[uint64]uint64
	thirdRound   uint64
	// abstainedWeights is indexed by pair.
	abstainedWeights []uint64
	enoughAt         time.Duration
}

// NewCollector returns the collector of entries.
func NewCollector(members *peers.Members, entries *pool.Pool) *Collector {
	return &Collector{members: members, pool: entries, roundWeights: map[uint64]uint64{}, abstainedWeights: make([]uint64, len(members.Committee.Pairs))}
}

// CountArrivals takes in the pool's new entries. It returns the round with commits of more than W/3, or 0.
func (c *Collector) CountArrivals() uint64 {
	for _, entry := range c.pool.Arrivals[c.countedCount:] {
		weight := c.members.GetWeight(entry.Member)
		c.weight += weight
		if commit := entry.Commit; commit != nil {
			if c.roundWeights[commit.Round] += weight; c.members.Committee.ExceedsThird(c.roundWeights[commit.Round]) {
				c.thirdRound = max(c.thirdRound, commit.Round)
			}
			continue
		}
		for pair, price := range entry.Reveal.Prices {
			if price == chain.NoPrice {
				c.abstainedWeights[pair] += weight
			}
		}
	}
	c.countedCount = len(c.pool.Arrivals)
	return c.thirdRound
}

// GetGraceEnd returns when the entries of all timely members have arrived, if they were due at startAt.
func (c *Collector) GetGraceEnd(startAt time.Duration) time.Duration {
	return max(startAt+c.members.Timing.Grace, c.enoughAt+c.members.Timing.MinGrace)
}

// Check returns the reason to freeze now, or "". awaited members get the grace interval and extraGrace.
func (c *Collector) Check(startAt, extraGrace time.Duration, awaited chain.Bitmap) string {
	c.CountArrivals()
	clock, isSeal := c.members.Clock, c.pool.IsSeal()
	if isSeal && !c.pool.HasQuorum() {
		return ""
	}
	isEnough := isSeal && c.hasEnoughCommits(awaited) || !isSeal && c.hasEnoughReveals()
	reason, freezeAt := FreezeCutoff, startAt+c.members.Timing.Cutoff
	if isEnough {
		clock.Mark(&c.enoughAt)
		if c.pool.Members.Contains(awaited) {
			return FreezeComplete
		}
		reason, freezeAt = FreezeGrace, max(c.GetGraceEnd(startAt), startAt+c.findFarthestGrace(awaited))+extraGrace
	}
	if clock.ScheduleAt(freezeAt); !clock.HasReached(freezeAt) {
		return ""
	}
	return reason
}

// findFarthestGrace covers the round trip to each missing member. That to a quorum can be much shorter.
func (c *Collector) findFarthestGrace(awaited chain.Bitmap) (grace time.Duration) {
	timing := c.members.Timing
	for member := range awaited.Intersect(c.members.Others).Subtract(c.pool.Members).All() {
		p := c.members.Peers[member]
		grace = max(grace, min(p.MinRoundTrip, p.RoundTrip, timing.MaxGrace-timing.Margin)+timing.Margin)
	}
	return grace
}

// hasEnoughCommits reports whether one round has a quorum, or the awaited members cannot complete one.
func (c *Collector) hasEnoughCommits(awaited chain.Bitmap) bool {
	var weight uint64
	for _, roundWeight := range c.roundWeights {
		weight = max(weight, roundWeight)
	}
	return !c.isPending(weight, c.members.Committee.SumWeights(awaited.Subtract(c.pool.Members)))
}

// hasEnoughReveals reports whether at least as many pairs have a quorum as could still get one. A few
// pairs must not hold up the rest, and within budget most pairs never wait beyond the grace interval.
func (c *Collector) hasEnoughReveals() bool {
	committee := c.members.Committee
	if c.pool.Members.Contains(c.pool.Possible) {
		return true
	}
	// Unsealed weight counts too. The header then shows that it was crowded out; see Crowding.
	missingWeight := committee.TotalWeight() - c.weight
	var pricedCount, pendingCount int
	for _, abstainedWeight := range c.abstainedWeights {
		if committee.IsQuorum(c.weight - abstainedWeight) {
			pricedCount++
		} else if c.isPending(c.weight-abstainedWeight, missingWeight) {
			pendingCount++
		}
	}
	return pendingCount <= pricedCount
}

func (c *Collector) isPending(weight, missingWeight uint64) bool {
	return !c.members.Committee.IsQuorum(weight) && c.members.Committee.IsQuorum(weight+missingWeight)
}
