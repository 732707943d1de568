package round

import (
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/peers"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// peerClocks compares the own wall clock with those in the members' statuses.
type peerClocks struct {
	members *peers.Members
	// readings is indexed by member.
	readings []clockReading
}

type clockReading struct {
	status *wire.Status
	// lag is the own wall time at the arrival of status, minus that of status. So a step of all clocks needs no new status.
	lag time.Duration
}

func newPeerClocks(members *peers.Members) peerClocks {
	return peerClocks{members: members, readings: make([]clockReading, len(members.Peers))}
}

// readStatuses takes in the statuses that have arrived since the previous call, and reports whether there was one.
func (c *peerClocks) readStatuses(wall time.Time) (hasChanged bool) {
	for member, peer := range c.members.Peers {
		if status := peer.Status; status != c.readings[member].status {
			c.readings[member] = clockReading{status: status, lag: wall.Sub(time.UnixMilli(status.GetWallTimeMs()))}
			hasChanged = true
		}
	}
	return hasChanged
}

// findQuorumLag returns how far the own clock is ahead of the latest time that the clocks of a quorum have reached, up to limit.
// Honest clocks of more than W/3 have reached that time, and faulty claims can lower it only to the slowest honest clock.
// A member without a status counts with the own clock.
func (c *peerClocks) findQuorumLag(limit time.Duration) time.Duration {
	lags := make([]chain.Weighted[time.Duration], len(c.readings))
	for member, reading := range c.readings {
		lags[member] = chain.Weighted[time.Duration]{Value: reading.lag, Weight: c.members.GetWeight(member)}
	}
	lag, _ := chain.FindWeightedQuantile(lags, c.members.Committee.IsQuorum)

	// A reading includes the delay of its status, which one unit covers.
	unit := c.members.Timing.Unit
	return min(max(lag, unit)-unit, limit)
}
