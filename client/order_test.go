package client_test

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestLatestRoundIsNotOlderThanASubscriptionBeyondTheCheckpoint(t *testing.T) {
	t.Parallel()
	network, ctx := newNetwork(1), newContext(t)
	network.HandOver(4, chaintest.NewPairs(3))
	parent := network.AddRound(chaintest.Options{})
	newest := network.AddRound(chaintest.Options{})
	oracle := newClient(t, network, client.Options{}, startRoundsNode(t, network, "/v1/rounds/latest", parent), startNode(t, network).URL)
	subscription := oracle.SubscribeAfter(ctx, &parent.Header)
	defer subscription.Close()
	_, err := subscription.Next(ctx)
	require.NoError(t, err)
	latest, err := oracle.GetLatestRound(ctx)
	require.NoError(t, err)
	require.Equal(t, newest.Header.Round, latest.Header.Round)
}

func TestViewResumesOnAGatewayThatRestartedFromALaterCheckpoint(t *testing.T) {
	t.Parallel()
	network := newNetwork(2)
	var replacement atomic.Pointer[http.Handler]
	url := startDishonestNode(t, network, "/", func(w http.ResponseWriter, r *http.Request, original http.Handler) {
		if handler := replacement.Load(); handler != nil {
			original = *handler
		}
		original.ServeHTTP(w, r)
	})
	view := newClient(t, network, client.Options{}, url).OpenView(newContext(t))
	defer view.Close()
	require.EqualValues(t, 2, waitForRound(t, view, 0).Header.Round)

	network.AddRounds(4)
	network.StartNode(t, apitest.NodeOptions{FirstRound: 5, Wrap: func(handler http.Handler) http.Handler {
		replacement.Store(&handler)
		return handler
	}})
	require.EqualValues(t, 6, waitForRound(t, view, 2).Header.Round)
}
