package store

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// newGapFixture stores rounds 1 to 3 and 12 of a chain of 12 rounds.
func newGapFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.appendRounds(make([]chaintest.Options, 3)...)
	f.buildRounds(9)
	f.jumpToNewest()
	return f
}

func TestReadsInsideAGapAreMissingAndBothSidesStayProvable(t *testing.T) {
	t.Parallel()
	f := newGapFixture(t)
	for range 2 {
		require.Equal(t, []Gap{{FirstHeight: 8, LastHeight: 22, LastRound: 11}}, f.store.ListGaps())
		for number := uint64(4); number <= 11; number++ {
			_, err := f.store.Round(number)
			require.ErrorIs(t, err, ErrMissing)
			_, err = f.store.RoundAtTime(f.rounds[number-1].Header.TimestampMs)
			require.ErrorIs(t, err, ErrMissing)
		}
		for index := range uint64(3) {
			proof, err := f.store.ProveHistory(11, index)
			require.NoError(t, err)
			require.Equal(t, f.buildProof(11, index), proof)
		}
		_, err := f.store.ProveHistory(11, 5)
		require.ErrorIs(t, err, ErrHistoryMissing)
		f.openWithoutScrub()
	}
}

func TestJumpRequiresACertifiedDescendant(t *testing.T) {
	t.Parallel()
	f, branch := newFixture(t), newFixture(t)
	f.appendRounds(chaintest.Options{}, chaintest.Options{})
	f.buildRounds(4)
	branch.buildRound(chaintest.Options{Round: 2})
	branch.buildRounds(5)

	require.ErrorIs(t, f.store.JumpTo(branch.rounds[5], branch.buildProof(5, 1)), chain.ErrNotAncestor)
	require.ErrorContains(t, f.store.JumpTo(branch.rounds[5], f.buildProof(5, 1)), "does not match history_root")
	require.ErrorContains(t, f.store.JumpTo(f.rounds[5], chain.HistoryProof{}), "does not match history_root")
	require.ErrorIs(t, f.store.JumpTo(withCertificate(f.rounds[5], f.Restart(9)), f.buildProof(5, 1)), chain.ErrUncertified)
	require.ErrorIs(t, f.store.JumpTo(f.rounds[1], chain.HistoryProof{}), ErrDuplicate)
	require.Equal(t, uint64(4), f.store.LatestHeight())
	require.Empty(t, f.store.ListGaps())
}

// A peer that lags further than this node did must get its jump, although nobody may hold the rounds of the gap.
func TestGapLeavesEveryStoredRoundProvable(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for range 3 {
		f.appendRounds(make([]chaintest.Options, 3)...)
		f.buildRounds(10)
		f.jumpToNewest()
	}
	f.appendRounds(make([]chaintest.Options, 2)...)
	treeSize := f.store.LatestHeader().HistorySize()
	for index := range treeSize {
		if position := index % 13; position < 3 || position == 12 {
			proof, err := f.store.ProveHistory(treeSize, index)
			require.NoError(t, err, "leaf %d", index)
			require.Equal(t, f.buildProof(treeSize, index), proof)
		}
	}
}

func TestBackfillRejectsEveryForgedPart(t *testing.T) {
	t.Parallel()
	f, branch := newGapFixture(t), newFixture(t)
	branch.buildRounds(9)
	base := withCertificate(f.rounds[8], branch.Restart(20))
	branch.buildRounds(2)
	otherResults := *f.rounds[9]
	otherResults.Results = f.rounds[0].Results
	unsigned := withCertificate(f.rounds[10], f.rounds[0].Certificate)

	for expectedText, rounds := range map[string][]*chain.Round{
		"conflicts with the stored chain": branch.rounds[9:], "does not extend": {branch.rounds[9], f.rounds[10]},
		"results_root": {&otherResults, f.rounds[10]}, "invalid signature": {f.rounds[9], unsigned},
		"no base of a restart": {base, f.rounds[9], f.rounds[10]}, "adjacent round is not stored": f.rounds[4:6],
	} {
		require.ErrorContains(t, f.store.Backfill(rounds), expectedText)
		require.Equal(t, []Gap{{FirstHeight: 8, LastHeight: 22, LastRound: 11}}, f.store.ListGaps())
	}
}

