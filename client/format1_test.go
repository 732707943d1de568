package client_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// newOldReleaseHost refuses the parameters and routes of format 2, as a node of a release without it does.
func newOldReleaseHost(network *apitest.Network) memoryHost {
	host := newMemoryHost(network).overrideProofs(newRefusingHost(schema.CodeNotFound))
	return func(request *http.Request) (*http.Response, error) {
		if query := request.URL.Query(); query.Has("proof") || query.Has("tree_size") {
			return newRefusal(schema.CodeBadRequest)
		}
		return host(request)
	}
}

func TestFormat1NetworkIsReadableWithoutProofs(t *testing.T) {
	t.Parallel()
	network := newFormat1Network(1)
	options := newOptionsWithCheckpoint(t, network)
	network.HandOver(4, chaintest.NewPairs(3))
	network.AddRound(chaintest.Options{Round: 100})
	network.AddRounds(5)
	runEach(t, pastReads, func(t *testing.T, read pastRead) {
		requireAuthenticPrice(t, network, newMemoryClient(t, network, options, newOldReleaseHost(network)), read, 101)
	})
	oracle := newMemoryClient(t, network, options, newOldReleaseHost(network))
	price, err := oracle.GetPrice(t.Context(), "BTC-USD")
	require.NoError(t, err)
	require.Zero(t, price.Bounds)
	_, err = oracle.GetPriceWithin(t.Context(), "BTC-USD", 1000, time.Hour)
	require.ErrorIs(t, err, client.ErrNoPrice)
	_, err = oracle.GetPriceAt(t.Context(), "BTC-USD", 1)
	require.ErrorIs(t, err, client.ErrUnavailable, "only retired keys have signed that round")
}

func TestFormat1ReadIsRefusedOnlyForAContradiction(t *testing.T) {
	t.Parallel()
	network, branch := newFormat1Fork()
	runEach(t, map[string]memoryHost{"overloaded": refuseRequest, "pruned": refuseAsPruned, "hung": hangRequest},
		func(t *testing.T, serveCheck memoryHost) {
			host := newOldReleaseHost(network).overridePath("/v1/rounds/5", serveCheck)
			oracle, start := newMemoryClient(t, network, newOptionsWithCheckpoint(t, newFormat1Network(5)), host), time.Now()
			requireLatestRound(t, oracle, 8)
			require.LessOrEqual(t, time.Since(start), client.DefaultHedgeDelay/2)
		})
	runEach(t, latestReads, func(t *testing.T, read latestRead) {
		_, err := read(t, newMemoryClient(t, network, newOptionsWithCheckpoint(t, newFormat1Network(5)), newOldReleaseHost(branch)))
		require.ErrorIs(t, err, client.ErrFork)
	})
	synctest.Test(t, func(t *testing.T) {
		for _, round := range []uint64{1, 4, 6, 8} {
			host := newOldReleaseHost(network).overridePath("/v1/rounds/5", func(*http.Request) (*http.Response, error) {
				return newMemoryHost(network)(httptest.NewRequest(http.MethodGet, fmt.Sprint("/v1/rounds/", round), nil))
			})
			_, err := newMemoryClient(t, network, newOptionsWithCheckpoint(t, newFormat1Network(5)), host).GetLatestRound(t.Context())
			require.ErrorIs(t, err, client.ErrUnverifiable)
			require.NotErrorIs(t, err, client.ErrFork, "round %d is authentic", round)
		}
	})
}

func TestFormat2ProvesTheRoundsOfFormat1(t *testing.T) {
	t.Parallel()
	network, forged := newFormat1Network(1), newFormat1Network(0)
	forged.AddRound(newConstantPrices(chain.MinPrice))
	network.HandOver(4, chaintest.NewPairs(3))
	network.HandOver(8, chaintest.NewPairs(4))
	network.AddRounds(2)
	beforeSwitch := newOptionsWithCheckpoint(t, network)
	data, err := os.ReadFile(beforeSwitch.CheckpointFile)
	require.NoError(t, err)
	network.IsFormat1 = false
	network.AddRound(chaintest.Options{Round: 100})
	network.AddRounds(3)
	honest, forging := startNode(t, network).URL, startNode(t, forged).URL
	for _, read := range pastReads {
		for _, round := range []uint64{1, 6, 9} {
			require.NoError(t, os.WriteFile(beforeSwitch.CheckpointFile, data, 0o600))
			for _, options := range []client.Options{{}, beforeSwitch, newOptionsWithCheckpoint(t, network)} {
				oracle := newClient(t, network, options, forging, honest)
				requireAuthenticPrice(t, network, oracle, read, round)
				require.NoError(t, oracle.Close())
			}
		}
	}
	subscription := newClient(t, network, client.Options{}, honest).Subscribe(t.Context(), 1)
	defer subscription.Close()
	requireRoundsFrom(t, network, subscription, 1)
	_, err = newClient(t, network, beforeSwitch, honest).AuditRound(newContext(t), 6)
	require.NoError(t, err)
}

