package client_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/chaintest"
)

func TestRetiredKeysCannotCertifyLaterRounds(t *testing.T) {
	t.Parallel()
	ctx, path := newContext(t), filepath.Join(t.TempDir(), "checkpoint.json")
	network := newNetwork(1)
	network.HandOver(4, chaintest.NewPairs(3))
	// The first client is not closed before the others start, as after a crash.
	_, err := newClient(t, network, client.Options{CheckpointFile: path}, startNode(t, network).URL).GetRounds(ctx, 1, 4)
	require.NoError(t, err)

	// Both forks are signed by the genesis keys. One stays active, and one hands over to other keys.
	staying, handingOver := newNetwork(9), newNetwork(1)
	handingOver.HandOver(100, chaintest.NewPairs(3))
	handingOver.AddRounds(5)
	for _, fork := range []*apitest.Network{staying, handingOver} {
		url := startNode(t, fork).URL
		_, err = newClient(t, network, client.Options{}, url).GetLatestRound(ctx)
		require.NoError(t, err, "without the checkpoint, the fork is valid")

		oracle := newClient(t, network, client.Options{CheckpointFile: path}, url)
		_, err = oracle.GetLatestRound(ctx)
		require.Error(t, err)
		for _, number := range []uint64{4, 5} {
			_, err = oracle.GetPriceAt(ctx, "BTC-USD", number)
			require.ErrorIs(t, err, client.ErrUnverifiable)
		}
		require.Equal(t, network.Rounds[4].Header, oracle.Checkpoint().Header)
	}
	_, err = newClient(t, network, client.Options{CheckpointFile: path}, startNode(t, staying).URL).GetLatestRound(ctx)
	require.ErrorContains(t, err, "not active")
}

func TestCheckpointResumesWithoutOldHandovers(t *testing.T) {
	t.Parallel()
	network, ctx, options := newNetwork(0), newContext(t), client.Options{CheckpointFile: filepath.Join(t.TempDir(), "checkpoint.json")}
	network.HandOver(4, chaintest.NewPairs(3))
	lagging := startNode(t, network)
	network.AddRounds(2)
	first := newClient(t, network, options, startNode(t, network).URL)
	_, err := first.GetLatestRound(ctx)
	require.NoError(t, err)
	require.NoError(t, first.Close())

	restarted := newClient(t, network, options, lagging.URL)
	_, err = restarted.GetLatestRound(ctx)
	require.ErrorContains(t, err, "min_round is 6")
	_, err = restarted.GetRound(ctx, 1)
	require.NoError(t, err, "history before the checkpoint still verifies")

	network.HandOver(8, chaintest.NewPairs(3))
	network.AddRounds(1)
	recent := network.StartNode(t, apitest.NodeOptions{FirstRound: 8})
	_, err = newClient(t, network, options, recent.URL).GetLatestRound(ctx)
	require.NoError(t, err)
	_, err = newClient(t, network, client.Options{}, recent.URL).GetLatestRound(ctx)
	require.ErrorIs(t, err, client.ErrPruned)
}

func TestCheckpointFileIsValidated(t *testing.T) {
	t.Parallel()
	network, path := newNetwork(0), filepath.Join(t.TempDir(), "checkpoint.json")
	network.HandOver(4, chaintest.NewPairs(3))
	url := startNode(t, network).URL
	_, err := newClient(t, network, client.Options{CheckpointFile: path}, url).GetLatestRound(newContext(t))
	require.NoError(t, err)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	loadCheckpoint := func(content string) error {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		_, err := client.New(client.Options{Genesis: network.Genesis, Endpoints: []string{url}, CheckpointFile: path, Now: network.Now})
		return err
	}
	valid := string(data)
	require.NoError(t, loadCheckpoint("\ufeff"+strings.ReplaceAll(valid, "\n", "\r\n")))
	for reason, content := range map[string]string{
		"unexpected EOF":      valid[:len(valid)/2],
		"format_version is 2": strings.Replace(valid, `"format_version": 1`, `"format_version": 2`, 1),
		"unknown field":       strings.Replace(valid, `"terms"`, `"trems"`, 1),
		"network_id":          strings.Replace(valid, network.Genesis.NetworkID().String(), strings.Repeat("0", 64), 1),
		"does not end":        strings.Replace(valid, `"first_round": 5`, `"first_round": 6`, 1),
		"does not start":      strings.Replace(valid, `"first_round": 1`, `"first_round": 2`, 1),
		"out of order":        strings.Replace(valid, `"first_round": 5`, `"first_round": 1`, 1),
	} {
		require.ErrorContains(t, loadCheckpoint(content), reason)
	}
	network.AdvanceClock(client.DefaultMaxCheckpointAge + time.Second)
	require.ErrorIs(t, loadCheckpoint(valid), client.ErrCheckpointExpired)

	_, err = client.New(client.Options{Genesis: network.Genesis, Endpoints: []string{url}, CheckpointFile: filepath.Join(path+".missing", "checkpoint.json")})
	require.ErrorContains(t, err, "is not writable")
}
