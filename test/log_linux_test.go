package test

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const exitTimeout = 10 * time.Second

func openPipe(t *testing.T) (reader, writer *os.File) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	t.Cleanup(func() { reader.Close() })
	return reader, writer
}

func openFullPipe(t *testing.T) *os.File {
	_, writer := openPipe(t)
	capacity, err := unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)
	require.NoError(t, err)
	_, err = writer.Write(make([]byte, capacity))
	require.NoError(t, err)
	return writer
}

func openPipeWithoutReader(t *testing.T) *os.File {
	reader, writer := openPipe(t)
	require.NoError(t, reader.Close())
	return writer
}

func openFullDevice(t *testing.T) *os.File {
	file, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	require.NoError(t, err)
	return file
}

// startWithLog starts node id with log as its standard error.
func (c *cluster) startWithLog(id int, log *os.File) *exec.Cmd {
	arguments := c.Manifest.Nodes[id].Command
	command := exec.CommandContext(c.t.Context(), arguments[0], arguments[1:]...)
	command.Stderr = log
	require.NoError(c.t, command.Start())
	return command
}

// waitForExit returns the exit status of command, or -1 if it has not exited within exitTimeout.
func waitForExit(command *exec.Cmd) int {
	defer time.AfterFunc(exitTimeout, func() { _ = command.Process.Kill() }).Stop()
	_ = command.Wait() // ProcessState has the result.
	return command.ProcessState.ExitCode()
}

func TestValidatorVotesAndExitsWhileItsLogCannotBeWritten(t *testing.T) {
	t.Parallel()
	for name, openLog := range map[string]func(*testing.T) *os.File{
		"full pipe": openFullPipe, "pipe without a reader": openPipeWithoutReader, "full disk": openFullDevice,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, log := newCluster(t, 4, 1), openLog(t)
			defer log.Close()
			command := c.startWithLog(0, log)
			c.start(1, 2, 3, 4)
			c.requireProgress(0, 1, 2, 3)
			require.NoError(t, command.Process.Signal(syscall.SIGHUP))
			// The protocol loop logs the change of the committee.
			c.handOver(c.Genesis.Committee, []int{0, 1, 2, 3}, []int{0, 1, 2, 4})

			require.Equal(t, 1, waitForExit(c.startWithLog(0, log)), "a second process fails, and cannot print its error")
			require.NoError(t, command.Process.Signal(syscall.SIGTERM))
			require.Zero(t, waitForExit(command))
		})
	}
}
