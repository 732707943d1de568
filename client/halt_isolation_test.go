package client_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// The shared request has the honest endpoint's stale round, and waits for the hung endpoint when the halt ends.
func TestHungEndpointDoesNotProlongAHalt(t *testing.T) {
	t.Parallel()
	network := newNetwork(2)
	honest := startNode(t, network)
	hungRequests := make(chan struct{}, 1)
	hung := startDishonestNode(t, network, "/v1/rounds/latest", func(_ http.ResponseWriter, r *http.Request, _ http.Handler) {
		hungRequests <- struct{}{}
		<-r.Context().Done()
	})
	network.AdvanceClock(time.Minute)
	failures := make(chan error, 2)
	options := client.Options{RequestTimeout: time.Hour, OnEndpointError: func(_ string, err error) { failures <- err }}
	oracle := newClient(t, network, options, honest.URL, hung)

	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	firstResults := make(chan error, 1)
	go func() {
		_, err := oracle.GetLatestRound(ctx)
		firstResults <- err
	}()
	require.ErrorIs(t, <-failures, client.ErrStale)
	<-hungRequests

	network.AddRound(chaintest.Options{Round: 62})
	honest.Sync(t)
	snapshot, err := oracle.GetLatestRound(ctx)
	require.NoError(t, err)
	require.EqualValues(t, 62, snapshot.Header.Round)
	require.NoError(t, <-firstResults)
}
