package stream

import (
	"net/http"
	"time"
)

// ServerClock is a vendor's clock, as the Date header of a poll or a handshake has shown it. Its zero value is an unknown clock.
type ServerClock struct {
	date, receivedAt time.Time
}

// ParseServerClock takes the header of a response that has just arrived.
func ParseServerClock(header http.Header) ServerClock {
	date, err := http.ParseTime(header.Get("Date"))
	if err != nil {
		return ServerClock{}
	}
	return ServerClock{date, time.Now()}
}

// MeasureLead returns the least time by which c is ahead of the wall clock of now. The header omits up to a second.
// The monotonic clock advances c, so the result includes any step of the wall clock since the response.
func (c ServerClock) MeasureLead(now time.Time) (lead time.Duration, isKnown bool) {
	return c.date.Add(now.Sub(c.receivedAt)).Sub(now), !c.receivedAt.IsZero()
}