func TestPendingHandoverRetiresACommitteeOfFormat1(t *testing.T) {
	t.Parallel()
	network, ctx := newFormat1Network(0), newContext(t)
	pending := network.AddRound(chaintest.Options{Approve: network.NewCommittee(4, 4, chaintest.NewPairs(3))})
	oracle := newClient(t, network, client.Options{}, startNode(t, network).URL)
	_, err := oracle.GetLatestRound(ctx)
	require.NoError(t, err)
	for _, round := range []uint64{pending.Header.ActivationRound - 1, pending.Header.ActivationRound} {
		header, checkpoint := pending.Header, oracle.Checkpoint()
		header.Height, header.PreviousRound, header.Round = 2*round, round-1, round
		require.Equal(t, round < header.ActivationRound, checkpoint.CheckHeader(&header) == nil, "round %d", round)
	}
}

// The command of release 9cdf2d5 has written these files on a devnet with one handover.
func TestFilesOfTheLastReleaseOpen(t *testing.T) {
	t.Parallel()
	const directory = "testdata/9cdf2d5/"
	genesis, err := client.LoadGenesis(directory + "genesis.json")
	require.NoError(t, err)
	now := time.UnixMilli(genesis.SampleTimeMs(1032))
	checkpoint, err := client.LoadCheckpoint(directory+"checkpoint.json", genesis, time.Minute, now)
	require.NoError(t, err)
	require.Equal(t, []any{uint64(1031), 2}, []any{checkpoint.Header.Round, len(checkpoint.Terms)})

	var bundle client.Bundle
	require.NoError(t, jsonfile.Read(directory+"bundle.json", &bundle))
	for _, checkpointFile := range []string{"", directory + "checkpoint.json"} {
		options := client.Options{Genesis: genesis, CheckpointFile: checkpointFile, Now: func() time.Time { return now }}
		audit, err := client.AuditBundle(options, &bundle)
		require.NoError(t, err)
		price, err := audit.GetHistoricalPrice("BTC-USD")
		require.NoError(t, err)
		require.Equal(t, "106765", price.Value.String())
	}
}

func TestFormat1SubscriptionResumesBeforeAnOldHandover(t *testing.T) {
	t.Parallel()
	build := func(options chaintest.Options) *apitest.Network {
		network := newFormat1Network(2)
		network.AddRound(options)
		network.HandOver(4, chaintest.NewPairs(3))
		network.HandOver(8, chaintest.NewPairs(3))
		network.AddRound(chaintest.Options{Round: 100})
		network.AddRounds(3)
		return network
	}
	synctest.Test(t, func(t *testing.T) {
		network, forged := build(chaintest.Options{}), build(newConstantPrices(chain.MinPrice))
		forging := newMemoryHost(network).overridePath("/v1/stream", newHostUpToRound(forged, 3))
		oracle := newMemoryClient(t, network, newOptionsWithCheckpoint(t, network), forging, newMemoryHost(network))
		subscription := oracle.Subscribe(t.Context(), 2)
		defer subscription.Close()
		requireRoundsFrom(t, network, subscription, 2)
	})
}

func TestCheckpointOfFormat1HasOnlyTheKeysOfItsRelease(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := newFormat1Network(1)
		options := newOptionsWithCheckpoint(t, network)
		network.HandOver(4, chaintest.NewPairs(3))
		network.AddRound(chaintest.Options{Round: 100})
		options.Now = func() time.Time { return getSampleTime(network, 70) }
		oracle := newMemoryClient(t, network, options, newMemoryHost(network), refuseRequest)
		requireLatestRound(t, oracle, 100)
		require.NoError(t, oracle.Close())

		var released struct {
			FormatVersion int `json:"format_version"`
			Header        any `json:"header"`
			Certificate   any `json:"certificate"`
			Terms         []struct {
				FirstRound    uint64 `json:"first_round"`
				CommitteeHash string `json:"committee_hash"`
			} `json:"terms"`
			Pending any `json:"pending"`
		}
		require.NoError(t, jsonfile.Read(options.CheckpointFile, &released))
		reopened := newMemoryClient(t, network, options, refuseRequest).Checkpoint()
		require.Equal(t, []uint64{100, 2}, []uint64{reopened.EarlyRound.Round, reopened.UnconfirmedFrom})
	})
}
