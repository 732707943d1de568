package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestIndexedPathsEqualThoseOfTheWholeTree(t *testing.T) {
	t.Parallel()
	for _, pairCount := range []int{1, 2, 3, 15, 16, 17, 33, 100, 256, 257, 400} {
		builder := chaintest.NewBuilder(4, pairCount, 1_000_000)
		store, err := Open(t.TempDir(), Options{Genesis: builder.Tip.Genesis})
		require.NoError(t, err)
		store.stopBackground()
		store.background.Wait()
		committee := builder.Tip.Committee
		for range 2 {
			round, _ := builder.Extend(chaintest.Options{})
			require.NoError(t, store.Append(round))
			require.Nil(t, store.FindMerklePath(round, committee, 0), "the round is not indexed yet")
			require.NoError(t, store.IndexProofs(t.Context()))
			tree := chain.NewResultTree(round.Header.FormatVersion, committee, round.Results)
			for pairIndex := range pairCount {
				require.Equal(t, tree.Path(pairIndex), store.FindMerklePath(round, committee, pairIndex), "pair %d of %d",
					pairIndex, pairCount)
			}
		}
		require.NoError(t, store.Close())
	}
}

func TestDamagedIndexYieldsNoPath(t *testing.T) {
	t.Parallel()
	// The second leaf of the tree holds pair 1 in format 1, and pairs 4 to 7 in format 2.
	for secondLeafPair, builder := range map[int]*chaintest.Builder{
		1: chaintest.NewFormat1Builder(4, 2, 1_000_000), 4: chaintest.NewBuilder(4, 8, 1_000_000),
	} {
		f := openFixture(t, builder)
		f.appendRounds(chaintest.Options{})
		require.NoError(t, f.store.IndexProofs(t.Context()))
		f.flipBit(f.findFiles(proofIndexName)[0], getProofSlotOffset(&f.rounds[0].Header)+int64(hashBytes))
		require.Nil(t, f.store.FindMerklePath(f.rounds[0], f.Tip.Committee, 0))
		require.NotNil(t, f.store.FindMerklePath(f.rounds[0], f.Tip.Committee, secondLeafPair))
	}
}

func TestIndexReturnsToBackfilledRoundsAndDamagedSlots(t *testing.T) {
	t.Parallel()
	f := openFixture(t, chaintest.NewBuilder(4, 8, 1_000_000))
	f.appendRounds(chaintest.Options{}, chaintest.Options{})
	f.buildRounds(3)
	f.jumpToNewest()
	require.NoError(t, f.store.IndexProofs(t.Context()))
	require.NoError(t, f.store.Backfill(f.rounds[2:4]))
	f.flipBit(f.findFiles(proofIndexName)[0], getProofSlotOffset(&f.rounds[0].Header)+int64(hashBytes))
	require.Nil(t, f.store.FindMerklePath(f.rounds[0], f.Tip.Committee, 0))

	require.NoError(t, f.store.IndexProofs(t.Context()))
	for _, round := range f.rounds {
		require.NotNil(t, f.store.FindMerklePath(round, f.Tip.Committee, 0), "round %d", round.Header.Round)
	}
}

func TestIndexContinuesAfterAGapAndATruncation(t *testing.T) {
	t.Parallel()
	f := openFixture(t, chaintest.NewBuilder(4, 8, 1_000_000))
	requireIndexed := func(round *chain.Round) {
		require.NoError(t, f.store.IndexProofs(t.Context()))
		require.NotNil(t, f.store.FindMerklePath(round, f.Tip.Committee, 0))
	}
	f.appendRounds(chaintest.Options{}, chaintest.Options{})
	f.buildRounds(3)
	f.jumpToNewest()
	requireIndexed(f.rounds[4])

	f.restartChain(2, 10)
	require.NoError(t, f.store.Truncate(4))
	f.appendRounds(chaintest.Options{})
	requireIndexed(f.rounds[2])
}
