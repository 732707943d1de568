package store

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func (f *fixture) damageRun(firstIndex, lastIndex uint64) {
	for index := firstIndex; index <= lastIndex; index++ {
		f.damageRound(index)
	}
	require.NoError(f.t, f.store.FindDamage(f.t.Context()))
}

func TestSuffixOfARunIsRepairedWithoutItsParent(t *testing.T) {
	t.Parallel()
	f := newHandoverFixture(t)
	f.damageRun(2, 5)
	require.NoError(t, f.store.Backfill(f.rounds[3:5]))
	f.requireLastPriced("BTC-USD", 8, 5)
	_, err := f.store.LastPriced("T1-USD", 10)
	require.ErrorIs(t, err, ErrDamaged, "the price is in the damaged rounds")

	f.restore()
	f.reopen()
	f.requireAllRounds()
	f.requireLastPriced("T1-USD", 10, 2)
	_, err = f.store.LastPriced("NEW-USD", 10)
	require.ErrorIs(t, err, ErrNotFound)
}

func TestForgedSuffixStoresNoRoundAndNoCommittee(t *testing.T) {
	t.Parallel()
	f, branch := newFixture(t), newHandoverFixture(t)
	f.appendRounds(make([]chaintest.Options, 7)...)
	f.damageRun(2, 6)
	require.ErrorIs(t, f.store.Backfill(branch.rounds[3:5], branch.Tip.Committee), ErrConflict)
	require.ErrorIs(t, f.store.Backfill(branch.rounds[3:6], branch.Tip.Committee), ErrConflict)
	f.requireNoWrongAnswer()
	_, err := f.store.Committee(branch.Tip.Committee.Hash())
	require.ErrorIs(t, err, ErrNotFound)
}

func TestBackfillLeavesDiskSpaceForAppends(t *testing.T) {
	t.Parallel()
	f := newHandoverFixture(t)
	f.options.getFreeBytes = func(string) (uint64, error) { return reservedBytes, nil }
	f.restartFromCheckpoint(2)
	f.damageRun(4, 5)
	require.ErrorIs(t, f.store.Backfill(f.rounds[:2]), ErrLowDiskSpace)
	require.NoError(t, f.store.Backfill(f.rounds[3:5]))
	f.requireAllRounds()
}

func TestOldDamageHidesNoNewDamage(t *testing.T) {
	t.Parallel()
	// A step of 1 gives one long run, and a step of 2 gives more runs than the set holds.
	for _, step := range []int{1, 2} {
		const roundCount = 2*maxRangeCount + 10
		f := newFixture(t)
		generator := newRoundGenerator(f.Builder)
		for range roundCount {
			f.rounds = append(f.rounds, generator.generateRound(0))
		}
		require.NoError(t, f.store.Append(f.rounds...))
		path := f.findFiles("rounds/*.rounds")[0]
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		for position := 0; position < roundCount-5; position += step {
			content[position*len(content)/roundCount] ^= 1
		}
		require.NoError(t, os.WriteFile(path, content, 0o600))
		require.NoError(t, f.store.FindDamage(t.Context()))

		f.damageRun(roundCount-1, roundCount-1)
		require.Contains(t, f.store.DamagedHeights(), uint64(2*(roundCount-1)))
		require.LessOrEqual(t, len(f.store.DamagedHeights()), maxRangeCount)
	}
}

func TestRoundsThatAreReadableAgainNeedNoRepair(t *testing.T) {
	t.Parallel()
	f := newHandoverFixture(t)
	f.damageRun(2, 4)
	require.Equal(t, []uint64{4}, f.store.DamagedHeights())
	f.damageRun(2, 4) // The second flip restores each bit.
	require.Empty(t, f.store.DamagedHeights())
}
