package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestResultsCarryBoundsWithoutAFirmPrice(t *testing.T) {
	t.Parallel()
	network, ctx := newNetwork(1), newContext(t)
	estimate, lower, upper := mustParsePrice(t, "100"), mustParsePrice(t, "99.1"), mustParsePrice(t, "100.8")
	options := newConstantPrices(estimate)
	options.Bounds = func(int, int) chain.Bounds { return chain.NewBounds(estimate, lower, upper, 30*time.Second) }
	certified := network.AddRound(options).Results[0]
	expected := client.Bounds{
		Estimate: estimate.Value(), LowerBound: certified.LowerBound().Value(), UpperBound: upper.Value(),
		EvidenceAge: client.EvidenceAge{Duration: 30 * time.Second, IsKnown: true},
	}
	url := startNode(t, network).URL
	oracle := newClient(t, network, client.Options{}, url)
	view := oracle.OpenView(ctx)
	defer view.Close()
	waitForRound(t, view, 0)

	result, err := oracle.GetResult(ctx, "btc/usd")
	require.NoError(t, err)
	require.Equal(t, &client.Result{
		Pair: "BTC-USD", Round: 2, TimestampMs: network.Now().UnixMilli(), Bounds: expected, Reason: chain.TooUncertain, LastPricedRound: 1,
	}, result)
	viewResult, err := view.GetResult("BTC-USD")
	require.NoError(t, err)
	require.Equal(t, result, viewResult)
	var noPrice *client.NoPriceError
	_, err = newClient(t, network, client.Options{}, url).GetPriceAt(ctx, "BTC-USD", 2)
	require.ErrorAs(t, err, &noPrice)
	require.Equal(t, expected, noPrice.Bounds)

	price, err := oracle.GetPriceWithin(ctx, "BTC-USD", 100, 30*time.Second)
	require.NoError(t, err)
	require.Equal(t, []any{estimate.Value(), expected, uint64(0)}, []any{price.Value, price.Bounds, price.CountedWeight})
	for toleranceBps, maxAge := range map[int]time.Duration{85: time.Minute, 100: 29 * time.Second} {
		_, err = view.GetPriceWithin("BTC-USD", toleranceBps, maxAge)
		require.ErrorIs(t, err, client.ErrNoPrice)
	}
	_, err = view.GetPriceWithin("BTC-USD", -1, 0)
	require.ErrorContains(t, err, "-1 bps")

	network.AdvanceClock(time.Minute)
	_, resultErr := view.GetResult("BTC-USD")
	_, priceErr := view.GetPriceWithin("BTC-USD", 100, time.Hour)
	require.ErrorIs(t, resultErr, client.ErrStale)
	require.ErrorIs(t, priceErr, client.ErrStale)
}

func TestReaderCanRefuseAFirmPriceByItsOwnLimits(t *testing.T) {
	t.Parallel()
	network := newNetwork(0)
	network.AddRound(chaintest.Options{Bounds: func(int, int) chain.Bounds { return chain.Bounds{Lower: 20, Upper: 20} }})
	oracle := newMemoryClient(t, network, client.Options{}, newMemoryHost(network))
	firm, err := oracle.GetPrice(t.Context(), "BTC-USD")
	require.NoError(t, err)
	accepted, err := oracle.GetPriceWithin(t.Context(), "BTC-USD", 30, time.Minute)
	require.NoError(t, err)
	require.Equal(t, firm, accepted)
	_, err = oracle.GetPriceWithin(t.Context(), "BTC-USD", 10, time.Minute)
	require.ErrorContains(t, err, "no_price in round 1: too_uncertain")
}
