package client_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

func TestCompleteForkChecksAsksTheNextEndpointAfterAPrunedOne(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		branch := newBranch(4, 5, 6, 7, 8)
		host := newMemoryHost(branch)
		oracle := newMemoryClient(t, branch, newOptionsWithCheckpoint(t, newNetwork(5)), host.pruneBefore(7), host)
		requireLatestRound(t, oracle, 8)
		require.ErrorIs(t, oracle.CompleteForkChecks(t.Context()), client.ErrFork)
	})
}

func TestSubscribeAfterDeliversNoOtherBranchBeforeTheCheckpoint(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network, branch := newNetwork(8), newBranch(4, 5, 6, 7, 8)
		host := newMemoryHost(branch).overridePath("/v1/stream", newHostUpToRound(branch, 4)).addLatency(time.Millisecond)
		for _, options := range []client.Options{newOptionsWithCheckpoint(t, network), newOptionsOnAnotherBranch(t, branch)} {
			subscription := newMemoryClient(t, network, options, host).SubscribeAfter(t.Context(), &network.Rounds[3].Header)
			_, err := subscription.NextBatch(t.Context())
			subscription.Close()
			require.ErrorIs(t, err, client.ErrFork)
		}
	})
}

func TestMatchBeforeTheForkDoesNotReplaceTheBranchCheckOfASubscription(t *testing.T) {
	t.Parallel()
	network, branch := newNetwork(8), newBranch(4, 5, 6, 7, 8)
	for name, subscribe := range map[string]func(context.Context, *client.Client) *client.Subscription{
		"Subscribe": func(ctx context.Context, oracle *client.Client) *client.Subscription { return oracle.Subscribe(ctx, 2) },
		"SubscribeAfter": func(ctx context.Context, oracle *client.Client) *client.Subscription {
			return oracle.SubscribeAfter(ctx, &network.Rounds[1].Header)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				forkTime, outageTime := time.Now().Add(time.Minute), time.Now().Add(2*time.Minute)
				first := memoryHost(refuseRequest).overrideUntil(outageTime, newMemoryHost(network).refuseUntil(forkTime))
				second := newMemoryHost(branch).overridePath("/v1/stream", newHostUpToRound(branch, 5)).
					overridePath("/v1/rounds/latest", hangRequest).
					refuseUntil(outageTime).overrideUntil(forkTime, newHostUpToRound(branch, 3))
				oracle := newMemoryClient(t, network, client.Options{}, first, second)
				_, err := oracle.GetRound(t.Context(), 3)
				require.NoError(t, err)
				time.Sleep(time.Until(forkTime))
				requireLatestRound(t, oracle, 8)
				time.Sleep(time.Until(outageTime))

				subscription := subscribe(t.Context(), oracle)
				defer subscription.Close()
				for err == nil {
					var batch []*client.Snapshot
					batch, err = subscription.NextBatch(t.Context())
					for _, snapshot := range batch {
						require.Equal(t, network.Rounds[snapshot.Header.Round].Header.Hash().String(), snapshot.Header.Hash().String())
					}
				}
				require.ErrorIs(t, err, client.ErrFork)
			})
		})
	}
}

// measureFirstHistoryRead reads from an endpoint at a latency of 200 ms, which has checkCount checks to answer.
func measureFirstHistoryRead(t *testing.T, checkCount int) (duration time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		network := newNetwork(8)
		options := newOptionsWithCheckpoint(t, network)
		writePendingChecks(t, options, network.Rounds[3], checkCount)
		oracle, start := newMemoryClient(t, network, options, newMemoryHost(network).addLatency(200*time.Millisecond)), time.Now()
		_, err := oracle.GetRound(t.Context(), 6)
		require.NoError(t, err)
		duration = time.Since(start)
	})
	return duration
}

func TestManyPostponedChecksDoNotStallHistory(t *testing.T) {
	t.Parallel()
	require.Less(t, measureFirstHistoryRead(t, 80), 2*time.Second)
}

func TestKnownHundredsOfPostponedChecksDelayHistory(t *testing.T) {
	t.Parallel()
	var violation error
	if duration := measureFirstHistoryRead(t, 500); duration > client.DefaultRequestTimeout {
		violation = fmt.Errorf("the read took %s at an honest, current endpoint", duration)
	}
	knownbug.ExpectFailure(t, "CL206", violation)
}

func TestEndpointBehindTheCheckpointServesHistoryBesideAHungOne(t *testing.T) {
	t.Parallel()
	network := newNetwork(8)
	options := newOptionsWithCheckpoint(t, network)
	network.AdvanceClock(time.Hour)
	lagging := newHostUpToRound(network, 5).overridePath("/v1/rounds/latest", func(*http.Request) (*http.Response, error) {
		return newRefusal(schema.CodeBehind)
	})
	synctest.Test(t, func(t *testing.T) {
		oracle := newMemoryClient(t, network, options, lagging, hangRequest)
		_, err := oracle.GetRound(t.Context(), 2)
		require.NoError(t, err)
		require.NoError(t, retryFirstRound(t, oracle, 1))
	})
}

func TestDamagedPendingCheckBlocksOnlyTheOtherBranch(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := newNetwork(8)
		options := newOptionsWithCheckpoint(t, network)
		writePendingChecks(t, options, network.Rounds[3], 1)
		data, err := os.ReadFile(options.CheckpointFile + ".pending")
		require.NoError(t, err)
		data = bytes.Replace(data, []byte(network.Genesis.Committee.Hash().String()), bytes.Repeat([]byte("1"), 64), 1)
		require.NoError(t, os.WriteFile(options.CheckpointFile+".pending", data, 0o600))
		host := newMemoryHost(network)
		_, err = newMemoryClient(t, network, options, host).GetRound(t.Context(), 6)
		require.NoError(t, err)

		// The check stays in the file, and rejects an endpoint that has another round 3.
		branch := newNetwork(1)
		branch.AddRound(chaintest.Options{Round: 3})
		host = host.overridePath("/v1/rounds/3", newMemoryHost(branch))
		_, err = newMemoryClient(t, network, options, host).GetRound(t.Context(), 6)
		require.ErrorIs(t, err, client.ErrUnverifiable)
		require.ErrorContains(t, err, options.CheckpointFile+".pending")
	})
}
