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

// findLastEvent returns the last event at or before atMs, and an instant before which there is no other.
func (c eventClock) findLastEvent(atMs int64) (eventMs, untilMs int64) {
	untilMs = (atMs/c.slotMs + 1) * c.slotMs
	slots := c.random.derive(0)
	bursts := c.random.derive(1)
	regimes := c.random.derive(2)
	for slot := atMs / c.slotMs; ; slot-- {
		draw := slots.derive(uint64(slot))
		burstIntensity := drawIntensity(bursts.derive(uint64(slot / burstSlots)))
		regimeIntensity := drawIntensity(regimes.derive(uint64(slot * c.slotMs / regimeMs)))
		if draw.toUniform()*slotsPerEvent >= burstIntensity*regimeIntensity {
			continue
		}

		eventMs = slot*c.slotMs + int64(uint64(draw.derive(0))%uint64(c.slotMs))
		if eventMs <= atMs {
			return eventMs, untilMs
		}
		untilMs = eventMs
	}
}
