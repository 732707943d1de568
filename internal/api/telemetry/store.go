package telemetry

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/unix"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/store"
)

func describeGauge(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc(name, help, labels, nil)
}

var (
	damagedRunsGauge = describeGauge("oracle_damaged_history_runs", "Runs of stored rounds that await repair.")
	diskFreeGauge    = describeGauge("oracle_disk_free_bytes", "Space that is available in the data directory.")
	evidenceGauge    = describeGauge("oracle_evidence_proofs", "Stored proofs of equivocation.")
	forksGauge       = describeGauge("oracle_forks", "Unresolved pairs of contradicting certificates. Any value above 0 is a fork.")
	latestRoundGauge = describeGauge("oracle_latest_round", "The newest stored round.")
	incarnationGauge = describeGauge("oracle_incarnation", "The round of the last restart before the newest stored round, or 0.")
	lastOrphanGauge  = describeGauge("oracle_last_orphan_round", "The highest certified round that a restart has dropped, or 0.")
	roundAgeGauge    = describeGauge("oracle_latest_round_age_seconds", "Time since the timestamp of the newest round.")

	unpricedCountGauge = describeGauge("oracle_no_price_pairs", "Pairs without a price in the newest round.")
	unpricedPairGauge  = describeGauge("oracle_pair_no_price", "1 for each pair without a price in the newest round.", "pair", "reason")
	unboundedPairGauge = describeGauge("oracle_pair_unbounded",
		"1 for each pair that has neither a price nor both bounds in the newest round, unless its market is closed.", "pair")
	spareWeightGauge = describeGauge("oracle_pair_spare_weight_min_ratio",
		"Share of the total weight that can stop reporting before a pair that the newest round prices has no price.")
)

type gaugeSink chan<- prometheus.Metric

func (s gaugeSink) emitGauge(description *prometheus.Desc, value float64, labels ...string) {
	s <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labels...)
}

// NewStoreCollector returns the gauges of a store. The age is absent while there is no round.
func NewStoreCollector(rounds *store.Store, now func() time.Time) prometheus.Collector {
	return prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		sink := gaugeSink(metrics)
		sink.emitGauge(damagedRunsGauge, float64(len(rounds.DamagedHeights())))
		sink.emitGauge(evidenceGauge, float64(len(rounds.Evidence())))
		sink.emitGauge(incarnationGauge, float64(rounds.LatestHeader().Incarnation))
		sink.emitGauge(lastOrphanGauge, float64(rounds.GetLastOrphanRound()))
		sink.emitGauge(forksGauge, float64(len(rounds.Forks())))
		sink.emitGauge(latestRoundGauge, float64(rounds.LatestHeader().Round))

		var filesystem unix.Statfs_t
		if unix.Statfs(rounds.Directory(), &filesystem) == nil {
			sink.emitGauge(diskFreeGauge, float64(filesystem.Bavail)*float64(filesystem.Bsize))
		}

		latest := rounds.Latest()
		if latest == nil {
			sink.emitGauge(unpricedCountGauge, 0)
			return
		}
		sink.emitGauge(roundAgeGauge, now().Sub(time.UnixMilli(latest.Header.TimestampMs)).Seconds())
		if committee, err := rounds.Committee(latest.Header.CommitteeHash); err == nil {
			sink.emitPairGauges(committee, latest.Results)
		}
	})
}

func (s gaugeSink) emitPairGauges(committee *chain.Committee, results []chain.Result) {
	unpricedCount := 0
	leastWeight := committee.TotalWeight()
	for index, result := range results {
		if result.IsPriced() {
			leastWeight = min(leastWeight, result.CountedWeight)
			continue
		}
		unpricedCount++
		s.emitGauge(unpricedPairGauge, 1, committee.Pairs[index], result.Reason.String())
		if !result.HasBounds() && result.Reason != chain.MarketClosed {
			s.emitGauge(unboundedPairGauge, 1, committee.Pairs[index])
		}
	}

	s.emitGauge(unpricedCountGauge, float64(unpricedCount))
	if unpricedCount < len(results) {
		s.emitGauge(spareWeightGauge, float64(leastWeight-committee.QuorumWeight())/float64(committee.TotalWeight()))
	}
}

// NewOpenPairsCollector returns the gauge of the unpriced pairs that countOpenPairs takes as open.
func NewOpenPairsCollector(rounds *store.Store, countOpenPairs func(pairs []string) int) prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "oracle_no_price_open_pairs", Help: "Pairs without a price in the newest round, except those outside their trading hours.",
	}, func() float64 { return float64(countOpenPairs(listUnpricedPairs(rounds))) })
}

func listUnpricedPairs(rounds *store.Store) (pairs []string) {
	latest := rounds.Latest()
	if latest == nil {
		return nil
	}
	committee, err := rounds.Committee(latest.Header.CommitteeHash)
	if err != nil {
		return nil
	}
	for index, result := range latest.Results {
		if !result.IsPriced() {
			pairs = append(pairs, committee.Pairs[index])
		}
	}
	return pairs
}
