package node

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStatusReportsUnreadableNewestRounds(t *testing.T) {
	f := newFixture(t)
	f.start()
	f.publishRounds(2)
	f.shutDown()
	paths, err := filepath.Glob(filepath.Join(f.home.DataDirectory, "rounds", "*.rounds"))
	require.NoError(t, err)
	// A read of this process's unmapped low addresses returns EIO. The empty file for round 3 marks the end of the rounds.
	require.NoError(t, os.Remove(paths[0]))
	require.NoError(t, os.Symlink("/proc/self/mem", paths[0]))
	directory, name := filepath.Split(paths[0])
	require.NoError(t, os.WriteFile(directory+strings.Replace(name, "1-", "3-", 1), nil, 0o600))

	f.start()
	f.waitForResponse(f.home.Config.API.Listen, "/v1/status", http.StatusOK, `"has_unreadable_rounds":true`)
}
