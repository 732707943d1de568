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
	f := newFixture(t)
	f.appendRounds(chaintest.Options{})
	require.NoError(t, f.store.IndexProofs(t.Context()))
	for _, offset := range []int{hashBytes} {
		f.flipBit(f.findFiles(proofIndexName)[0], getProofSlotOffset(&f.rounds[0].Header)+int64(offset))
	}
	require.Nil(t, f.store.FindMerklePath(f.rounds[0], f.Tip.Committee, 0))
	require.NotNil(t, f.store.FindMerklePath(f.rounds[0], f.Tip.Committee, 1))
}
