package client_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// newHandoverBranch shares rounds 1 to 3 with newNetwork, hands over after lastRound, and continues up to round 40.
func newHandoverBranch(lastRound uint64, firstMemberIDs ...int) *apitest.Network {
	branch := newBranch(4)
	branch.AddRounds(int(lastRound) - 4)
	for _, id := range firstMemberIDs {
		branch.HandOver(id, chaintest.NewPairs(3))
	}
	branch.AddRounds(40 - int(branch.Tip.Header.Round))
	return branch
}

func TestForkAcrossAHandoverIsDetected(t *testing.T) {
	t.Parallel()
	network := newNetwork(3)
	network.HandOver(4, chaintest.NewPairs(3))
	network.AddRounds(10)
	for name, branch := range map[string]*apitest.Network{
		"later handover to the same committee": newHandoverBranch(24, 4),
		"no handover":                          newHandoverBranch(4),
		"no handover at a lower height":        newBranch(4, 19),
		"handover to another committee":        newHandoverBranch(4, 100),
		"two handovers to other committees":    newHandoverBranch(4, 100, 200),
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx := newContext(t)
				for _, read := range []func(*client.Client) error{
					func(c *client.Client) error { _, err := c.GetPrice(ctx, "BTC-USD"); return err },
					func(c *client.Client) error { _, err := c.Subscribe(ctx, 0).Next(ctx); return err },
					func(c *client.Client) error {
						_, err := c.SubscribeAfter(ctx, network.Tip.Header).Next(ctx)
						return err
					},
				} {
					oracle := newMemoryClient(t, branch, newOptionsWithCheckpoint(t, network), newMemoryHost(branch))
					var fork *client.ForkError
					require.ErrorAs(t, read(oracle), &fork)
					require.Equal(t, chain.NewCertifiedHeader(network.Rounds[18]), fork.Trusted)
					require.Equal(t, chain.NewCertifiedHeader(branch.Rounds[fork.Conflicting.Round]), fork.Conflicting)
					require.Error(t, chain.CheckSameChain(&fork.Trusted.Header, &fork.Conflicting.Header))
				}
			})
		})
	}
}

func TestBranchOfAnInventedCommitteeRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network, branch := newNetwork(3), newHandoverBranch(4, 100)
		handover := network.HandOver(4, chaintest.NewPairs(3))
		network.AddRounds(10)
		branch.Rounds[handover.Header.Round].Certificate = handover.Certificate
		_, err := newMemoryClient(t, branch, newOptionsWithCheckpoint(t, network), newMemoryHost(branch)).GetLatestRound(t.Context())
		require.ErrorIs(t, err, chain.ErrInvalidSignature)
		require.NotErrorIs(t, err, client.ErrFork)
	})
}

func TestPostponedBranchCheckSurvivesARestart(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		for branch, expectedErr := range map[*apitest.Network]error{newBranch(4, 5, 6, 7, 8): client.ErrFork, newNetwork(8): nil} {
			options, host := newOptionsWithCheckpoint(t, newNetwork(5)), newMemoryHost(branch)
			for range 2 {
				oracle := newMemoryClient(t, branch, options, host.overridePath("/v1/rounds/5", refuseRequest))
				requireLatestRound(t, oracle, 8)
				require.NoError(t, oracle.Close())
			}
			oracle := newMemoryClient(t, branch, options, host)
			_, err := oracle.GetLatestRound(t.Context())
			require.ErrorIs(t, err, expectedErr)
			require.NoError(t, oracle.Close())
			require.NoFileExists(t, options.CheckpointFile+".pending")
		}
	})
}

func TestRefusedBranchCheckDoesNotBlockLaterOnes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		branch := newBranch(4, 5, 6, 7, 8, 9)
		var backend atomic.Pointer[memoryHost]
		host := memoryHost(func(request *http.Request) (*http.Response, error) { return (*backend.Load())(request) })
		oracle := newMemoryClient(t, branch, newOptionsWithCheckpoint(t, newNetwork(1)), host.overridePath("/v1/rounds/1", refuseRequest))
		backend.Store(new(newMemoryHost(newNetwork(5))))
		requireLatestRound(t, oracle, 5)
		backend.Store(new(newHostUpToRound(branch, 8).overridePath("/v1/rounds/5", refuseRequest)))
		requireLatestRound(t, oracle, 8)
		synctest.Wait()

		backend.Store(new(newMemoryHost(branch)))
		_, _ = oracle.GetLatestRound(t.Context()) // It starts the checks, and does not wait for them.
		synctest.Wait()
		_, err := oracle.GetLatestRound(t.Context())
		require.EqualValues(t, 5, requireFork(t, branch, err).Trusted.Round)
	})
}

