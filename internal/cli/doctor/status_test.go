package doctor

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestUpstreamThatSkippedTheNextRoundIsOK(t *testing.T) {
	network := apitest.NewNetwork(4, 1, time.Now())
	network.AddRound(chaintest.Options{Round: 5})
	config := &home.Config{Gateway: home.GatewayConfig{Upstreams: []string{network.StartNode(t, apitest.NodeOptions{}).URL}}}
	e := &examination{home: &home.Home{Genesis: network.Genesis, Config: config, DataDirectory: t.TempDir()}, timeout: time.Minute}
	require.Equal(t, SeverityOK, e.checkUpstreams(t.Context()).Severity)
}

func TestStoppedNodeFailsFromTheGenesisTimeOn(t *testing.T) {
	genesis := chaintest.NewBuilder(4, 1, time.Now().UnixMilli()).Tip.Genesis
	genesis.PeriodMs = time.Hour.Milliseconds()
	e := &examination{home: &home.Home{Genesis: genesis, DataDirectory: t.TempDir(), Config: &home.Config{}}}
	e.home.Config.API.Listen = "127.0.0.1:0"
	e.home.Config.Metrics.Listen = "127.0.0.1:0"
	require.Equal(t, SeverityFailure, e.checkStoppedNode().Severity)
}

func TestRunningNodeWithDamagedRoundsGivesAWarning(t *testing.T) {
	genesis := chaintest.NewBuilder(4, 1, time.Now().Add(-time.Minute).UnixMilli()).Tip.Genesis
	e := &examination{home: &home.Home{Genesis: genesis}, status: &schema.Status{LatestRound: 60}}
	require.Equal(t, SeverityOK, e.checkNode(t.Context()).Severity)

	e.status.HasDamagedRounds = true
	finding := e.checkNode(t.Context())
	require.Equal(t, SeverityWarning, finding.Severity)
	require.Contains(t, finding.Detail, "damaged rounds")
}

func TestGatewayIsNotRunningIfAnotherNodeAnswersOnItsPort(t *testing.T) {
	network := apitest.NewNetwork(4, 1, time.Now().Add(-time.Minute))
	network.AddRounds(1)
	otherAddress := strings.TrimPrefix(network.StartNode(t, apitest.NodeOptions{}).URL, "http://")
	loaded, err := home.Load(generateStoppedNetwork(t)[5].HomeDirectory)
	require.NoError(t, err)
	require.NoError(t, os.Rename(network.WriteGenesis(t), filepath.Join(loaded.Directory, home.GenesisFileName)))
	configPath := filepath.Join(loaded.Directory, "config.toml")
	config, err := os.ReadFile(configPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(configPath, []byte(strings.Replace(string(config), loaded.Config.API.Listen, otherAddress, 1)), 0o600))
	require.Regexp(t, "^FAIL not running .* api.listen is unavailable", examineHome(t, loaded.Directory)["node"])

	rounds, err := store.Open(loaded.DataDirectory, store.Options{Genesis: network.Genesis})
	require.NoError(t, err)
	require.NoError(t, os.Remove(filepath.Join(loaded.DataDirectory, "lock")))
	require.Regexp(t, "^ok running", examineHome(t, loaded.Directory)["node"])
	require.NoError(t, rounds.Close())
	require.Regexp(t, "^FAIL not running", examineHome(t, loaded.Directory)["node"])
}
