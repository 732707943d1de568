package api

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pico-markets/oracle/internal/api/httpserver"
)

// unmatchedRoute labels the requests that reach no route, which keeps the label set bounded.
const unmatchedRoute = "unmatched"

type metrics struct {
	requests           *prometheus.CounterVec
	connections        prometheus.Gauge
	refusedConnections prometheus.Counter
	abortedConnections prometheus.Counter
	subscribers        prometheus.Gauge
	droppedSubscribers prometheus.Counter
}

func newMetrics(registry, public *prometheus.Registry) *metrics {
	newCounter := func(name, help string) prometheus.Counter {
		return prometheus.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	requestOptions := prometheus.CounterOpts{Name: "oracle_api_requests_total", Help: "Finished requests, by route and error code or ok."}
	m := &metrics{
		requests:    prometheus.NewCounterVec(requestOptions, []string{"route", "code"}),
		connections: prometheus.NewGauge(prometheus.GaugeOpts{Name: "oracle_api_connections", Help: "Open API connections."}),
		subscribers: prometheus.NewGauge(prometheus.GaugeOpts{Name: "oracle_api_subscribers", Help: "Open streams."}),

		refusedConnections: newCounter("oracle_api_refused_connections_total", "Connections refused at the limit."),
		abortedConnections: newCounter("oracle_api_aborted_connections_total",
			"Connections reset because the client did not read, or to admit another address."),
		droppedSubscribers: newCounter("oracle_api_dropped_subscribers_total", "Streams closed because the subscriber did not read."),
	}
	for _, collector := range []prometheus.Collector{
		m.requests, m.connections, m.refusedConnections, m.abortedConnections, m.subscribers, m.droppedSubscribers,
	} {
		registry.MustRegister(collector)
		if public != registry {
			public.MustRegister(collector)
		}
	}
	return m
}

func (m *metrics) recordConnectionEvent(event httpserver.Event) {
	switch event {
	case httpserver.ConnectionOpened:
		m.connections.Inc()
	case httpserver.ConnectionClosed:
		m.connections.Dec()
	case httpserver.ConnectionRefused:
		m.refusedConnections.Inc()
	case httpserver.ConnectionAborted:
		m.abortedConnections.Inc()
	}
}

func (s *Server) serveMetrics(w http.ResponseWriter, r *request) error {
	w.Header()["Cache-Control"] = cacheNever
	s.publicMetrics.ServeHTTP(w, r.Request)
	return nil
}
