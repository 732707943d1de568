package api_test

import (
	"net/http"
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
