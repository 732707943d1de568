package logqueue

import (
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// unblockStandardError makes the writes to descriptor 2 fail instead of blocking, and returns a file for the same destination whose
// writes still wait. The runtime prints a panic to that descriptor itself, and the process would otherwise never exit.
// It returns os.Stderr if that is a regular file, or after any failure.
func unblockStandardError() io.Writer {
	info, err := os.Stderr.Stat()
	if err != nil || info.Mode().IsRegular() {
		return os.Stderr
	}
	duplicate, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return os.Stderr
	}
	if info.Mode()&os.ModeSocket != 0 {
		// A socket cannot be opened again. The system's journal gives each service its own.
		_ = unix.SetNonblock(duplicate, true)
	} else if reopened, err := unix.Open("/proc/self/fd/2", unix.O_WRONLY|unix.O_NONBLOCK|unix.O_NOCTTY|unix.O_CLOEXEC, 0); err == nil {
		// The flag of the inherited descriptor is shared with other processes, such as a shell.
		_ = unix.Dup2(reopened, unix.Stderr)
		_ = unix.Close(reopened)
	}
	// NewFile uses the poller for a non-blocking descriptor.
	return os.NewFile(uintptr(duplicate), os.Stderr.Name())
}
