package sim

import "time"

// bandwidth is a node's cap in Mbit/s, of which 0 is unlimited. Unless endAt is 0, nextMbit replaces mbit at that time,
// also for the bytes that are queued then.
type bandwidth struct {
	mbit, nextMbit float64
	endAt          time.Duration
}

// getTransferEnd returns when byteCount bytes have passed, if the first does at start.
func (b bandwidth) getTransferEnd(start time.Duration, byteCount int) time.Duration {
	duration := time.Duration(float64(byteCount) * 8000 / b.mbit)
	if b.endAt == 0 || start+duration <= b.endAt {
		return start + duration
	}

	changeAt := max(start, b.endAt)
	if b.nextMbit == 0 {
		return changeAt
	}
	remainingDuration := start + duration - changeAt
	return changeAt + time.Duration(float64(remainingDuration)*b.mbit/b.nextMbit)
}

// shaper serializes one direction of a node's traffic. Urgent messages overtake bulk ones.
type shaper struct{ urgentIdleAt, idleAt time.Duration }

// reserveBandwidth returns the time at which byteCount bytes that are ready at start have passed.
func (s *shaper) reserveBandwidth(start time.Duration, byteCount int, limit bandwidth, isBulk bool) time.Duration {
	if limit.mbit == 0 {
		return start
	}
	s.idleAt = limit.getTransferEnd(max(s.idleAt, start), byteCount)
	if isBulk {
		return s.idleAt
	}
	s.urgentIdleAt = limit.getTransferEnd(max(s.urgentIdleAt, start), byteCount)
	return s.urgentIdleAt
}
