package store

import (
	"context"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestRepairRejectsARoundThatItsStoredChildDoesNotName(t *testing.T) {
	t.Parallel()
	f, branch := newFixture(t), newFixture(t)
	successor := f.NewCommittee(4, 4, chaintest.NewPairs(2))
	f.appendRounds(chaintest.Options{}, chaintest.Options{}, chaintest.Options{},
		chaintest.Options{Approve: successor}, chaintest.Options{Round: 8})
	f.appendRounds(chaintest.Options{}, chaintest.Options{Round: 30 * 86_400})
	require.Equal(t, successor, f.Tip.Committee)

	// The genesis committee retired 30 days before the newest round, so its round 2 proves no fork.
	branch.buildRound(chaintest.Options{})
	forged := branch.buildRound(chaintest.Options{Price: func(int, int) chain.Price { return chain.MinPrice }})
	require.ErrorIs(t, f.store.RecordFork(forged), ErrConflict)

	f.damageRound(2)
	assert.Error(t, f.store.Backfill([]*chain.Round{forged}), "round 3 is intact, and has another previous_hash")
	require.NoError(t, f.store.scrubHistory(context.Background()))
	assert.Empty(t, f.store.Forks())
}

func TestBackfilledRoundsAreStoredOnlyOnceTheyLink(t *testing.T) {
	t.Parallel()
	f, branch := newFixture(t), newFixture(t)
	f.appendRounds(make([]chaintest.Options, 5)...)
	branch.buildRound(chaintest.Options{})
	for range 3 {
		branch.buildRound(chaintest.Options{Price: func(int, int) chain.Price { return chain.MinPrice }})
	}
	for index := range uint64(3) {
		f.damageRound(2 + index)
	}

	for _, forged := range [][]*chain.Round{branch.rounds[1:3], branch.rounds[1:], {branch.rounds[2], f.rounds[3]}} {
		require.ErrorIs(t, f.store.Backfill(forged), ErrConflict)
		f.requireNoWrongAnswer()
	}
	f.openWithoutFiles(historyTreeName)
	require.ErrorIs(t, f.store.Backfill(branch.rounds[1:3]), ErrGap)
	f.requireNoWrongAnswer()
	f.restore()
	f.requireAllRounds()
}

func TestDeletedFileIsRepairedInBatches(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.rounds = f.ExtendWithoutTranscripts(writeBatchSize + 50)
	require.NoError(t, f.store.Append(f.rounds...))
	require.NoError(t, os.Remove(f.findFiles("rounds/*.rounds")[0]))

	for _, batch := range slices.Backward(slices.Collect(slices.Chunk(f.rounds, 100))) {
		require.NoError(t, f.store.Backfill(batch))
	}
	f.reopen()
	f.requireAllRounds()
	require.Empty(t, f.store.DamagedHeights())
}

func TestKeysExpireByTheClockInAStoreThatIsBehind(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	f, forged := newHandoverFixture(t), buildBranch(t, 2)
	f.appendRounds(chaintest.Options{Round: uint64(13 * day / time.Second)})
	f.options.Now = func() time.Time { return time.UnixMilli(f.Tip.Header.TimestampMs).Add(13 * day) }
	f.reopen()
	require.ErrorContains(t, f.store.RecordFork(forged), "retired more than")

	// An earlier release could have stored such a round in a repair.
	stored, err := f.store.newRecord(nil, buildBranch(t, 2, 3))
	require.NoError(t, err)
	require.NoError(t, f.store.segments.writeRecords([]*record{stored}))
	require.NoError(t, f.store.scrubHistory(t.Context()))
	require.Empty(t, f.store.Forks())
	require.NotEmpty(t, f.store.DamagedHeights())
}

// Release 0fe89c5 could store such a round in a repair.
func TestStoredRoundOfExpiredKeysThatItsChildDoesNotNameIsReplaced(t *testing.T) {
	t.Parallel()
	for name, timestampOffset := range map[string]time.Duration{"old timestamp": 0, "current timestamp": 30 * 24 * time.Hour} {
		f, branch := newFixture(t), newFixture(t)
		f.appendRounds(chaintest.Options{}, chaintest.Options{}, chaintest.Options{},
			chaintest.Options{Approve: f.NewCommittee(4, 4, chaintest.NewPairs(2))}, chaintest.Options{Round: 8})
		f.appendRounds(chaintest.Options{}, chaintest.Options{Round: 30 * 86_400})
		branch.buildRound(chaintest.Options{})
		forged := branch.buildRound(chaintest.Options{Price: func(int, int) chain.Price { return chain.MinPrice }})
		forged.Header.TimestampMs += timestampOffset.Milliseconds()
		stored, err := f.store.newRecord(nil, forged)
		require.NoError(t, err)
		require.NoError(t, f.store.segments.writeRecords([]*record{stored}))

		require.NoError(t, f.store.scrubHistory(t.Context()))
		assert.Empty(t, f.store.Forks(), name)
		_, err = f.store.Round(2)
		assert.ErrorIs(t, err, ErrDamaged, name)
		require.NoError(t, f.store.Backfill(f.rounds[:2]), name)
		f.requireAllRounds()
	}
}

// newExpiredTermFixture stores rounds 1 to 6 and 8 of a committee whose keys have expired, and two later ones.
func newExpiredTermFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.appendRounds(make([]chaintest.Options, 5)...)
	f.appendRounds(chaintest.Options{Approve: f.NewCommittee(4, 4, chaintest.NewPairs(2))}, chaintest.Options{Round: 8})
	f.appendRounds(chaintest.Options{}, chaintest.Options{Round: 30 * 86_400})
	return f
}

