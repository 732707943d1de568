package feed

import (
	"net/http"
	"time"

	"github.com/pico-markets/oracle/internal/feed/stream"
	"github.com/pico-markets/oracle/internal/wakeup"
)

// source is one configured endpoint or stream, and its quotes.
type source struct {
	config SourceConfig
	// Exactly one of endpoint and client is set.
	endpoint *endpoint
	client   *stream.Client
	// entries belongs to the polling goroutine.
	entries    []entry
	reschedule wakeup.Signal

	// table.mutex, which may be locked while Feed.mutex is held, also guards plannedQuotes.
	table         quoteTable
	plannedQuotes []*quote

	// Feed.mutex guards the remaining fields.
	history pollHistory
	failure *pollError
	// dueAt is when the source's goroutine will have run again, unless the process is paused.
	dueAt time.Time
}

// newSource lets a stream use its own transport if streamTransport is nil.
func (f *Feed) newSource(config SourceConfig, pollTransport, streamTransport http.RoundTripper) (created *source, err error) {
	created = &source{config: config, history: pollHistory{minInterval: config.MinInterval.Duration}, table: quoteTable{quotes: map[string]*quote{}}}
	if config.Stream == "" {
		created.reschedule = wakeup.New()
		created.endpoint, err = newEndpoint(&config, pollTransport)
		return created, err
	}
	created.client, err = stream.New(stream.Config{
		Protocol: config.Stream, URL: config.URL, Transport: streamTransport, MaxMessageBytes: config.MaxResponseBytes,
		Logger: f.logger.With("source", config.Name),
	}, &created.table)
	return created, err
}

// describeSource requires f.mutex. The status lacks what only the source's table knows.
func (f *Feed) describeSource(current *source, now time.Time) (*sourceReader, SourceStatus) {
	reader := &sourceReader{
		table: &current.table, now: toInstant(now), wallTime: now, window: max(f.schedule.window, 2*current.history.minInterval),
		maxObservationAge: f.schedule.getMaxAge(&current.history), expiredState: StateExpired, isStream: current.client != nil,
	}
	if reader.isStream {
		reader.maxObservationAge = maxHeartbeatAge
	}
	status := SourceStatus{Name: current.config.Name, LatencyMs: current.history.latency.Milliseconds()}
	if current.failure != nil {
		reader.expiredState = StateFailed
		status.Error, status.RetryInMs = current.failure.message, max(0, current.history.retryAt.Sub(now).Milliseconds())
	}
	return reader, status
}

func (f *Feed) logTransition(current *source, previousFailure, failure *pollError) {
	switch {
	case failure != nil && previousFailure == nil:
		f.logger.Warn("price source failed", "source", current.config.Name, "reason", failure.reason, "error", failure.message, "retry_after", failure.retryAfter)
	case failure == nil && previousFailure != nil:
		f.logger.Info("price source recovered", "source", current.config.Name)
	}
}
