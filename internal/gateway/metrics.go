package gateway

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pico-markets/oracle/internal/api/telemetry"
	"github.com/pico-markets/oracle/internal/store"
)

type metrics struct {
	rounds, upstreamErrors *prometheus.CounterVec
	transcripts            prometheus.Counter
}

func newMetrics(registry prometheus.Registerer, rounds *store.Store, now func() time.Time) *metrics {
	registry.MustRegister(telemetry.NewStoreCollector(rounds, now))
	factory := promauto.With(registry)
	countForks := func() float64 { return float64(len(rounds.Forks())) }
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "oracle_gateway_conflicts_total",
		Help: "Certified rounds that contradict the stored chain. Any value above 0 is a fork."}, countForks)
	return &metrics{
		rounds: factory.NewCounterVec(prometheus.CounterOpts{Name: "oracle_gateway_rounds_total",
			Help: "Rounds stored, by the upstream that delivered them first."}, []string{"upstream"}),
		upstreamErrors: factory.NewCounterVec(prometheus.CounterOpts{Name: "oracle_gateway_upstream_errors_total",
			Help: "Failed requests to upstreams. The reason is unverifiable, unavailable or pruned."}, []string{"upstream", "reason"}),
		transcripts: factory.NewCounter(prometheus.CounterOpts{Name: "oracle_gateway_transcripts_total",
			Help: "Transcripts fetched and stored."}),
	}
}
