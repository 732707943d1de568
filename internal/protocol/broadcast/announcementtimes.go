package broadcast

import (
	"time"

	"github.com/pico-markets/oracle/chain"
)

// RecordAnnouncementTime estimates when member has sent the announcement that this step takes in. member may be this one.
// Arrival times differ by region, but every member arrives at about the same send time.
func (e *Exchange) RecordAnnouncementTime(member int) {
	m := e.members
	// RoundTrip is 0 until a measurement, which the own peer never gets.
	delay := min(m.Peers[member].MinRoundTrip, m.Peers[member].RoundTrip, m.Timing.MaxGrace) / 2
	e.sendTimes = append(e.sendTimes, chain.Weighted[time.Duration]{Value: m.Clock.Now - delay, Weight: m.GetWeight(member)})
}

// FindMedianAnnouncementTime returns by when members with over half of the weight had sent their announcements.
func (e *Exchange) FindMedianAnnouncementTime() (sentAt time.Duration, isKnown bool) {
	totalWeight := e.members.Committee.TotalWeight()
	return chain.FindWeightedQuantile(e.sendTimes, func(weight uint64) bool { return weight > totalWeight/2 })
}
