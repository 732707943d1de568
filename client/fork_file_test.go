package client_test

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestProcessesThatShareACheckpointDetectAFork(t *testing.T) {
	t.Parallel()
	network, ctx, options := newNetwork(4), newContext(t), client.Options{CheckpointFile: filepath.Join(t.TempDir(), "checkpoint.json")}
	first, second := newClient(
		t,
		network,
		options,
		startNode(t, network).URL,
	), newClient(
		t,
		network,
		options,
		startNode(t, newBranch(4)).URL,
	)
	_, err := first.GetLatestRound(ctx)
	require.NoError(t, err)
	_, err = second.GetLatestRound(ctx)
	requireFork(t, network, err)
}

func TestCloseComparesTheCheckpointOfAnotherProcess(t *testing.T) {
	t.Parallel()
	for other, expectedErr := range map[*apitest.Network]error{newNetwork(8): nil, newBranch(4, 5, 6, 7, 8): client.ErrFork} {
		// The other process has an older or a newer round than this one.
		for _, round := range []uint64{5, 12} {
			synctest.Test(t, func(t *testing.T) {
				options := newOptionsWithCheckpoint(t, newNetwork(2))
				own := newHostUpToRound(newNetwork(12), round)
				options.Genesis, options.Now, options.Endpoints = other.Genesis, other.Now, []string{"http://own", "http://other"}
				options.HTTPClient = &http.Client{Transport: memoryTransport{"own": own, "other": newMemoryHost(other)}}
				engine, err := client.New(options)
				require.NoError(t, err)
				writer := newMemoryClient(t, other, options, newMemoryHost(other))
				requireLatestRound(t, writer, 8)
				require.NoError(t, writer.Close())

				_, err = engine.GetRound(t.Context(), round)
				require.ErrorIs(t, errors.Join(err, engine.Close(), engine.CompleteForkChecks(t.Context())), expectedErr)
				_, err = newMemoryClient(t, other, options, newMemoryHost(other)).GetRound(t.Context(), 8)
				require.Equal(t, expectedErr != nil, errors.Is(err, client.ErrFork), "the next process: %v", err)
			})
		}
	}
}

func TestRunningClientTakesOverTheForkFileOfAnotherProcess(t *testing.T) {
	t.Parallel()
	for _, usesStream := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			network := newNetwork(6)
			options, host := newOptionsWithCheckpoint(t, newNetwork(5)), newMemoryHost(network)
			running := newMemoryClient(t, network, options, host)
			_, err := running.GetRound(t.Context(), 5)
			require.NoError(t, err)
			_, err = newMemoryClient(t, network, options, newMemoryHost(newBranch(4, 5))).GetLatestRound(t.Context())
			requireFork(t, network, err)

			time.Sleep(time.Second)
			if usesStream {
				_, err = running.SubscribeAfter(t.Context(), &network.Rounds[5].Header).Next(t.Context())
			} else {
				_, err = running.GetLatestRound(t.Context())
			}
			require.Equal(t, options.CheckpointFile+".fork", requireFork(t, network, err).File)
		})
	}
}

func TestForkIsSavedIfNoFileCanBeCreated(t *testing.T) {
	t.Parallel()
	network, directory := newNetwork(4), t.TempDir()
	saveCheckpoint(t, network, filepath.Join(directory, "c"))
	// The names of temporary files then exceed 255 bytes, so their creation fails as on a full disk.
	prefix := strings.Repeat("c", 246)
	require.NoError(t, os.Remove(filepath.Join(directory, "c.committee")))
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	for _, entry := range entries {
		require.NoError(t, os.Rename(filepath.Join(directory, entry.Name()), filepath.Join(directory, prefix+entry.Name())))
	}
	options := client.Options{CheckpointFile: filepath.Join(directory, prefix+"c")}
	for _, served := range []*apitest.Network{newBranch(4), network} {
		_, err := newMemoryClient(t, network, options, newMemoryHost(served)).GetLatestRound(t.Context())
		requireFork(t, network, err)
	}
}

