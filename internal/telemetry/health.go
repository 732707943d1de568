package telemetry

import (
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/unix"

	"github.com/pico-markets/oracle/internal/store"
)

var (
	diskFreeDescription    = prometheus.NewDesc("oracle_disk_free_bytes", "Space that is available in the data directory.", nil, nil)
	evidenceDescription    = prometheus.NewDesc("oracle_evidence_proofs", "Stored proofs of equivocation.", nil, nil)
	spareWeightDescription = prometheus.NewDesc("oracle_pair_spare_weight_min_ratio",
		"Share of the total weight that can stop reporting before a pair that the newest round prices has no price.", nil, nil)
)

// collectHealth emits the gauges that warn of a failure before it happens.
func collectHealth(rounds *store.Store, metrics chan<- prometheus.Metric) {
	metrics <- prometheus.MustNewConstMetric(evidenceDescription, prometheus.GaugeValue, float64(len(rounds.Evidence())))
	var filesystem unix.Statfs_t
	if unix.Statfs(rounds.Directory(), &filesystem) == nil {
		metrics <- prometheus.MustNewConstMetric(diskFreeDescription, prometheus.GaugeValue, float64(filesystem.Bavail)*float64(filesystem.Bsize))
	}
	if ratio, hasPrice := computeMinSpareRatio(rounds); hasPrice {
		metrics <- prometheus.MustNewConstMetric(spareWeightDescription, prometheus.GaugeValue, ratio)
	}
}

func computeMinSpareRatio(rounds *store.Store) (ratio float64, hasPrice bool) {
	latest := rounds.Latest()
	if latest == nil {
		return 0, false
	}
	committee, err := rounds.Committee(latest.Header.CommitteeHash)
	if err != nil {
		return 0, false
	}
	leastWeight := committee.TotalWeight()
	for _, result := range latest.Results {
		if result.IsPriced() {
			leastWeight, hasPrice = min(leastWeight, result.CountedWeight), true
		}
	}
	return float64(leastWeight-committee.QuorumWeight()) / float64(committee.TotalWeight()), hasPrice
}
