package client_test

import (
	"errors"
	"net/http"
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
		node := branch.StartNode(t, apitest.NodeOptions{Wrap: func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == "/v1/rounds/5" && isOverloaded.Load() {
					http.Error(w, `{"error":{"code":"overloaded"}}`, http.StatusServiceUnavailable)
					return
				}
				next.ServeHTTP(w, r)
			})
		}})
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
