package disk

import (
	"os"
	"syscall"
)

// syncData skips the journal commit that fsync would need for the modification time.
func syncData(file *os.File) error {
	if err := syscall.Fdatasync(int(file.Fd())); err != nil {
		return &os.PathError{Op: "fdatasync", Path: file.Name(), Err: err}
	}
	return nil
}
