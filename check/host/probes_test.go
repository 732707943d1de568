package host

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProbesFailIfNothingIsRefused(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer server.Close()
	require.ErrorContains(t, probeLimits(t.Context(), server.URL), "has status 200")

	directory := t.TempDir()
	require.NoError(t, os.Symlink("/bin/true", filepath.Join(directory, "oracle")))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "round-1.json"), nil, 0o600))
	r, current := &runner{Options: Options{ProgramDirectory: directory}}, &node{home: directory}
	require.ErrorContains(t, r.probeLock(t.Context(), current), "not refused")
	require.ErrorContains(t, r.probeBundle(t.Context(), current, 1), "audit accepted round 1")
}

func TestUnrequestedExitIsReported(t *testing.T) {
	exits := make(chan error, 100)
	program := &process{logPath: filepath.Join(t.TempDir(), "log"), reportExit: func(err error) { exits <- err }}
	program.start("true")
	defer program.stop(syscall.SIGKILL)
	require.ErrorContains(t, <-exits, "exited by itself")
}