func TestDamagedCheckpointRaisesNoFork(t *testing.T) {
	t.Parallel()
	afterHandover, atHandover := newHandoverBranch(4, 4), newHandoverBranch(4, 4)
	atHandover.HandOver(8, chaintest.NewPairs(3))
	synctest.Test(t, func(t *testing.T) {
		for _, network := range []*apitest.Network{newNetwork(3), afterHandover, atHandover} {
			options := newOptionsWithCheckpoint(t, network)
			var checkpoint client.Checkpoint
			require.NoError(t, jsonfile.Read(options.CheckpointFile, &checkpoint))
			checkpoint.Header.TimestampMs ^= 1
			require.NoError(t, jsonfile.Write(options.CheckpointFile, checkpoint, 0o600))
			// The latest round is the checkpoint's, its child, and then a later one.
			for range 3 {
				options.Genesis, options.Now, options.Endpoints = network.Genesis, network.Now, []string{"http://host"}
				options.HTTPClient = &http.Client{Transport: memoryTransport{"host": newMemoryHost(network)}}
				oracle, err := client.New(options)
				if err == nil {
					_, err = oracle.GetLatestRound(t.Context())
					require.NoError(t, oracle.Close())
				}
				require.NotErrorIs(t, err, client.ErrFork)
				require.ErrorContains(t, err, options.CheckpointFile+": the file is damaged")
				require.NoFileExists(t, options.CheckpointFile+".fork")
				network.AddRounds(1)
			}
		}
	})
}

func TestForkAgainstACheckpointOfFormat1SurvivesARestart(t *testing.T) {
	t.Parallel()
	network, options := newNetwork(4), client.Options{CheckpointFile: filepath.Join(t.TempDir(), "checkpoint.json")}
	terms := []client.Term{{FirstRound: 1, CommitteeHash: network.Genesis.Committee.Hash()}}
	require.NoError(
		t,
		jsonfile.Write(options.CheckpointFile, client.Checkpoint{FormatVersion: 1, Header: *network.Tip.Header, Terms: terms}, 0o600),
	)
	for _, url := range []string{startNode(t, newBranch(4)).URL, startNode(t, network).URL} {
		_, err := newClient(t, network, options, url).GetPrice(newContext(t), "BTC-USD")
		require.ErrorIs(t, err, client.ErrFork)
	}
}

func TestDeletedCheckpointEndsTheAlarmOfAnAbandonedBranch(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		options, chosen := newOptionsWithCheckpoint(t, newNetwork(5)), newBranch(4, 5, 6, 7, 8)
		_, err := newMemoryClient(t, chosen, options, newMemoryHost(chosen)).GetLatestRound(t.Context())
		require.NoError(t, errors.Join(os.Remove(requireFork(t, chosen, err).File), os.Remove(options.CheckpointFile)))
		for range 2 {
			oracle := newMemoryClient(t, chosen, options, newMemoryHost(chosen))
			requireLatestRound(t, oracle, 8)
			require.NoError(t, oracle.Close())
		}
	})
}

func TestPendingChecksOfEarlierReleasesAreIgnored(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := newBranch(4, 5, 6, 7, 8)
		options := newOptionsWithCheckpoint(t, network)
		pending := map[string]any{"headers": slices.Repeat([]chain.CertifiedHeader{chain.NewCertifiedHeader(newNetwork(5).Rounds[5])},
			1025)}
		require.NoError(t, jsonfile.Write(options.CheckpointFile+".pending", map[string]any{"format_version": 1, "pending": pending},
			0o600))
		var exported map[string]any
		require.NoError(t, jsonfile.Read(options.CheckpointFile, &exported))
		exported["pending"] = pending
		require.NoError(t, jsonfile.Write(options.CheckpointFile, exported, 0o600))

		oracle, start := newMemoryClient(t, network, options, newMemoryHost(network).addLatency(200*time.Millisecond)), time.Now()
		_, err := oracle.GetRound(t.Context(), 6)
		require.NoError(t, err)
		require.Less(t, time.Since(start), 2*time.Second)
		requireLatestRound(t, oracle, 8)
	})
}
