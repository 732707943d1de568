package chain

import "math/bits"

// MaxSubtreeRoots is the most hashes that ResultTree.ListSubtreeRoots returns.
const MaxSubtreeRoots = 2 * maxSubtreeCount

const maxSubtreeCount = 16

// buildLevels returns the levels of a Merkle tree, from leaves, which must not be empty, to the root.
// An unpaired last node moves up unchanged.
func buildLevels(leaves []Hash, hashNode func(left, right Hash) Hash) [][]Hash {
	levels := [][]Hash{leaves}
	for level := leaves; len(level) > 1; level = levels[len(levels)-1] {
		parents := make([]Hash, (len(level)+1)/2)
		for index := range parents {
			if parents[index] = level[2*index]; 2*index+1 < len(level) {
				parents[index] = hashNode(level[2*index], level[2*index+1])
			}
		}
		levels = append(levels, parents)
	}
	return levels
}

func getRoot(levels [][]Hash) Hash { return levels[len(levels)-1][0] }

// appendSiblings appends the path of the leaf at position to path.
func appendSiblings(path []Hash, levels [][]Hash, position int) []Hash {
	for _, level := range levels {
		if sibling := position ^ 1; sibling < len(level) {
			path = append(path, level[sibling])
		}
		position /= 2
	}
	return path
}

// getSubtreeLevel returns the lowest level of a tree of leafCount leaves that has at most maxSubtreeCount nodes.
func getSubtreeLevel(leafCount int) int { return bits.Len(uint((leafCount - 1) / maxSubtreeCount)) }

// findSiblings returns the path of the leaf at position, from the roots of all subtrees and the leaves of its own.
func findSiblings(leafCount, position int, roots []Hash, getLeaf func(int) Hash, hashNode func(left, right Hash) Hash) []Hash {
	level := getSubtreeLevel(leafCount)
	start := position >> level << level
	leaves := make([]Hash, min(1<<level, leafCount-start))
	for offset := range leaves {
		leaves[offset] = getLeaf(start + offset)
	}
	path := appendSiblings(make([]Hash, 0, MaxPathLength), buildLevels(leaves, hashNode), position-start)
	return appendSiblings(path, buildLevels(roots[:(leafCount-1)>>level+1], hashNode), position>>level)
}

// ListSubtreeRoots returns the nodes with which FindResultPath hashes only a sixteenth of the results.
func (t *ResultTree) ListSubtreeRoots() (roots [MaxSubtreeRoots]Hash) {
	level := getSubtreeLevel(len(t.prices[0]))
	copy(roots[:], t.prices[level])
	if t.details != nil {
		copy(roots[maxSubtreeCount:], t.details[level])
	}
	return roots
}

// FindResultPath returns ResultTree.Path for a round of committee, provided that roots are those of its tree.
func (r *Round) FindResultPath(committee *Committee, pairIndex int, roots *[MaxSubtreeRoots]Hash) []Hash {
	if r.Header.FormatVersion == Format1 {
		getLeaf := func(index int) Hash { return hashFormat1Leaf(committee.Pairs[index], r.Results[index]) }
		return findSiblings(len(r.Results), pairIndex, roots[:], getLeaf, hashHistoryNode)
	}
	k, count, position := newKeccak(), countGroups(committee), committee.PairID(pairIndex)/groupSize
	subtreeSize := 1 << getSubtreeLevel(count)
	groups := buildGroups(committee, r.Results, position-position%subtreeSize, subtreeSize)
	prices := findSiblings(count, position, roots[:], func(index int) Hash { return groups[index%subtreeSize][0] }, k.hashNode)
	getDetail := func(index int) Hash { return k.hashNode(groups[index%subtreeSize][1], groups[index%subtreeSize][2]) }
	path := append([]Hash{encodeCountWord(count)}, groups[position%subtreeSize][:]...)
	for level, detail := range findSiblings(count, position, roots[maxSubtreeCount:], getDetail, k.hashNode) {
		path = append(path, prices[level], detail)
	}
	return path
}
