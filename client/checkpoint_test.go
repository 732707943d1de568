package client_test

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestEveryRootOfTrustExpires(t *testing.T) {
	t.Parallel()
	network, ctx := newNetwork(2), newContext(t)
	node := startNode(t, network)
	idle := newClient(t, network, client.Options{}, node.URL)
	bundle, err := idle.ExportBundle(ctx, 2)
	require.NoError(t, err)
	network.AddRound(chaintest.Options{Round: uint64(client.DefaultMaxCheckpointAge/time.Second) + 3})
	node.Sync(t)

	unused := newClient(t, network, client.Options{}, node.URL)
	for root, oracle := range map[string]*client.Client{"round 2": idle, "the genesis file": unused} {
		_, latestErr := oracle.GetPrice(ctx, "BTC-USD")
		_, historyErr := oracle.GetRounds(ctx, 1, 5)
		_, streamErr := oracle.Subscribe(ctx, 0).Next(ctx)
		_, successorErr := oracle.SubscribeAfter(ctx, network.Genesis.Header()).Next(ctx)
		_, viewErr := oracle.OpenView(ctx).WaitForRound(ctx, 0)
		for _, err := range []error{latestErr, historyErr, streamErr, successorErr, viewErr} {
			require.ErrorIs(t, err, client.ErrCheckpointExpired)
			require.ErrorContains(t, err, root)
			require.ErrorContains(t, err, "oracle checkpoint")
		}
		_, err = oracle.GetStatus(ctx)
		require.NoError(t, err)
	}
	_, err = client.AuditBundle(client.Options{Genesis: network.Genesis, Now: network.Now}, bundle)
	require.ErrorIs(t, err, client.ErrCheckpointExpired)

	// A read of history leaves a current checkpoint, which needs no opt-out.
	path := filepath.Join(t.TempDir(), "checkpoint.json")
	trusting := newClient(t, network, client.Options{CheckpointFile: path, TrustExpiredCheckpoint: true}, node.URL)
	_, err = trusting.GetPriceAt(ctx, "BTC-USD", 2)
	require.NoError(t, errors.Join(err, trusting.Close()))
	_, err = newClient(t, network, client.Options{CheckpointFile: path}, node.URL).GetPrice(ctx, "BTC-USD")
	require.NoError(t, err)
	_, err = client.AuditBundle(client.Options{Genesis: network.Genesis, Now: network.Now, CheckpointFile: path}, bundle)
	require.NoError(t, err)
}

func TestCheckpointOfFormat1IsMigrated(t *testing.T) {
	t.Parallel()
	network, path := newNetwork(2), filepath.Join(t.TempDir(), "checkpoint.json")
	terms := []client.Term{{FirstRound: 1, CommitteeHash: network.Genesis.Committee.Hash()}}
	require.NoError(t, jsonfile.Write(path, map[string]any{"format_version": 1, "header": network.Rounds[2].Header, "terms": terms}, 0o600))
	network.AddRounds(3)
	oracle := newClient(t, network, client.Options{CheckpointFile: path}, startNode(t, network).URL)
	require.EqualValues(t, 2, oracle.Checkpoint().Header.Round)
	_, err := oracle.GetLatestRound(newContext(t))
	require.NoError(t, errors.Join(err, oracle.Close()))
	stored, err := client.LoadCheckpoint(path, network.Genesis, time.Hour, network.Now())
	require.NoError(t, err)
	require.Equal(
		t,
		&client.Checkpoint{FormatVersion: 2, Header: network.Rounds[5].Header, Certificate: network.Rounds[5].Certificate, Terms: terms},
		stored,
	)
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
	require.ErrorContains(t, err, "expected at least round 6")
	_, err = newClient(t, network, options, lagging.URL, startNode(t, network).URL).GetRound(ctx, 1)
	require.NoError(t, err, "history before the checkpoint still verifies")

	network.HandOver(8, chaintest.NewPairs(3))
	network.AddRounds(1)
	recent := network.StartNode(t, apitest.NodeOptions{FirstRound: 8})
	_, err = newClient(t, network, client.Options{}, recent.URL).GetLatestRound(ctx)
	require.ErrorIs(t, err, client.ErrPruned)
	proving := startDishonestNode(t, network, "/v1/handovers", func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		w.WriteHeader(http.StatusGone)
	})
	_, err = newClient(t, network, options, recent.URL, proving).GetLatestRound(ctx)
	require.NoError(t, err)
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
		"format_version is 3": strings.Replace(valid, `"format_version": 2`, `"format_version": 3`, 1),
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

	_, err = client.New(
		client.Options{
			Genesis:        network.Genesis,
			Endpoints:      []string{url},
			CheckpointFile: filepath.Join(path+".missing", "checkpoint.json"),
		},
	)
	require.ErrorContains(t, err, "is not writable")
}

func TestReadsOfACachedRoundAdvanceAnAgingCheckpoint(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := newNetwork(5)
		network.HandOver(4, chaintest.NewPairs(3))
		network.AddRound(chaintest.Options{Round: 100})
		host := func(request *http.Request) (*http.Response, error) { return newMemoryHost(network)(request) }
		oracle := newMemoryClient(t, network, client.Options{MaxCheckpointAge: time.Hour}, host)
		require.NoError(t, retryFirstRound(t, oracle, 1))
		synctest.Wait()

		network.AddRound(chaintest.Options{Round: 2000})
		require.NoError(t, retryFirstRound(t, oracle, 1))
		synctest.Wait()
		require.EqualValues(t, 2000, oracle.Checkpoint().Header.Round)
	})
}

func TestSubscriptionInALaterTermAdvancesTheCheckpoint(t *testing.T) {
	t.Parallel()
	network, ctx := newProductionNetwork(), newContext(t)
	network.AddRounds(1)
	options := client.Options{CheckpointFile: filepath.Join(t.TempDir(), "checkpoint.json")}
	saveCheckpoint(t, network, options.CheckpointFile)
	network.HandOver(1, chaintest.NewPairs(3))
	network.AddRounds(1)
	node := startNode(t, network)
	oracle := newClient(t, network, options, node.URL)
	subscription := oracle.SubscribeAfter(ctx, network.Tip.Header)
	defer subscription.Close()
	for day := range uint64(15) {
		network.AddRound(chaintest.Options{Round: (day + 1) * 2880})
		node.Sync(t)
		_, err := subscription.Next(ctx)
		require.NoError(t, err)
	}
	_, err := oracle.GetPrice(ctx, "BTC-USD")
	require.NoError(t, err, "the subscription has verified a round on each of 15 days")
}

func TestSubscriptionThatReplaysHistoryKeepsItsRootCurrent(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := newLiveNetwork(time.Minute, 40)
		options := client.Options{Now: time.Now, MaxCheckpointAge: 10 * time.Minute}
		oracle := newMemoryClient(t, network, options, newLiveHost(network, getNoDelay))
		for round := range uint64(19) {
			time.Sleep(time.Minute)
			requireLatestRound(t, oracle, round+2)
		}
		subscription := oracle.Subscribe(t.Context(), 1)
		defer subscription.Close()
		for range 15 {
			_, err := subscription.Next(t.Context())
			require.ErrorIs(t, err, client.ErrStale)
			time.Sleep(time.Minute)
		}
		requireLatestRound(t, oracle, 35)
	})
}
