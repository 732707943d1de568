// Package telemetry is the metrics listener of validators and gateways.
package telemetry

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/common/expfmt"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/pico-markets/oracle/internal/api/httpserver"
)

// The limits keep pollers from delaying the votes of a validator with one core.
const (
	maxConnections    = 256
	requestsPerSecond = 200
	dutyPercent       = 5

	// Profiles stop the world or walk the heap, so they are refused beyond their own rate.
	profileInterval       = 2 * time.Second
	profileBurst          = 8
	maxConcurrentProfiles = 4
)

// GetMaxConnections returns the connection limit of Serve under an open-file limit.
func GetMaxConnections(fileLimit int) int { return min(maxConnections, 1+fileLimit/8) }

// NewRegistry returns a registry with the metrics of the Go runtime and the process.
func NewRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return registry
}

// NewHandler serves the text format. Unlike promhttp, it gathers on a worker, and concurrent
// requests share one gathering and its body.
func NewHandler(registry prometheus.Gatherer, workers *httpserver.Workers) http.Handler {
	var gathering singleflight.Group
	gather := func() (any, error) {
		var body bytes.Buffer
		// No single request's context may cancel the shared work.
		err := workers.RunStep(context.Background(), func() error {
			families, err := registry.Gather()
			for _, family := range families {
				if _, err := expfmt.MetricFamilyToText(&body, family); err != nil {
					return err
				}
			}
			return err
		})
		return body.Bytes(), err
	}
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		result, err, _ := gathering.Do("", gather)
		if err != nil {
			http.Error(w, "gather metrics: "+err.Error(), http.StatusInternalServerError)
			return
		}
		body := result.([]byte)
		w.Header().Set("Content-Type", string(expfmt.NewFormat(expfmt.TypeTextPlain)))
		w.Header().Set("Content-Length", strconv.Itoa(len(body)))
		_, _ = w.Write(body)
	})
}

// Serve serves Prometheus metrics and profiles until ctx ends. Profiles hold stacks and sizes, and no data.
func Serve(ctx context.Context, listener net.Listener, registry *prometheus.Registry) error {
	workers := httpserver.NewWorkers(1, dutyPercent)
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", NewHandler(registry, workers))
	mux.Handle("GET /debug/pprof/", newProfileHandler())
	return httpserver.Serve(ctx, listener, httpserver.Options{
		Handler: mux, MaxConnections: GetMaxConnections(httpserver.GetOpenFileLimit()),
		RequestsPerSecond: requestsPerSecond, Workers: workers,
		RefusalBody: []byte(`{"error":{"code":"overloaded","message":"the metrics listener is at its limit of connections"}}`),
		Logger:      slog.Default(),
	})
}

func newProfileHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	limiter, running := rate.NewLimiter(rate.Every(profileInterval), profileBurst), semaphore.NewWeighted(maxConcurrentProfiles)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !limiter.Allow() || !running.TryAcquire(1) {
			w.Header().Set("Retry-After", "2")
			http.Error(w, "too many profile requests", http.StatusServiceUnavailable)
			return
		}
		defer running.Release(1)
		mux.ServeHTTP(w, r)
	})
}
