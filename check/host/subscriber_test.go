package host

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// readTrueClockMs differs from the host's clock, as after a step of 15 s back.
func readTrueClockMs() int64 { return time.Now().Add(15 * time.Second).UnixMilli() }

// mockStream sends one event on each stream. Only the slow subscriber names pairs.
type mockStream struct {
	previousRound       int
	eventAge            time.Duration
	keepsSlowSubscriber bool
}

func (m mockStream) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.URL.Query().Has("pairs") && !m.keepsSlowSubscriber {
		return
	}
	fmt.Fprintf(writer, "data: {\"round\": %d, \"previous_round\": %d, \"timestamp_ms\": %d}\n\n",
		m.previousRound+1, m.previousRound, readTrueClockMs()-m.eventAge.Milliseconds())
	writer.(http.Flusher).Flush()
	<-request.Context().Done()
}

func TestSlowSubscriberProbeDetectsEachDefect(t *testing.T) {
	const lastRound = 7
	runProbe := func(stream mockStream) error {
		server := httptest.NewServer(stream)
		defer server.Close()
		return probeSlowSubscriber(t.Context(), server.URL, []string{"BTC-USD"}, lastRound, time.Second, readTrueClockMs)
	}
	require.NoError(t, runProbe(mockStream{previousRound: lastRound}))
	require.ErrorContains(t, runProbe(mockStream{previousRound: lastRound, keepsSlowSubscriber: true}), "was not dropped")
	require.ErrorContains(t, runProbe(mockStream{previousRound: lastRound, eventAge: 10 * time.Second}), "round 8 arrived after")
	require.ErrorContains(t, runProbe(mockStream{previousRound: lastRound + 1}), "resumed with round 9")
}
