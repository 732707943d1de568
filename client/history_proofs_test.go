package client_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestPastRoundNeedsOneProofHoweverOldItIs(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	for round := uint64(600); round <= 6000; round += 600 {
		network.AddRound(chaintest.Options{Round: round})
	}
	network.HandOver(4, chaintest.NewPairs(3))
	network.AddRound(chaintest.Options{Round: 7000})
	options, host := newOptionsWithCheckpoint(t, network), newMemoryHost(network)
	options.MaxCheckpointAge = time.Minute
	runEach(t, pastReads, func(t *testing.T, read pastRead) {
		var requestCount atomic.Int64
		slow := host.overridePath("/v1/rounds", host.addLatency(2*time.Second)).countRequests(&requestCount)
		oracle := newMemoryClient(t, network, options, slow)
		for _, round := range []uint64{600, 1200} {
			start := time.Now()
			requireAuthenticPrice(t, network, oracle, read, round)
			require.LessOrEqual(t, time.Since(start), 2*time.Second)
			require.LessOrEqual(t, requestCount.Swap(0), int64(3))
		}
	})
}

func TestLaggingEndpointServesHistoryWithTheProofOfAnother(t *testing.T) {
	t.Parallel()
	network := newNetwork(9)
	options, lagging := newOptionsWithCheckpoint(t, network), newHostUpToRound(network, 5)
	proving := memoryHost(refuseAsPruned).overrideProofs(newMemoryHost(network))
	network.AdvanceClock(time.Hour)
	runEach(t, pastReads, func(t *testing.T, read pastRead) {
		requireAuthenticPrice(t, network, newMemoryClient(t, network, options, lagging, proving), read, 3)
	})
	synctest.Test(t, func(t *testing.T) {
		oracle := newMemoryClient(t, network, options, lagging, hangRequest, proving)
		_, err := oracle.GetRound(t.Context(), 2)
		require.NoError(t, err)
		require.NoError(t, retryFirstRound(t, oracle, 1))

		_, err = newMemoryClient(t, network, options, lagging).GetRound(t.Context(), 2)
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.NotErrorIs(t, err, client.ErrNotPublished)
	})
}

func TestNodeThatStartedAtACheckpointProvesOlderOnesAfterItsBackfill(t *testing.T) {
	t.Parallel()
	network := newNetwork(8)
	node := network.StartNode(t, apitest.NodeOptions{FirstRound: 7})
	oracle := newClient(t, network, newOptionsWithCheckpoint(t, newNetwork(5)), node.URL)
	_, err := oracle.GetRound(newContext(t), 8)
	require.ErrorIs(t, err, client.ErrUnavailable)
	node.Backfill(t)
	_, err = oracle.GetRound(newContext(t), 8)
	require.NoError(t, err)
}

func TestPastRoundAndItsProofComeFromDifferentEndpoints(t *testing.T) {
	t.Parallel()
	network := newNetwork(10)
	network.HandOver(4, chaintest.NewPairs(3))
	network.AddRound(chaintest.Options{Round: 200})
	oldest, current := newHostUpToRound(network, 6), newMemoryHost(network)
	for layout, hosts := range map[string][]memoryHost{
		"overlapping": {oldest, current.pruneBefore(4)},
		"adjacent":    {current.pruneBefore(7), oldest},
		"three parts": {oldest, newHostUpToRound(network, 9).pruneBefore(5), current.pruneBefore(9)},
	} {
		for name, read := range pastReads {
			synctest.Test(t, func(t *testing.T) {
				price, err := read(t.Context(), newMemoryClient(t, network, client.Options{}, hosts...), network.Rounds[1])
				require.NoError(t, err, "%s, %s", layout, name)
				require.Equal(t, network.Rounds[1].Results[0].Price.Value(), price.Value)
			})
		}
	}
}

