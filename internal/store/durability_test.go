package store

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestTranscriptAndEvidenceAreSyncedBeforeTheCallReturns(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	round, evidence := f.buildRound(chaintest.Options{}), &chain.Evidence{Height: 1}
	for path, putFile := range map[string]func() error{
		f.store.getTranscriptPath(1):      func() error { return f.store.PutTranscript(f.transcripts[0]) },
		f.store.getEvidencePath(evidence): func() error { return f.store.PutEvidence(evidence) },
	} {
		f.store.files.syncFile = func(*os.File) error { return syscall.EIO }
		require.ErrorIs(t, putFile(), syscall.EIO)
		require.NoFileExists(t, path)

		var syncedPaths []string
		f.store.files.syncFile = func(file *os.File) error {
			if file.Name() == filepath.Dir(path) {
				require.FileExists(t, path)
			} else {
				require.NoFileExists(t, path)
			}
			syncedPaths = append(syncedPaths, file.Name())
			return nil
		}
		require.NoError(t, putFile())
		require.Len(t, syncedPaths, 2)
		require.Equal(t, filepath.Dir(path), syncedPaths[1])
	}

	f.reopen()
	_, err := f.store.Transcript(1)
	require.ErrorIs(t, err, ErrNotPublished)
	require.NoError(t, f.store.Append(round))
	transcript, err := f.store.Transcript(1)
	require.NoError(t, err)
	require.Equal(t, f.transcripts[0].Encode(), transcript.Encode())
}

// A process can be killed between the rename of a file and the sync of its directory.
func TestOpenSyncsTheDirectoryOfEveryFile(t *testing.T) {
	t.Parallel()
	f := newHandoverFixture(t)
	require.NoError(t, f.store.PutEvidence(&chain.Evidence{Height: 1}))
	var syncedPaths []string
	f.options.syncFile = func(file *os.File) error {
		syncedPaths = append(syncedPaths, file.Name())
		return nil
	}
	f.openWithoutScrub()
	for _, pattern := range []string{"*", "*/*", "*/*/*"} {
		for _, path := range f.findFiles(pattern) {
			require.Contains(t, syncedPaths, filepath.Dir(path))
		}
	}
}

func TestOpenRewritesTheNewestRounds(t *testing.T) {
	t.Parallel()
	f := newHandoverFixture(t)
	path, oldTime := f.findFiles("rounds/*.rounds")[1], time.Unix(1_000_000, 0)
	require.NoError(t, os.Chtimes(path, oldTime, oldTime))
	isModified := func() bool {
		info, err := os.Stat(path)
		require.NoError(t, err)
		return info.ModTime().After(oldTime)
	}

	_, err := ReadLatestHeader(f.directory)
	require.NoError(t, err)
	require.False(t, isModified(), "a reader without the lock must not write")
	f.reopen()
	require.True(t, isModified())
	f.requireAllRounds()
}

func TestTranscriptOfADroppedBlockWithTheSameSealIsNotServed(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	dropped := *f.Builder
	_, transcript := dropped.Extend(chaintest.Options{Withheld: chain.Bitmap{1}})
	require.NoError(t, f.store.PutTranscript(transcript))
	require.NoError(t, f.store.Append(f.buildRound(chaintest.Options{})))
	require.Equal(t, f.Tip.Header.SealHash, transcript.Seal.Hash())
	_, err := f.store.Transcript(1)
	require.ErrorIs(t, err, ErrNotFound)
}

func TestCommitteeWriteIsReportedUntilItReturns(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.openWithoutScrub()
	var wasReported bool
	f.store.files.syncFile = func(*os.File) error {
		wasReported = f.store.IsWritingCommittee()
		return nil
	}
	require.NoError(t, f.store.PutCommittee(chaintest.NewBuilder(5, 1, 1000).Tip.Committee))
	require.True(t, wasReported)
	require.False(t, f.store.IsWritingCommittee())
}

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
