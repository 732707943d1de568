package liveness

import "time"

const (
	// MaxTimestampOffset is how far a new timestamp may be from the local clock, which may be maxClockSkew off.
	MaxTimestampOffset = 30 * time.Second
	maxClockSkew       = 15 * time.Second
	// maxStreamLag is how much later than its fastest message a stream may deliver an update.
	maxStreamLag = 3 * time.Second
	// The local clock and a vendor's agree once the age of its fastest update has been within maxAgreedAge for minAgreementTime.
	maxAgreedAge     = time.Second
	minAgreementTime = 30 * time.Second
	// clockDriftDivisor allows two clocks to drift apart by 500 ppm, which is then no lag.
	clockDriftDivisor = 2000
)

// delay holds two lower bounds on the age that an update had on arrival, by its timestamp.
type delay struct {
	// absolute compares the timestamp with the local wall clock, which may be skewed. lag compares it with the source's fastest
	// update, which may have had a wrong timestamp.
	absolute, lag time.Duration
	// clockLead is the part of absolute by which the local wall clock has stepped forward since it agreed with the vendor's.
	clockLead time.Duration
	// age is absolute plus the time since the previous observation.
	age time.Duration
	// cacheAge is Observation.CacheAge, which depends on no clock.
	cacheAge time.Duration
}

// isStale reports whether the update was older than maxAge. The time of an event may be older by the interval since the previous
// observation, unless the remainder exceeds what a skewed clock and a raised maxAge explain.
func (d delay) isStale(maxAge time.Duration, isEventTime bool) bool {
	return d.age > maxAge && (!isEventTime || d.absolute > maxAge-MaxTimestampOffset+maxClockSkew)
}

func (d delay) getMax() time.Duration { return max(0, d.absolute-d.clockLead, d.lag, d.cacheAge) }

// getMin returns the delay that both measures show, which neither a skewed clock nor one wrong timestamp causes.
func (d delay) getMin() time.Duration { return min(d.absolute, d.lag) }

// getConstantPart returns the part of getMax that the source's fastest update had too, as far as a fast local clock explains it.
func (d delay) getConstantPart() time.Duration {
	return min(d.getMax()-max(0, d.lag, d.cacheAge), maxClockSkew)
}

// getTimestampLead returns how far the timestamp of the source's fastest update was ahead of the local wall clock.
func (d delay) getTimestampLead() time.Duration { return max(0, d.lag-d.absolute) }

// delayMeter measures the delays of one source's updates, across steps of either clock.
type delayMeter struct {
	// minOffset is the least difference between the monotonic time of an update and its timestamp, plus the drift until offsetAt.
	minOffset time.Duration
	offsetAt  Instant
	// disagreedAt is the first update, or the last at which minOffset contradicted the local wall clock.
	disagreedAt Instant
	// agreedWallOffset is the wall clock minus the monotonic clock at the last update on which the clocks agreed, if hasAgreed.
	agreedWallOffset time.Duration
	hasAgreed        bool
	// lead is zero without one, and once it has lasted for minAgreementTime. It is not saved.
	lead lead
}

// lead is a time in which timestamps have stepped ahead of a local clock with which they agreed.
type lead struct {
	startedAt Instant
	// previousOffset and previousDisagreedAt are minOffset and disagreedAt before it.
	previousOffset      time.Duration
	previousDisagreedAt Instant
}

// measureDelay requires an observation with a Timestamp.
func (m *delayMeter) measureDelay(observation *Observation) delay {
	age := observation.WallTime.Sub(observation.Timestamp)
	uncertainty := observation.At.Sub(observation.After)
	measured := delay{absolute: age - uncertainty, age: age}
	if measured.absolute > 2*MaxTimestampOffset {
		// The arithmetic below could overflow.
		measured.lag = measured.absolute
		return measured
	}

	offset := time.Duration(observation.At) - time.Duration(observation.Timestamp.UnixNano())
	// The vendor may have served a slow poll at its end, which must not make all later responses look late.
	servedOffset := offset + max(0, observation.Latency-maxSimultaneousAge)
	m.trackLead(observation.At, servedOffset, servedOffset-offset+age)
	m.updateMinOffset(observation.At, servedOffset)
	measured.lag = offset - m.minOffset - uncertainty

	m.updateAgreement(observation.At, age-offset)
	if m.hasAgreed {
		measured.clockLead = max(0, age-offset-m.agreedWallOffset)
	}
	return measured
}

// trackLead discards a lead that ends within minAgreementTime. Otherwise all later updates would look late by its size.
func (m *delayMeter) trackLead(at Instant, offset, age time.Duration) {
	switch {
	case !m.hasLead():
		if m.disagreedAt < m.offsetAt && max(age, offset-m.minOffset) < -maxSimultaneousAge {
			m.lead = lead{at, m.minOffset, m.disagreedAt}
		}
	case offset >= m.lead.previousOffset-maxSimultaneousAge:
		m.minOffset, m.disagreedAt, m.lead = m.lead.previousOffset, m.lead.previousDisagreedAt, lead{}
	case at.Sub(m.lead.startedAt) >= minAgreementTime:
		m.lead = lead{}
	}
}

func (m *delayMeter) hasLead() bool { return m.lead.startedAt != 0 }

func (m *delayMeter) isAgreed() bool { return m.offsetAt.Sub(m.disagreedAt) >= minAgreementTime }

func (m *delayMeter) updateMinOffset(at Instant, offset time.Duration) {
	if m.offsetAt == 0 {
		m.minOffset = offset
		m.offsetAt = at
		m.disagreedAt = at
	}
	m.minOffset += at.Sub(m.offsetAt) / clockDriftDivisor

	// Timestamps that step ahead count too, because a late stream that recovers beside a slow local clock is the same input.
	m.minOffset = min(m.minOffset, offset)
	m.offsetAt = at
}

// updateAgreement tests minOffset, because the age of one update is also zero if its lag equals the error of the local clock.
func (m *delayMeter) updateAgreement(at Instant, wallOffset time.Duration) {
	if (m.minOffset + wallOffset).Abs() >= maxAgreedAge {
		m.disagreedAt = at
	}
	if m.isAgreed() {
		m.agreedWallOffset = wallOffset
		m.hasAgreed = true
	}
}
