package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestRepairOfAPrefixHidesNoRepairedSuffix(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for _, pairCount := range []int{3, 2, 3} {
		next := f.NewCommittee(0, 4, chaintest.NewPairs(pairCount))
		for f.appendRounds(chaintest.Options{Approve: next}); f.Tip.Committee != next; {
			f.appendRounds(chaintest.Options{})
		}
	}
	f.appendRounds(chaintest.Options{})
	segments := *f.store.segments.sorted.Load()
	require.Len(t, segments, 4)
	for _, lost := range segments[1:3] {
		require.NoError(t, os.Remove(f.store.segments.getPath(lost)))
	}
	f.reopen()
	require.NoError(t, f.store.FindDamage(t.Context()))

	suffixPosition := segments[2].firstIndex
	require.NoError(t, f.store.Backfill(f.rounds[suffixPosition:]))
	require.NoError(t, f.store.Backfill(f.rounds[segments[1].firstIndex-1:suffixPosition]))
	f.reopen()
	f.requireAllRounds()
}

func TestFileOfACheckpointHidesNoLaterRoundOfABackup(t *testing.T) {
	t.Parallel()
	for _, isSameBranch := range []bool{true, false} {
		backup, f := newFixture(t), newFixture(t)
		backup.appendRounds(make([]chaintest.Options, 8)...)
		f.appendRounds(make([]chaintest.Options, 3)...)
		expected := backup.Tip.Header
		if !isSameBranch {
			f.appendRounds(chaintest.Options{Round: 5})
			expected = f.Tip.Header
		}
		f.restartFromCheckpoint(1)
		backupPath := backup.findFiles("rounds/*.rounds")[0]
		require.NoError(t, os.Link(backupPath, filepath.Join(f.store.segments.directory, filepath.Base(backupPath))))

		header, err := ReadLatestHeader(f.directory)
		require.NoError(t, err)
		require.Equal(t, expected.Hash(), header.Hash())
		f.reopen()
		require.Equal(t, expected.Hash(), f.store.LatestHeader().Hash())
		require.NoError(t, f.store.FindDamage(t.Context()))
		require.Empty(t, f.store.DamagedHeights())
	}
}

func TestFileOfACheckpointHidesNoRoundBeforeALaterFileOfABackup(t *testing.T) {
	t.Parallel()
	backup, f := newFixture(t), newFixture(t)
	backup.appendRounds(make([]chaintest.Options, 8)...)
	backup.appendRounds(chaintest.Options{Approve: backup.NewCommittee(0, 4, chaintest.NewPairs(3))})
	backup.appendRounds(make([]chaintest.Options, 8)...)
	require.Len(t, backup.findFiles("rounds/*.rounds"), 2)
	f.appendRounds(make([]chaintest.Options, 3)...)
	f.restartFromCheckpoint(1)
	checkpointPath := f.findFiles("rounds/*.rounds")[0]
	require.NoError(t, os.Link(checkpointPath, filepath.Join(backup.store.segments.directory, filepath.Base(checkpointPath))))
	backup.reopen()
	backup.requireAllRounds()
}
