package store

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/migration"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestStartDuringReadErrorsHidesNoRoundAfterwards(t *testing.T) {
	t.Parallel()
	// The node stores nothing, starts at a later checkpoint, or fetches its first round again.
	for name, catchUp := range map[string]func(f *fixture) error{
		"nothing":    func(*fixture) error { return nil },
		"checkpoint": func(f *fixture) error { return errors.Join(f.store.StartAt(f.rounds[4]), f.store.Append(f.rounds[5])) },
		"genesis":    func(f *fixture) error { return f.store.Append(f.rounds[:2]...) },
	} {
		for _, hasCheckpoint := range []bool{false, true} {
			f := newHandoverFixture(t)
			if hasCheckpoint {
				f.restartFromCheckpoint(2)
			}
			paths, firstHeight := f.findFiles("rounds/*"), f.store.FirstHeight()
			f.options.readAt = func(*os.File, []byte, int64) (int, error) { return 0, syscall.EIO }
			f.reopen()
			require.ErrorIs(t, f.store.CheckDroppedTail(), syscall.EIO)
			require.Equal(t, paths, f.findFiles("rounds/*"))
			require.NoError(t, catchUp(f), name)

			f.options.readAt = nil
			f.reopen()
			require.LessOrEqual(t, f.store.FirstHeight(), firstHeight, name)
			f.requireAllRounds()
			f.requireLastPriced("BTC-USD", 12, 9)
		}
	}
}

// ReadLatestHeader returns nil for an empty store, and its callers then assume the genesis.
func TestLatestHeaderOfAnUnreadableStoreIsAnError(t *testing.T) {
	t.Parallel()
	segments, err := openSegments(filepath.Join(newHandoverFixture(t).directory, roundsDirectoryName))
	require.NoError(t, err)
	segments.readAt = func(*os.File, []byte, int64) (int, error) { return 0, syscall.EIO }
	_, err = segments.findNewestHeader(func(*chain.Header) bool { return true })
	require.ErrorIs(t, err, syscall.EIO)
	require.ErrorContains(t, err, "no round in "+segments.directory+" is readable")
}

func TestUnreadableNewestRoundsAreReportedUntilTheyAreReplaced(t *testing.T) {
	t.Parallel()
	f := newHandoverFixture(t)
	lastPath := f.findFiles("rounds/*.rounds")[1]
	f.options.readAt = func(file *os.File, buffer []byte, offset int64) (int, error) {
		if file.Name() == lastPath {
			return 0, syscall.EIO
		}
		return file.ReadAt(buffer, offset)
	}
	f.reopen()
	for _, round := range f.rounds[3:] {
		require.ErrorIs(t, f.store.CheckDroppedTail(), ErrDroppedTail)
		require.ErrorIs(t, f.store.CheckDroppedTail(), syscall.EIO)
		require.NoError(t, f.store.Append(round))
	}
	require.NoError(t, f.store.CheckDroppedTail())
}

func TestDeletedLockFileAdmitsNoSecondStore(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	require.NoError(t, os.Remove(filepath.Join(f.directory, migration.LockName)))
	_, err := Open(f.directory, f.options)
	require.ErrorIs(t, err, ErrLocked)
}

func TestRoundOfAnotherNetworkIsDamageAndNoFork(t *testing.T) {
	t.Parallel()
	f := newHandoverFixture(t)
	foreignRound, _ := chaintest.NewBuilder(4, 2, 2_000_000).Extend(chaintest.Options{})
	foreign, err := f.store.newRecord(nil, foreignRound)
	require.NoError(t, err)
	require.NoError(t, f.store.segments.writeRecords([]*record{foreign}))

	f.reopen()
	f.requireNoWrongAnswer()
	f.restore()
	require.Empty(t, f.store.Forks())
	f.requireAllRounds()
}

// A crash can leave the empty file of a committee whose handover an override then drops.
func TestFileOfADroppedBranchHidesNoRound(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.appendRounds(chaintest.Options{})
	require.NoError(t, f.store.segments.createSegment(segment{firstIndex: 3, recordSize: 9999}))
	f.reopen()
	f.appendRounds(make([]chaintest.Options, 4)...)
	f.reopen()
	f.requireAllRounds()
}

