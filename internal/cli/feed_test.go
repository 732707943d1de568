package cli

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/devnet"
	"github.com/pico-markets/oracle/internal/feed"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/market"
)

// startMarketCommand runs `oracle market` until the test ends, and returns its URL.
func startMarketCommand(t *testing.T, config market.Config) string {
	path := filepath.Join(t.TempDir(), "market.toml")
	require.NoError(t, config.WriteFile(path))
	reader, writer := io.Pipe()
	command := NewRootCommand()
	command.SetOut(writer)
	command.SetArgs([]string{"market", "--config", path, "--listen", "127.0.0.1:0"})
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func() {
		err := command.ExecuteContext(ctx)
		writer.CloseWithError(err)
		result <- err
	}()
	t.Cleanup(func() {
		cancel()
		require.NoError(t, <-result)
	})
	line, err := bufio.NewReader(reader).ReadString('\n')
	require.NoError(t, err)
	_, marketURL, _ := strings.Cut(line, " at ")
	return strings.TrimSpace(marketURL)
}

// createFeedHome returns the home of a validator that reads a running simulator of config.
func createFeedHome(t *testing.T, config market.Config) string {
	marketURL := startMarketCommand(t, config)
	nodes := make([]devnet.NodeSpec, 4)
	for id := range nodes {
		nodes[id] = devnet.NodeSpec{Role: home.RoleValidator, Weight: 1, PeerPort: 1 + id, APIPort: 11 + id, MetricsPort: 21 + id}
	}
	network, err := devnet.Generate(t.TempDir(), &devnet.Spec{
		GenesisTimeMs: time.Now().UnixMilli(), Period: 30 * time.Second, EpochRounds: 120,
		Pairs: market.Pairs(config.Pairs), Nodes: nodes, AddressSequence: 1,
		NewCommand: func(devnet.Node) []string { return nil },
		Configure:  func(id int, nodeConfig *home.Config) { nodeConfig.Feed = config.FeedConfig(marketURL, id) },
	})
	require.NoError(t, err)
	return network.Manifest.Nodes[0].HomeDirectory
}

func runFeedCheck(t *testing.T, config market.Config, arguments ...string) (string, error) {
	return runFeedCommand(t, "check", createFeedHome(t, config), arguments...)
}

func runFeedCommand(t *testing.T, name, homeDirectory string, arguments ...string) (string, error) {
	var output bytes.Buffer
	command := NewRootCommand()
	command.SetOut(&output)
	command.SetArgs(append([]string{"feed", name, "--home", homeDirectory}, arguments...))
	err := command.ExecuteContext(t.Context())
	return output.String(), err
}

func TestFeedCheckShowsEveryQuoteOfAHealthyMarket(t *testing.T) {
	output, err := runFeedCheck(t, market.DefaultConfig(), "--json")
	require.NoError(t, err)
	var inspection feed.Inspection
	require.NoError(t, json.Unmarshal([]byte(output), &inspection))
	require.Len(t, inspection.Pairs, 400)
	for _, pair := range inspection.Pairs {
		require.Len(t, pair.Quotes, 3)
		require.Equal(t, 1, pair.SurvivedFailures)
		for _, quote := range pair.Quotes {
			require.Equal(t, feed.StateLive, quote.State)
			require.InEpsilon(t, pair.Price.Float64(), quote.Price.Float64(), 0.01)
		}
	}
}

func TestFeedCheckExplainsFailures(t *testing.T) {
	config := market.DefaultConfig()
	config.Vendors = 3
	config.Faults = []market.Fault{
		{Kind: market.KindVendorFreeze, Start: time.Now().UTC(), Vendors: []int{0}, Timestamps: market.TimestampsFresh},
		{Kind: market.KindVendorOutage, Start: time.Now().UTC(), Vendors: []int{1}, Mode: market.ModeError},
	}
	output, err := runFeedCheck(t, config, "--timeout", "3s", "btc/usd", "NONE-USD")
	require.EqualError(t, err, "2 of 3 sources are not live, and 2 of 2 pairs have no price")
	for _, expected := range []string{
		`BTC-USD +vendor-0 +BTC-USD +[0-9.]+ .* unchanged`, `BTC-USD +vendor-2 +BTC/USD +[0-9.]+ .* live`,
		`BTC-USD +\(report\) .* abstain \(too_few_vendors\)`, `warning: 2 of 2 pairs have no price: BTC-USD, NONE-USD`,
		`NONE-USD +vendor-2 .* unlisted`, `NONE-USD +\(report\) .* abstain`, `vendor-1 +failed .* HTTP status`,
	} {
		require.Regexp(t, expected, output)
	}
}
