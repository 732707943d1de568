package test

import (
	"bytes"
	"context"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestFailedWriteStopsTheNodeAndARestartRecovers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, 0)
	c.start(1, 2, 3)
	ctx, cancel := context.WithTimeout(t.Context(), 2*testTimeout)
	defer cancel()
	// The output goes to a pipe, which the file size limit does not affect.
	var output bytes.Buffer
	arguments := c.Manifest.Nodes[0].Command
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Stderr = &output
	require.NoError(t, command.Start())
	c.requireProgress(0, 1, 2, 3)

	require.NoError(t, unix.Prlimit(command.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
	require.Error(t, command.Wait())
	assert.Equal(t, 1, command.ProcessState.ExitCode())
	assert.Contains(t, output.String(), "file too large")
	c.requireProgress(1, 2, 3)

	c.start(0)
	c.requireProgress(0, 1, 2, 3)
	c.requireNoEvidence(0, 1, 2, 3)
}
