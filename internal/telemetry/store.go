package telemetry

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pico-markets/oracle/internal/store"
)

var (
	damagedRunsDescription = prometheus.NewDesc("oracle_damaged_history_runs", "Runs of stored rounds that await repair.", nil, nil)
	forksDescription       = prometheus.NewDesc("oracle_forks", "Unresolved pairs of contradicting certificates. Any value above 0 is a fork.", nil, nil)
	latestRoundDescription = prometheus.NewDesc("oracle_latest_round", "The newest stored round.", nil, nil)
	roundAgeDescription    = prometheus.NewDesc("oracle_latest_round_age_seconds", "Time since the timestamp of the newest round.", nil, nil)
)

// NewStoreCollector returns the gauges of a store. The age is absent while there is no round.
func NewStoreCollector(rounds *store.Store, now func() time.Time) prometheus.Collector {
	return prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		header := rounds.LatestHeader()
		metrics <- prometheus.MustNewConstMetric(damagedRunsDescription, prometheus.GaugeValue, float64(len(rounds.DamagedHeights())))
		metrics <- prometheus.MustNewConstMetric(latestRoundDescription, prometheus.GaugeValue, float64(header.Round))
		metrics <- prometheus.MustNewConstMetric(forksDescription, prometheus.GaugeValue, float64(len(rounds.Forks())))
		collectHealth(rounds, metrics)
		if header.Round > 0 {
			metrics <- prometheus.MustNewConstMetric(roundAgeDescription, prometheus.GaugeValue, now().Sub(time.UnixMilli(header.TimestampMs)).Seconds())
		}
	})
}
