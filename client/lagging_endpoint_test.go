package client_test

import (
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
)

func (h memoryHost) flagAsStale() memoryHost {
	return func(request *http.Request) (*http.Response, error) {
		response, err := h(request)
		response.Header.Set(schema.StaleHeader, "true")
		return response, err
	}
}

func TestNewViewsAndSubscriptionsSkipTheSupersededRoundOfLaggingEndpoints(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network, ctx := newProductionNetwork(), t.Context()
		network.AddRounds(3)
		lagging := newHostUpToRound(network, 1)
		oracle := newMemoryClient(t, network, client.Options{}, lagging, lagging, newMemoryHost(network).addLatency(100*time.Millisecond))
		view, subscription := oracle.OpenView(ctx), oracle.Subscribe(ctx, 0)
		defer view.Close()
		defer subscription.Close()
		checkRound := func(snapshot *client.Snapshot, err error) {
			if assert.NoError(t, err) {
				assert.EqualValues(t, 3, snapshot.Header.Round)
			}
		}
		var reads sync.WaitGroup
		reads.Go(func() { checkRound(view.WaitForRound(ctx, 0)) })
		reads.Go(func() { checkRound(subscription.Next(ctx)) })
		reads.Wait()
	})
}

func TestHungEndpointBarelyDelaysACurrentOneThatFlagsItsRoundAsStale(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := newProductionNetwork()
		network.AddRounds(3)
		oracle, start := newMemoryClient(t, network, client.Options{}, newMemoryHost(network).flagAsStale(), hangRequest), time.Now()
		requireLatestRound(t, oracle, 3)
		require.LessOrEqual(t, time.Since(start), client.DefaultHedgeDelay)
	})
}

func TestFlaggedRoundYieldsToANewerOneThatIsNotOverdue(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := newProductionNetwork()
		network.AddRounds(3)
		flagged := newHostUpToRound(network, 2).flagAsStale()
		requireLatestRound(t, newMemoryClient(t, network, client.Options{}, flagged, newMemoryHost(network)), 3)
	})
}

func TestTranscriptsFromTheCheckpointOfAnEndpointFollowPrunedOnes(t *testing.T) {
	t.Parallel()
	network := newNetwork(8)
	oracle := newClient(t, network, client.Options{}, network.StartNode(t, apitest.NodeOptions{FirstRound: 4}).URL)
	var headers []*chain.Header
	for round := range uint64(8) {
		headers = append(headers, &network.Rounds[round+1].Header)
	}
	transcripts, err := oracle.GetTranscripts(newContext(t), headers)
	require.ErrorIs(t, err, client.ErrPruned)
	require.NotContains(t, transcripts[4:], (*chain.Transcript)(nil))
}
