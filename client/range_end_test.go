package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
)

// rangeRead counts the prices of pair in [getTime(500), to).
type rangeRead func(ctx context.Context, oracle *client.Client, pair string, to time.Time) (priceCount int, _ error)

func newCandleRead(isVerified bool) rangeRead {
	return func(ctx context.Context, oracle *client.Client, pair string, to time.Time) (priceCount int, _ error) {
		read := oracle.ReadUnverifiedCandles
		if isVerified {
			read = oracle.ReadCandles
		}
		candles, err := collectRows(read(ctx, client.CandleQuery{Pair: pair, From: getTime(500), To: to, Interval: 2 * time.Second}))
		for _, candle := range candles {
			priceCount += int(candle.PricedCount)
		}
		return priceCount, err
	}
}

var rangeReads = map[string]rangeRead{
	"history": func(ctx context.Context, oracle *client.Client, pair string, to time.Time) (int, error) {
		entries, err := collectRows(oracle.ReadPriceHistory(ctx, pair, getTime(500), to))
		if err == nil && entries[0].Price == nil {
			err = entries[0].Reason
		}
		return len(entries), err
	},
	"unverified history": func(ctx context.Context, oracle *client.Client, pair string, to time.Time) (int, error) {
		entries, err := collectRows(oracle.ReadUnverifiedPriceHistory(ctx, pair, getTime(500), to))
		return len(entries), err
	},
	"candles": newCandleRead(true), "unverified candles": newCandleRead(false),
}

func TestRangeThatMayLackRoundsEndsWithAnError(t *testing.T) {
	t.Parallel()
	network := newNetwork(4)
	url := startNode(t, network).URL
	for name, read := range rangeReads {
		for _, test := range []struct {
			nowMs, toMs int64
			expected    error
		}{
			{60_000, 15_000, client.ErrStale}, {60_000, 1e9, client.ErrStale}, {11_000, 10_000, client.ErrNotPublished},
			{11_000, 1e9, nil}, {5500, 5500, nil}, {60_000, network.Tip.Header.TimestampMs + 1 - genesisTime.UnixMilli(), nil},
		} {
			oracle := newClient(t, network, client.Options{Now: func() time.Time { return getTime(test.nowMs) }}, url)
			priceCount, err := read(newContext(t), oracle, "BTC-USD", getTime(test.toMs))
			require.ErrorIs(t, err, test.expected, "%s: %v", name, test)
			require.Equal(t, 4, priceCount, "%s: %v", name, test)
		}
	}
}

func TestRangeContinuesAtTheEndpointThatHasItsRounds(t *testing.T) {
	t.Parallel()
	network := newNetwork(4)
	lagging := startNode(t, network).URL
	network.AddRounds(10)
	late, complete := network.StartNode(t, apitest.NodeOptions{FirstRound: 8}), startNode(t, network).URL
	late.Backfill(t)
	from := time.UnixMilli(network.Rounds[8].Header.TimestampMs)
	lateClient := newClient(t, network, client.Options{}, late.URL)
	entries, err := collectRows(lateClient.ReadPriceHistory(newContext(t), "BTC-USD", from, getTime(1e9)))
	require.NoError(t, err)
	require.Len(t, entries, 7, "the range starts at the endpoint's first round")
	for name, read := range rangeReads {
		for _, first := range []string{lagging, late.URL} {
			options := newOptionsWithCheckpoint(t, network)
			options.RequestTimeout = time.Minute
			oracle := newClient(t, network, options, first, complete)
			priceCount, err := read(newContext(t), oracle, "BTC-USD", getTime(12_500))
			require.NoError(t, err, name)
			require.Equal(t, 12, priceCount, name)
		}
		_, err := read(newContext(t), newClient(t, network, newOptionsWithCheckpoint(t, network), lagging), "BTC-USD", getTime(12_500))
		require.Error(t, err, name)
	}
}

func TestRangeOfAMisspelledPairIsNotListed(t *testing.T) {
	t.Parallel()
	network := newNetwork(4)
	oracle := newClient(t, network, client.Options{}, startNode(t, network).URL)
	for name, read := range rangeReads {
		_, err := read(newContext(t), oracle, "BCT-USD", getTime(3500))
		require.ErrorIs(t, err, client.ErrNotListed, name)
		require.NotErrorIs(t, err, client.ErrUnavailable, name)
	}
	query := client.CandleQuery{Pair: "BCT-USD", From: getTime(50_000), To: getTime(60_000), Interval: time.Second}
	_, err := collectRows(oracle.ReadCandles(newContext(t), query))
	require.ErrorIs(t, err, client.ErrNotListed)
}

func TestCandlesThatNoEndpointHasHideNoLaterOnes(t *testing.T) {
	t.Parallel()
	network := newNetwork(14)
	var urls []string
	for _, firstRound := range []uint64{9, 5} {
		node := network.StartNode(t, apitest.NodeOptions{FirstRound: firstRound})
		node.Backfill(t)
		urls = append(urls, node.URL)
	}
	oracle := newClient(t, network, client.Options{RequestTimeout: time.Minute}, urls...)
	priceCount, err := rangeReads["candles"](newContext(t), oracle, "BTC-USD", getTime(12_500))
	require.NoError(t, err)
	require.Equal(t, 8, priceCount)
}
