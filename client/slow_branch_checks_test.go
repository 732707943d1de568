package client_test

import (
	"net/http"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
)

func (h memoryHost) addLatency(latency time.Duration) memoryHost {
	return func(request *http.Request) (*http.Response, error) {
		select {
		case <-time.After(latency):
			return h(request)
		case <-request.Context().Done():
			return hangRequest(request)
		}
	}
}

// newOptionsWithPendingCheck returns a checkpoint of round 5 of newNetwork, with an unanswered check of round 3.
func newOptionsWithPendingCheck(t *testing.T) client.Options {
	options, network := newOptionsWithCheckpoint(t, newNetwork(3)), newNetwork(5)
	oracle := newMemoryClient(t, network, options, newMemoryHost(network).overridePath("/v1/rounds/3", refuseRequest))
	requireLatestRound(t, oracle, 5)
	require.NoError(t, oracle.Close())
	require.FileExists(t, options.CheckpointFile+".pending")
	return options
}

func TestInheritedBranchCheckDoesNotDelayTheCheckOfARead(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		branch := newBranch(4, 5, 6, 7, 8)
		oracle := newMemoryClient(t, branch, newOptionsWithPendingCheck(t), newMemoryHost(branch).addLatency(700*time.Millisecond))
		_, err := oracle.GetLatestRound(t.Context())
		require.EqualValues(t, 5, requireFork(t, branch, err).Trusted.Round)
	})
}

func TestCompleteForkChecksConfirmsSlowChecks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		options, network := newOptionsWithPendingCheck(t), newNetwork(8)
		oracle := newMemoryClient(t, network, options, newMemoryHost(network).addLatency(1200*time.Millisecond))
		requireLatestRound(t, oracle, 8)
		require.NoError(t, oracle.CompleteForkChecks(t.Context()))
		require.NoError(t, oracle.Close())
		require.NoFileExists(t, options.CheckpointFile+".pending")
	})
}

func TestCompleteForkChecksReportsAFork(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		options, branch := newOptionsWithCheckpoint(t, newNetwork(5)), newBranch(4, 5, 6, 7, 8)
		oracle := newMemoryClient(t, branch, options, newMemoryHost(branch).addLatency(1200*time.Millisecond))
		requireLatestRound(t, oracle, 8)
		require.ErrorIs(t, oracle.CompleteForkChecks(t.Context()), client.ErrFork)
		require.FileExists(t, options.CheckpointFile+".fork")
	})
}

func TestCompleteForkChecksEndsAfterOneTimeout(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		options, network := newOptionsWithCheckpoint(t, newNetwork(5)), newNetwork(8)
		options.RequestTimeout = 3 * time.Second
		oracle := newMemoryClient(t, network, options, newMemoryHost(network).overridePath("/v1/rounds/5", hangRequest))
		requireLatestRound(t, oracle, 8)
		start := time.Now()
		require.NoError(t, oracle.CompleteForkChecks(t.Context()))
		require.NoError(t, oracle.Close())
		require.LessOrEqual(t, time.Since(start), options.RequestTimeout)
		require.FileExists(t, options.CheckpointFile+".pending")
	})
}

// measureForkChecks reads round 8 of network from an endpoint that never answers the check of round 5 of newNetwork.
func measureForkChecks(t *testing.T, network *apitest.Network, second memoryHost) (time.Duration, error) {
	first := newMemoryHost(network).overridePath("/v1/rounds/5", hangRequest)
	oracle := newMemoryClient(t, network, newOptionsWithCheckpoint(t, newNetwork(5)), first, second.addLatency(600*time.Millisecond))
	requireLatestRound(t, oracle, 8)
	start := time.Now()
	err := oracle.CompleteForkChecks(t.Context())
	return time.Since(start), err
}

func TestHungEndpointDoesNotStallCompleteForkChecks(t *testing.T) {
	t.Parallel()
	for network, expectedErr := range map[*apitest.Network]error{newNetwork(8): nil, newBranch(4, 5, 6, 7, 8): client.ErrFork} {
		synctest.Test(t, func(t *testing.T) {
			duration, err := measureForkChecks(t, network, newMemoryHost(network))
			require.ErrorIs(t, err, expectedErr)
			require.LessOrEqual(t, duration, client.DefaultHedgeDelay+2*600*time.Millisecond)
		})
	}
}

func TestPendingChecksOfADeletedCheckpointAreDiscarded(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		options, abandoned, chosen := newOptionsWithCheckpoint(t, newNetwork(5)), newNetwork(8), newBranch(4, 5, 6, 7, 8)
		oracle := newMemoryClient(t, abandoned, options, newMemoryHost(abandoned).overridePath("/v1/rounds/5", refuseRequest))
		requireLatestRound(t, oracle, 8)
		require.NoError(t, oracle.Close())
		require.NoError(t, os.Remove(options.CheckpointFile))
		for range 2 {
			oracle := newMemoryClient(t, chosen, options, newMemoryHost(chosen))
			requireLatestRound(t, oracle, 8)
			require.NoError(t, oracle.Close())
		}
	})
}

// writePendingChecks stores count different headers with the number of round.
func writePendingChecks(t *testing.T, options client.Options, round *chain.Round, count int) {
	headers := make([]chain.CertifiedHeader, count)
	for index := range headers {
		headers[index] = chain.NewCertifiedHeader(round)
		headers[index].TimestampMs += int64(index)
		headers[index].HeaderHash = headers[index].Hash()
	}
	record := map[string]any{"format_version": 1, "pending": map[string]any{"headers": headers}}
	require.NoError(t, jsonfile.Write(options.CheckpointFile+".pending", record, 0o600))
}

func TestReadWaitsForASlowBranchCheckThatCannotBePostponed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		options, network := newOptionsWithCheckpoint(t, newNetwork(5)), newNetwork(8)
		writePendingChecks(t, options, network.Rounds[3], 1024)
		host := newMemoryHost(network).overridePath("/v1/rounds/3", refuseRequest).addLatency(1200 * time.Millisecond)
		requireLatestRound(t, newMemoryClient(t, network, options, host), 8)
	})
}

func TestSaveDoesNotRestoreACheckThatAnotherProcessHasConfirmed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		options, network := newOptionsWithPendingCheck(t), newNetwork(6)
		for _, oracle := range []*client.Client{
			newMemoryClient(t, network, options, newMemoryHost(network)),
			newMemoryClient(t, network, options, newMemoryHost(network).overridePath("/v1/rounds/3", refuseRequest)),
		} {
			requireLatestRound(t, oracle, 6)
			require.NoError(t, oracle.Close())
			require.NoFileExists(t, options.CheckpointFile+".pending")
		}
	})
}
