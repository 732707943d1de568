package client_test

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestRunningViewDoesNotWaitForTheTimeoutOfItsEndpoint(t *testing.T) {
	t.Parallel()
	network := newNetwork(2)
	honest := startNode(t, network)
	unverifiable := cloneRound(t, network.Rounds[2])
	unverifiable.Header.Round = 100
	unverifiable.Header.CommitteeHash = chain.Hash{1}

	// The stream's first round needs handovers, which never arrive.
	dishonest := startDishonestNode(t, network, "/v1/", func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		if r.URL.Path == "/v1/stream" {
			writeRounds(w, unverifiable)
			_ = http.NewResponseController(w).Flush()
		}
		<-r.Context().Done()
	})
	network.AdvanceClock(5 * time.Second)
	view := newClient(t, network, client.Options{RequestTimeout: time.Hour}, dishonest, honest.URL).OpenView(t.Context())
	defer view.Close()
	require.EqualValues(t, 2, waitForRound(t, view, 0).Header.Round)

	network.AddRounds(1)
	network.AdvanceClock(5 * time.Second)
	honest.Sync(t)
	require.EqualValues(t, 3, waitForRound(t, view, 2).Header.Round)
}

func TestSubscriptionFromTheLatestRoundSkipsTheBacklogOfAnEndpoint(t *testing.T) {
	t.Parallel()
	network := newProductionNetwork()
	network.AddRounds(1)
	lagging := startNode(t, network).URL
	network.AddRounds(10)

	subscription := newClient(t, network, client.Options{}, lagging, startNode(t, network).URL).Subscribe(t.Context(), 0)
	defer subscription.Close()
	snapshot, err := subscription.Next(newContext(t))
	require.NoError(t, err)
	require.EqualValues(t, 11, snapshot.Header.Round)
}

func TestSubscriptionFromTheLatestRoundReportsAHalt(t *testing.T) {
	t.Parallel()
	network := newProductionNetwork()
	network.AddRounds(1)
	lagging := startNode(t, network).URL
	network.AddRounds(10)
	network.AdvanceClock(time.Hour)

	subscription := newClient(t, network, client.Options{}, lagging, startNode(t, network).URL).Subscribe(t.Context(), 0)
	defer subscription.Close()
	_, err := subscription.Next(newContext(t))
	stale, isStale := errors.AsType[*client.StaleError](err)
	require.True(t, isStale, err)
	require.EqualValues(t, 11, stale.Round)
}

func TestEndpointCannotDenyALastPrice(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	network.AddRound(chaintest.Options{Round: 100, Price: func(int, int) chain.Price { return chain.NoPrice }})
	denying := startDishonestNode(t, network, "/v1/prices/", func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		http.Error(w, `{"error":{"code":"never_priced"}}`, http.StatusNotFound)
	})

	_, err := newClient(t, network, client.Options{}, denying, startNode(t, network).URL).GetLastPrice(newContext(t), "BTC-USD")
	stale, isStale := errors.AsType[*client.StaleError](err)
	require.True(t, isStale, err)
	require.EqualValues(t, 1, stale.Price.Round)

	_, err = newClient(t, network, client.Options{}, denying).GetLastPrice(newContext(t), "BTC-USD")
	require.ErrorIs(t, err, client.ErrNoPrice)
}

func TestReadAfterCloseStillDetectsALongerBranch(t *testing.T) {
	t.Parallel()
	network := newNetwork(5)
	options := newOptionsWithCheckpoint(t, network)
	oracle := newClient(t, network, options, startNode(t, newBranch(4, 5, 6, 7, 8)).URL)
	require.NoError(t, oracle.Close())

	snapshot, err := oracle.GetLatestRound(newContext(t))
	if err != nil {
		require.ErrorIs(t, err, client.ErrFork)
		return
	}
	// On a loaded machine the read can precede the check.
	require.Eventually(t, func() bool { return errors.Is(snapshot.CheckAge(), client.ErrFork) }, 10*time.Second, time.Millisecond)
}

func TestReadAfterCloseStillSavesAHandover(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	options := newOptionsWithCheckpoint(t, network)
	network.HandOver(4, chaintest.NewPairs(3))
	network.AddRounds(1)
	oracle := newClient(t, network, options, startNode(t, network).URL)
	require.NoError(t, oracle.Close())

	_, err := oracle.GetLatestRound(newContext(t))
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		stored, err := client.LoadCheckpoint(options.CheckpointFile, network.Genesis, time.Hour, network.Now())
		return err == nil && len(stored.Terms) == 2
	}, 10*time.Second, time.Millisecond)
}
