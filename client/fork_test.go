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
	"github.com/pico-markets/oracle/internal/support/jsonfile"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// newBranch shares rounds 1 to 3 with newNetwork, and continues with other prices in the given rounds.
func newBranch(rounds ...uint64) *apitest.Network {
	branch := newNetwork(3)
	for _, round := range rounds {
		options := newConstantPrices(chain.MinPrice)
		options.Round = round
		branch.AddRound(options)
	}
	return branch
}

// requireFork checks that err holds a proof that anyone can verify.
func requireFork(t *testing.T, network *apitest.Network, err error) client.ForkError {
	t.Helper()
	var fork *client.ForkError
	require.ErrorAs(t, err, &fork)
	require.ErrorIs(t, err, client.ErrFork)
	require.Error(t, chain.CheckSameChain(&fork.Trusted.Header, &fork.Conflicting.Header))
	for _, header := range []chain.CertifiedHeader{fork.Trusted, fork.Conflicting} {
		require.NoError(t, header.Verify(network.Genesis.NetworkID(), network.Committees[header.CommitteeHash], &header.Certificate))
	}
	return *fork
}

func TestCheckpointDetectsEveryOtherBranch(t *testing.T) {
	t.Parallel()
	// In real time, a pause of the process could let the hedge overtake the branch check.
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
	require.Equal(t, network.Rounds[4].Header, requireFork(t, network, err).Trusted.Header, "a round before the checkpoint")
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

func TestLongRetiredKeysCannotStopAClient(t *testing.T) {
	t.Parallel()
	network, ctx := newNetwork(1), newContext(t)
	network.HandOver(4, chaintest.NewPairs(3))
	network.AddRound(chaintest.Options{Round: 100})
	forging := startRoundsNode(t, network, "/v1/rounds/latest", newBranch(4).Rounds[4])
	var failure error
	options := client.Options{
		MaxCheckpointAge:       time.Minute,
		TrustExpiredCheckpoint: true,
		OnEndpointError:        func(_ string, err error) { failure = err },
	}
	oracle := newClient(t, network, options, forging, startNode(t, network).URL)
	_, err := oracle.Subscribe(ctx, 100).Next(ctx)
	require.NoError(t, err)
	_, err = oracle.GetPrice(ctx, "BTC-USD")
	require.NoError(t, err)
	require.Error(t, chain.CheckSameChain(&network.Rounds[4].Header, &newBranch(4).Rounds[4].Header))
	require.ErrorIs(t, failure, client.ErrUnverifiable)
	require.NotErrorIs(t, failure, client.ErrFork)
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
		followed.AddRounds(4)
		options := client.Options{CheckpointFile: filepath.Join(t.TempDir(), "checkpoint.json")}
		saveCheckpoint(t, followed, options.CheckpointFile)
		forked := startNode(t, followed)
		require.ErrorIs(t, forked.Store.RecordFork(conflicting), store.ErrFork)
		_, err := newClient(t, followed, options, forked.URL, startNode(t, followed).URL).GetPrice(newContext(t), "BTC-USD")
		requireFork(t, followed, err)
	}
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
