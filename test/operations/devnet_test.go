package operations_test

import (
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/devnet"
)

func waitForOutput(t *testing.T, logFile, pattern string) (match []string) {
	t.Helper()
	waitUntil(t, func(collect *assert.CollectT) {
		match = regexp.MustCompile(pattern).FindStringSubmatch(readFile(collect, logFile))
		require.NotNil(collect, match, "no output matches %s", pattern)
	})
	return match
}

// waitForClosedPorts detects exits by port, because an orphan's PID lasts until init reaps it.
func waitForClosedPorts(t *testing.T, manifest *devnet.Manifest) {
	t.Helper()
	urls := []string{manifest.MarketURL}
	for _, node := range manifest.Nodes {
		urls = append(urls, node.APIURL)
	}
	waitUntil(t, func(collect *assert.CollectT) {
		for _, url := range urls {
			if conn, err := net.Dial("tcp", strings.TrimPrefix(url, "http://")); err == nil {
				_ = conn.Close()
				collect.Errorf("%s is still open", url)
			}
		}
	})
}

func TestDevnetHandsOverResumesAndStopsItsChildren(t *testing.T) {
	t.Parallel()
	user := &shell{t: t, directory: t.TempDir()}
	process, logFile := user.startScript(getBlock(t, "Practice on a devnet", "sh", 0))
	waitForOutput(t, logFile, `verified: BTC-USD [\d.]+, (39\d|400)/400 pairs firm, 400 bounded, 4/4 members`)
	user.expectFailure("oracle devnet --dir devnet", "another devnet is running")
	manifest, err := devnet.ReadManifest(filepath.Join(user.directory, "devnet"))
	require.NoError(t, err)
	user.runBlock("Practice on a devnet", 1)
	waitForOutput(t, logFile, `(?s)handover to committee.*4/4 members`)

	require.NoError(t, syscall.Kill(manifest.Nodes[1].PID, syscall.SIGKILL))
	waitForOutput(t, logFile, `(?s)validator-1 \(pid \d+\) exited \(signal: killed\).*3/4 members`)
	restarted, _ := user.startScript("exec '" + strings.Join(manifest.Nodes[1].Command, "' '") + "'")
	waitForOutput(t, logFile, `(?s)exited.*3/4 members.*4/4 members`)
	require.NoError(t, restarted.Signal(syscall.SIGKILL))
	require.NoError(t, process.Signal(syscall.SIGKILL))
	waitForClosedPorts(t, manifest)

	user.expectFailure("oracle devnet --dir devnet --pairs 3", "--pairs is 3, but the devnet in --dir was created with 400")
	process, logFile = user.startScript("exec oracle devnet --dir devnet")
	waitForOutput(t, logFile, `(?s)verified.*verified.*(39\d|400)/400 pairs firm, 400 bounded, 4/4 members`)
	resumed, err := devnet.ReadManifest(filepath.Join(user.directory, "devnet"))
	require.NoError(t, err)
	require.Equal(t, manifest.GenesisTimeMs, resumed.GenesisTimeMs)
	require.NoError(t, process.Signal(syscall.SIGINT))
	_, err = process.Wait()
	require.NoError(t, err)
	for _, node := range resumed.Nodes {
		require.ErrorIs(t, syscall.Kill(node.PID, 0), syscall.ESRCH)
	}
}

func TestDevnetStopsWithGoRun(t *testing.T) {
	t.Parallel()
	process, logFile := (&shell{t: t, directory: repositoryRoot}).startScript("exec go run ./cmd/oracle devnet --validators 4 --pairs 2")
	directory := waitForOutput(t, logFile, `manifest +(\S+)/manifest.json`)[1]
	waitForOutput(t, logFile, "verified")
	manifest, err := devnet.ReadManifest(directory)
	require.NoError(t, err)
	require.FileExists(t, manifest.Nodes[0].Command[0])
	require.NoError(t, process.Signal(syscall.SIGTERM))
	waitForClosedPorts(t, manifest)
	waitUntil(t, func(collect *assert.CollectT) {
		_, err := os.Stat(directory)
		require.ErrorIs(collect, err, os.ErrNotExist)
	})
}
