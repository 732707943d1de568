package chain_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
)

func TestBitmapSetOperations(t *testing.T) {
	left, right := newBitmap(17, 0, 7, 8, 16), newBitmap(17, 7, 9, 16)
	require.Equal(t, []int{0, 7, 8, 9, 16}, slices.Collect(left.Union(right).All()))
	require.Equal(t, []int{7, 16}, slices.Collect(left.Intersect(right).All()))
	require.Equal(t, []int{0, 8}, slices.Collect(left.Subtract(right).All()))
	require.Equal(t, chain.Bitmap{0x81, 1, 1}, left)
	require.Equal(t, 4, left.Count())
	require.False(t, left.Contains(right))
	right.Clear(9)
	require.True(t, left.Contains(right))
	for index := -9; index < 40; index++ {
		require.Equal(t, index == 7 || index == 16, right.Has(index), "index %d", index)
	}
}

func TestBitmapFitsOnlyWithExactLengthAndZeroPadding(t *testing.T) {
	for memberCount := 1; memberCount <= 24; memberCount++ {
		for index := range 8 * len(chain.NewBitmap(memberCount)) {
			require.Equal(t, index < memberCount, newBitmap(memberCount, index).Fits(memberCount))
		}
		require.False(t, chain.NewBitmap(memberCount+8).Fits(memberCount))
		require.False(t, chain.NewBitmap(memberCount).Fits(memberCount+8))
	}
}
