package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/examples/liquidator/engine"
)

func TestCrashLiquidatesOnlyInAFreshPricedRound(t *testing.T) {
	var output strings.Builder
	// Of every three accounts on a single pair, two are long.
	current := liquidator{config: engine.BookConfig{AccountCount: 300}, output: &output}
	for index, step := range []struct {
		price    chain.Price
		isStale  bool
		expected string
	}{
		{chain.NoPrice, false, "no prices to open accounts at"},
		{chain.MaxPrice, false, "opened 300 accounts"},
		{chain.MinPrice, true, "stale, no liquidations"},
		{chain.NoPrice, false, ": 0 liquidated, 300 open, 300 of them without a price"},
		{chain.MinPrice, false, ": 200 liquidated, 100 open, 0 of them without a price"},
	} {
		output.Reset()
		round := engine.Round{Number: uint64(index + 1), IsStale: step.isStale, Pairs: []string{"BTC-USD"}, Prices: []chain.Price{step.price}}
		require.NoError(t, current.processRound(round))
		require.Contains(t, output.String(), step.expected)
	}
}
