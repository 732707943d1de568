package node

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/p2p"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/store"
)

// metrics describe timing and participation, and never the content of a report.
type metrics struct {
	genesis *chain.Genesis
	store   *store.Store
	key     chain.MemberKey

	phases                                 *prometheus.HistogramVec
	freezes, failedViews, drops, ownRounds *prometheus.CounterVec
	publishedRounds, skippedRounds         prometheus.Counter
	ownRevealCounted, unpricedPairs        prometheus.Gauge
	logSyncs                               prometheus.Histogram
}

func newMetrics(registry prometheus.Registerer, genesis *chain.Genesis, rounds *store.Store, key chain.MemberKey) *metrics {
	factory := promauto.With(registry)
	newCounters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels)
	}
	m := &metrics{
		genesis: genesis, store: rounds, key: key,
		phases: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "oracle_round_phase_seconds", Help: "Time from a round's scheduled sample time to a protocol step, on the local clock.",
			Buckets: []float64{0, .01, .025, .05, .1, .15, .2, .25, .3, .35, .4, .45, .5, .55, .6, .65, .75, 1, 1.5, 2, 5, 15, 30},
		}, []string{"block", "step"}),
		logSyncs: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "oracle_wal_sync_seconds", Help: "Duration of a synced write to the write-ahead log.", Buckets: prometheus.ExponentialBuckets(250e-6, 2, 14),
		}),
		freezes:         newCounters("oracle_freezes_total", "Frozen sets of entries, by reason.", "block", "reason"),
		failedViews:     newCounters("oracle_failed_views_total", "Views that ended in a nullification.", "block"),
		drops:           newCounters("oracle_dropped_messages_total", "Peer messages that were dropped, by reason.", "reason"),
		ownRounds:       newCounters("oracle_member_rounds_total", "Published rounds of this member, by what became of its report.", "result"),
		publishedRounds: factory.NewCounter(prometheus.CounterOpts{Name: "oracle_rounds_published_total", Help: "Rounds stored since the start."}),
		skippedRounds:   factory.NewCounter(prometheus.CounterOpts{Name: "oracle_rounds_skipped_total", Help: "Round numbers that the stored rounds skip."}),
		unpricedPairs:   factory.NewGauge(prometheus.GaugeOpts{Name: "oracle_no_price_pairs", Help: "Pairs without a price in the newest round."}),
		ownRevealCounted: factory.NewGauge(prometheus.GaugeOpts{
			Name: "oracle_own_reveal_counted", Help: "0 if the newest round left out this member's reveal, otherwise 1.",
		}),
	}
	m.ownRevealCounted.Set(1)
	for _, result := range []string{resultCounted, resultUnsealed, resultUnrevealed} {
		m.ownRounds.WithLabelValues(result)
	}
	return m
}

// The values of the result label.
const (
	resultCounted    = "counted"
	resultUnsealed   = "commit_missed"
	resultUnrevealed = "reveal_missed"
)

func (m *metrics) countDrop(reason string) { m.drops.WithLabelValues(reason).Inc() }

func (m *metrics) observeLogSync(startedAt time.Time) {
	m.logSyncs.Observe(time.Since(startedAt).Seconds())
}

func (m *metrics) observePhase(block, step string, round uint64, now time.Time) {
	m.phases.WithLabelValues(block, step).Observe(now.Sub(time.UnixMilli(m.genesis.SampleTimeMs(round))).Seconds())
}

func (m *metrics) observeEvents(events []replica.Event, now time.Time) {
	for _, event := range events {
		block := "price"
		if wire.IsSealHeight(event.Height) || event.Kind == replica.EventPulse {
			block = "seal"
		}
		switch event.Kind {
		case replica.EventDrop:
			m.countDrop(event.Detail)
			continue
		case replica.EventFreeze:
			m.freezes.WithLabelValues(block, event.Detail).Inc()
		case replica.EventNullification:
			m.failedViews.WithLabelValues(block).Inc()
		}
		m.observePhase(block, string(event.Kind), event.Round, now)
	}
}

