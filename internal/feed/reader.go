package feed

import (
	"cmp"
	"time"

	"github.com/pico-markets/oracle/internal/feed/liveness"
)

const (
	// defaultMaxResponseAge applies without max_age, whatever min_interval and the period are.
	defaultMaxResponseAge = 30 * time.Second
	// maxRateLimitedWindow keeps min_interval from extending the 4 minutes for which a quote is live without a change.
	maxRateLimitedWindow = 2 * time.Minute
)

// sourceReader excludes the quotes of one source that are closed or not recent, and leaves the others to liveness.Reader.
// It requires the mutex of the source's table.
type sourceReader struct {
	liveness.Reader
	// wallTime is Now, for comparisons with timestamps and trading hours.
	wallTime time.Time
	// maxObservationAge bounds the time from an observation to its use.
	maxObservationAge time.Duration
	// sourceAge is the time since the source's last response or heartbeat.
	sourceAge time.Duration
	// expiredState is StateFailed or liveness.StateExpired.
	expiredState State
	// hasResponseTimestamp means that a timestamp dates the whole response, and not the last change of a quote.
	hasResponseTimestamp bool
}

// getWindow returns the time for which a change at current is recent. It requires f.mutex.
func (f *Feed) getWindow(current *source) time.Duration {
	return max(f.schedule.window, min(2*current.history.minInterval, maxRateLimitedWindow))
}

// getGrace requires f.mutex. A slow vendor is polled early and once per round, so its change is dated a period and up to
// three latencies ago.
func (f *Feed) getGrace(current *source) time.Duration {
	grace := f.getWindow(current)
	if current.client == nil {
		// A short period has no standby polls. An early sample then precedes its round's only poll, so the change is two periods old.
		grace = max(grace, min(f.schedule.period, backupLead)*7/5)
	}
	return grace + 3*current.history.latency
}

// newSourceReader requires f.mutex and the mutex of the source's table.
func (f *Feed) newSourceReader(current *source, now time.Time) sourceReader {
	timing := liveness.Timing{
		Now: toInstant(now), Window: f.getWindow(current), Grace: f.getGrace(current), IsStream: current.client != nil,
		IsRateLimited: current.history.minInterval > f.schedule.period,
	}
	timing.ServerLead, timing.HasServerClock = current.serverClock.MeasureLead(now)
	reader := sourceReader{
		Reader: current.table.NewReader(timing), wallTime: now, maxObservationAge: f.schedule.getMaxAge(&current.history),
		sourceAge: timing.Now.Sub(current.table.ObservedAt), expiredState: liveness.StateExpired,
		hasResponseTimestamp: current.config.ResponseTimestampPath != "",
	}
	if timing.IsStream {
		reader.maxObservationAge = maxHeartbeatAge
	}
	if current.failure != nil {
		reader.expiredState = liveness.StateFailed
	}
	return reader
}

func (r *sourceReader) isExpired() bool { return r.sourceAge > r.maxObservationAge }

// findExclusion returns the state of a quote that cannot count whatever its history, or liveness.StateNone.
func (r *sourceReader) findExclusion(planned *input) State {
	q := planned.quote
	age := r.Now.Sub(q.ObservedAt)
	if r.IsStream {
		age = min(age, r.sourceAge)
	}

	switch maxAge := planned.limits.MaxAge; {
	case planned.isClosed(r.wallTime):
		return liveness.StateClosed
	case r.isExpired() && q.dropReason != liveness.StateHalted:
		return r.expiredState
	case q.dropReason != liveness.StateNone:
		return q.dropReason
	case age > r.maxObservationAge || age > cmp.Or(maxAge, defaultMaxResponseAge):
		return r.expiredState
	case age+q.cacheAge > cmp.Or(maxAge, defaultMaxResponseAge):
		return liveness.StateStaleTimestamp
	case maxAge > 0 && !q.Timestamp().IsZero() && r.wallTime.Sub(q.Timestamp()) > maxAge:
		return liveness.StateStaleTimestamp
	case r.hasResponseTimestamp && r.wallTime.Sub(q.Timestamp())-age > max(maxAge, liveness.MaxTimestampOffset):
		return liveness.StateStaleTimestamp
	}
	return liveness.StateNone
}
