package host

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/pico-markets/oracle/check/deploy"
)

const blockBytes = 4096

func stepClock(offsetMs int64) error {
	value := syscall.NsecToTimeval(time.Now().Add(time.Duration(offsetMs) * time.Millisecond).UnixNano())
	return syscall.Settimeofday(&value)
}

func (r *runner) getFillerPath() string { return filepath.Join(r.DataDirectory, "filler") }

// fillDisk allocates ever smaller extents, until not even one block is free.
func (r *runner) fillDisk(ctx context.Context) error {
	r.isDiskFull.Store(true)
	var size int64
	var err error
	for length := int64(1 << 36); length >= blockBytes; {
		err = deploy.RunCommand(ctx, "fallocate", fmt.Sprintf("--offset=%d", size), fmt.Sprintf("--length=%d", length), r.getFillerPath())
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
	// A node may still be exiting because of an earlier write, which is reported after restartDelay.
	time.AfterFunc(2*restartDelay, func() { r.isDiskFull.Store(false) })
	return err
}
