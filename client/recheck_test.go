package client_test

import (
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestRefusedBranchCheckIsRepeated(t *testing.T) {
	t.Parallel()
	for _, usesView := range []bool{false, true} {
		network := newNetwork(5)
		options := newOptionsWithCheckpoint(t, network)
		branch := newBranch(4, 5, 6, 7, 8)
		var isOverloaded atomic.Bool
		isOverloaded.Store(true)
		node := startRefusingNode(t, branch, &isOverloaded, func(string) {})
		oracle := newClient(t, branch, options, node.URL)
		readLatestRound := func() (*client.Snapshot, error) { return oracle.GetLatestRound(newContext(t)) }
		if usesView {
			view := oracle.OpenView(newContext(t))
			t.Cleanup(view.Close)
			readLatestRound = view.GetLatestRound
		}
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			_, err := readLatestRound()
			assert.NoError(collect, err, "usesView %t", usesView)
		}, 10*time.Second, 10*time.Millisecond)

		isOverloaded.Store(false)
		for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(100 * time.Millisecond) {
			branch.AddRounds(1)
			node.Sync(t)
			_, err := readLatestRound()
			if errors.Is(err, client.ErrFork) {
				break
			}
			require.True(t, time.Now().Before(deadline), "no fork alarm with usesView %t, last error: %v", usesView, err)
		}
	}
}

// startRefusingNode refuses each branch check while isOverloaded is set, after a call of beforeRefusal.
func startRefusingNode(t *testing.T, branch *apitest.Network, isOverloaded *atomic.Bool, beforeRefusal func(path string)) *apitest.Node {
	return branch.StartNode(t, apitest.NodeOptions{WithoutMinRoundHeader: true, Wrap: func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !isOverloaded.Load() || r.URL.Path != "/v1/rounds/5" && r.URL.Path != "/v1/rounds/8" {
				next.ServeHTTP(w, r)
				return
			}
			beforeRefusal(r.URL.Path)
			http.Error(w, `{"error":{"code":"overloaded"}}`, http.StatusServiceUnavailable)
		})
	}})
}

// waitForFork extends branch until a read of the latest round fails with the proof of a fork.
func waitForFork(t *testing.T, branch *apitest.Network, node *apitest.Node, oracle *client.Client) client.ForkError {
	t.Helper()
	for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(100 * time.Millisecond) {
		branch.AddRounds(1)
		node.Sync(t)
		_, err := oracle.GetLatestRound(newContext(t))
		if errors.Is(err, client.ErrFork) {
			return requireFork(t, branch, err)
		}
		require.True(t, time.Now().Before(deadline), "no fork alarm, last error: %v", err)
	}
}

func TestLaterRefusalDoesNotReplaceAPostponedBranchCheck(t *testing.T) {
	t.Parallel()
	options := newOptionsWithCheckpoint(t, newNetwork(5))
	branch := newBranch(4, 5, 6, 7, 8)
	var isOverloaded atomic.Bool
	isOverloaded.Store(true)
	var refusalGate sync.Mutex
	node := startRefusingNode(t, branch, &isOverloaded, func(path string) {
		if path == "/v1/rounds/5" {
			refusalGate.Lock()
			defer refusalGate.Unlock()
		}
	})
	oracle := newClient(t, branch, options, node.URL)
	_, err := oracle.GetLatestRound(newContext(t))
	require.NoError(t, err)

	// The read skips round 9. Its check of round 8, on the same branch, is refused before the repeated check of round 5.
	branch.AddRounds(2)
	node.Sync(t)
	refusalGate.Lock()
	_, err = oracle.GetLatestRound(newContext(t))
	refusalGate.Unlock()
	require.NoError(t, err)
	// No event shows that the refusal has arrived. If it is later, the test passes without the race.
	time.Sleep(200 * time.Millisecond)

	isOverloaded.Store(false)
	require.EqualValues(t, 5, waitForFork(t, branch, node, oracle).Trusted.Round)
}

func TestPostponedBranchCheckOutlivesTheKeptHeaders(t *testing.T) {
	t.Parallel()
	const keptHeaderCount = 1024
	options := newOptionsWithCheckpoint(t, newNetwork(5))
	branch := newBranch(4, 5, 6, 7, 8)
	var isOverloaded atomic.Bool
	isOverloaded.Store(true)
	node := startRefusingNode(t, branch, &isOverloaded, func(string) {})
	oracle := newClient(t, branch, options, node.URL)
	_, err := oracle.GetLatestRound(newContext(t))
	require.NoError(t, err)
	for round := uint64(9); round < 9+keptHeaderCount+2; round++ {
		branch.AddRounds(1)
		node.Sync(t)
		latest, err := oracle.GetLatestRound(newContext(t))
		require.NoError(t, err)
		require.Equal(t, round, latest.Header.Round)
	}
	_, err = oracle.GetRound(newContext(t), 7)
	require.ErrorIs(t, err, client.ErrUnavailable, "a read of history needs the refused check")

	isOverloaded.Store(false)
	require.EqualValues(t, 5, waitForFork(t, branch, node, oracle).Trusted.Round)
}

func TestEndpointCannotDenyADelisting(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	network.HandOver(4, chaintest.NewPairs(5))
	network.AddRounds(1)
	network.HandOver(4, chaintest.NewPairs(3))
	network.AddRounds(1)
	options := newOptionsWithCheckpoint(t, network)
	options.HedgeDelay = 10 * time.Second
	omitting := startEditingNode(t, network, "/v1/pairs", func(list *schema.PairList) { list.Pairs = nil })
	oracle := newClient(t, network, options, omitting, startNode(t, network).URL)

	_, err := oracle.GetPrice(newContext(t), "T4-USD")
	require.ErrorIs(t, err, client.ErrDelisted)
	list, err := oracle.GetPairs(newContext(t))
	require.NoError(t, err)
	require.Len(t, list.Pairs, 5)
}
