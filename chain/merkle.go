package chain

import (
	"crypto/sha256"
	"fmt"
)

// The prefixes and the tree shape are those of RFC 6962.
const (
	leafPrefix = 0
	nodePrefix = 1
)

// ResultTree is the Merkle tree of a round's results, as levels from the leaves to the root.
type ResultTree struct{ levels [][]Hash }

// NewResultTree hashes one result per pair. pairs must not be empty.
func NewResultTree(pairs []string, results []Result) *ResultTree {
	level := make([]Hash, len(pairs))
	for index, pair := range pairs {
		level[index] = hashLeaf(pair, results[index])
	}
	tree := &ResultTree{[][]Hash{level}}
	for len(level) > 1 {
		parents := make([]Hash, (len(level)+1)/2)
		for index := range parents {
			if parents[index] = level[2*index]; 2*index+1 < len(level) {
				parents[index] = hashNode(level[2*index], level[2*index+1])
			}
		}
		level = parents
		tree.levels = append(tree.levels, level)
	}
	return tree
}

// Root returns the header's ResultsRoot.
func (t *ResultTree) Root() Hash { return t.levels[len(t.levels)-1][0] }

// Path returns the sibling hashes of a pair, from its leaf upwards.
func (t *ResultTree) Path(pairIndex int) []Hash {
	path := make([]Hash, 0, len(t.levels))
	for _, level := range t.levels {
		if sibling := pairIndex ^ 1; sibling < len(level) {
			path = append(path, level[sibling])
		}
		pairIndex /= 2
	}
	return path
}

// VerifyResult checks that path leads from pair's result to the header's root. committee must be the header's.
func (h *Header) VerifyResult(committee *Committee, pair string, result Result, path []Hash) error {
	index := committee.FindPair(pair)
	if index < 0 {
		return fmt.Errorf("pair %.50q is not listed in round %d", pair, h.Round)
	}
	hash := hashLeaf(pair, result)
	for width := len(committee.Pairs); width > 1; index, width = index/2, (width+1)/2 {
		switch {
		case index^1 >= width:
			continue
		case len(path) == 0:
			return fmt.Errorf("the Merkle path of %s in round %d is too short", pair, h.Round)
		case index%2 == 0:
			hash = hashNode(hash, path[0])
		default:
			hash = hashNode(path[0], hash)
		}
		path = path[1:]
	}
	if len(path) != 0 || hash != h.ResultsRoot {
		return fmt.Errorf("result of %s does not match results_root %s of round %d", pair, h.ResultsRoot, h.Round)
	}
	return nil
}

func hashLeaf(pair string, result Result) Hash {
	return result.encode(make(encoder, 0, 64).uint8(leafPrefix).text(pair)).hash()
}

func hashNode(left, right Hash) Hash {
	input := [1 + 2*len(left)]byte{nodePrefix}
	copy(input[1:], left[:])
	copy(input[1+len(left):], right[:])
	return sha256.Sum256(input[:])
}
