package cli

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/feed"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/market"
)

func TestFeedDiscoverExcludesAnotherAssetAndKeepsTheConfiguration(t *testing.T) {
	config := market.DefaultConfig()
	config.Vendors, config.Pairs = 3, 20
	config.Faults = []market.Fault{
		{Kind: market.KindVendorBias, Start: time.Now().UTC(), Vendors: []int{1}, Pairs: []string{"SOL-USD"}, BiasBps: 2000},
	}
	homeDirectory := createFeedHome(t, config)
	symbolsPath, configPath := filepath.Join(homeDirectory, feed.SymbolsFileName), filepath.Join(homeDirectory, home.ConfigFileName)
	configBefore, err := os.ReadFile(configPath)
	require.NoError(t, err)

	output, err := runFeedCommand(t, "discover", homeDirectory, "--dry-run")
	require.NoError(t, err)
	require.Regexp(t, `SOL-USD +vendor-1 +SOLUSD +[0-9.]+ +disagreement, excluded +1\.[12]\d* times the price at vendor-`, output)
	require.Contains(t, output, "19 with three or more, 1 with two, 0 with fewer")
	require.NotContains(t, output, "BTC-USD")
	require.NoFileExists(t, symbolsPath)

	output, err = runFeedCommand(t, "discover", homeDirectory, "--json", "sol/usd", "SOL-USD")
	require.NoError(t, err)
	var report discoveryReport
	require.NoError(t, json.Unmarshal([]byte(output), &report))
	require.True(t, report.IsWritten)
	require.Equal(t, symbolsPath, report.File)
	require.Len(t, report.Pairs, 1)

	output, err = runFeedCommand(t, "discover", homeDirectory)
	require.NoError(t, err)
	require.Contains(t, output, "The mappings are up to date.")
	output, err = runFeedCommand(t, "check", homeDirectory, "SOL-USD")
	require.NoError(t, err)
	require.NotRegexp(t, `SOL-USD +vendor-1`, output)
	configAfter, err := os.ReadFile(configPath)
	require.NoError(t, err)
	require.Equal(t, configBefore, configAfter)

	_, err = runFeedCommand(t, "discover", homeDirectory, "SOLUSD")
	require.ErrorContains(t, err, "SOLUSD")
}
