package disk

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// DiscardPrefix frees the first byteCount bytes of file, which then read as zeros. It does nothing where that is unsupported.
func DiscardPrefix(file *os.File, byteCount int64) error {
	err := unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, byteCount)
	if err != nil && !errors.Is(err, errors.ErrUnsupported) {
		return &os.PathError{Op: "fallocate", Path: file.Name(), Err: err}
	}
	return nil
}