func TestEndpointWithoutTheCurrentTermIsUnavailableForRetiredOnes(t *testing.T) {
	t.Parallel()
	network, options := newRotatedNetwork(t)
	_, err := newMemoryClient(t, network, options, newHostUpToRound(network, 2)).GetRound(t.Context(), 1)
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.NotErrorIs(t, err, client.ErrNotPublished)
}

func TestConcurrentReadsOfARetiredTermSucceedOnASlowLink(t *testing.T) {
	t.Parallel()
	network := newNetwork(32)
	for round := uint64(50); round <= 1000; round += 25 {
		network.AddRound(chaintest.Options{Round: round})
	}
	network.HandOver(4, chaintest.NewPairs(3))
	network.AddRound(chaintest.Options{Round: 2000})
	options, host := newOptionsWithCheckpoint(t, network), newMemoryHost(network)
	// The link becomes slow after fastRoundCount requested rounds.
	for _, fastRoundCount := range []uint64{0, 200} {
		synctest.Test(t, func(t *testing.T) {
			var requestedCount atomic.Uint64
			serveSlowly := func(request *http.Request) (*http.Response, error) {
				limit := parseParameter(request, "limit")
				if requestedCount.Add(limit) <= fastRoundCount {
					return host(request)
				}
				return host.addLatency(time.Duration(limit) * 30 * time.Millisecond)(request)
			}
			oracle := newMemoryClient(t, network, options, host.overridePath("/v1/rounds", serveSlowly))
			var reads errgroup.Group
			for index := range uint64(32) {
				reads.Go(func() error {
					_, err := oracle.GetPriceAt(t.Context(), "BTC-USD", index+1)
					return err
				})
			}
			require.NoError(t, reads.Wait())
			require.EqualValues(t, 32, requestedCount.Load())
		})
	}
}

func TestShortDeadlinesReadARetiredTermOnASlowLink(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	for round := uint64(25); round <= 1000; round += 25 {
		network.AddRound(chaintest.Options{Round: round})
	}
	network.HandOver(4, chaintest.NewPairs(3))
	network.AddRound(chaintest.Options{Round: 2000})
	options, host := newOptionsWithCheckpoint(t, network), newMemoryHost(network)
	serveSlowly := func(request *http.Request) (*http.Response, error) {
		return host.addLatency(time.Duration(parseParameter(request, "limit")) * 7 * time.Millisecond)(request)
	}
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, retryFirstRound(t, newMemoryClient(t, network, options, host.overridePath("/v1/rounds", serveSlowly)), 10))
	})
}

func TestSubscriptionSpansNodesWithPartsOfARetiredTerm(t *testing.T) {
	t.Parallel()
	network, ctx := newNetwork(20), newContext(t)
	oldest := startNode(t, network)
	network.AddRounds(10)
	network.HandOver(4, chaintest.NewPairs(3))
	network.AddRound(chaintest.Options{Round: 200})
	current := network.StartNode(t, apitest.NodeOptions{FirstRound: 15})
	subscription := newClient(t, network, client.Options{}, oldest.URL, current.URL).Subscribe(ctx, 1)
	defer subscription.Close()
	for lastRound := uint64(0); lastRound < 200; {
		batch, err := subscription.NextBatch(ctx)
		require.NoError(t, err)
		for _, snapshot := range batch {
			require.Equal(t, lastRound, snapshot.Header.PreviousRound)
			lastRound = snapshot.Header.Round
		}
	}
}

func TestCachedRoundNeedsNoRefresh(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := newNetwork(5)
		network.HandOver(4, chaintest.NewPairs(3))
		network.AddRound(chaintest.Options{Round: 100})
		outageTime := time.Now().Add(time.Minute)
		oracle := newMemoryClient(t, network, client.Options{}, memoryHost(hangRequest).overrideUntil(outageTime, newMemoryHost(network)))
		_, err := oracle.GetRound(t.Context(), 1)
		require.NoError(t, err)

		time.Sleep(time.Until(outageTime))
		network.AdvanceClock(time.Hour)
		require.NoError(t, retryFirstRound(t, oracle, 1))
		require.Zero(t, time.Since(outageTime))
	})
}
