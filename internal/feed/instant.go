package feed

import "time"

// instantOrigin is so early that the zero instant precedes every real one, also on a test's virtual clock.
var instantOrigin = time.Now().Add(-100 * 365 * 24 * time.Hour)

// instant is a reading of the monotonic clock, and its zero value means never. A sample does about 20
// operations on times per quote, which with time.Time were about a quarter of its cost.
type instant time.Duration

func toInstant(at time.Time) instant { return instant(at.Sub(instantOrigin)) }

func (i instant) add(duration time.Duration) instant { return i + instant(duration) }

func (i instant) sub(earlier instant) time.Duration { return time.Duration(i - earlier) }
