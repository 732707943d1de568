package logqueue

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"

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
		if !isSharedWithParent(info) || startRelay() != nil {
			_ = unix.SetNonblock(duplicate, true)
		}
	} else if reopened, err := unix.Open("/proc/self/fd/2", unix.O_WRONLY|unix.O_NONBLOCK|unix.O_NOCTTY|unix.O_CLOEXEC, 0); err == nil {
		// The flag of the inherited descriptor is shared with other processes, such as a shell.
		_ = unix.Dup2(reopened, unix.Stderr)
		_ = unix.Close(reopened)
	}
	// NewFile uses the poller for a non-blocking descriptor.
	return os.NewFile(uintptr(duplicate), os.Stderr.Name())
}

// isSharedWithParent reports whether the parent process has socket open, or may have. Process 1 is the service manager.
func isSharedWithParent(socket os.FileInfo) bool {
	parentID := os.Getppid()
	if parentID <= 1 {
		return false
	}
	directory := fmt.Sprintf("/proc/%d/fd/", parentID)
	entries, err := os.ReadDir(directory)
	return err != nil || slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
		info, err := os.Stat(directory + entry.Name())
		return err == nil && os.SameFile(info, socket)
	})
}

// startRelay replaces descriptor 2 by a non-blocking pipe, which a child process copies to the former destination.
// A goroutine could not copy a panic. The child ends after this process, when it has copied everything.
func startRelay() error {
	var ends [2]int
	if err := unix.Pipe2(ends[:], unix.O_CLOEXEC); err != nil {
		return err
	}
	defer unix.Close(ends[1])
	relayInput = os.NewFile(uintptr(ends[0]), "relay input")
	relay := exec.Command("cat")
	// In a group of its own, the child outlasts a signal to the group of this process.
	relay.Stdin, relay.Stdout, relay.SysProcAttr = relayInput, os.Stderr, &unix.SysProcAttr{Setpgid: true}
	if err := relay.Start(); err != nil {
		return err
	}
	_ = unix.SetNonblock(ends[1], true)
	return unix.Dup2(ends[1], unix.Stderr)
}

// relayInput stays open, because a write to descriptor 2 would otherwise raise SIGPIPE once the child has been killed.
var relayInput *os.File
