package client_test

import (
	"bytes"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// forgeHeight returns round 2, certified by the genesis committee at the height of another round.
func forgeHeight(t *testing.T, network *apitest.Network, round uint64) *chain.Round {
	forged := cloneRound(t, network.Rounds[2])
	forged.Header.Height = network.Rounds[round].Header.Height
	forged.Certificate = network.Certify(&forged.Header, chain.Finalize, 3)
	return forged
}

func TestLongRetiredKeysRaiseNoForkError(t *testing.T) {
	t.Parallel()
	network, options := newRotatedNetwork(t)
	url := startRoundsNode(t, network, "/v1/rounds/latest", forgeHeight(t, network, 105))
	_, err := newClient(t, network, options, url).GetPrice(newContext(t), "BTC-USD")
	require.ErrorIs(t, err, client.ErrUnverifiable)
	require.NotErrorIs(t, err, client.ErrFork, "callers treat ErrFork as permanent")
}

func TestLongRetiredKeysCannotBlockHonestHistory(t *testing.T) {
	t.Parallel()
	network, options := newRotatedNetwork(t)
	ctx := newContext(t)
	forging := startRoundsNode(t, network, "/v1/rounds/latest", forgeHeight(t, network, 103))
	honest := startNode(t, network).URL
	for name, read := range map[string]func(*client.Client) error{
		"round":        func(c *client.Client) error { _, err := c.GetRound(ctx, 101); return err },
		"pair history": func(c *client.Client) error { _, err := c.GetPriceHistory(ctx, "BTC-USD", 100, 5); return err },
	} {
		oracle := newClient(t, network, options, forging, honest)
		_, err := oracle.GetPrice(ctx, "BTC-USD")
		require.NoError(t, err)
		require.NoError(t, read(oracle), name)
	}
}

func TestRetiredKeysCannotAnswerForTheStartOfTheNextTerm(t *testing.T) {
	t.Parallel()
	network, forged := newNetwork(1), newNetwork(0)
	nextRound := network.HandOver(4, chaintest.NewPairs(3)).Header.Round + 1
	network.AddRounds(3)
	at := getSampleTime(network, nextRound)
	forged.AddRound(newConstantPrices(chain.MinPrice))
	successor := forged.AddRound(newConstantPrices(chain.MinPrice))
	successor.Header.TimestampMs = at.UnixMilli() + 1
	successor.Certificate = forged.Certify(&successor.Header, chain.Finalize, 3)

	oracle := newMemoryClient(t, network, newOptionsWithCheckpoint(t, network), newMemoryHost(forged), newMemoryHost(network))
	price, err := oracle.GetPriceAtTime(t.Context(), "BTC-USD", at)
	require.NoError(t, err)
	require.Equal(t, nextRound, price.Round)
}

func TestRetiredKeysCannotCertifyLaterRounds(t *testing.T) {
	t.Parallel()
	ctx, path := newContext(t), filepath.Join(t.TempDir(), "checkpoint.json")
	network := newNetwork(1)
	network.HandOver(4, chaintest.NewPairs(3))
	network.AddRounds(2)
	first := newClient(t, network, client.Options{CheckpointFile: path}, startNode(t, network).URL)
	_, err := first.GetRounds(ctx, 1, 6)
	require.NoError(t, err)
	stored, err := client.LoadCheckpoint(path, network.Genesis, time.Hour, network.Now())
	require.NoError(t, err)
	require.Len(t, stored.Terms, 2, "a handover is on disk before Close")
	require.NoError(t, first.Close())
	checkpoint, falseHandover := first.Checkpoint(), network.Rounds[4].Header
	falseHandover.NextCommitteeHash[0]++
	require.ErrorContains(t, checkpoint.CheckHeader(&falseHandover), "contradicts the verified handovers")
	falseHandover.Round = chain.MaxRound + 1
	require.ErrorContains(t, checkpoint.CheckHeader(&falseHandover), "expected 1 to")

	// Both forks are signed by the genesis keys. One stays active, and one hands over to other keys.
	staying, handingOver := newNetwork(9), newNetwork(1)
	handingOver.HandOver(100, chaintest.NewPairs(3))
	handingOver.AddRounds(5)
	for _, fork := range []*apitest.Network{staying, handingOver} {
		url := startNode(t, fork).URL
		_, err = newClient(t, network, client.Options{}, url).GetLatestRound(ctx)
		require.NoError(t, err, "while the genesis file is recent, its keys are trusted")

		oracle := newClient(t, network, newOptionsWithCheckpoint(t, network), url)
		_, err = oracle.GetPriceAt(ctx, "BTC-USD", 5)
		requireRefusal(t, err, "round")
		require.Equal(t, network.Rounds[6].Header, oracle.Checkpoint().Header)
	}
	// A round outside its committee's term proves no fork by itself.
	url := startRoundsNode(t, network, "/v1/rounds/latest", staying.Rounds[9])
	_, err = newClient(t, network, client.Options{CheckpointFile: path}, url).GetLatestRound(ctx)
	require.ErrorContains(t, err, "its committee has retired")
	require.NotErrorIs(t, err, client.ErrFork)
}

func TestRetiredKeysCannotForgeHistoryOfTheirTerm(t *testing.T) {
	t.Parallel()
	// The first committee retired 100 s ago.
	requireAuthenticHistory(t, time.Minute)
	requireAuthenticHistory(t, time.Hour)
}

func requireAuthenticHistory(t *testing.T, maxCheckpointAge time.Duration) {
	network, options := newRotatedNetwork(t)
	options.MaxCheckpointAge = maxCheckpointAge
	forged, honest := newForgedFirstTerm(), newMemoryHost(network)
	consistent := honest.overridePath("/v1/rounds", newMemoryHost(forged)).overridePath("/v1/stream", newMemoryHost(forged))
	for name, read := range pastReads {
		for _, host := range []memoryHost{honest.forgeFirstAnswer(forged), consistent} {
			synctest.Test(t, func(t *testing.T) {
				price, err := read(t.Context(), newMemoryClient(t, network, options, host, honest), network.Rounds[1])
				require.NoError(t, err, name)
				require.Equal(t, network.Rounds[1].Results[0].Price.Value(), price.Value, name)
			})
		}
	}
	oracle := newMemoryClient(t, network, options, honest)
	require.ErrorIs(t, verifyRoundJSON(t, oracle, forged.Rounds[1]), client.ErrUnverifiable)
	require.NoError(t, verifyRoundJSON(t, oracle, network.Rounds[1]))
}

func TestLongRetiredKeysCannotAnswerForACurrentTime(t *testing.T) {
	t.Parallel()
	network, ctx := newProductionNetwork(), newContext(t)
	network.AddRounds(20)
	network.HandOver(4, chaintest.NewPairs(3))
	network.AddRound(chaintest.Options{Round: 30 * 2880})
	network.AddRounds(20)
	checkpointFile := filepath.Join(t.TempDir(), "checkpoint.json")
	creator := newClient(
		t,
		network,
		client.Options{CheckpointFile: checkpointFile, TrustExpiredCheckpoint: true},
		startNode(t, network).URL,
	)
	_, err := creator.GetLatestRound(ctx)
	require.NoError(t, err)
	require.NoError(t, creator.Close())

	// The genesis committee retired 30 days ago. It certifies rounds 5 and 6 with timestamps of the last hour.
	branch := newProductionNetwork()
	branch.AddRounds(4)
	for _, age := range []time.Duration{time.Hour, 0} {
		round := branch.AddRound(newConstantPrices(chain.MinPrice))
		round.Header.TimestampMs = network.Now().Add(-age).UnixMilli()
		round.Certificate = branch.Certify(&round.Header, chain.Finalize, 3)
	}
	forged := branch.StartNode(t, apitest.NodeOptions{WithoutTranscripts: true}).URL
	dishonest := startDishonestNode(t, network, "/v1/rounds", func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		if r.URL.Query().Has("from_ms") {
			response, err := http.Get(forged + r.URL.RequestURI())
			if assert.NoError(t, err) {
				defer response.Body.Close()
				var body bytes.Buffer
				_, _ = body.ReadFrom(response.Body)
				_, _ = w.Write(body.Bytes())
			}
			return
		}
		honest.ServeHTTP(w, r)
	})
	oracle := newClient(t, network, client.Options{CheckpointFile: checkpointFile}, dishonest, startNode(t, network).URL)
	_, err = oracle.GetPriceAtTime(ctx, "BTC-USD", network.Now().Add(-time.Minute))
	assert.NoError(t, err, "the price of one minute ago")
	_, err = oracle.GetRecentAverage(ctx, "BTC-USD", 5*time.Minute)
	assert.NoError(t, err, "the average of the last five minutes")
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

func TestRecentlyRetiredKeysRaiseNoAlarm(t *testing.T) {
	t.Parallel()
	network := newNetwork(3)
	network.HandOver(4, chaintest.NewPairs(3))
	network.AddRounds(10)
	runEach(t, map[string]*apitest.Network{
		"no handover": newHandoverBranch(4), "no handover at a lower height": newBranch(4, 19), "continued chain": newNetwork(25),
		"handover to another committee": newHandoverBranch(4, 100), "two handovers": newHandoverBranch(4, 100, 200),
	}, func(t *testing.T, forged *apitest.Network) {
		for name, read := range latestReads {
			_, err := read(t, newMemoryClient(t, network, newOptionsWithCheckpoint(t, network), newMemoryHost(forged)))
			require.Error(t, err, name)
			require.NotErrorIs(t, err, client.ErrFork, name)
			snapshot, err := read(t, newMemoryClient(t, network, newOptionsWithCheckpoint(t, network), newMemoryHost(forged),
				newMemoryHost(network)))
			require.NoError(t, err, name)
			require.Equal(t, *network.Tip.Header, snapshot.Header, name)
		}
	})
}

// The keys of the first two committees have leaked, and the checkpoint is in the term of the second.
func TestStaleCheckpointProvesItsOwnHistory(t *testing.T) {
	t.Parallel()
	network, forged := newNetwork(1), newForgedFirstTerm()
	for _, branch := range []*apitest.Network{network, forged} {
		branch.AddRounds(4)
		branch.HandOver(4, chaintest.NewPairs(3))
		branch.AddRounds(5)
	}
	options := newOptionsWithCheckpoint(t, network)
	dishonest := newMemoryHost(network).overridePath("/v1/rounds", newMemoryHost(forged))
	network.HandOver(4, chaintest.NewPairs(3))
	network.AddRound(chaintest.Options{Round: 200})
	synctest.Test(t, func(t *testing.T) {
		oracle := newMemoryClient(t, network, options, dishonest)
		for round := range uint64(3) {
			_, err := oracle.GetPriceAt(t.Context(), "BTC-USD", round+1)
			require.ErrorIs(t, err, client.ErrUnverifiable)
		}
	})
}

func TestProofOfAnotherEndpointAdmitsNoForgedRound(t *testing.T) {
	t.Parallel()
	network, options := newRotatedNetwork(t)
	proving := memoryHost(refuseAsPruned).overrideProofs(newMemoryHost(network))
	runEach(t, pastReads, func(t *testing.T, read pastRead) {
		_, err := read(t.Context(), newMemoryClient(t, network, options, newMemoryHost(newForgedFirstTerm()), proving), network.Rounds[1])
		requireRefusal(t, err, t.Name())
		if !strings.HasSuffix(t.Name(), "subscription") {
			require.ErrorIs(t, err, client.ErrUnverifiable)
		}
	})
}
