package disktest

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// CountDeviceReadBytes returns how many bytes run reads from a block device, and not from the page cache.
// It skips the test unless directory is on ext4 or XFS, whose reads the kernel counts.
func CountDeviceReadBytes(t *testing.T, directory string, run func()) int64 {
	var fileSystem unix.Statfs_t
	require.NoError(t, unix.Statfs(directory, &fileSystem))
	if fileSystem.Type != unix.EXT4_SUPER_MAGIC && fileSystem.Type != unix.XFS_SUPER_MAGIC {
		t.Skipf("%s is on a file system of type %#x, expected ext4 or XFS", directory, fileSystem.Type)
	}

	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Rusage
	require.NoError(t, unix.Getrusage(unix.RUSAGE_THREAD, &before))
	run()
	require.NoError(t, unix.Getrusage(unix.RUSAGE_THREAD, &after))
	return (after.Inblock - before.Inblock) * sectorSize
}
