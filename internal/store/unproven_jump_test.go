package store

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/store/disk"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// newUnprovenGapFixture has stored 5 rounds, and has jumped to the 12th of a chain that has keptCount of them.
// That chain has restarted unless keptCount is 0.
func newUnprovenGapFixture(t *testing.T, keptCount int) *fixture {
	f := newFixture(t)
	f.appendRounds(make([]chaintest.Options, 5)...)
	if keptCount > 0 {
		f.restartChain(keptCount, 20)
	}
	f.buildRounds(12 - len(f.rounds))
	require.NoError(t, f.store.JumpWithoutProof(f.rounds[11]))
	return f
}

func TestJumpWithoutProofServesEarlierRoundsOnlyInTheirIncarnation(t *testing.T) {
	t.Parallel()
	for keptCount, expectedErr := range map[int]error{0: nil, 3: ErrMissing, 5: ErrMissing} {
		f := newUnprovenGapFixture(t, keptCount)
		for range 2 {
			for height := uint64(2); height <= 10; height += 2 {
				_, err := f.store.RoundAtHeight(height)
				require.ErrorIs(t, err, expectedErr, "height %d, keptCount %d", height, keptCount)
			}
			require.Equal(t, []Gap{{FirstHeight: 12, LastHeight: 22, LastRound: f.rounds[10].Header.Round}}, f.store.ListGaps())
			require.EqualValues(t, 12, f.store.FindGapStart(22))
			require.Equal(t, expectedErr != nil, f.store.FindGapStart(10) == 2)
			f.reopen()
		}
	}
}

func TestBackfillLinksTheRoundsBeforeAJumpWithoutProof(t *testing.T) {
	t.Parallel()
	for keptCount, orphanCount := range map[int]int{0: 0, 3: 2, 5: 0} {
		f := newUnprovenGapFixture(t, keptCount)
		start, end := f.store.FindMissingHistory()
		require.NoError(t, f.store.PutHistoryWindow(end, f.buildWindow(start, end)))
		require.NoError(t, f.store.Backfill(f.rounds[5-orphanCount:11]))
		f.reopen()
		f.requireAllRounds()
		proof, err := f.store.ProveHistory(11, 0)
		require.NoError(t, err)
		require.Equal(t, f.buildProof(11, 0), proof)
		orphans, err := f.store.ListOrphans(0, 10)
		require.NoError(t, err)
		require.Len(t, orphans, orphanCount)
		require.Empty(t, f.store.Forks())
	}
}

func TestJumpWithoutProofRejectsAChildThatItCouldLink(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.appendRounds(chaintest.Options{})
	require.ErrorIs(t, f.store.JumpWithoutProof(f.buildRound(chaintest.Options{})), ErrConflict)
}

// The stored rounds 4 and 5 are orphans, and the base of the second restart has no certificate of its own.
func TestJumpToAnUncertifiedBaseServesNoHiddenRoundAsTheLatest(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.appendRounds(make([]chaintest.Options, 5)...)
	f.restartChain(3, 20)
	f.buildRounds(9)
	base := *f.rounds[11]
	base.Certificate = f.restartChain(12, 40)
	require.NoError(t, f.store.JumpWithoutProof(&base))
	for range 2 {
		require.Nil(t, f.store.LatestCertified())
		f.reopen()
	}
}

// recordCrashImages runs change, and returns copies of the data directory from before and after each of its syncs. Each has
// a second version for a power loss, with the history tree of its last sync.
func (f *fixture) recordCrashImages(change func()) (directories []string) {
	treePath := filepath.Join(f.directory, historyTreeName)
	require.NoError(f.t, f.store.tree.Sync())
	syncedTree, err := os.ReadFile(treePath)
	require.NoError(f.t, err)
	recordImages := func() {
		for _, isPowerLost := range []bool{false, true} {
			directory := f.t.TempDir()
			require.NoError(f.t, os.CopyFS(directory, os.DirFS(f.directory)))
			if isPowerLost {
				require.NoError(f.t, os.WriteFile(filepath.Join(directory, historyTreeName), syncedTree, disk.FileMode))
			}
			directories = append(directories, directory)
		}
	}
	syncFile := func(file *os.File) (err error) {
		recordImages()
		if file.Name() == treePath {
			syncedTree, err = os.ReadFile(treePath)
		}
		return err
	}
	f.store.files.syncFile, f.store.tree.SyncFile = syncFile, syncFile
	f.store.segments.writeSynced = func(file *os.File, data []byte, offset int64) error {
		recordImages()
		return disk.WriteSynced(file, data, offset)
	}
	change()
	recordImages()
	f.store.files.syncFile, f.store.tree.SyncFile = (*os.File).Sync, (*os.File).Sync
	return directories
}

