// Package timer gives the pure protocol packages their timers. A timer is a comparison that is
// evaluated on every step, so there are no timer events that could arrive stale.
package timer

import "time"

// Clock holds the current step's time and the earliest time that any rule waits for.
// Now is always positive, so a zero time can mean "not yet".
type Clock struct {
	Now    time.Duration
	WakeAt time.Duration
	// WallOrigin is the own wall time minus the driver's monotonic time. A step of the wall clock moves it.
	WallOrigin time.Time
}

// HasReached reports whether at has come.
func (c *Clock) HasReached(at time.Duration) bool { return c.Now >= at }

// ScheduleAt requests a step at each of times that is still to come.
func (c *Clock) ScheduleAt(times ...time.Duration) {
	for _, at := range times {
		if at > c.Now {
			c.WakeAt = min(c.WakeAt, at)
		}
	}
}

// SetOnce sets a zero *at to the current time.
func (c *Clock) SetOnce(at *time.Duration) {
	if *at == 0 {
		*at = c.Now
	}
}

// GetTime returns Now as a time.Time with an arbitrary origin, for rate limiters.
func (c *Clock) GetTime() time.Time { return time.Unix(0, int64(c.Now)) }
