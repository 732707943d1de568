package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// restartFromCheckpoint replaces the data directory with one that starts at f.rounds[position].
func (f *fixture) restartFromCheckpoint(position int) {
	f.directory = f.t.TempDir()
	f.reopen()
	f.putCommittees()
	require.NoError(f.t, f.store.StartAt(f.rounds[position]))
	require.NoError(f.t, f.store.Append(f.rounds[position+1:]...))
}

func TestEachCopyOfTheManifestRestoresTheOther(t *testing.T) {
	t.Parallel()
	f := newHandoverFixture(t)
	f.restartFromCheckpoint(2)
	for _, pattern := range []string{"manifest.0", "manifest.1", "manifest.0"} {
		f.openWithoutFiles(pattern)
		require.Equal(t, uint64(6), f.store.FirstHeight())
		require.NoError(t, f.store.FindDamage(t.Context()))
		require.Empty(t, f.store.DamagedHeights())
	}
}

func TestCheckpointMarkerHidesNoEarlierRound(t *testing.T) {
	t.Parallel()
	for _, firstPosition := range []int{0, 1} {
		// Position 4 leaves a gap of one round after the first file.
		for _, checkpointPosition := range []int{3, 4} {
			f := newHandoverFixture(t)
			if firstPosition > 0 {
				f.restartFromCheckpoint(firstPosition)
			}
			backupPath := f.findFiles("rounds/*.rounds")[0]
			f.restartFromCheckpoint(checkpointPosition)
			require.NoError(t, os.Rename(backupPath, filepath.Join(f.store.segments.directory, filepath.Base(backupPath))))

			f.reopen()
			require.Equal(t, f.rounds[firstPosition].Header.Height, f.store.FirstHeight())
			f.restore()
			f.requireAllRounds()
			f.requireLastPriced("T1-USD", 12, 2)
			_, err := f.store.LastPriced("NEW-USD", 12)
			require.ErrorIs(t, err, ErrNotFound)
		}
	}
}

func TestLastPriceOfARelistedPairIsNotTakenFromBeforeTheCheckpoint(t *testing.T) {
	t.Parallel()
	f := newFormat1Fixture(t)
	f.appendRounds(make([]chaintest.Options, 3)...)
	require.NoError(t, f.store.updateManifest(func(m *manifest) { m.Format1Starts = []uint64{2} }))
	abstain := func(int, int) chain.Price { return chain.NoPrice }
	for _, pairCount := range []int{1, 2} {
		next := f.NewCommittee(0, 4, chaintest.NewPairs(pairCount))
		for f.Tip.Header.CommitteeHash != next.Hash() {
			options := chaintest.Options{Price: abstain}
			if f.Tip.Committee != next {
				options.Approve = next
			}
			f.appendRounds(options)
		}
	}
	f.reopen()
	_, err := f.store.LastPriced("T1-USD", f.store.LatestHeight())
	require.ErrorIs(t, err, ErrNotFound)
}

func TestRemovalOfABackupEndsTheGap(t *testing.T) {
	t.Parallel()
	f := newHandoverFixture(t)
	f.restartFromCheckpoint(1)
	backupPaths := []string{f.findFiles("rounds/*.rounds")[0]}
	f.restartFromCheckpoint(4)
	for position, path := range backupPaths {
		backupPaths[position] = filepath.Join(f.store.segments.directory, filepath.Base(path))
		require.NoError(t, os.Rename(path, backupPaths[position]))
	}
	f.reopen()
	_, err := f.store.Round(5)
	require.ErrorIs(t, err, ErrMissing)

	for _, path := range backupPaths {
		require.NoError(t, os.Remove(path))
	}
	f.reopen()
	_, err = f.store.Round(5)
	require.ErrorIs(t, err, ErrPruned)
}
