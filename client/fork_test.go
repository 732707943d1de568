package client_test

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestCheckpointDetectsEveryOtherBranch(t *testing.T) {
	t.Parallel()
	// In real time, a pause of the process could let the hedge overtake the proof.
	synctest.Test(t, checkEveryOtherBranch)
}

func checkEveryOtherBranch(t *testing.T) {
	network, ctx := newNetwork(10), newContext(t)
	honest := newMemoryHost(network)
	for name, branch := range map[string]*apitest.Network{
		"later round at a lower height": newBranch(12),
		"same round and height":         newBranch(4, 5, 6, 7, 8, 9, 10),
		"broken parent link":            newBranch(4, 5, 6, 7, 8, 9, 10, 11),
		"outgrown":                      newBranch(4, 5, 6, 7, 8, 9, 10, 11, 12, 13),
		"outgrown after a gap":          newBranch(4, 5, 6, 7, 8, 9, 11, 12, 13, 14),
	} {
		host := newMemoryHost(branch)
		for _, read := range []func(*client.Client) error{
			func(c *client.Client) error { _, err := c.GetPrice(ctx, "BTC-USD"); return err },
			func(c *client.Client) error { _, err := c.GetRound(ctx, branch.Tip.Header.Round); return err },
			func(c *client.Client) error { _, err := c.GetPriceHistory(ctx, "BTC-USD", 1, 100); return err },
			func(c *client.Client) error { _, err := c.Subscribe(ctx, 0).Next(ctx); return err },
		} {
			options := client.Options{CheckpointFile: filepath.Join(t.TempDir(), "checkpoint.json")}
			_, err := newMemoryClient(t, network, options, honest).GetLatestRound(ctx)
			require.NoError(t, err)
			before, err := os.ReadFile(options.CheckpointFile)
			require.NoError(t, err)

			oracle := newMemoryClient(t, network, options, host, honest)
			fork := requireFork(t, network, read(oracle))
			require.Equal(t, network.Rounds[10].Header, fork.Trusted.Header, name)
			require.NoError(t, oracle.Close())
			after, err := os.ReadFile(options.CheckpointFile)
			require.NoError(t, err)
			require.Equal(t, before, after, name)

			_, err = newMemoryClient(t, network, options, honest).GetLatestRound(ctx)
			require.Equal(t, fork, requireFork(t, network, err), "the alarm survives a restart")
			require.NoError(t, os.Remove(fork.File))
			_, err = newMemoryClient(t, network, options, honest).GetLatestRound(ctx)
			require.NoError(t, err)
		}
	}
}

func TestForkStopsEveryReadOfTheClient(t *testing.T) {
	t.Parallel()
	network, branch, ctx := newNetwork(6), newBranch(4), newContext(t)
	oracle := newClient(
		t,
		network,
		client.Options{},
		startDishonestNode(t, network, "/v1/rounds", func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			if r.URL.Query().Get("from") == "4" {
				writeRounds(w, branch.Rounds[4])
			} else {
				honest.ServeHTTP(w, r)
			}
		}),
	)
	_, err := oracle.GetRounds(ctx, 1, 10)
	require.NoError(t, err)
	view := oracle.OpenView(ctx)
	defer view.Close()
	kept := waitForRound(t, view, 0)

	_, err = oracle.GetRounds(ctx, 4, 1)
	require.Equal(t, network.Rounds[4].Header.Height, requireFork(t, network, err).Conflicting.Height, "a round before the checkpoint")
	_, latestErr := oracle.GetPrice(ctx, "BTC-USD")
	_, cachedErr := oracle.GetRound(ctx, 6)
	_, keptErr := kept.GetPrice("BTC-USD")
	_, viewErr := view.GetPrice("BTC-USD")
	_, waitErr := view.WaitForRound(ctx, 6)
	for _, err := range []error{latestErr, cachedErr, keptErr, viewErr, waitErr} {
		require.ErrorIs(t, err, client.ErrFork)
	}
}

func TestSubscriptionDetectsAForkAtFailover(t *testing.T) {
	t.Parallel()
	network, ctx := newNetwork(10), newContext(t)
	first, second := startNode(t, network), startNode(t, newBranch(12)).URL
	subscription := newClient(t, network, client.Options{}, first.URL, second).Subscribe(ctx, 0)
	defer subscription.Close()
	requireRoundsFrom(t, network, subscription, 10)
	first.Stop()
	_, err := subscription.Next(ctx)
	requireFork(t, network, err)

	_, err = newClient(t, network, client.Options{}, second).SubscribeAfter(ctx, &network.Rounds[10].Header).Next(ctx)
	require.ErrorIs(t, err, client.ErrFork)
}

func TestForkWithinOneAnswerIsDetected(t *testing.T) {
	t.Parallel()
	network := newNetwork(5)
	url := startRoundsNode(t, network, "/v1/rounds", newBranch(4).Rounds[4], network.Rounds[5])
	_, err := newClient(t, network, client.Options{}, url).GetRounds(newContext(t), 4, 2)
	requireFork(t, network, err)
}

