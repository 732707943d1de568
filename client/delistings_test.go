package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/client"
)

func TestFirstSnapshotKnowsTheDelistingsBeforeTheCheckpoint(t *testing.T) {
	t.Parallel()
	network, ctx := newNetworkWithDelisting(), newContext(t)
	url, options := startNode(t, network).URL, newOptionsWithCheckpoint(t, network)
	options.HedgeDelay = time.Minute
	for name, read := range map[string]func(*client.Client) (*client.Snapshot, error){
		"latest": func(c *client.Client) (*client.Snapshot, error) { return c.GetLatestRound(ctx) },
		"number": func(c *client.Client) (*client.Snapshot, error) { return c.GetRound(ctx, network.Tip.Header.Round) },
		"time":   func(c *client.Client) (*client.Snapshot, error) { return c.GetRoundAtTime(ctx, network.Now()) },
		"stream": func(c *client.Client) (*client.Snapshot, error) {
			subscription := c.Subscribe(ctx, 0)
			defer subscription.Close()
			return subscription.Next(ctx)
		},
	} {
		snapshot, err := read(newClient(t, network, options, url))
		require.NoError(t, err, name)
		_, err = snapshot.GetPrice("T4-USD")
		require.ErrorIs(t, err, client.ErrDelisted, name)
	}
}
