package logqueue_test

import (
	"context"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pico-markets/oracle/internal/support/logqueue"
)

const (
	childVariable = "LOGQUEUE_TEST_CHILD"
	// largeOutputBytes exceed the buffer of a pipe or socket.
	largeOutputBytes = 2 << 20
	panicExitCode    = 2
)

func TestMain(m *testing.M) {
	switch mode := os.Getenv(childVariable); mode {
	case "":
		os.Exit(m.Run())
	case "large panic":
		logqueue.NewWriter(os.Stderr)
		panic(strings.Repeat("x", largeOutputBytes))
	case "large line":
		queue := logqueue.NewWriter(os.Stderr)
		_, _ = queue.Write(make([]byte, largeOutputBytes))
		queue.Flush(time.Hour)
	}
}

// startChild runs TestMain with mode, and returns the other end of its standard error.
func startChild(t *testing.T, mode string, isSocket bool) (*exec.Cmd, *os.File) {
	var ends [2]int
	var err error
	if isSocket {
		ends, err = unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	} else {
		err = unix.Pipe2(ends[:], unix.O_CLOEXEC)
	}
	require.NoError(t, err)
	reader, writer := os.NewFile(uintptr(ends[0]), "reader"), os.NewFile(uintptr(ends[1]), "writer")
	defer writer.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(func() { cancel(); reader.Close() })
	child := exec.CommandContext(ctx, os.Args[0])
	child.Env, child.Stderr = append(os.Environ(), childVariable+"="+mode), writer
	require.NoError(t, child.Start())
	return child, reader
}

func TestPanicEndsTheProcessWhileNothingReadsItsStandardError(t *testing.T) {
	for _, isSocket := range []bool{false, true} {
		child, reader := startChild(t, "large panic", isSocket)
		require.Error(t, child.Wait())
		require.Equal(t, panicExitCode, child.ProcessState.ExitCode(), "isSocket is %t", isSocket)
		output, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Regexp(t, "^panic: xxx", string(output[:min(len(output), 100)]))
	}
}

func TestLogStillWaitsForASlowReaderOfTheStandardError(t *testing.T) {
	for _, isSocket := range []bool{false, true} {
		child, reader := startChild(t, "large line", isSocket)
		output, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.NoError(t, child.Wait())
		require.Equal(t, largeOutputBytes, strings.Count(string(output), "\x00"), "isSocket is %t", isSocket)
	}
}

func TestSocketOfTheParentProcessStaysBlockingAndGetsThePanic(t *testing.T) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	reader, writer := os.NewFile(uintptr(ends[0]), "reader"), os.NewFile(uintptr(ends[1]), "writer")
	defer reader.Close()
	defer writer.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	child := exec.CommandContext(ctx, os.Args[0])
	child.Env, child.Stderr = append(os.Environ(), childVariable+"=large panic"), writer
	require.Error(t, child.Run())
	require.Equal(t, panicExitCode, child.ProcessState.ExitCode())

	flags, err := unix.FcntlInt(uintptr(ends[1]), unix.F_GETFL, 0)
	require.NoError(t, err)
	require.Zero(t, flags&unix.O_NONBLOCK)
	require.NoError(t, writer.Close())
	output, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.Regexp(t, "^panic: xxx", string(output[:min(len(output), 100)]))
}
