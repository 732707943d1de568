package client_test

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestSubscriptionPassesMoreHandoversThanFitInOneTimeout(t *testing.T) {
	t.Parallel()
	// Both the committees and the proofs of the handovers take longer than the RequestTimeout of 5 s.
	const handoverCount, latency = 40, 2 * time.Second
	network := newNetwork(1)
	for range handoverCount {
		network.HandOver(4, chaintest.NewPairs(3))
	}
	network.AddRound(chaintest.Options{Round: 2000})
	synctest.Test(t, func(t *testing.T) {
		var committeeRequestCount atomic.Int64
		host := newMemoryHost(network)
		countRequest := func(request *http.Request) (*http.Response, error) {
			if strings.HasPrefix(request.URL.Path, "/v1/committees/") {
				committeeRequestCount.Add(1)
			}
			return host(request)
		}
		oracle := newMemoryClient(t, network, client.Options{}, memoryHost(countRequest).addLatency(latency))
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		subscription := oracle.Subscribe(ctx, 0)
		defer subscription.Close()
		snapshot, err := subscription.Next(ctx)
		require.NoError(t, err)
		require.EqualValues(t, 2000, snapshot.Header.Round)
		require.LessOrEqual(t, committeeRequestCount.Load(), int64(handoverCount*3/2))
	})
}
