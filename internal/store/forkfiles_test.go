package store

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestForkOnAFullDiskSurvivesARestart(t *testing.T) {
	t.Parallel()
	for _, hasReserve := range []bool{true, false} {
		f := newHandoverFixture(t)
		if !hasReserve {
			require.NoError(t, os.Remove(f.store.getForkReservePath()))
		}
		f.store.files.syncFile = func(*os.File) error { return syscall.ENOSPC }
		require.ErrorIs(t, f.store.RecordFork(buildBranch(t, 2)), ErrFork)
		expected := f.store.Forks()
		if !hasReserve {
			require.ErrorIs(t, f.store.writeUnsavedForks(t.Context()), syscall.ENOSPC)
			f.store.files.syncFile = (*os.File).Sync
		}
		f.reopen()
		require.Equal(t, expected, f.store.Forks(), "hasReserve %t", hasReserve)
		require.FileExists(t, f.store.getForkReservePath())
	}
}
