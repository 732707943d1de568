package feed

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pico-markets/oracle/internal/feed/stream"
)

var pollResults = []string{"success", "timeout", "network", "http_status", "rate_limited", "vendor_error", "malformed", "too_large"}

// metrics are totals per source: a label per pair would disclose a part of the sealed report.
type metrics struct {
	polls                                     *prometheus.CounterVec
	pollDuration                              *prometheus.HistogramVec
	droppedQuotes                             *prometheus.CounterVec
	abstainedPairs, closedPairs, fragilePairs prometheus.Gauge
	reloadFailed                              prometheus.Gauge
	// quoteGauges is indexed by source, and then like allStates.
	quoteGauges [][]prometheus.Gauge
}

// newMetrics accepts a nil registry. Every counter starts at zero, so that increase() sees its first event.
func newMetrics(registry prometheus.Registerer, sources []*source) *metrics {
	factory := promauto.With(registry)
	newGauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
	}
	m := &metrics{
		polls: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "oracle_feed_polls_total", Help: "Requests to a price source, by result.",
		}, []string{"source", "result"}),
		pollDuration: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "oracle_feed_poll_duration_seconds", Help: "Time to fetch and parse a source's response.",
			Buckets: prometheus.ExponentialBuckets(0.005, 4, 6),
		}, []string{"source"}),
		droppedQuotes: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "oracle_feed_dropped_quotes_total", Help: "Invalid quotes of the polled symbols in use, by reason.",
		}, []string{"source", "reason"}),
		abstainedPairs: newGauge("oracle_feed_abstained_pairs", "Pairs without a price in the last sample, except those outside their trading hours."),
		closedPairs:    newGauge("oracle_feed_closed_pairs", "Pairs outside their trading hours in the last sample."),
		fragilePairs:   newGauge("oracle_feed_fragile_pairs", "Pairs that exactly min_sources vendors priced in the last sample."),
		reloadFailed:   newGauge("oracle_feed_policy_reload_failed", "1 if the last reload of the policy file failed, and otherwise 0."),
		quoteGauges:    make([][]prometheus.Gauge, len(sources)),
	}
	quotes := factory.NewGaugeVec(prometheus.GaugeOpts{
		Name: "oracle_feed_quotes", Help: "Quotes of a source in the last sample, by state.",
	}, []string{"source", "state"})
	for index, current := range sources {
		name := current.config.Name
		for _, state := range allStates {
			m.quoteGauges[index] = append(m.quoteGauges[index], quotes.WithLabelValues(name, string(state)))
		}
		if current.client != nil {
			registerStreamMetrics(factory, name, current.client)
			continue
		}
		for _, result := range pollResults {
			m.polls.WithLabelValues(name, result)
		}
		for _, reason := range dropReasons {
			m.droppedQuotes.WithLabelValues(name, string(reason))
		}
	}
	return m
}

func registerStreamMetrics(factory promauto.Factory, sourceName string, client *stream.Client) {
	labels := prometheus.Labels{"source": sourceName}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "oracle_feed_stream_connected", Help: "1 if every connection of a stream is open, and otherwise 0.", ConstLabels: labels,
	}, func() float64 {
		if client.Status().IsConnected {
			return 1
		}
		return 0
	})
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "oracle_feed_stream_messages_total", Help: "Messages received from a stream.", ConstLabels: labels,
	}, func() float64 { return float64(client.Status().MessageCount) })
	for _, reason := range stream.DropReasons {
		factory.NewCounterFunc(prometheus.CounterOpts{
			Name: "oracle_feed_stream_dropped_total", Help: "Dropped messages, subscriptions and connections of a stream, by reason.",
			ConstLabels: prometheus.Labels{"source": sourceName, "reason": string(reason)},
		}, func() float64 { return float64(client.Status().DropCounts[reason]) })
	}
}

func (m *metrics) recordPoll(sourceName string, duration time.Duration, failure *pollError) {
	result := "success"
	if failure != nil {
		result = failure.reason
	}
	m.polls.WithLabelValues(sourceName, result).Inc()
	m.pollDuration.WithLabelValues(sourceName).Observe(duration.Seconds())
}

// sampleTotals accumulates the gauges of one sample.
type sampleTotals struct {
	abstainedCount, closedCount, fragileCount int
	// quoteCounts is indexed like metrics.quoteGauges.
	quoteCounts [][]int
}

func newSampleTotals(sourceCount int) *sampleTotals {
	totals := &sampleTotals{quoteCounts: make([][]int, sourceCount)}
	for index := range totals.quoteCounts {
		totals.quoteCounts[index] = make([]int, len(allStates))
	}
	return totals
}

func (t *sampleTotals) addPair(planned *pairPlan, result decision, votes []vote) {
	switch {
	case result.outcome == OutcomeClosed:
		t.closedCount++
	case result.outcome != OutcomePriced:
		t.abstainedCount++
	case result.supportCount == planned.minSources:
		t.fragileCount++
	}
	for index := range votes {
		t.quoteCounts[planned.inputs[index].sourceIndex][slices.Index(allStates, votes[index].state)]++
	}
}

func (m *metrics) recordSample(totals *sampleTotals) {
	m.abstainedPairs.Set(float64(totals.abstainedCount))
	m.closedPairs.Set(float64(totals.closedCount))
	m.fragilePairs.Set(float64(totals.fragileCount))
	for sourceIndex, counts := range totals.quoteCounts {
		for stateIndex, count := range counts {
			m.quoteGauges[sourceIndex][stateIndex].Set(float64(count))
		}
	}
}