func TestForkThatANodeHoldsIsVerified(t *testing.T) {
	t.Parallel()
	network := newNetwork(5)
	forked := startNode(t, network)
	require.Error(t, forked.Store.RecordFork(newBranch(4).Rounds[4]))
	_, err := newClient(t, network, client.Options{}, forked.URL, startNode(t, network).URL).GetPrice(newContext(t), "BTC-USD")
	requireFork(t, network, err)
}

func TestForkAtAHandoverThatANodeHoldsIsVerified(t *testing.T) {
	t.Parallel()
	network, branch := newNetwork(1), newNetwork(1)
	handover := network.HandOver(4, chaintest.NewPairs(3))
	branch.AddRound(chaintest.Options{Approve: branch.NewCommittee(4, 4, chaintest.NewPairs(3))})
	branch.AddRounds(int(handover.Header.Round - 1 - branch.Tip.Header.Round))
	lateHandover := branch.AddRound(chaintest.Options{Round: handover.Header.Round + 1})
	require.Equal(t, handover.Header.Height, lateHandover.Header.Height)
	for followed, conflicting := range map[*apitest.Network]*chain.Round{network: lateHandover, branch: handover} {
		atHandover := newOptionsWithCheckpoint(t, followed)
		followed.AddRounds(4)
		forked, honest := startNode(t, followed), startNode(t, followed)
		require.ErrorIs(t, forked.Store.RecordFork(conflicting), store.ErrFork)
		_, err := newClient(t, followed, atHandover, forked.URL, honest.URL).GetPrice(newContext(t), "BTC-USD")
		requireFork(t, followed, err)
		_, err = newClient(t, followed, newOptionsWithCheckpoint(t, followed), forked.URL, honest.URL).GetPrice(newContext(t), "BTC-USD")
		require.NoError(t, err, "the next committee has chosen a branch, and retired keys stop no client")
	}
}

func TestForkAcrossAHandoverIsDetected(t *testing.T) {
	t.Parallel()
	network, branch := newNetwork(3), newHandoverBranch(24, 4)
	network.HandOver(4, chaintest.NewPairs(3))
	network.AddRounds(10)
	runEach(t, latestReads, func(t *testing.T, read latestRead) {
		_, err := read(t, newMemoryClient(t, branch, newOptionsWithCheckpoint(t, network), newMemoryHost(branch)))
		fork := requireFork(t, branch, err)
		require.Equal(t, chain.NewCertifiedHeader(network.Rounds[18]), fork.Trusted)
		require.Equal(t, chain.NewCertifiedHeader(branch.Rounds[40]), fork.Conflicting)
	})
}

// The checkpoint precedes the fork, and both branches leave its committee.
func TestTwoSuccessorsOfOneCommitteeRaiseTheAlarm(t *testing.T) {
	t.Parallel()
	network := newHandoverBranch(4, 4)
	branches := map[string]*apitest.Network{"one handover": newHandoverBranch(4, 100), "two handovers": newHandoverBranch(4, 100, 200)}
	runEach(t, branches, func(t *testing.T, branch *apitest.Network) {
		oracle := newMemoryClient(t, branch, newOptionsWithCheckpoint(t, newNetwork(3)), newMemoryHost(branch), newMemoryHost(network))
		_, err := oracle.GetPrice(t.Context(), "BTC-USD")
		fork := requireFork(t, branch, err)
		require.NotEqual(t, fork.Trusted.NextCommitteeHash, fork.Conflicting.NextCommitteeHash)
	})
}

func TestBranchOfAnInventedCommitteeRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		branch := newHandoverBranch(4, 100)
		branch.Rounds[8].Certificate = branch.Rounds[7].Certificate
		_, err := newMemoryClient(t, branch, newOptionsWithCheckpoint(t, newNetwork(10)), newMemoryHost(branch)).GetLatestRound(t.Context())
		require.ErrorIs(t, err, chain.ErrInvalidSignature)
		require.NotErrorIs(t, err, client.ErrFork)
	})
}

func TestConcurrentReadsOfTwoBranchesRaiseTheAlarm(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		branch := newBranch(4, 5, 6, 7, 8, 9)
		slow := newMemoryHost(branch).overrideProofs(newMemoryHost(branch).addLatency(100 * time.Millisecond))
		oracle := newMemoryClient(t, branch, newOptionsWithCheckpoint(t, newNetwork(3)),
			newMemoryHost(newNetwork(4)).overridePath("/v1/rounds", refuseRequest), slow.overridePath("/v1/rounds/latest", refuseRequest))
		rangeErrors := make(chan error)
		go func() {
			_, err := oracle.GetRounds(t.Context(), 7, 2)
			rangeErrors <- err
		}()
		synctest.Wait()
		requireLatestRound(t, oracle, 4)
		require.EqualValues(t, 4, requireFork(t, branch, <-rangeErrors).Trusted.Round)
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

func TestReadAfterCloseStillDetectsALongerBranch(t *testing.T) {
	t.Parallel()
	network := newNetwork(5)
	options := newOptionsWithCheckpoint(t, network)
	oracle := newClient(t, network, options, startNode(t, newBranch(4, 5, 6, 7, 8)).URL)
	require.NoError(t, oracle.Close())

	_, err := oracle.GetLatestRound(newContext(t))
	require.ErrorIs(t, err, client.ErrFork)
}
