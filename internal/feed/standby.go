package feed

import "time"

// A round can start long before it is expected, after a late round or a change of the members' clocks. Standby polls keep a recent
// response for that case. Their books enter the quotes' history, but only the other polls date them: more exact dates lengthen the
// learned timeouts, and so delay the detection of a freeze.

// planPoll returns the time of findNextPoll, or that of a standby poll if the last response would expire before it.
func (s *schedule) planPoll(history *pollHistory, now time.Time) (startAt time.Time, isStandby bool) {
	planned := s.findNextPoll(history, now)
	standby := getLater(history.startedAt.Add(s.getIdleInterval()), s.findEarliestPoll(history))
	if planned.Sub(getLater(standby, now)) > max(backupLead+s.getLead(history), s.getSpacing(history)) {
		return standby, true
	}
	return planned, false
}

// endStandby lets the last response of each source date later changes. It requires f.mutex.
func (f *Feed) endStandby() {
	for _, polled := range f.sources {
		polled.table.mutex.Lock()
		polled.table.standbyAfter = 0
		polled.table.mutex.Unlock()
	}
}
