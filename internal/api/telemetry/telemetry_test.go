package telemetry

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/api/httpserver"
)

func sendRequest(handler http.Handler, path string) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, path, nil))
	return recorder
}

func TestPollersShareGatheringsWithinTheDutyCycle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const gatherTime, requestCount = 5 * time.Millisecond, 10
		registry, gatherCount := prometheus.NewRegistry(), 0
		promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{Name: "example"}, func() float64 {
			gatherCount++
			time.Sleep(gatherTime)
			return 7
		})
		handler, start := NewHandler(registry, httpserver.NewWorkers(1, dutyPercent)), time.Now()
		var pollers sync.WaitGroup
		for range 190 {
			pollers.Go(func() {
				for range requestCount {
					assert.Contains(t, sendRequest(handler, "/metrics").Body.String(), "\nexample 7\n")
				}
			})
		}
		pollers.Wait()
		require.Equal(t, requestCount, gatherCount)
		require.InEpsilon(t, (requestCount-1)*gatherTime*100/dutyPercent, time.Since(start), 0.05)
	})
}

func TestProfilesAreRefusedBeyondTheirRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := newProfileHandler()
		for range profileBurst {
			require.Equal(t, http.StatusOK, sendRequest(handler, "/debug/pprof/").Code)
		}
		require.Equal(t, http.StatusServiceUnavailable, sendRequest(handler, "/debug/pprof/").Code)
		time.Sleep(profileInterval)
		require.Equal(t, http.StatusOK, sendRequest(handler, "/debug/pprof/").Code)
	})
}
