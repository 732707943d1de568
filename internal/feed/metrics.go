package feed

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pico-markets/oracle/chain"
)

var allStates = [...]State{
	StateLive, StateFailed, StateExpired, StateUnlisted, StateUnchanged, StateStaleTimestamp, StateNoConversion,
	StateUnparsable, StateNotPositive, StateOutOfRange, StateInvalidTimestamp, StateDuplicate,
}

// stateCounts is indexed like allStates.
type stateCounts [len(allStates)]int

func (c *stateCounts) add(state State) { c[slices.Index(allStates[:], state)]++ }

// metrics are totals per source: a label per pair would disclose a part of the sealed report.
type metrics struct {
	polls          *prometheus.CounterVec
	pollDuration   *prometheus.HistogramVec
	droppedQuotes  *prometheus.CounterVec
	abstainedPairs prometheus.Gauge
	// quoteGauges is indexed by source, and then like allStates.
	quoteGauges [][len(allStates)]prometheus.Gauge
}

// newMetrics accepts a nil registry.
func newMetrics(registry prometheus.Registerer, sources []sourceSettings) *metrics {
	factory := promauto.With(registry)
	m := &metrics{
		polls: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "oracle_feed_polls_total", Help: "Requests to a price source, by result.",
		}, []string{"source", "result"}),
		pollDuration: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "oracle_feed_poll_duration_seconds", Help: "Time to fetch and parse a source's response.",
			Buckets: prometheus.ExponentialBuckets(0.005, 4, 6),
		}, []string{"source"}),
		droppedQuotes: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "oracle_feed_dropped_quotes_total", Help: "Invalid quotes of the symbols in use, by reason.",
		}, []string{"source", "reason"}),
		abstainedPairs: factory.NewGauge(prometheus.GaugeOpts{
			Name: "oracle_feed_abstained_pairs", Help: "Pairs without a price in the last sample.",
		}),
		quoteGauges: make([][len(allStates)]prometheus.Gauge, len(sources)),
	}
	quotes := factory.NewGaugeVec(prometheus.GaugeOpts{
		Name: "oracle_feed_quotes", Help: "Quotes of a source in the last sample, by state.",
	}, []string{"source", "state"})
	for sourceIndex, source := range sources {
		for stateIndex, state := range allStates {
			m.quoteGauges[sourceIndex][stateIndex] = quotes.WithLabelValues(source.Name, string(state))
		}
		for _, reason := range dropReasons {
			m.droppedQuotes.WithLabelValues(source.Name, string(reason))
		}
	}
	return m
}

func (m *metrics) recordPoll(sourceName string, duration time.Duration, failure *pollError) {
	result := "success"
	if failure != nil {
		result = failure.reason
	}
	m.polls.WithLabelValues(sourceName, result).Inc()
	m.pollDuration.WithLabelValues(sourceName).Observe(duration.Seconds())
}

func (m *metrics) recordSample(prices []chain.Price, counts []stateCounts) {
	abstainedCount := 0
	for _, price := range prices {
		if price == chain.NoPrice {
			abstainedCount++
		}
	}
	m.abstainedPairs.Set(float64(abstainedCount))
	for sourceIndex := range counts {
		for stateIndex, count := range counts[sourceIndex] {
			m.quoteGauges[sourceIndex][stateIndex].Set(float64(count))
		}
	}
}