func (m *metrics) observeRounds(rounds []*chain.Round, now time.Time) {
	for _, round := range rounds {
		header := &round.Header
		m.publishedRounds.Inc()
		m.skippedRounds.Add(float64(header.Round - header.PreviousRound - 1))
		m.ownRevealCounted.Set(1)
		committee, err := m.store.Committee(header.CommitteeHash)
		if err != nil || committee.FindMember(m.key) < 0 {
			continue
		}
		result := resultCounted
		if index := committee.FindMember(m.key); !header.Counted.Has(index) {
			m.ownRevealCounted.Set(0)
			if result = resultUnsealed; header.Sealed.Has(index) {
				result = resultUnrevealed
			}
		}
		m.ownRounds.WithLabelValues(result).Inc()
	}
	newest, unpricedCount := rounds[len(rounds)-1], 0
	for _, result := range newest.Results {
		if !result.IsPriced() {
			unpricedCount++
		}
	}
	m.unpricedPairs.Set(float64(unpricedCount))
	// A batch is history from catch-up.
	if len(rounds) == 1 {
		m.observePhase("price", "published", newest.Header.Round, now)
	}
}

// stateCollector reads the replica's status and the network's counters at each scrape.
type stateCollector struct {
	status  *statusTracker
	network *p2p.Network
}

// Describe implements prometheus.Collector for an unchecked collector.
func (c *stateCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c *stateCollector) Collect(samples chan<- prometheus.Metric) {
	emit := func(valueType prometheus.ValueType, name, help string, value float64, labels prometheus.Labels) {
		samples <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, labels), valueType, value)
	}
	emitGauge := func(name, help string, value float64) { emit(prometheus.GaugeValue, name, help, value, nil) }
	status, stats := c.status.get(), c.network.GetStats()
	totalWeight := status.Committee.TotalWeight()
	for _, state := range []replica.State{replica.StateSyncing, replica.StateActive, replica.StateObserver, replica.StateRetired} {
		var value float64
		if state == status.State {
			value = 1
		}
		emit(prometheus.GaugeValue, "oracle_state", "1 for the node's current state.", value, prometheus.Labels{"state": string(state)})
	}
	emitGauge("oracle_height", "The height in progress.", float64(status.Height))
	emitGauge("oracle_view", "The view in progress.", float64(status.View))
	emitGauge("oracle_connected_weight", "Weight of the connected members, this one included.", float64(status.ConnectedWeight))
	emitGauge("oracle_total_weight", "Weight of the committee.", float64(totalWeight))
	emitGauge("oracle_quorum_margin_ratio", "Share of the total weight that can disconnect before the quorum is lost; negative without a quorum.",
		(float64(status.ConnectedWeight)-float64(status.Committee.QuorumWeight()))/float64(totalWeight))
	emitGauge("oracle_clock_offset_seconds", "The local wall clock minus the weighted median of the members' clocks.", status.ClockOffset.Seconds())
	emitGauge("oracle_quorum_round_trip_seconds", "The unit of all timeouts: the round trip within which a quorum answers.", status.RoundTrip.Seconds())
	emitGauge("oracle_p2p_mesh_peers", "Peers that this node keeps dialing.", float64(stats.MeshSize))
	emitGauge("oracle_p2p_connected_members", "Connected peers of the mesh.", float64(stats.ConnectedMembers))
	emitGauge("oracle_p2p_connected_outsiders", "Connected peers outside the mesh.", float64(stats.ConnectedOutsiders))
	emit(prometheus.CounterValue, "oracle_p2p_sent_messages_total", "Messages sent to peers.", float64(stats.SentMessages), nil)
	emit(prometheus.CounterValue, "oracle_p2p_received_messages_total", "Messages received from peers.", float64(stats.ReceivedMessages), nil)
	emit(prometheus.CounterValue, "oracle_p2p_sent_bytes_total", "Bytes sent to peers, without TLS and TCP overhead.", float64(stats.SentBytes), nil)
	emit(prometheus.CounterValue, "oracle_p2p_received_bytes_total", "Bytes received from peers, without TLS and TCP overhead.", float64(stats.ReceivedBytes), nil)
	for reason, count := range stats.Failures {
		emit(prometheus.CounterValue, "oracle_p2p_connection_failures_total", "Peer connections refused or closed, by reason.", float64(count), prometheus.Labels{"reason": reason})
	}
}
