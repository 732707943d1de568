package node

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pico-markets/oracle/chain"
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
	publishedRounds                        prometheus.Counter
	skippedRounds, unknownRounds           prometheus.Counter
	ownRevealCounted                       prometheus.Gauge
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
			Name: "oracle_wal_sync_seconds", Help: "Duration of a synced write to the write-ahead log.",
			Buckets: prometheus.ExponentialBuckets(250e-6, 2, 14),
		}),
		freezes:     newCounters("oracle_freezes_total", "Frozen sets of entries, by reason.", "block", "reason"),
		failedViews: newCounters("oracle_failed_views_total", "Views that ended in a nullification.", "block"),
		drops:       newCounters("oracle_dropped_messages_total", "Peer messages that were dropped, by reason.", "reason"),
		ownRounds: newCounters("oracle_member_rounds_total",
			"Published rounds of this member, by what became of its report.", "result"),
		publishedRounds: factory.NewCounter(prometheus.CounterOpts{Name: "oracle_rounds_published_total",
			Help: "Rounds stored since the start."}),
		skippedRounds: factory.NewCounter(prometheus.CounterOpts{Name: "oracle_rounds_skipped_total",
			Help: "Round numbers that the stored rounds prove skipped."}),
		unknownRounds: factory.NewCounter(prometheus.CounterOpts{Name: "oracle_rounds_unknown_total",
			Help: "Round numbers between the base of a restart and that restart."}),
		ownRevealCounted: factory.NewGauge(prometheus.GaugeOpts{
			Name: "oracle_own_reveal_counted", Help: "0 if the newest round left out this member's reveal, otherwise 1.",
		}),
	}
	m.ownRevealCounted.Set(1)
	// A counter that appears with its first event shows no increase.
	m.drops.WithLabelValues(wire.DropMalformed)
	m.failedViews.WithLabelValues("seal")
	m.failedViews.WithLabelValues("price")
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
		if wire.IsSealHeight(event.Height) || event.Kind == replica.EventTickQuorum {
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
		firstSkippedRound := max(header.PreviousRound+1, header.Incarnation)
		m.unknownRounds.Add(float64(firstSkippedRound - header.PreviousRound - 1))
		m.skippedRounds.Add(float64(header.Round - firstSkippedRound))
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
	// A batch is history from catch-up.
	if len(rounds) == 1 {
		m.observePhase("price", "published", rounds[0].Header.Round, now)
	}
}
