package store

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestWriteReportsAFailedDirectorySync(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.buildRound(chaintest.Options{})
	evidence := &chain.Evidence{Height: 1}
	for path, putFile := range map[string]func() error{
		f.store.getTranscriptPath(1):      func() error { return f.store.PutTranscript(f.transcripts[0]) },
		f.store.getEvidencePath(evidence): func() error { return f.store.PutEvidence(evidence) },
	} {
		f.store.files.syncFile = func(file *os.File) error {
			if file.Name() == filepath.Dir(path) {
				return syscall.EIO
			}
			return nil
		}
		require.ErrorIs(t, putFile(), syscall.EIO, path)
	}
}

func TestCloseReportsAFailedSyncOfAFork(t *testing.T) {
	t.Parallel()
	f := newHandoverFixture(t)
	require.NoError(t, os.Remove(f.store.getForkReservePath()))
	f.store.files.syncFile = func(*os.File) error { return syscall.EIO }
	require.ErrorIs(t, f.store.RecordFork(buildBranch(t, 2)), ErrFork)
	require.ErrorIs(t, f.store.Close(), syscall.EIO)

	// The fixture closes the store again.
	f.store.files.syncFile = (*os.File).Sync
}
