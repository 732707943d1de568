package main

import (
	"bufio"
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/examples/liquidator/engine"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestCrashLiquidatesOnlyInAFreshPricedRound(t *testing.T) {
	network := apitest.NewNetwork(4, 1, time.Now())
	node := network.StartNode(t, apitest.NodeOptions{})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	reader, writer := io.Pipe()
	// Of every three accounts on a single pair, two are long.
	current := liquidator{config: engine.BookConfig{AccountCount: 300}, output: writer, log: writer}
	go func() {
		writer.CloseWithError(current.run(ctx, client.Options{Genesis: network.Genesis, Endpoints: []string{node.URL}, Now: network.Now}))
	}()
	lines := bufio.NewScanner(reader)
	for index, step := range []struct {
		price    chain.Price
		age      time.Duration
		expected string
	}{
		{chain.NoPrice, 0, "no prices to open accounts at"},
		{chain.MaxPrice, 0, "opened 300 accounts"},
		{chain.NoPrice, 0, ": 0 liquidated, 300 open, 300 of them with an unbounded position"},
		{chain.MinPrice, time.Minute, "halted, no liquidations: round 400 is stale"},
		{chain.MinPrice, 0, ": 200 liquidated, 100 open, 0 of them with an unbounded position"},
	} {
		network.AddRound(chaintest.Options{Round: 100 * uint64(index+1), Price: func(int, int) chain.Price { return step.price }})
		network.AdvanceClock(step.age)
		node.Sync(t)
		for lines.Scan() && !strings.Contains(lines.Text(), step.expected) {
			require.Contains(t, lines.Text(), "halted")
		}
		require.Contains(t, lines.Text(), step.expected)
	}
	cancel()
	_, err := io.Copy(io.Discard, reader)
	require.NoError(t, err)
}
