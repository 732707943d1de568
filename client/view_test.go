package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// waitForRound ignores the reports of a halt, which a loaded machine can cause.
func waitForRound(t testing.TB, view *client.View, after uint64) *client.Snapshot {
	t.Helper()
	for ctx := newContext(t); ; {
		snapshot, err := view.WaitForRound(ctx, after)
		if !errors.Is(err, client.ErrStale) && !errors.Is(err, client.ErrUnavailable) {
			require.NoError(t, err)
			return snapshot
		}
	}
}

func TestViewReportsAHaltAndResumes(t *testing.T) {
	t.Parallel()
	network, ctx := newNetwork(2), newContext(t)
	node := startNode(t, network)
	view := newClient(t, network, client.Options{}, node.URL).OpenView(ctx)
	require.EqualValues(t, 2, waitForRound(t, view, 0).Header.Round)
	price, err := view.GetPrice("t1/usd")
	require.NoError(t, err)
	require.Equal(t, network.Rounds[2].Results[1].Price.Value(), price.Value)

	// The second pass meets the caches, which a caller's changes must not reach.
	for range 2 {
		rate, err := view.GetRate("t1/usd")
		require.NoError(t, err)
		require.Equal(t, []chain.RateLeg{{Pair: "T1-USD", Price: price.Value}}, rate.Legs)
		require.Equal(t, price.Value, rate.Value)
		rate.Value, rate.Legs[0].Price = chain.Decimal{}, chain.Decimal{}
		respelled, err := view.GetPrice("t1/usd")
		require.NoError(t, err)
		require.Equal(t, price, respelled)
	}
	_, err = view.GetRate("T1-NOPE")
	require.ErrorIs(t, err, client.ErrNotListed)

	network.AdvanceClock(17 * time.Second)
	_, err = view.GetRate("T1-BTC")
	require.NoError(t, err)
	time.AfterFunc(20*time.Millisecond, func() { network.AdvanceClock(time.Millisecond) })
	_, waitErr := view.WaitForRound(ctx, 2)
	_, priceErr := view.GetPrice("T1-USD")
	_, rateErr := view.GetRate("T1-BTC")
	_, roundErr := view.GetLatestRound()
	for _, err := range []error{waitErr, priceErr, rateErr, roundErr} {
		require.ErrorIs(t, err, client.ErrStale)
	}

	network.AddRound(chaintest.Options{Round: 30})
	network.HandOver(4, chaintest.NewPairs(1))
	network.AddRounds(1)
	node.Sync(t)
	waitForRound(t, view, network.Tip.Header.Round-1)
	_, err = view.GetPrice("t1/usd")
	require.ErrorIs(t, err, client.ErrDelisted)

	view.Close()
	_, err = view.GetPrice("BTC-USD")
	require.ErrorIs(t, err, context.Canceled)
	_, err = view.WaitForRound(ctx, 0)
	require.ErrorIs(t, err, context.Canceled)
}

func TestViewWithoutARoundNamesTheCause(t *testing.T) {
	t.Parallel()
	network, ctx := newNetwork(1), newContext(t)
	node := startNode(t, network)
	node.Stop()
	view := newClient(t, network, client.Options{}, node.URL).OpenView(ctx)
	defer view.Close()
	_, err := view.WaitForRound(ctx, 0)
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		_, err := view.GetPrice("BTC-USD")
		require.ErrorContains(collect, err, node.URL)
	}, time.Minute, time.Millisecond)
}
