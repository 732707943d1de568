package replica

import (
	"cmp"
	"time"
)

const (
	graceMargin = 50 * time.Millisecond
	// maxCongestionFactor bounds the stretch of timeouts, since a slow quorum may only have been paused.
	maxCongestionFactor = 3
)

// getTimeoutUnit returns the round trip, stretched in view 0 if the entries were slow to reach a
// quorum: the last third then takes at least half as long again, and a timeout would add the
// traffic of a failed view to the congestion. Later views need the same unit on all members.
func (h *height) getTimeoutUnit() time.Duration {
	if h.quorumAt == 0 || h.agreement.View() > 0 {
		return h.roster.roundTrip
	}
	return h.roster.roundTrip + h.measureCongestion()
}

// measureCongestion returns by how much the time to a quorum of entries exceeds 3/2 round trips:
// one for the spread of the members' starts, and a one-way delay.
func (h *height) measureCongestion() time.Duration {
	if h.dueAt == 0 {
		return 0
	}
	excess := cmp.Or(h.quorumAt, h.replica.clock.Now) - h.findLatestStart() - 3*h.roster.roundTrip/2
	return min(max(excess, 0), maxCongestionFactor*h.roster.roundTrip)
}

// findLatestStart returns when the other members' entries are due. A member with a fast clock
// samples up to one lead before them.
func (h *height) findLatestStart() time.Duration {
	if h.isSeal() {
		return max(h.dueAt, h.findPulseTime()+h.replica.pacer.Lead())
	}
	return h.dueAt
}

// getGrace returns how long a responsive member's entry is awaited once there are enough.
func (h *height) getGrace() time.Duration { return h.getTimeoutUnit() + graceMargin }
