package feed

import (
	"slices"
	"strings"
	"time"
)

// A round can start long before it is expected, after a late round or a change of the members' clocks. Standby polls keep a recent
// response for that case. It enters the quotes' history only if a sample needs it: more observations lengthen the learned
// timeouts, and so delay the detection of a freeze.

// response is the result of one successful poll.
type response struct {
	entries   []entry
	startedAt time.Time
	latency   time.Duration
}

// clone returns a copy that aliases neither the source's entries nor its body.
func (r response) clone() *response {
	r.entries = slices.Clone(r.entries)
	for index := range r.entries {
		r.entries[index].symbol = strings.Clone(r.entries[index].symbol)
	}
	return &r
}

// planPoll returns the time of findNextPoll, or that of a standby poll if the last response would expire before it.
func (s *schedule) planPoll(history *pollHistory, now time.Time) (startAt time.Time, isStandby bool) {
	planned := s.findNextPoll(history, now)
	standby := getLater(history.startedAt.Add(s.getIdleInterval()), s.findEarliestPoll(history))
	if planned.Sub(getLater(standby, now)) > max(backupLead+s.getLead(history), s.getSpacing(history)) {
		return standby, true
	}
	return planned, false
}

// applyStandbyResponses requires f.mutex.
func (f *Feed) applyStandbyResponses() {
	for _, polled := range f.sources {
		polled.table.mutex.Lock()
		if polled.standby != nil {
			f.recordResponse(polled, polled.standby, f.getMaxPollInterval(polled))
		}
		polled.table.mutex.Unlock()
	}
}
