package client_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// newRotatedNetwork returns a chain up to round 105 whose genesis committee retired over a minute
// ago, and the options of a client that has its checkpoint and trusts retired keys for a minute.
func newRotatedNetwork(t *testing.T) (*apitest.Network, client.Options) {
	network, path := newNetwork(1), filepath.Join(t.TempDir(), "checkpoint.json")
	network.HandOver(4, chaintest.NewPairs(3))
	network.AddRound(chaintest.Options{Round: 100})
	network.AddRounds(5)
	saveCheckpoint(t, network, path)
	return network, client.Options{CheckpointFile: path, MaxCheckpointAge: time.Minute}
}

func saveCheckpoint(t *testing.T, network *apitest.Network, path string) {
	oracle := newMemoryClient(t, network, client.Options{CheckpointFile: path}, newMemoryHost(network))
	_, err := oracle.GetLatestRound(newContext(t))
	require.NoError(t, err)
	require.NoError(t, oracle.Close())
}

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