func TestUnreadableFilesAreServedAgainOnceTheDiskRecovers(t *testing.T) {
	t.Parallel()
	f, isFailing := newHandoverFixture(t), true
	f.restartFromCheckpoint(3)
	require.NoError(t, f.store.PutTranscript(f.transcripts[3]))
	require.NoError(t, f.store.PutEvidence(&chain.Evidence{Height: 1}))
	require.NoError(t, f.store.PutHandover(new(chain.NewCertifiedHeader(f.rounds[2])), f.Tip.Genesis.Committee, f.Tip.Committee))
	f.options.readFile = func(path string) ([]byte, error) {
		if isFailing {
			return nil, syscall.EIO
		}
		return os.ReadFile(path)
	}
	f.reopen()
	_, err := f.store.Transcript(5)
	require.ErrorIs(t, err, ErrDamaged)
	require.False(t, f.store.HasTranscript(5), "a gateway must fetch it again")

	isFailing = false
	require.NoError(t, f.store.reloadUnreadableFiles(t.Context()))
	_, err = f.store.Transcript(5)
	require.NoError(t, err)
	require.True(t, f.store.HasTranscript(5))
	require.Len(t, f.store.Evidence(), 1)
	require.Len(t, f.store.ListHandoversBefore(f.Tip.Committee.Hash()), 1)
	require.NoError(t, f.store.CheckLatestCommittees())
}

func TestIntactTranscriptThatAnEarlierReleaseRenamedIsServed(t *testing.T) {
	t.Parallel()
	f := newHandoverFixture(t)
	require.NoError(t, os.Rename(f.store.getTranscriptPath(1), f.store.getTranscriptPath(1)+damagedSuffix))
	transcript, err := f.store.Transcript(1)
	require.NoError(t, err)
	require.Equal(t, f.transcripts[0].Encode(), transcript.Encode())
}

func TestLatestHeaderBeforeUnreadableRoundsIsAnError(t *testing.T) {
	t.Parallel()
	f := newHandoverFixture(t)
	lastPath := f.findFiles("rounds/*.rounds")[1]
	segments, err := openSegments(filepath.Dir(lastPath))
	require.NoError(t, err)
	segments.readAt = func(file *os.File, buffer []byte, offset int64) (int, error) {
		if file.Name() == lastPath {
			return 0, syscall.EIO
		}
		return file.ReadAt(buffer, offset)
	}
	_, err = segments.findNewestHeader(func(*chain.Header) bool { return true })
	require.ErrorIs(t, err, syscall.EIO)
}

func TestRoundThatContradictsAFormerlyUnreadableOneIsAFork(t *testing.T) {
	t.Parallel()
	for roundNumber, expectedForkCount := range map[uint64]int{1: 0, 7: 1} {
		f := newFixture(t)
		f.appendRounds(chaintest.Options{}, chaintest.Options{})
		var isRepaired atomic.Bool
		f.options.readAt = func(file *os.File, buffer []byte, offset int64) (int, error) {
			if !isRepaired.Load() {
				return 0, syscall.EIO
			}
			return file.ReadAt(buffer, offset)
		}
		f.reopen()
		isRepaired.Store(true)
		require.NoError(t, f.store.Append(buildBranch(t, roundNumber)))
		require.Len(t, f.store.Forks(), expectedForkCount)
	}
}

func TestUnreadableDirectoriesPreventNoStart(t *testing.T) {
	t.Parallel()
	f, isFailing := newHandoverFixture(t), true
	f.restartFromCheckpoint(3)
	require.NoError(t, f.store.PutEvidence(&chain.Evidence{Height: 1}))
	require.NoError(t, f.store.PutHandover(new(chain.NewCertifiedHeader(f.rounds[2])), f.Tip.Genesis.Committee, f.Tip.Committee))
	require.NoError(t, f.store.PutOrphan(f.rounds[0], nil))
	isUnreadable := func(path string) bool {
		return isFailing && slices.Contains([]string{"evidence", "orphans", "handovers", "restarts", "transcripts"}, filepath.Base(path))
	}
	f.options.readDirectory = func(path string) ([]os.DirEntry, error) {
		if isUnreadable(path) {
			return nil, syscall.EIO
		}
		return os.ReadDir(path)
	}
	f.options.syncFile = func(file *os.File) error {
		if isUnreadable(file.Name()) {
			return syscall.EIO
		}
		return nil
	}
	f.openWithoutScrub()
	f.requireAllRounds()
	_, err := f.store.ListOrphans(0, 1)
	require.ErrorIs(t, err, syscall.EIO)

	isFailing = false
	require.NoError(t, f.store.reloadUnreadableFiles(t.Context()))
	require.Len(t, f.store.Evidence(), 1)
	require.Len(t, f.store.ListHandoversBefore(f.Tip.Committee.Hash()), 1)
	require.Equal(t, uint64(1), f.store.GetLastOrphanRound())
}

func TestScrubReportsATranscriptThatWasDamagedBeforeTheStart(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.appendRounds(make([]chaintest.Options, 3)...)
	f.flipBit(f.store.getTranscriptPath(2), 50)
	for range 2 {
		f.openWithoutScrub()
		require.NoError(t, f.store.scrubHistory(t.Context()))
		require.Equal(t, []uint64{4}, f.store.TakeDamagedTranscripts())
	}
	require.NoError(t, f.store.PutTranscript(f.transcripts[1]))
	require.NoError(t, f.store.scrubHistory(t.Context()))
	require.Empty(t, f.store.TakeDamagedTranscripts())
}
