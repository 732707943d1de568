package market

const (
	// slotsPerEvent is the mean number of an eventClock's slots between events.
	slotsPerEvent = 8
	// An eventClock's intensity changes every burstSlots, and again every regimeMs.
	burstSlots = 64
	regimeMs   = 30_000
)

// eventClock is a bursty point process whose last event before any instant is found in O(1).
type eventClock struct {
	random key
	slotMs int64
}

func newEventClock(random key, eventsPerSecond float64) eventClock {
	return eventClock{random, max(1, int64(1000/(slotsPerEvent*eventsPerSecond)))}
}

// drawIntensity has a mean of 1.
func drawIntensity(random key) float64 {
	switch draw := random.toUniform(); {
	case draw < 0.3:
		return 0.16
	case draw < 0.8:
		return 0.8
	}
	return 2.76
}

// computeIntensity returns the expected number of events in slotsPerEvent slots like slot.
func (c eventClock) computeIntensity(slot int64) float64 {
	burstIntensity := drawIntensity(c.random.derive(1).derive(uint64(slot / burstSlots)))
	regimeIntensity := drawIntensity(c.random.derive(2).derive(uint64(slot * c.slotMs / regimeMs)))
	return burstIntensity * regimeIntensity
}

// findEvent returns the last event at or before atMs if direction is -1, and the first one after it if direction is 1.
func (c eventClock) findEvent(atMs, direction int64) int64 {
	slots := c.random.derive(0)
	for slot := atMs / c.slotMs; ; slot += direction {
		draw := slots.derive(uint64(slot))
		if draw.toUniform()*slotsPerEvent >= c.computeIntensity(slot) {
			continue
		}

		eventMs := slot*c.slotMs + int64(uint64(draw.derive(0))%uint64(c.slotMs))
		if (eventMs > atMs) == (direction > 0) {
			return eventMs
		}
	}
}

func (c eventClock) findLastEvent(atMs int64) int64 { return c.findEvent(atMs, -1) }

// eventInterval lasts from one event until, and excluding, the next.
type eventInterval struct{ fromMs, untilMs int64 }

func (i eventInterval) contains(atMs int64) bool { return i.fromMs <= atMs && atMs < i.untilMs }

func (c eventClock) findInterval(atMs int64) eventInterval {
	return eventInterval{c.findLastEvent(atMs), c.findEvent(atMs, 1)}
}
