package round

import (
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/peers"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

const (
	// minRelevantLag is the least difference of two clocks, and the least step of one, that needs a proof.
	minRelevantLag = time.Second
	// clockRequestInterval is the least time between two clock requests to one peer, unless the own clock steps.
	clockRequestInterval = time.Second
	// maxLag keeps sums of lags from overflowing.
	maxLag = 100 * 365 * 24 * time.Hour
)

// clocks compares the own wall clock with the members'. A lag is how far a member's clock is behind the own one.
// A status gives an upper bound, because it may have been delayed. The answer to a clock request proves a lower bound.
type clocks struct {
	members *peers.Members
	// origin is the own WallOrigin as of the last step of the replica. It last moved by minRelevantLag at steppedAt.
	origin    time.Time
	steppedAt time.Duration
	claimed   claimedLag
}

// claimedLag is the last quantile that findClaimedLag has computed, with its inputs.
type claimedLag struct {
	lag     time.Duration
	members *peers.Members
	version uint64
	origin  time.Time
}

// isWithinUnit reports whether the quantile is still at most Timing.Unit. While no claim changes, it rises at most as the own clock does.
func (l *claimedLag) isWithinUnit(m *peers.Members) bool {
	return l.members == m && l.version == m.Version && l.lag <= m.Timing.Unit-max(m.Clock.WallOrigin.Sub(l.origin), 0)
}

// requestProofs asks each peer of the mesh whose status shows a lag that it has not proven. With equal clocks it sends nothing.
func (c *clocks) requestProofs(wall time.Time) {
	clock := c.members.Clock
	hasStepped := !c.origin.IsZero() && clock.WallOrigin.Sub(c.origin) > minRelevantLag
	if c.origin = clock.WallOrigin; hasStepped {
		c.steppedAt = clock.Now
	}

	c.members.LimitProvenLags()
	if clock.WallOrigin.Sub(c.members.Claims.MinPacingOrigin) <= minRelevantLag {
		return
	}
	for _, p := range c.members.List {
		if !p.IsConnected || !p.IsInMesh || p.Status == nil || !hasStepped && !clock.HasReached(p.ClockRequestAllowedAt) {
			continue
		}
		// The proof of a clock that was ahead is negative, and would cancel the delay that its member states.
		if lag := p.GetClaimedLag(clock); lag+p.GetPacingDelay() > minRelevantLag && lag > p.ProvenLag+c.members.Timing.Unit {
			p.ClockRequestAllowedAt = clock.Now + clockRequestInterval
			c.members.Send(p, &wire.Message{Body: &wire.Message_ClockRequest{ClockRequest: wall.UnixMilli()}})
		}
	}
}

// getProofsDueTime returns when the timely members have answered the requests that follow the last step of the own clock, or 0.
func (c *clocks) getProofsDueTime() time.Duration {
	if c.steppedAt == 0 {
		return 0
	}
	return c.steppedAt + c.members.Timing.MaxGrace
}

// findClaimedLag returns the lag of the latest time that the clocks of a quorum have reached, by their statuses. Honest clocks of
// more than W/3 have reached that time. Without the statuses of a quorum, it returns 0 and false.
func (c *clocks) findClaimedLag() (_ time.Duration, hasQuorum bool) {
	if c.claimed.isWithinUnit(c.members) {
		return 0, true
	}
	lags := make([]chain.Weighted[time.Duration], 0, len(c.members.Peers))
	for member, p := range c.members.Peers {
		if member == c.members.Self {
			lags = append(lags, chain.Weighted[time.Duration]{Weight: c.members.GetWeight(member)})
		} else if p.Status != nil {
			lags = append(lags, c.weighLag(member, p.GetClaimedLag(c.members.Clock), 0))
		}
	}
	lag, hasQuorum := chain.FindWeightedQuantile(lags, c.members.Committee.IsQuorum)
	if !hasQuorum {
		return 0, false
	}
	c.claimed = claimedLag{lag: lag, members: c.members, version: c.members.Version, origin: c.members.Clock.WallOrigin}
	// One unit covers the error of a status's estimated delay.
	return max(lag-c.members.Timing.Unit, 0), true
}

// findProvenLag returns the highest lag that members of at least W/3 have proven, so an honest clock is that far behind.
// It lowers each stated delay by slew.
func (c *clocks) findProvenLag(slew time.Duration) time.Duration {
	lags := make([]chain.Weighted[time.Duration], len(c.members.Peers))
	for member, p := range c.members.Peers {
		lags[member] = c.weighLag(member, min(p.ProvenLag, p.GetClaimedLag(c.members.Clock)), slew)
	}
	lag, _ := chain.FindWeightedQuantile(lags, c.members.Committee.IsQuorum) // lags has every member.
	return max(lag, 0)
}

// weighLag adds the pacing delay of member, less slew, to the lag of its wall clock. Otherwise faulty members could
// prove a slow clock to some members only, whose later ticks the others would take for a late round.
func (c *clocks) weighLag(member int, wallLag, slew time.Duration) chain.Weighted[time.Duration] {
	delay := max(c.members.Peers[member].GetPacingDelay()-slew, 0)
	return chain.Weighted[time.Duration]{Value: min(wallLag, maxLag) + delay, Weight: c.members.GetWeight(member)}
}
