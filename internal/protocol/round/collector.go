package round

import (
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/timer"
)

// Reasons for freezing a set.
const (
	FreezeComplete = "complete"
	FreezeGrace    = "grace"
	FreezeCutoff   = "cutoff"
)

// FreezeConditions says which entries may still arrive, and how long they may take.
type FreezeConditions struct {
	// Awaited members are connected and responsive. They get the grace interval.
	Awaited chain.Bitmap
	// Expected members get until the cutoff, if a price depends on them.
	Expected chain.Bitmap
	Grace    time.Duration
	// GraceFrom is the earliest start of the grace interval.
	GraceFrom time.Duration
	CutoffAt  time.Duration
}

// Collector decides when to freeze a pool. Closing at the bare quorum would be fastest, but would
// let a faulty third push the median to the edge of the honest range.
type Collector struct {
	Pool  *Pool
	Clock *timer.Clock
	// EnoughAt is when the pool first had enough entries, or 0.
	EnoughAt time.Duration
}

// Check returns the reason to freeze now, or "".
func (c *Collector) Check(conditions FreezeConditions) string {
	held := c.Pool.Members
	switch {
	case held.Contains(c.Pool.Possible):
		return FreezeComplete
	case !c.Pool.phase.isEnough(c.Pool, conditions.Expected.Subtract(held)):
		if c.Clock.HasReached(conditions.CutoffAt) {
			return FreezeCutoff
		}
	case held.Contains(conditions.Awaited):
		return FreezeComplete
	case c.Clock.HasReached(max(c.Clock.Mark(&c.EnoughAt), conditions.GraceFrom) + conditions.Grace):
		return FreezeGrace
	}
	return ""
}
