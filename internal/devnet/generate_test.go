package devnet

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/support/tomlfile"
)

// newTwoHostSpec returns four members, a standby and a gateway, as the host with the given index sees them.
func newTwoHostSpec(hostIndex int) *Spec {
	spec := &Spec{KeySeed: [32]byte{7}, GenesisTimeMs: 1, Period: time.Second, EpochRounds: 4, Pairs: []string{"BTC-USD"},
		NewCommand: func(node Node) []string { return []string{"run", node.HomeDirectory} }, Configure: func(int, *home.Config) {}}
	var ports []int
	for id, weight := range []uint64{5, 4, 4, 3, 0, 0} {
		spec.Nodes = append(spec.Nodes, NodeSpec{
			Role: home.RoleValidator, Weight: weight, Host: []string{"host-a", "host-b"}[id%2], IsRemote: id%2 != hostIndex,
		})
		ports = append(ports, 100+id, 200+id, 300+id)
	}
	spec.Nodes[5].Role = home.RoleGateway
	AssignPorts(spec.Nodes, ports)
	return spec
}

func TestHostsGenerateTheSameNetworkIndependently(t *testing.T) {
	first, err := Generate(t.TempDir(), newTwoHostSpec(0))
	require.NoError(t, err)
	second, err := Generate(t.TempDir(), newTwoHostSpec(1))
	require.NoError(t, err)
	require.Equal(t, first.Genesis.NetworkID(), second.Genesis.NetworkID())
	require.Equal(t, first.Genesis.Addresses, second.Genesis.Addresses)
	require.Equal(t, first.Members[:4], first.Genesis.Committee.Members)
	require.EqualValues(t, 16, first.Genesis.Committee.TotalWeight())
	require.Nil(t, first.Manifest.Nodes[1].Command)

	standby, err := home.Load(first.Manifest.Nodes[4].HomeDirectory)
	require.NoError(t, err)
	require.True(t, first.Manifest.Nodes[4].IsStandby)
	require.Equal(t, second.Members[4].PublicKey, standby.Key.PublicKey())
	require.Equal(t, "host-a:104", standby.Config.Peer.AdvertisedAddress)
	gateway, err := home.Load(second.Manifest.Nodes[5].HomeDirectory)
	require.NoError(t, err)
	require.ElementsMatch(t, []string{"http://host-a:200", "http://host-b:201", "http://host-a:202",
		"http://host-b:203", "http://host-a:204"}, gateway.Config.Gateway.Upstreams)
}

func TestRegenerationCreatesNoLogForAnExistingKey(t *testing.T) {
	directory, spec := t.TempDir(), newTwoHostSpec(0)
	network, err := Generate(directory, spec)
	require.NoError(t, err)
	node := network.Manifest.Nodes[0]
	require.NoError(t, os.RemoveAll(node.DataDirectory))
	spec.Nodes[0].APIPort = 999
	for _, test := range []struct {
		keepsConfig bool
		expected    string
	}{{true, "host-a:200"}, {false, "host-a:999"}} {
		spec.KeepsConfig = test.keepsConfig
		_, err = Generate(directory, spec)
		require.NoError(t, err)
		require.NoDirExists(t, node.DataDirectory)
		config, err := home.ReadConfig(node.HomeDirectory)
		require.NoError(t, err)
		require.Equal(t, test.expected, config.API.Listen)
	}
}

func TestRunRejectsInvalidSettingsAndForeignDirectories(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, home.GenesisFileName), nil, 0o600))
	for expected, edit := range map[string]func(*Settings){
		"--validators is 3, expected at least 4: with fewer": func(s *Settings) { s.Validators = 3 },
		"at most 1000 in all":                                func(s *Settings) { s.Standbys = 996 },
		"--gateways is -1":                                   func(s *Settings) { s.Gateways = -1 },
		"--pairs is 0":                                       func(s *Settings) { s.Pairs = 0 },
		"--period is 1ms":                                    func(s *Settings) { s.Period.Duration = time.Millisecond },
		"--epoch-rounds is 0":                                func(s *Settings) { s.EpochRounds = 0 },
		"not a devnet's directory":                           func(*Settings) {},
	} {
		settings := Settings{Validators: 4, Gateways: 1, Pairs: 1, Period: tomlfile.Duration{Duration: time.Second}, EpochRounds: 1}
		edit(&settings)
		require.ErrorContains(t, Run(t.Context(), Options{Settings: settings, Directory: directory}), expected)
	}
}
