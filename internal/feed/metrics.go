package feed

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/feed/liveness"
	"github.com/pico-markets/oracle/internal/feed/stream"
)

var dropReasons = []State{
	liveness.StateUnparsable, liveness.StateNotPositive, liveness.StateOutOfRange, liveness.StateInvalidTimestamp, liveness.StateDuplicate,
	liveness.StateInvalidBook,
}

var pollResults = []string{"success", "timeout", "network", "http_status", "rate_limited", "vendor_error", "malformed", "too_large"}

// metrics are totals per source: a label per pair would disclose a part of the sealed report.
type metrics struct {
	polls                        *prometheus.CounterVec
	pollDuration                 *prometheus.HistogramVec
	droppedQuotes                *prometheus.CounterVec
	abstainedPairs, closedPairs  prometheus.Gauge
	uncertainPairs, reloadFailed prometheus.Gauge
	// quoteGauges is indexed by source, and then by state.
	quoteGauges [][liveness.StateCount]prometheus.Gauge
}

// newMetrics accepts a nil registry. Every counter starts at zero, so that increase() sees its first event.
func newMetrics(registry prometheus.Registerer, sources []*source, countFragilePairs func() float64) *metrics {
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
		abstainedPairs: newGauge("oracle_feed_abstained_pairs",
			"Pairs without an estimate in the last sample, except those outside their trading hours."),
		uncertainPairs: newGauge("oracle_feed_uncertain_pairs",
			"Pairs of the last sample with a bound over 50 bps from their estimate, or evidence over 4 minutes old."),
		closedPairs:  newGauge("oracle_feed_closed_pairs", "Pairs outside their trading hours in the last sample."),
		reloadFailed: newGauge("oracle_feed_policy_reload_failed", "1 if the last reload of the policy file failed, and otherwise 0."),
		quoteGauges:  make([][liveness.StateCount]prometheus.Gauge, len(sources)),
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "oracle_feed_fragile_pairs",
		Help: "Pairs of the last sample that the outage of one vendor would leave without an estimate.",
	}, countFragilePairs)
	quotes := factory.NewGaugeVec(prometheus.GaugeOpts{
		Name: "oracle_feed_quotes", Help: "Quotes of a source in the last sample, by state.",
	}, []string{"source", "state"})
	for index, current := range sources {
		name := current.config.Name
		for state := StateLive; state < liveness.StateCount; state++ {
			m.quoteGauges[index][state] = quotes.WithLabelValues(name, state.String())
		}
		if current.client != nil {
			registerStreamMetrics(factory, name, current.client)
			continue
		}
		for _, result := range pollResults {
			m.polls.WithLabelValues(name, result)
		}
		for _, reason := range dropReasons {
			m.droppedQuotes.WithLabelValues(name, reason.String())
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
	abstainedCount, closedCount, uncertainCount int
	// quoteCounts is indexed like metrics.quoteGauges.
	quoteCounts [][liveness.StateCount]int
}

func newSampleTotals(sourceCount int) *sampleTotals {
	return &sampleTotals{quoteCounts: make([][liveness.StateCount]int, sourceCount)}
}

func (t *sampleTotals) addPair(planned *pairPlan, report pairReport, terms []liveness.Term) {
	switch {
	case report.outcome == OutcomeClosed:
		t.closedCount++
	case report.estimate == chain.NoPrice:
		t.abstainedCount++
	case report.outcome != OutcomePriced:
		t.uncertainCount++
	}
	for index := range terms {
		t.quoteCounts[planned.inputs[index].sourceIndex][terms[index].State]++
	}
}

func (m *metrics) recordSample(totals *sampleTotals) {
	m.abstainedPairs.Set(float64(totals.abstainedCount))
	m.uncertainPairs.Set(float64(totals.uncertainCount))
	m.closedPairs.Set(float64(totals.closedCount))
	for sourceIndex := range totals.quoteCounts {
		for state := StateLive; state < liveness.StateCount; state++ {
			m.quoteGauges[sourceIndex][state].Set(float64(totals.quoteCounts[sourceIndex][state]))
		}
	}
}
