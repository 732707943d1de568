package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/feed"
	"github.com/pico-markets/oracle/internal/support/tomlfile"
)

func TestMarketPrintsValidSourcesForAReplay(t *testing.T) {
	path := filepath.Join(t.TempDir(), "fx.csv")
	require.NoError(t, os.WriteFile(path, []byte("time_ms,vendor,pair,bid,ask\n1000,Broker One,EUR-USD,1.1,1.2\n"), 0o600))
	command, output := newMarketCommand(), new(strings.Builder)
	command.SetOut(output)
	command.SetArgs([]string{"--replay", path, "--listen", "127.0.0.1:1", "--print-sources", "0"})
	require.NoError(t, command.Execute())
	var printed struct{ Feed feed.Config }
	require.NoError(t, tomlfile.Decode([]byte(output.String()), &printed))
	require.NoError(t, printed.Feed.Validate())
	require.Len(t, printed.Feed.Sources, 3)
	assert.Equal(t, "ws://127.0.0.1:1/vendors/1/ws/okx", printed.Feed.Sources[1].URL)
}
