package hashtree

import (
	"fmt"
	"math/bits"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/pico-markets/oracle/chain"
)

const leafCount = 37

// The expected values follow the recursive definition of RFC 6962, without stored hashes.
var (
	allLeaves = func() (leaves []chain.Hash) {
		for index := range leafCount {
			leaves = append(leaves, chain.Hash(tlog.RecordHash(fmt.Append(nil, index))))
		}
		return leaves
	}()
	head = Head{leafCount, computeRoot(allLeaves)}
)

func computeRoot(leaves []chain.Hash) chain.Hash {
	if len(leaves) == 1 {
		return leaves[0]
	}
	split := 1 << (bits.Len(uint(len(leaves)-1)) - 1)
	return hashChildren(computeRoot(leaves[:split]), computeRoot(leaves[split:]))
}

func computeFrontier(size uint64) []chain.Hash {
	frontier := []chain.Hash{}
	for leaves := allLeaves[:size]; len(leaves) > 0; {
		split := 1 << (bits.Len(uint(len(leaves))) - 1)
		frontier, leaves = append(frontier, computeRoot(leaves[:split])), leaves[split:]
	}
	return frontier
}

// openTree returns a tree with the frontier at start, and the leaves from start to end-1.
func openTree(t *testing.T, start, end uint64) *File {
	tree, err := Open(filepath.Join(t.TempDir(), "tree"))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, tree.Close()) })
	extendTree(t, tree, start, end)
	return tree
}

func extendTree(t *testing.T, tree *File, start, end uint64) {
	require.NoError(t, tree.WriteFrontier(start, computeFrontier(start)))
	require.NoError(t, tree.WriteLeaves(start, allLeaves[start:end]))
}

// isProvable fails the test for a wrong proof, and for any error but ErrMissing.
func isProvable(t *testing.T, tree *File, treeSize, index uint64) bool {
	leaf, path, err := tree.ProveLeaf(head, treeSize, index)
	if err != nil {
		require.ErrorIs(t, err, ErrMissing)
		return false
	}
	var proof tlog.RecordProof
	for _, hash := range path {
		proof = append(proof, tlog.Hash(hash))
	}
	require.Equal(t, allLeaves[index], leaf)
	root := tlog.Hash(computeRoot(allLeaves[:treeSize]))
	require.NoError(t, tlog.CheckRecord(proof, int64(treeSize), root, int64(index), tlog.Hash(leaf)))
	return true
}

func readContent(t *testing.T, tree *File) []byte {
	content, err := os.ReadFile(tree.file.Name())
	require.NoError(t, err)
	return content
}

func TestTreeFromAFrontierProvesEveryLaterLeafInEveryTree(t *testing.T) {
	t.Parallel()
	for start := range uint64(leafCount) {
		tree := openTree(t, start, start)
		for index := start; index < leafCount; index++ {
			require.NoError(t, tree.WriteLeaves(index, allLeaves[index:index+1]))
		}
		for index := start; index < leafCount; index++ {
			for treeSize := index + 1; treeSize <= leafCount; treeSize++ {
				require.True(t, isProvable(t, tree, treeSize, index))
			}
		}
		frontier, leaves, err := tree.ReadWindow(head, leafCount, leafCount)
		require.NoError(t, err)
		// The smallest subtree of an odd frontier is a leaf.
		require.Equal(t, allLeaves[start&^1:], leaves)
		require.Equal(t, computeFrontier(start&^1), frontier)
	}
}

func TestProofAcrossAGapKeepsEarlierLeavesProvable(t *testing.T) {
	t.Parallel()
	complete := openTree(t, 0, leafCount)
	for treeSize := uint64(1); treeSize <= leafCount; treeSize++ {
		for last := range treeSize {
			tree := openTree(t, 0, last)
			leaf, path, err := complete.ProveLeaf(head, treeSize, last)
			require.NoError(t, err)
			require.NoError(t, tree.WriteProof(treeSize, last, leaf, path))
			extendTree(t, tree, treeSize, leafCount)
			for index := range last + 1 {
				for _, size := range []uint64{index + 1, treeSize, leafCount} {
					require.True(t, isProvable(t, tree, size, index))
				}
			}
		}
	}
}

func TestBackfillInPagesOfAnySizeGivesTheSameFile(t *testing.T) {
	t.Parallel()
	complete := openTree(t, 0, leafCount)
	for pageSize := uint64(1); pageSize <= leafCount; pageSize++ {
		tree := openTree(t, 0, 0)
		for end := uint64(leafCount); end > 0; end -= min(end, pageSize) {
			frontier, leaves, err := complete.ReadWindow(head, end, min(end, pageSize))
			require.NoError(t, err)
			require.NoError(t, tree.VerifyWindow(head, end, frontier, leaves))
			extendTree(t, tree, end-uint64(len(leaves)), end)
		}
		require.Equal(t, readContent(t, complete), readContent(t, tree))
	}
}

func TestWindowWithAnyWrongHashOrLengthIsRejected(t *testing.T) {
	t.Parallel()
	tree, frontier, leaves := openTree(t, 21, leafCount), computeFrontier(11), slices.Clone(allLeaves[11:21])
	require.NoError(t, tree.VerifyWindow(head, 21, frontier, leaves))
	for _, hashes := range [][]chain.Hash{frontier, leaves} {
		for index := range hashes {
			hashes[index][0] ^= 1
			require.ErrorIs(t, tree.VerifyWindow(head, 21, frontier, leaves), ErrMismatch)
			hashes[index][0] ^= 1
		}
	}
	require.ErrorIs(t, tree.VerifyWindow(head, 21, frontier[1:], leaves), ErrMismatch)
	require.ErrorIs(t, tree.VerifyWindow(head, 21, frontier, leaves[2:]), ErrMismatch)
	require.ErrorIs(t, tree.VerifyWindow(head, 21, frontier, allLeaves), ErrMismatch)
}

func TestWrongEntryYieldsNoWrongProofAndAnInnerOneIsRecomputed(t *testing.T) {
	t.Parallel()
	tree := openTree(t, 0, leafCount)
	expected := readContent(t, tree)
	for position := range getPosition(0, leafCount) {
		for _, hasValidChecksum := range []bool{false, true} {
			wrong := region{position, slices.Repeat([]byte{1}, entrySize)}
			if hasValidChecksum {
				wrong.setHash(position, chain.Hash{1})
			}
			require.NoError(t, tree.writeRegion(wrong))
			isDetected := false
			for index := range uint64(leafCount) {
				isDetected = !isProvable(t, tree, leafCount, index) || !isProvable(t, tree, index+1, index) || isDetected
			}
			require.True(t, isDetected)

			absentIndexes, err := tree.RepairRange(0, leafCount)
			require.NoError(t, err)
			if level, index := tlog.SplitStoredHashIndex(position); level == 0 {
				require.Equal(t, !hasValidChecksum, slices.Contains(absentIndexes, uint64(index)))
				require.NoError(t, tree.WriteLeaves(uint64(index), allLeaves[index:index+1]))
			}
			require.Equal(t, expected, readContent(t, tree))
		}
	}
}

func TestTruncationLeavesTheFileOfTheShorterTree(t *testing.T) {
	t.Parallel()
	for size := range uint64(leafCount) {
		tree := openTree(t, 0, leafCount)
		for _, limit := range []uint64{size, leafCount} {
			remainingCount, err := tree.Truncate(limit)
			require.NoError(t, err)
			require.Equal(t, size, remainingCount)
		}
		require.Equal(t, readContent(t, openTree(t, 0, size)), readContent(t, tree))
	}
}