func TestCheckpointOfAConcurrentReadGetsABranchCheck(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		branch := newBranch(4, 5, 6, 7, 8, 9)
		host, released := newMemoryHost(branch), make(chan struct{})
		host = host.overridePath("/v1/rounds/3", func(request *http.Request) (*http.Response, error) {
			<-released
			return newMemoryHost(branch)(request)
		})
		oracle := newMemoryClient(t, branch, newOptionsWithCheckpoint(t, newNetwork(3)),
			newMemoryHost(newNetwork(4)).overridePath("/v1/rounds", refuseRequest), host.overridePath("/v1/rounds/latest", refuseRequest))
		go func() { _, _ = oracle.GetRounds(t.Context(), 7, 2) }()
		synctest.Wait()
		requireLatestRound(t, oracle, 4)
		close(released)
		synctest.Wait()

		_, _ = oracle.GetRound(t.Context(), 9) // It starts the check, and does not wait for it.
		synctest.Wait()
		_, err := oracle.GetRound(t.Context(), 9)
		require.EqualValues(t, 4, requireFork(t, branch, err).Trusted.Round)
	})
}

func TestReplacedCheckpointOfAnotherProcessGetsABranchCheck(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		options, branch := newOptionsWithCheckpoint(t, newNetwork(3)), newBranch(4, 5, 6, 7, 8)
		first := newMemoryClient(t, branch, options, newMemoryHost(newNetwork(5)))
		second := newMemoryClient(t, branch, options, newMemoryHost(branch))
		requireLatestRound(t, first, 5)
		require.NoError(t, first.Close())
		requireLatestRound(t, second, 8)
		require.NoError(t, second.Close())
		_, err := newMemoryClient(t, branch, options, newMemoryHost(branch)).GetLatestRound(t.Context())
		require.EqualValues(t, 5, requireFork(t, branch, err).Trusted.Round)
	})
}

func TestForkIsSavedIfNoFileCanBeCreated(t *testing.T) {
	t.Parallel()
	network, directory := newNetwork(4), t.TempDir()
	saveCheckpoint(t, network, filepath.Join(directory, "c"))
	// The names of temporary files then exceed 255 bytes, so their creation fails as on a full disk.
	prefix := strings.Repeat("c", 246)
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

func TestSubscribeAfterAParentOfAnotherBranchRaisesAFork(t *testing.T) {
	t.Parallel()
	for parentRound, branch := range map[uint64]*apitest.Network{5: newBranch(4, 5), 20: newHandoverBranch(4, 4)} {
		synctest.Test(t, func(t *testing.T) {
			network := newNetwork(int(parentRound + parentRound/5))
			host := newMemoryHost(network)
			if branch.Tip.Header.Round > parentRound {
				host = newMemoryHost(branch).overridePath("/v1/rounds/latest", host)
			}
			oracle := newMemoryClient(t, network, client.Options{}, host)
			requireLatestRound(t, oracle, network.Tip.Header.Round)
			subscription := oracle.SubscribeAfter(t.Context(), &branch.Rounds[parentRound].Header)
			defer subscription.Close()
			_, err := subscription.Next(newContext(t))
			require.ErrorIs(t, err, client.ErrFork, "parent %d", parentRound)
		})
	}
}

func TestPostponedBranchCheckOfATypeScriptCheckpointIsRepeated(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		branch := newBranch(4, 5, 6, 7, 8)
		options := newOptionsWithCheckpoint(t, branch)
		var exported map[string]any
		require.NoError(t, jsonfile.Read(options.CheckpointFile, &exported))
		exported["pending"] = map[string]any{"headers": []chain.CertifiedHeader{chain.NewCertifiedHeader(newNetwork(5).Rounds[5])}}
		require.NoError(t, jsonfile.Write(options.CheckpointFile, exported, 0o600))
		_, err := newMemoryClient(t, branch, options, newMemoryHost(branch)).GetLatestRound(t.Context())
		require.EqualValues(t, 5, requireFork(t, branch, err).Trusted.Round)
	})
}
