package replica

import (
	"time"

	"github.com/pico-markets/oracle/internal/protocol/wire"
)

const (
	// driftDivisor is the reciprocal of the largest tolerated drift between two clocks.
	driftDivisor = 500
	// renewalStepCount spreads a renewal of the readings over half a period, because a burst would delay them again.
	renewalStepCount = 16
)

// clockState tracks the steps of the own wall clock, and the renewal of the readings of the peers' clocks.
type clockState struct {
	stepCount uint32
	// wallOrigin is that of the previous Advance.
	wallOrigin time.Time
	// A renewal has remainingStepCount steps to go, the next one at renewAt.
	remainingStepCount int
	renewAt            time.Duration
}

// getClockOffset returns the own wall clock minus p's. A step of the own clock shows at once.
func (r *Replica) getClockOffset(p *peer) time.Duration {
	if p.key == r.key {
		return 0
	}
	return r.getWallOrigin().Sub(p.wallOrigin)
}

// getWallOrigin returns the wall time at the driver's monotonic time 0.
func (r *Replica) getWallOrigin() time.Time { return r.wall.Round(0).Add(-r.clock.Now - r.clockOrigin) }

// detectClockStep reports whether the wall clock has stepped since the last call.
func (r *Replica) detectClockStep() bool {
	c, origin := &r.clocks, r.getWallOrigin()
	hasStepped := origin.Sub(c.wallOrigin).Abs() > graceMargin
	if c.wallOrigin = origin; hasStepped {
		c.stepCount++
	}
	return hasStepped
}

// recordClockReading keeps the least delayed reading since the peer's clock last stepped.
func (r *Replica) recordClockReading(p *peer, status *wire.Status) {
	origin := time.UnixMilli(status.GetWallTimeMs()).Add(min(p.baseRoundTrip, p.roundTrip)/2 - r.clock.Now - r.clockOrigin)
	if earliest := p.wallOrigin.Add((p.clockReadAt - r.clock.Now) / driftDivisor); p.clockReadAt != 0 && p.clockStepCount == status.GetClockStepCount() && origin.Before(earliest) {
		origin = earliest
	}
	p.wallOrigin, p.clockReadAt, p.clockStepCount = origin, r.clock.Now, status.GetClockStepCount()
}

// scheduleRenewal renews the readings of a large committee from delay on, unless a pulse comes first.
func (r *Replica) scheduleRenewal(delay time.Duration) {
	if r.isLargeCommittee() {
		r.clocks.remainingStepCount, r.clocks.renewAt = renewalStepCount, r.clock.Now+delay
	}
}

// cancelRenewal drops a renewal that has not begun.
func (r *Replica) cancelRenewal() { r.clocks.remainingStepCount %= renewalStepCount }

// renewClockReadings asks the next members for their status. A delayed reading implies ticks too late.
func (r *Replica) renewClockReadings() {
	c := &r.clocks
	for c.remainingStepCount > 0 && r.clock.HasReached(c.renewAt) {
		c.remainingStepCount--
		c.renewAt = r.clock.Now + r.config.Genesis.Period()/2/renewalStepCount
		count := len(r.roster.recipients)
		r.sendToAll(r.roster.recipients[c.remainingStepCount*count/renewalStepCount:(c.remainingStepCount+1)*count/renewalStepCount], r.current.newStateRequest())
	}
}