// newForgedRunFixture stores rounds 2 to 4 of another branch, whose committee has expired. Release 0fe89c5 could do that in a repair.
func newForgedRunFixture(t *testing.T) *fixture {
	f, branch := newExpiredTermFixture(t), newFixture(t)
	branch.buildRound(chaintest.Options{})
	for range 3 {
		round := branch.buildRound(chaintest.Options{Price: func(int, int) chain.Price { return chain.MinPrice }})
		forged, err := f.store.newRecord(nil, round)
		require.NoError(t, err)
		require.NoError(t, f.store.segments.writeRecords([]*record{forged}))
	}
	return f
}

func TestStoredRunOfExpiredKeysIsReplaced(t *testing.T) {
	t.Parallel()
	f := newForgedRunFixture(t)
	require.NoError(t, f.store.scrubHistory(t.Context()))
	f.requireNoWrongAnswer()
	require.NoError(t, f.store.Backfill(f.rounds[2:4]))
	f.requireNoWrongAnswer()
	f.restore()
	f.requireAllRounds()
	assert.Empty(t, f.store.Forks())
}

func TestForgedRunIsNotServedAfterAStart(t *testing.T) {
	t.Parallel()
	f := newForgedRunFixture(t)
	for range 2 {
		f.openWithoutFiles(historyTreeName)
		_, err := f.store.Round(3)
		require.ErrorIs(t, err, ErrDamaged)
	}
	f.restore()
	f.openWithoutScrub()
	f.requireAllRounds()
}

func TestStartReadsAllRoundsOnlyWithoutAHistoryTree(t *testing.T) {
	t.Parallel()
	f := newHandoverFixture(t)
	firstPath, readCount := f.findFiles("rounds/*.rounds")[0], 0
	f.options.readAt = func(file *os.File, buffer []byte, offset int64) (int, error) {
		if file.Name() == firstPath && offset == int64(len(buffer)) {
			readCount++
		}
		return file.ReadAt(buffer, offset)
	}
	f.openWithoutFiles(historyTreeName)
	f.openWithoutScrub()
	require.Equal(t, 1, readCount)
}

func TestForgedRunThatTheScrubFindsIsNotServedAfterARestart(t *testing.T) {
	t.Parallel()
	f := newForgedRunFixture(t)
	require.NoError(t, f.store.scrubHistory(t.Context()))
	f.openWithoutScrub()
	f.requireNoWrongAnswer()
}

func TestRepairExposesAForgedRunBeforeADamagedRound(t *testing.T) {
	t.Parallel()
	f := newForgedRunFixture(t)
	f.damageRun(5, 5)
	require.NoError(t, f.store.Backfill(f.rounds[4:5]))
	f.requireNoWrongAnswer()
	f.restore()
	f.requireAllRounds()
	assert.Empty(t, f.store.Forks())
}

func TestForgedRunBeforeADamagedRoundIsNotServed(t *testing.T) {
	t.Parallel()
	f := newForgedRunFixture(t)
	f.damageRound(5)
	f.requireNoWrongAnswer()
	f.openWithoutFiles(historyTreeName, "manifest.*")
	f.requireNoWrongAnswer()
	f.restore()
	f.requireAllRounds()
}

func TestDamagedRoundOfExpiredKeysLeavesEarlierOnesReadable(t *testing.T) {
	t.Parallel()
	f := newExpiredTermFixture(t)
	f.damageRound(5)
	f.openWithoutScrub()
	round, err := f.store.Round(3)
	require.NoError(t, err)
	require.Equal(t, f.rounds[2].Header.Hash(), round.Header.Hash())
}
