package home

import (
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/store/wal"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

const minimalConfig = "[peer]\nadvertised_address = \"alice.example.com:7400\"\n"

var identity = Identity{Name: "alice", Seed: [32]byte{1}}

func newValidatorConfig() *Config {
	config := NewConfig(RoleValidator)
	config.Peer.AdvertisedAddress = "alice.example.com:7400"
	return config
}

func createHome(t *testing.T, config *Config) string {
	directory := filepath.Join(t.TempDir(), "home")
	require.NoError(t, Create(directory, config, identity))
	require.NoError(t, jsonfile.Write(filepath.Join(directory, GenesisFileName), chaintest.NewBuilder(4, 2, 1).Tip.Genesis, 0o644))
	return directory
}

func writeConfigText(t *testing.T, directory, text string) {
	require.NoError(t, os.WriteFile(filepath.Join(directory, ConfigFileName), []byte(text), 0o600))
}

func isLogLost(t *testing.T, dataDirectory string) bool {
	require.NoError(t, os.MkdirAll(dataDirectory, 0o750))
	log, recovery, err := wal.Open(dataDirectory)
	require.NoError(t, err)
	require.NoError(t, log.Close())
	return recovery.IsLost
}

func TestCreatedValidatorLoadsWithSafeDefaults(t *testing.T) {
	home, err := Load(createHome(t, newValidatorConfig()))
	require.NoError(t, err)
	require.Equal(t, chain.NewPrivateKey(identity.Seed).PublicKey(), home.Key.PublicKey())
	require.Equal(t, []Listener{
		{"api.listen", "127.0.0.1:7401"}, {"metrics.listen", "127.0.0.1:7402"}, {"peer.listen", ":7400"},
	}, home.Config.ListListeners())
	require.Equal(t, 7*24*time.Hour, home.Config.Storage.RevealRetention.Duration)
	require.False(t, isLogLost(t, home.DataDirectory))
	require.NoError(t, home.RequireRole(RoleValidator))
	require.ErrorContains(t, home.RequireRole(RoleGateway), `role is "validator"`)
	info, err := os.Stat(filepath.Join(home.Directory, KeyFileName))
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(0o600), info.Mode())
}

func TestGatewayHasNoKeyAndKeepsReveals(t *testing.T) {
	config := NewConfig(RoleGateway)
	config.Gateway.Upstreams = []string{"https://oracle.example.com"}
	directory := createHome(t, config)
	require.NoFileExists(t, filepath.Join(directory, KeyFileName))
	home, err := Load(directory)
	require.NoError(t, err)
	require.Equal(t, config, home.Config)
	require.Nil(t, home.Key)
	require.Zero(t, home.Config.Storage.RevealRetention.Duration)
}

func TestWipedHomeNeverGetsAnIntactLog(t *testing.T) {
	directory := createHome(t, newValidatorConfig())
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "data")))
	require.ErrorIs(t, Create(directory, newValidatorConfig(), Identity{Name: "bob", Seed: [32]byte{2}}), fs.ErrExist)
	home, err := Load(directory)
	require.NoError(t, err)
	require.Equal(t, chain.NewPrivateKey(identity.Seed).PublicKey(), home.Key.PublicKey())
	require.True(t, isLogLost(t, home.DataDirectory))
}

func TestCreateWritesNothingForAnInvalidName(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "home")
	require.ErrorContains(t, Create(directory, newValidatorConfig(), Identity{Name: "alice smith"}), `name "alice smith"`)
	require.NoDirExists(t, directory)
}

func TestReadKeyRejectsUnsafeFilesWithoutQuotingThem(t *testing.T) {
	path, seed := filepath.Join(t.TempDir(), KeyFileName), strings.Repeat("ab", 32)
	for _, test := range []struct {
		content  string
		mode     fs.FileMode
		expected string
	}{
		{`{"format_version": 1, "seed": "` + seed + `"}`, 0o640, "mode 0640"},
		{`{"format_version": 2, "seed": "` + seed + `"}`, 0o600, "format_version is 2"},
		{`{"format_version": 1, "seed": "` + seed + `a"}`, 0o600, "64 hex digits"},
		{`{"format_version": 1}`, 0o600, "64 hex digits"},
	} {
		require.NoError(t, os.WriteFile(path, []byte(test.content), 0o600))
		require.NoError(t, os.Chmod(path, test.mode))
		_, err := ReadKey(path)
		require.ErrorContains(t, err, test.expected)
		require.NotContains(t, err.Error(), "abab")
	}
}