func TestWindowOfLeavesIsVerifiedAndAdmitsRoundsInsideTheGap(t *testing.T) {
	t.Parallel()
	f := newGapFixture(t)
	start, end := f.store.FindMissingHistory()
	require.Equal(t, [2]uint64{3, 10}, [2]uint64{start, end})
	forged := f.buildWindow(start, end)
	forged.Leaves[2][0] ^= 1
	for _, window := range []chain.HistoryWindow{forged, {}, f.buildWindow(start, end-1), {Leaves: forged.Leaves}} {
		require.ErrorIs(t, f.store.PutHistoryWindow(end, window), ErrConflict)
	}

	require.NoError(t, f.store.PutHistoryWindow(end, f.buildWindow(start, end)))
	window, err := f.store.ReadHistoryWindow(11, 9)
	require.NoError(t, err)
	require.Equal(t, f.buildWindow(2, 11), window)
	require.NoError(t, f.store.Backfill(f.rounds[5:7]))
	f.openWithoutScrub()
	require.Equal(t, []Gap{{8, 10, 5, false}, {16, 22, 11, false}}, f.store.ListGaps())
}

func TestTornFirstRecordOfABackfillLeavesTheGapAGap(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.buildRounds(12)
	f.restartFromCheckpoint(11)
	manifestPaths := f.findFiles("manifest.*")
	content, err := os.ReadFile(manifestPaths[0])
	require.NoError(t, err)
	require.NoError(t, f.store.Backfill(f.rounds[7:11]))
	f.damageRound(8)
	f.closeStore()
	for _, path := range manifestPaths {
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	f.reopen()
	require.Equal(t, []Gap{{FirstHeight: 2, LastHeight: 16, LastRound: 8}}, f.store.ListGaps())
}

func TestEmptyFileOfAnInterruptedJumpIsNoDamage(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.appendRounds(chaintest.Options{})
	require.NoError(t, f.store.segments.createSegment(segment{firstIndex: 30_000_000, recordSize: 9999}))
	f.reopen()
	require.NoError(t, f.store.CheckDroppedTail())
	f.requireAllRounds()
}

func TestHandoverOfRetiredKeysIsFetchedAgainOnceALeafContradictsIt(t *testing.T) {
	t.Parallel()
	f, branch := newHandoverFixture(t), newFixture(t)
	branch.Committees = f.Committees
	branch.buildRound(chaintest.Options{Approve: f.Tip.Committee})
	forged := branch.buildRound(chaintest.Options{Round: 4})
	f.restartFromCheckpoint(5)
	require.NoError(t, f.store.PutHandover(new(chain.NewCertifiedHeader(forged)), f.Tip.Genesis.Committee, f.Tip.Committee))
	require.NoError(t, f.store.PutHistoryWindow(4, f.buildWindow(0, 4)))

	require.Empty(t, f.store.ListHandoversBefore(f.Tip.Committee.Hash()))
	_, err := f.store.ListHandovers(f.Tip.Committee.PreviousHash, 1)
	require.ErrorIs(t, err, ErrMissing)
	committee, err := f.store.FindCommitteeWithoutHandover()
	require.NoError(t, err)
	require.Equal(t, f.Tip.Committee, committee)
}

func TestLastPriceOfAFormerPairNeedsOnlyItsHandoverAndItsRound(t *testing.T) {
	t.Parallel()
	f := newHandoverFixture(t)
	pairs := slices.DeleteFunc(slices.Clone(f.Tip.Committee.Pairs), func(pair string) bool { return pair != "BTC-USD" })
	abstain := func(int, int) chain.Price { return chain.NoPrice }
	f.appendRounds(chaintest.Options{Approve: f.NewCommittee(0, 4, pairs), Price: abstain}, chaintest.Options{Round: 12, Price: abstain},
		chaintest.Options{})
	f.requireLastPriced("T1-USD", f.store.LatestHeight(), 2)
	for _, pair := range []string{"NEW-USD", "OTHER-USD"} {
		_, err := f.store.LastPriced(pair, f.store.LatestHeight())
		require.ErrorIs(t, err, ErrNotFound)
	}

	f.restartFromCheckpoint(len(f.rounds) - 1)
	_, err := f.store.LastPriced("NEW-USD", f.store.LatestHeight())
	require.ErrorIs(t, err, ErrMissing)
}
