package chain

import (
	"math/bits"
	"slices"
)

// PriceProof proves price words without their details, which a contract does not store.
type PriceProof struct {
	GroupCount int
	DetailRoot Hash
	// Groups increase, and have one of Words each.
	Groups []int
	Words  []Hash
	// Siblings are a contract's multiproof. For over half of the groups they are all other price words, which are cheaper to hash.
	Siblings []Hash
}

// ProvePrices returns the proof of the price words of one or more of the committee's pair IDs. It requires format 2.
func (t *ResultTree) ProvePrices(pairIDs []int) PriceProof {
	proof := PriceProof{GroupCount: len(t.groups), DetailRoot: getRoot(t.details), Groups: listGroups(pairIDs)}
	isComplete := 2*len(proof.Groups) > proof.GroupCount
	for position, word := range t.prices[0] {
		if _, isRequested := slices.BinarySearch(proof.Groups, position); isRequested {
			proof.Words = append(proof.Words, word)
		} else if isComplete {
			proof.Siblings = append(proof.Siblings, word)
		}
	}
	if !isComplete {
		proof.Siblings = listSiblingsDepthFirst(t.prices, proof.Groups)
	}
	return proof
}

// ProveKeys returns a contract's multiproof, under the summary's key root, of the members at the increasing indexes.
func (c *Committee) ProveKeys(indexes []int) []Hash {
	return listSiblingsDepthFirst(c.buildKeyTree(), indexes)
}

// ProvePair returns the path, under the summary's pair root, of a listed or former pair's ID. It requires version 2.
func (c *Committee) ProvePair(pairID int) []Hash {
	return appendSiblings(nil, c.buildPairTree(), pairID)
}

// listSiblingsDepthFirst returns the nodes that lead from the leaves at the increasing positions to the root. Each leaf climbs
// until its sibling's subtree holds the next leaf, and adds the siblings that do not cover an earlier leaf.
func listSiblingsDepthFirst(levels [][]Hash, positions []int) (siblings []Hash) {
	isPending := make([]bool, len(levels))
	for index, position := range positions {
		endLevel := len(levels) - 1
		if index+1 < len(positions) {
			endLevel = bits.Len(uint(position^positions[index+1])) - 1
		}
		for level, nodes := range levels[:endLevel] {
			if sibling := position>>level ^ 1; !isPending[level] && sibling < len(nodes) {
				siblings = append(siblings, nodes[sibling])
			}
			isPending[level] = false
		}
		isPending[endLevel] = true
	}
	return siblings
}
