package host

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/pico-markets/oracle/check/deploy"
)

const (
	blockBytes = 4096
	// damageStrideBytes leaves most stored rounds intact between the corrupted ones.
	damageStrideBytes = 100_000
)

func stepClock(offsetMs int64) error {
	value := syscall.NsecToTimeval(time.Now().Add(time.Duration(offsetMs) * time.Millisecond).UnixNano())
	return syscall.Settimeofday(&value)
}

func (r *runner) getFillerPath() string { return filepath.Join(r.DataDirectory, "filler") }

// fillDisk allocates ever smaller extents, until not even one block is free.
func (r *runner) fillDisk() error {
	r.isDiskFull.Store(true)
	var size int64
	var err error
	for length := int64(1 << 36); length >= blockBytes; {
		err = deploy.RunCommand(context.Background(), "fallocate", fmt.Sprintf("--offset=%d", size), fmt.Sprintf("--length=%d", length), r.getFillerPath())
		if err == nil {
			size += length
		} else {
			length /= 2
		}
	}
	if size == 0 {
		return err
	}
	return nil
}

func (r *runner) freeDisk() error {
	err := os.Remove(r.getFillerPath())
	// A node may still be exiting because of an earlier write.
	time.AfterFunc(restartDelay, func() { r.isDiskFull.Store(false) })
	return err
}

func wipeData(current *node) error { return os.RemoveAll(filepath.Join(current.home, "data")) }

// damageData inverts bytes in every file, so that no copy of a committee or of the log stays intact.
func damageData(current *node) error {
	return filepath.WalkDir(filepath.Join(current.home, "data"), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		for offset := min(20, len(content)/2); offset < len(content); offset += damageStrideBytes {
			content[offset] ^= 0xff
		}
		return os.WriteFile(path, content, 0o600)
	})
}
