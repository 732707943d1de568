package wal

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestWritesOfTheWatermarkAreSynchronous(t *testing.T) {
	log, _ := createLog(t)
	flags, err := unix.FcntlInt(log.files[len(slotNames)].Fd(), unix.F_GETFL, 0)
	require.NoError(t, err)
	require.NotZero(t, flags&unix.O_DSYNC)
}

func TestUnreadableWatermarkLosesTheLogOnlyWhileTheErrorLasts(t *testing.T) {
	log, dataDirectory := createLog(t)
	require.NoError(t, log.Append(makeRecords("vote")))
	directory := filepath.Join(dataDirectory, directoryName)
	// A read of this process's unmapped address 0 returns EIO.
	runScript(t, directory, "mv watermark saved; ln -s /proc/self/mem watermark")
	_, recovery := openLog(t, dataDirectory)
	require.True(t, recovery.IsLost)
	require.True(t, recovery.IsUnreadable)

	runScript(t, directory, "mv saved watermark")
	requireRecords(t, dataDirectory, makeRecords("vote"))
}
