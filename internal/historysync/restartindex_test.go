package historysync_test

import (
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/historysync"
	"github.com/pico-markets/oracle/internal/protocol/blocksync/verification"
	"github.com/pico-markets/oracle/internal/store"
)

// omittingSource leaves the second restart out of each list.
type omittingSource struct{ historysync.Source }

func (s omittingSource) FetchRestarts(ctx context.Context, afterRound uint64) ([]chain.CertifiedHeader, error) {
	restarts, err := s.Source.FetchRestarts(ctx, afterRound)
	if len(restarts) > 2 {
		restarts = append(restarts[:1], restarts[2:]...)
	}
	return restarts, err
}

func TestRestartsBeforeTheCheckpointAreBackfilledAndServed(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, connect func(*apitest.Node) historysync.Source) {
		network := newNetwork(5).AddRestart(20, true).AddRestart(40, false).AddRestart(60, true)
		forged := newNetwork(4).AddRestart(20, true).AddRestart(30, true)
		node, complete := startNode(t, network, 62), startNode(t, network, 0)
		node.Backfill(t)
		expected, err := complete.Store.ListRestarts(0, 10)
		require.NoError(t, err)
		require.Len(t, expected, 3)

		liar := connect(startNode(t, forged, 0))
		require.ErrorContains(t, newDestination(t, network, node, liar).BackfillRestarts(t.Context()), "after round 0 stays missing")
		_, err = node.Store.ListRestarts(0, 10)
		require.ErrorIs(t, err, store.ErrPruned)

		d := newDestination(t, network, node, liar, omittingSource{connect(complete)}, connect(complete))
		require.NoError(t, d.BackfillRestarts(t.Context()))
		for afterRound, first := range map[uint64]int{0: 0, 19: 0, 20: 1, 30: 1, 59: 2} {
			restarts, err := connect(node).FetchRestarts(t.Context(), afterRound)
			require.NoError(t, err)
			require.Equal(t, expected[first:], restarts)
		}
	})
}

func TestHandoverInAGapIsServedAfterAStoredOne(t *testing.T) {
	t.Parallel()
	network := newNetwork(3)
	addTerms(network, 20)
	node := startNode(t, network, 0)
	skipped := network.HandOver(3, network.Tip.Committee.Pairs)
	network.AddRounds(verification.MinJumpRounds)
	upstream := newHTTPSource(t, startNode(t, network, 0).URL)
	require.NoError(t, newDestination(t, network, node).Jump(t.Context(), upstream, network.Tip.Header.Round))

	source := newHTTPSource(t, node.URL)
	handovers, err := source.FetchHandovers(t.Context(), network.Genesis.Committee.Hash(), 10)
	require.NoError(t, err)
	require.Len(t, handovers, 3)
	require.Equal(t, skipped.Header, handovers[2].Header)
	require.NoError(t, source.Get(t.Context(), "/v1/pairs", func(*http.Response) error { return nil }))
}
