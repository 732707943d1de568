package api

import (
	"bytes"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/common/expfmt"
)

// unmatchedRoute labels the requests that reach no route, which keeps the label set bounded.
const unmatchedRoute = "unmatched"

type metrics struct {
	requests           *prometheus.CounterVec
	connections        prometheus.Gauge
	refusedConnections prometheus.Counter
	subscribers        prometheus.Gauge
	droppedSubscribers prometheus.Counter
}

func newMetrics(registry prometheus.Registerer) *metrics {
	factory := promauto.With(registry)
	return &metrics{
		requests:           factory.NewCounterVec(prometheus.CounterOpts{Name: "oracle_api_requests_total", Help: "Finished requests, by route and by error code or ok."}, []string{"route", "code"}),
		connections:        factory.NewGauge(prometheus.GaugeOpts{Name: "oracle_api_connections", Help: "Open API connections."}),
		refusedConnections: factory.NewCounter(prometheus.CounterOpts{Name: "oracle_api_refused_connections_total", Help: "Connections refused at the limit."}),
		subscribers:        factory.NewGauge(prometheus.GaugeOpts{Name: "oracle_api_subscribers", Help: "Open streams."}),
		droppedSubscribers: factory.NewCounter(prometheus.CounterOpts{Name: "oracle_api_dropped_subscribers_total", Help: "Streams closed because the subscriber did not read."}),
	}
}

// serveMetrics gathers on a worker, unlike promhttp, because this listener may be public.
func (s *Server) serveMetrics(w http.ResponseWriter, r *request) error {
	var body bytes.Buffer
	err := s.workers.runStep(r.Context(), func() error {
		families, err := s.options.Registry.Gather()
		for _, family := range families {
			if _, err := expfmt.MetricFamilyToText(&body, family); err != nil {
				return err
			}
		}
		return err
	})
	if err == nil {
		writeBody(w, []string{string(expfmt.NewFormat(expfmt.TypeTextPlain))}, cacheNever, body.Bytes())
	}
	return err
}
