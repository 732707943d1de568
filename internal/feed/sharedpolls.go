package feed

import (
	"bytes"
	"time"
)

// A probe beside a running feed shares that feed's min_interval. It polls only in the gaps between that feed's polls, and receives
// that feed's responses unless they depend on the requested symbols.

// minIntervalsPerGap of min_interval within the idle interval leave room for a probe's polls.
const minIntervalsPerGap = 3

// sharedResponse is a valid response of a running feed.
type sharedResponse struct {
	body      []byte
	startedAt time.Time
	cacheAge  time.Duration
}

// attachProbe links the sources of probe, which must not be running yet, to those of f until detach is called.
func (f *Feed) attachProbe(probe *Feed) (detach func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for index, running := range f.sources {
		if running.client != nil {
			continue
		}
		probed := probe.sources[index]
		hasSameRequest := running.endpoint.symbolsQuery == ""
		if hasSameRequest {
			probed.sharedResponses = make(chan sharedResponse, 1)
			running.probes[probed] = true
		}
		// Without any response or gap, no listing could be checked.
		if hasSameRequest || f.schedule.getIdleInterval() >= minIntervalsPerGap*running.history.minInterval {
			probed.reservePoll = func() bool { return f.reservePoll(running) }
		}
	}
	return func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		for index, running := range f.sources {
			delete(running.probes, probe.sources[index])
		}
	}
}

// reservePoll reports whether a probe may poll now without delaying a planned poll of running.
func (f *Feed) reservePoll(running *source) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now, history := time.Now(), &running.history
	endAt := now.Add(history.minInterval)
	plannedAt, _ := f.schedule.planPoll(history, now)
	if now.Before(f.schedule.findEarliestPoll(history)) || plannedAt.Before(endAt) && !f.isPollUseless(running, now) {
		return false
	}
	history.reservedUntil = endAt
	return true
}

// shareResponse skips a probe that has not taken the previous response.
func (f *Feed) shareResponse(running *source, body []byte, startedAt time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for probed := range running.probes {
		select {
		case probed.sharedResponses <- sharedResponse{bytes.Clone(body), startedAt, running.endpoint.cacheAge}:
		default:
		}
	}
}

// applySharedResponse treats shared as a poll of probed, unless that has started a later one.
func (f *Feed) applySharedResponse(probed *source, shared sharedResponse) {
	f.mutex.Lock()
	isNewest := shared.startedAt.After(probed.history.startedAt)
	probed.history.startedAt = getLater(probed.history.startedAt, shared.startedAt)
	f.mutex.Unlock()
	if isNewest {
		probed.endpoint.cacheAge, probed.isStandbyPoll = shared.cacheAge, false
		f.handleResponse(probed, shared.body, nil, shared.startedAt)
	}
}
