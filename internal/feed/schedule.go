package feed

import (
	"slices"
	"time"
)

const (
	// maxQuietInterval after a sample is reserved for agreement, which needs the whole core.
	maxQuietInterval = 600 * time.Millisecond
	// largeQuietInterval replaces it if a round of a large feed is still open then. Polls of 20,000 quotes take a core for 40 ms.
	largeQuietInterval = time.Second
	// maxBaseLead is how long before the sample the final poll of an instant vendor starts.
	maxBaseLead = 200 * time.Millisecond
	// maxTimelyLead is just below the age from which package liveness counts a response as late.
	maxTimelyLead = 750 * time.Millisecond
	// backupLead separates the backup poll from the final one.
	backupLead = time.Second
)

// schedule decides when to poll. Each round has up to three polls per source:
//
//   - the reference poll, just inside window before the sample, against which changes are detected;
//   - the backup poll, whose quotes are used if the final poll is late, if the period has room for it;
//   - the final poll, timed to complete just before the sample.
//
// A confirming poll precedes the final one if a response since the previous poll's start had many steps.
// While a sample is overdue or was early, none has been announced or the source fails, polls repeat at the idle interval.
type schedule struct {
	period time.Duration
	// window is the time for which a change is recent. It is under one period.
	window     time.Duration
	sampledAt  time.Time
	expectedAt time.Time
	// isOverdue is true from the replacement of an estimate that passed without a sample until the next sample.
	// It is also true after an early sample: while late rounds catch up, each would postpone the planned polls again.
	isOverdue bool
	// steppedAt is the end of the last poll that showed many steps. Only a poll that starts later can date an order after them.
	steppedAt time.Time
	// isLargeRoundOpen is true from a sample of at least minLargeInputCount quotes until its round is published.
	isLargeRoundOpen bool
}

// pollHistory is the part of a source's state that determines its next poll.
type pollHistory struct {
	minInterval time.Duration
	startedAt   time.Time
	// succeededAt is the start of the last successful poll.
	succeededAt time.Time
	retryAt     time.Time
	// reservedUntil is minInterval after the last poll of a probe.
	reservedUntil time.Time
	// latency is a decaying maximum of the durations of successful polls, and lastLatency the last of them.
	latency, lastLatency time.Duration
	// needsFollowUp is true if the last response had no recent predecessor to be compared with.
	needsFollowUp bool
}

// hasFailed is valid between polls. The first response after a failure shows no recent change, so it must come before the final poll.
func (h *pollHistory) hasFailed() bool { return h.startedAt.After(h.succeededAt) }

func (s *schedule) getBaseLead() time.Duration { return min(maxBaseLead, s.period/5) }

func (s *schedule) getIdleInterval() time.Duration {
	return min(s.window, s.period, defaultMaxResponseAge) / 3
}

func (s *schedule) getQuietEnd(now time.Time) time.Time {
	end := s.sampledAt.Add(min(maxQuietInterval, s.period*3/5))
	if s.isLargeRoundOpen && !now.Before(end) {
		return s.sampledAt.Add(largeQuietInterval)
	}
	return end
}

// getLead allows for a response that takes half as long again, unless that margin would exceed maxTimelyLead and widen the bounds.
func (s *schedule) getLead(history *pollHistory) time.Duration {
	minLead := s.getBaseLead() + history.latency
	return min(minLead+history.latency/2, max(minLead, maxTimelyLead), s.period*3/4)
}

// getMaxAge bounds the time from the start of a poll to the use of its quotes. It covers a backup
// poll or an idle interval, but not the reference poll of a long period.
func (s *schedule) getMaxAge(history *pollHistory) time.Duration {
	interval := max(backupLead, s.getIdleInterval(), history.minInterval)
	return interval + backupLead + max(s.getLead(history), history.latency) + history.latency
}

// recordSample keeps an estimate that was already made for the following sample.
func (s *schedule) recordSample(now time.Time) {
	s.isOverdue = now.Sub(s.sampledAt) < s.period*3/4
	s.sampledAt = now
	if s.expectedAt.Sub(now) <= s.getBaseLead() {
		s.expectedAt = now.Add(s.period)
	}
}

// recordEstimate ignores the late announcement of a sample that has just been taken.
func (s *schedule) recordEstimate(at, now time.Time) {
	if at.Sub(s.sampledAt) > s.getBaseLead() {
		s.isOverdue = s.isOverdue || !now.Before(s.expectedAt)
		s.expectedAt = at
	}
}

// recordSteps ignores steps within backupLead of the last ones, so that a flapping vendor adds at most one poll in that time.
func (s *schedule) recordSteps(now time.Time) {
	if now.Sub(s.steppedAt) >= backupLead {
		s.steppedAt = now
	}
}

func (s *schedule) getSpacing(history *pollHistory) time.Duration {
	return max(history.minInterval, s.getBaseLead()/2)
}

// findEarliestPoll applies the source's rate limit and its last Retry-After.
func (s *schedule) findEarliestPoll(history *pollHistory) time.Time {
	return getLater(history.startedAt.Add(s.getSpacing(history)), getLater(history.retryAt, history.reservedUntil))
}

// findNextPoll returns the start of a source's next poll, which may be in the past.
func (s *schedule) findNextPoll(history *pollHistory, now time.Time) time.Time {
	// A poll that started within tolerance of a planned time stands in for the planned one.
	tolerance := s.getBaseLead() / 2
	spacing := s.getSpacing(history)
	earliest := s.findEarliestPoll(history)
	isPending := func(planned time.Time) bool { return planned.Sub(history.startedAt) > tolerance }

	idle := history.startedAt.Add(s.getIdleInterval())
	final := s.expectedAt.Add(-s.getLead(history))
	if !isPending(final) {
		if history.needsFollowUp {
			return earliest
		}
		// The sample itself normally comes first, and replaces this plan.
		return getLater(getLater(idle, s.expectedAt.Add(s.getBaseLead())), earliest)
	}
	// An earlier poll must not make the rate limit or its own response delay the final one.
	latest := final.Add(-max(spacing, history.latency))
	candidates := []time.Time{getLater(s.expectedAt.Add(-s.window*9/10), s.getQuietEnd(now))}
	if backup := final.Add(-max(backupLead, spacing, 2*history.latency)); backup.Sub(candidates[0]) > backupLead {
		candidates = append(candidates, backup)
	}
	if s.isOverdue || history.hasFailed() {
		candidates = append(candidates, getLater(idle, history.startedAt.Add(2*tolerance)))
		slices.SortFunc(candidates, time.Time.Compare)
	}
	if history.needsFollowUp && !getLater(earliest, now).After(latest) {
		return earliest
	}
	for _, planned := range candidates {
		if start := getLater(planned, earliest); isPending(planned) && !getLater(start, now.Add(-tolerance)).After(latest) {
			return start
		}
	}
	if history.startedAt.Before(s.steppedAt) && !getLater(earliest, now).After(latest) {
		return earliest
	}
	if history.minInterval >= s.period && earliest.After(final) && !earliest.Add(history.latency).Before(s.expectedAt) {
		// The response would miss the sample, and the rate limit would keep that phase in the following rounds.
		return getLater(earliest, s.expectedAt.Add(s.getBaseLead()))
	}
	return getLater(final, earliest)
}

func getLater(first, second time.Time) time.Time {
	if first.After(second) {
		return first
	}
	return second
}