func TestReadConfigNamesTheInvalidKey(t *testing.T) {
	directory := t.TempDir()
	for text, expected := range map[string]string{
		"":                                   `peer.advertised_address is ""`,
		"format_version = 2\n":               "format_version is 2",
		"role = 'archiver'\n":                `role is "archiver"`,
		"log_level = 'loud'\n":               "log_level",
		"role = 'gateway'\n":                 "gateway.upstreams is empty",
		"role = 'gateway'\n" + minimalConfig: "[peer] or [feed] is set",
		"role = 'gateway'\n[gateway]\nupstreams = ['example.com:80']": `gateway.upstreams[0] is "example.com:80"`,
		"[peer]\nadvertised_address = '0.0.0.0:7400'":                 "a host that other validators can dial",
		minimalConfig + "lisen = ':1'":                                `line 3: unknown key "peer.lisen"`,
		minimalConfig + "[api]\nlisten = '7401'":                      `api.listen is "7401"`,
		minimalConfig + "[api]\nlisten = '127.0.0.1:7402'":            "expected separate listeners",
		minimalConfig + "[gateway]\nupstreams = ['http://a']":         "gateway.upstreams is set",
		minimalConfig + "[storage]\ndata_directory = ''":              "storage.data_directory",
		minimalConfig + "[storage]\nround_retention = '6m'":           "storage.round_retention is 6m",
		minimalConfig + "[storage]\nreveal_retention = '-1h'":         "storage.reveal_retention is -1h",
		minimalConfig + "[api]\nmax_connections = 10":                 "less than api.max_connections (10)",
		minimalConfig + "[feed]\nmin_sources = 2":                     "feed.min_sources is 2",
	} {
		writeConfigText(t, directory, text)
		_, err := ReadConfig(directory)
		require.ErrorContains(t, err, expected)
	}
}

func TestLoadResolvesPathsAgainstTheHome(t *testing.T) {
	directory := createHome(t, newValidatorConfig())
	writeConfigText(t, directory, "log_level = 'debug'\n[peer]\nadvertised_address = 'moved.example.com:1'\nseeds = ['member.json']\n"+
		"[storage]\ndata_directory = '/srv/oracle'\n"+
		"[[feed.sources]]\npreset = 'binance'\napi_key_file = 'vendor.key'\napi_key_header = 'X-Key'")
	record, err := RenewRecord(directory)
	require.NoError(t, err)
	require.Equal(t, "moved.example.com:1", record.Address.Address)
	home, err := Load(directory)
	require.NoError(t, err)
	require.Equal(t, []chain.AddressRecord{record.Address}, home.Seeds)
	require.Equal(t, "/srv/oracle", home.DataDirectory)
	require.Equal(t, filepath.Join(directory, "vendor.key"), home.Config.Feed.Sources[0].APIKeyFile)
	require.Equal(t, slog.LevelDebug, home.Config.LogLevel.Level)
}

func TestExampleSourcesAreThoseOfTheManual(t *testing.T) {
	directory := createHome(t, newValidatorConfig())
	text, err := os.ReadFile(filepath.Join(directory, ConfigFileName))
	require.NoError(t, err)
	settings, example, _ := strings.Cut(string(text), "# [[feed.sources]]")
	writeConfigText(t, directory, settings+"[[feed.sources]]"+strings.ReplaceAll(example, "\n#", "\n"))
	config, err := ReadConfig(directory)
	require.NoError(t, err)

	manual, err := os.ReadFile("../../docs/guides/sources.md")
	require.NoError(t, err)
	_, block, _ := strings.Cut(string(manual), "```toml\n")
	block, _, _ = strings.Cut(block, "```")
	writeConfigText(t, directory, settings+block)
	documented, err := ReadConfig(directory)
	require.NoError(t, err)
	require.Len(t, documented.Feed.Sources, 6)
	require.Equal(t, documented.Feed, config.Feed)
}

func TestCheckpointPathStartsAtTheHome(t *testing.T) {
	config := newValidatorConfig()
	config.Checkpoint = "checkpoint.json"
	home, err := Load(createHome(t, config))
	require.NoError(t, err)
	require.Equal(t, filepath.Join(home.Directory, "checkpoint.json"), home.CheckpointFile)
}

func FuzzAcceptedConfigCanBeWrittenBack(f *testing.F) {
	f.Add(minimalConfig + "[[feed.sources]]\npreset = 'binance'")
	f.Add("role = 'gateway'\n[gateway]\nupstreams = ['http://a']")
	f.Fuzz(func(t *testing.T, text string) {
		directory := t.TempDir()
		writeConfigText(t, directory, text)
		if config, err := ReadConfig(directory); err == nil {
			require.NoError(t, WriteConfig(directory, config))
			reread, err := ReadConfig(directory)
			require.NoError(t, err)
			require.Equal(t, config.ListListeners(), reread.ListListeners())
		}
	})
}

func TestConfigAcceptsCommonSpellings(t *testing.T) {
	directory, userDirectory := createHome(t, newValidatorConfig()), t.TempDir()
	t.Setenv("HOME", userDirectory)
	writeConfigText(t, directory, "log_level = 'warning'\n"+minimalConfig+"[storage]\nreveal_retention = '3d'\ndata_directory = '~/data'\n")
	home, err := Load(directory)
	require.NoError(t, err)
	require.Equal(t, slog.LevelWarn, home.Config.LogLevel.Level)
	require.Equal(t, 72*time.Hour, home.Config.Storage.RevealRetention.Duration)
	require.Equal(t, filepath.Join(userDirectory, "data"), home.DataDirectory)

	existingDirectory := filepath.Join(directory, "~", "data")
	require.NoError(t, os.MkdirAll(existingDirectory, 0o750))
	require.Equal(t, existingDirectory, home.Config.ResolveDataDirectory(directory))

	t.Setenv("HOME", "")
	_, err = Load(directory)
	require.ErrorContains(t, err, "$HOME is not set")
	writeConfigText(t, directory, "log_level = 'verbose'\n"+minimalConfig)
	_, err = Load(directory)
	require.ErrorContains(t, err, `"verbose" is not debug, info, warn or error`)
}