// The frontier of round 12 has the hash of the first 8 leaves, which differs between the branches if keptCount is 3.
func TestCrashDuringAJumpWithoutProofLeavesOneOfTheTwoChains(t *testing.T) {
	t.Parallel()
	const storedCount = 9
	for keptCount, orphanCount := range map[int]int{0: 0, 3: 6} {
		f := newFixture(t)
		f.options.syncFile = func(*os.File) error { return nil }
		f.appendRounds(make([]chaintest.Options, storedCount)...)
		storedRounds, storedProof := f.rounds, f.buildProof(storedCount-1, 0)
		if keptCount > 0 {
			f.restartChain(keptCount, 20)
		}
		f.buildRounds(12 - len(f.rounds))
		imageCounts := map[uint64]int{}
		for _, directory := range f.recordCrashImages(func() { require.NoError(t, f.store.JumpWithoutProof(f.rounds[11])) }) {
			f.closeStore()
			f.store = openIdleStore(t, directory, f.options)
			require.NoError(t, f.store.repairTree(t.Context()))
			imageCounts[f.store.LatestHeight()]++
			hasJumped := f.store.LatestHeight() != 2*storedCount
			for _, expected := range storedRounds {
				if round, err := f.store.Round(expected.Header.Round); hasJumped && keptCount > 0 {
					require.ErrorIs(t, err, ErrMissing)
				} else {
					require.Equal(t, expected, round, "error %v", err)
				}
			}
			if !hasJumped {
				proof, err := f.store.ProveHistory(storedCount-1, 0)
				require.Equal(t, storedProof, proof, "error %v", err)
				require.Empty(t, f.store.ListGaps())
				require.NoError(t, f.store.JumpWithoutProof(f.rounds[11]))
			}

			require.NoError(t, f.store.Backfill(f.rounds[storedCount-orphanCount:11]))
			require.NoError(t, f.store.repairTree(t.Context()))
			f.requireAllRounds()
			orphans, err := f.store.ListOrphans(0, storedCount)
			require.NoError(t, err)
			require.Len(t, orphans, orphanCount)
			require.Empty(t, f.store.Forks())
		}
		require.ElementsMatch(t, []uint64{2 * storedCount, 24}, slices.Collect(maps.Keys(imageCounts)))
	}
}

// The store starts at round 5, which a restart on round 2 drops. The new chain has round 22 at that height.
func TestGapFollowsTheReplacementOfTheRoundAfterIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.buildRounds(6)
	require.NoError(t, f.store.StartAt(f.rounds[4]))
	require.NoError(t, f.store.Append(f.rounds[5]))
	f.restartChain(2, 20)
	f.buildRounds(10)
	require.NoError(t, f.store.JumpWithoutProof(f.rounds[11]))
	start, end := f.store.FindMissingHistory()
	require.NoError(t, f.store.PutHistoryWindow(end, f.buildWindow(start, end)))
	require.NoError(t, f.store.Backfill(f.rounds[4:11]))

	requireLeadingGap := func() {
		require.Equal(t, f.rounds[4].Header.Round, f.store.FirstRound())
		_, err := f.store.RoundAtOrAfter(f.rounds[3].Header.Round)
		require.ErrorIs(t, err, ErrBeforeCheckpoint)
	}
	requireLeadingGap()
	// This copy precedes the next write of the manifest, as after a crash.
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(f.directory)))
	f.closeStore()
	f.store = openIdleStore(t, directory, f.options)
	requireLeadingGap()
}
