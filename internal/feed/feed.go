// Package feed polls a validator's price sources in the background and samples them from memory.
// All ages are measured on the monotonic clock. No quote value enters a log, an error or a metric.
package feed

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// Options holds a feed's dependencies. Only Period is required.
type Options struct {
	// Period is the network's interval between rounds.
	Period   time.Duration
	Logger   *slog.Logger
	Registry prometheus.Registerer
	// Transport replaces the network, for simulations.
	Transport http.RoundTripper
}

// Feed is safe for concurrent use.
type Feed struct {
	settings *settings
	sources  []*source
	logger   *slog.Logger
	metrics  *metrics
	// ownTransport is nil if Options.Transport was set.
	ownTransport *http.Transport

	// mutex is never held during I/O or parsing.
	mutex    sync.Mutex
	schedule schedule
	// plans has one element for each of pairs.
	pairs []string
	plans []pairPlan
	// resumedAt is the start of Run or the end of the last pause of the process.
	resumedAt time.Time
}

// New validates config and reads its API keys. Nothing is polled before Run.
func New(config Config, options Options) (*Feed, error) {
	if options.Period <= 0 {
		return nil, fmt.Errorf("feed period is %s, expected a positive duration", options.Period)
	}
	compiled, err := config.compile()
	if err != nil {
		return nil, err
	}
	f := &Feed{
		settings: compiled,
		logger:   cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		schedule: schedule{period: options.Period, maxUnchanged: cmp.Or(config.MaxUnchanged.Duration, options.Period*4/5)},
	}
	if options.Transport == nil {
		f.ownTransport = newTransport()
		options.Transport = f.ownTransport
	}
	for index, settings := range compiled.sources {
		if settings.MinInterval.Duration > f.schedule.maxUnchanged {
			return nil, fmt.Errorf("feed.sources[%d]: min_interval is %s, so no quote can be seen to change within feed.max_unchanged (%s)",
				index, settings.MinInterval.Duration, f.schedule.maxUnchanged)
		}
		sourceEndpoint, err := newEndpoint(&settings.SourceConfig, options.Transport)
		if err != nil {
			return nil, fmt.Errorf("feed.sources[%d]: %w", index, err)
		}
		f.sources = append(f.sources, &source{
			sourceSettings: settings,
			endpoint:       sourceEndpoint,
			reschedule:     make(chan struct{}, 1),
			history:        pollHistory{minInterval: settings.MinInterval.Duration},
			table:          quoteTable{hasTimestamps: settings.hasTimestamps(), maxUnchanged: f.schedule.maxUnchanged, quotes: map[string]*quote{}},
		})
	}
	f.metrics = newMetrics(options.Registry, compiled.sources)
	return f, nil
}

// Run polls the sources until ctx ends. It may be called once.
func (f *Feed) Run(ctx context.Context) {
	f.mutex.Lock()
	f.resumedAt = time.Now()
	f.mutex.Unlock()
	var pollers sync.WaitGroup
	for _, polled := range f.sources {
		pollers.Go(func() { f.runSource(ctx, polled) })
	}
	<-ctx.Done()
	pollers.Wait()
	if f.ownTransport != nil {
		f.ownTransport.CloseIdleConnections()
	}
}

// ExpectSample announces the time of the next Sample call, and replaces any earlier estimate.
func (f *Feed) ExpectSample(at time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.schedule.recordEstimate(at, time.Now())
	f.rescheduleSources()
}

// rescheduleSources wakes only the pollers whose timer is now too late. The others plan again when it fires.
func (f *Feed) rescheduleSources() {
	now := time.Now()
	for _, polled := range f.sources {
		if f.schedule.findNextPoll(&polled.history, now).Before(polled.dueAt) {
			select {
			case polled.reschedule <- struct{}{}:
			default:
			}
		}
	}
}
