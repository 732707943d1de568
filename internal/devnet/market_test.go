package devnet

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestMarketFileSetsThePairsOfANewDevnetOnly(t *testing.T) {
	sourceDirectory := t.TempDir()
	options := Options{Directory: t.TempDir(), MarketFile: filepath.Join(sourceDirectory, "replay.toml")}
	require.NoError(t, os.WriteFile(options.MarketFile, []byte("[[recording]]\npath = 'fx.csv'\n"), 0o600))
	_, _, err := new(state).saveState(options)
	require.ErrorContains(t, err, "fx.csv")
	require.NoFileExists(t, filepath.Join(options.Directory, stateFileName))

	require.NoError(t,
		os.WriteFile(filepath.Join(sourceDirectory, "fx.csv"), []byte("time_ms,vendor,pair,bid,ask\n1000,a,EUR-USD,1.1,1.2\n"), 0o600))
	for _, current := range []Options{options, {Directory: options.Directory}} {
		_, pairs, err := new(state).saveState(current)
		require.NoError(t, err)
		assert.Equal(t, []string{"EUR-USD"}, pairs)
	}
	_, _, err = new(state).saveState(options)
	assert.ErrorContains(t, err, "--market is set")
}
