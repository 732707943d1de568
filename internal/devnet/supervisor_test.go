package devnet

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func startScript(t *testing.T, supervisor *Supervisor, script string) *Process {
	logFile := filepath.Join(t.TempDir(), "child.log")
	process, err := supervisor.Start([]string{"/bin/sh", "-c", script + `; echo "$MARKER"; exec sleep 600`}, logFile, "MARKER=ready")
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		output, _ := os.ReadFile(logFile)
		return string(output) == "ready\n"
	}, time.Minute, 10*time.Millisecond)
	return process
}

func waitForSignal(process *Process) syscall.Signal {
	exitState, _ := process.Wait()
	return exitState.Sys().(syscall.WaitStatus).Signal()
}

func TestStopEndsPausedAndUnresponsiveChildren(t *testing.T) {
	t.Parallel()
	supervisor, err := NewSupervisor()
	require.NoError(t, err)
	defer supervisor.Stop()
	paused, unresponsive := startScript(t, supervisor, "true"), startScript(t, supervisor, "trap '' TERM")
	require.NoError(t, paused.Signal(syscall.SIGSTOP))
	supervisor.Stop()
	require.Equal(t, syscall.SIGTERM, waitForSignal(paused))
	require.Equal(t, syscall.SIGKILL, waitForSignal(unresponsive))
	_, err = supervisor.Start([]string{"true"}, os.DevNull)
	require.ErrorContains(t, err, "has stopped")
}

func TestWatchdogKillsChildrenWhenItsPipeCloses(t *testing.T) {
	t.Parallel()
	supervisor, err := NewSupervisor()
	require.NoError(t, err)
	defer supervisor.Stop()
	paused := startScript(t, supervisor, "trap '' TERM")
	require.NoError(t, paused.Signal(syscall.SIGSTOP))
	require.NoError(t, supervisor.watchdogInput.Close()) // As the kernel does when the parent dies.
	require.Equal(t, syscall.SIGKILL, waitForSignal(paused))
}
