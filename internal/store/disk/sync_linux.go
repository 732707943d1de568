package disk

import (
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// syncData skips the journal commit that fsync would need for the modification time.
func syncData(file *os.File) error {
	if err := syscall.Fdatasync(int(file.Fd())); err != nil {
		return &os.PathError{Op: "fdatasync", Path: file.Name(), Err: err}
	}
	return nil
}

// evictCleanPages drops the clean pages of file, from offset to its end, from the page cache.
func evictCleanPages(file *os.File, offset int64) error {
	if err := unix.Fadvise(int(file.Fd()), offset, 0, unix.FADV_DONTNEED); err != nil {
		return &os.PathError{Op: "fadvise", Path: file.Name(), Err: err}
	}
	return nil
}
