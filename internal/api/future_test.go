package api_test

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// A quorum whose clocks were an hour ahead has published a round, and the chain then halts for that hour.
func TestRoundThatIsDatedInTheFutureIsStale(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	network.AddRound(chaintest.Options{Round: 3600})
	url := network.StartNode(t, apitest.NodeOptions{}).URL
	sampleTime := time.UnixMilli(network.Genesis.SampleTimeMs(3600))

	// The period is 1 s, and two honest clocks can be 30 s apart.
	const maxLead = 31 * time.Second
	for lead, isStale := range map[time.Duration]bool{30 * time.Minute: true, maxLead + time.Millisecond: true, maxLead: false} {
		network.AdvanceClock(sampleTime.Add(-lead).Sub(network.Now()))
		require.Equal(t, isStale, *getJSON[schema.Price](t, url+"/v1/prices/BTC-USD").Stale, "lead %s", lead)
		require.Equal(t, isStale, *getJSON[schema.CrossRate](t, url+"/v1/rates/T1-BTC").Stale, "lead %s", lead)
		require.Equal(t, isStale, getJSON[schema.Status](t, url+"/v1/status").Stale, "lead %s", lead)
		require.Equal(t, isStale, getResponse(t, url+"/readyz").status != http.StatusOK, "lead %s", lead)
	}
}

func TestRoundThatArrivedAnHourEarlyIsNeverServedAsFresh(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		network, directory := newNetwork(0), t.TempDir()
		server, rounds := openServer(t, network, directory)
		getStatus := func(path string) int {
			recorder := httptest.NewRecorder()
			server.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, path, nil))
			return recorder.Code
		}
		early := network.AddRound(chaintest.Options{Round: 3600})
		network.AdvanceClock(-time.Hour)
		require.NoError(t, rounds.Append(early))
		network.AdvanceClock(time.Hour)
		if restarts {
			require.NoError(t, rounds.Close())
			server, rounds = openServer(t, network, directory)
		}
		for _, path := range []string{"/v1/prices/BTC-USD", "/v1/rounds/latest?format=binary", "/readyz"} {
			require.Equal(t, http.StatusServiceUnavailable, getStatus(path), path)
		}
		require.Equal(t, http.StatusOK, getStatus("/v1/rounds/3600"))

		require.NoError(t, rounds.Append(network.AddRound(chaintest.Options{})))
		require.Equal(t, http.StatusOK, getStatus("/readyz"))
		require.NoError(t, rounds.Close())
	}
}

// A node that first receives a round at its date cannot know that it was certified early, so the guarantees assume that it was not.
func TestEarlyRoundEqualsATimelyOneForANodeThatReceivesItLate(t *testing.T) {
	t.Parallel()
	network := newNetwork(0)
	network.AddRound(chaintest.Options{Round: 3600})
	network.AdvanceClock(-time.Hour)
	early := network.StartNode(t, apitest.NodeOptions{})
	network.AdvanceClock(time.Hour)
	late := network.StartNode(t, apitest.NodeOptions{})

	getResponse(t, early.URL+"/v1/prices/BTC-USD").requireError(t, http.StatusServiceUnavailable, schema.CodeUnavailable)
	require.Equal(t, http.StatusOK, getResponse(t, late.URL+"/readyz").status)
	const path = "/v1/rounds?format=binary&transcripts=true&from=1&limit=1"
	require.Equal(t, getResponse(t, late.URL+path).body, getResponse(t, early.URL+path).body)
}
